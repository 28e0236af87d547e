// Bounds the messages that rank 0 holds for the workers, or from them. No I/O.
#pragma once

#include <cstdint>
#include <unordered_map>
#include <utility>
#include <vector>

#include "wire/identity.h"

namespace metacomm::mpi {

// The largest eager window of a job without [mpi_reissue], so that no program blocks only with it.
constexpr uint64_t kSendWindowSize = 8 << 20;

constexpr uint64_t GetBufferedSize(uint64_t payload_size) { return payload_size + 128; }

class SendWindows {
 public:
  // Whether a standard send must await its match, or RemoveMessage.
  bool IsFull(Rank worker) { return total_size_ > kSharedSize && windows_[worker].size > kSendWindowSize; }
  void AddBlockedSend(Rank worker, uint64_t transfer_id) {
    windows_[worker].blocked_ids.push_back(transfer_id);
  }

  void AddMessage(Rank worker, uint64_t payload_size) {
    total_size_ += GetBufferedSize(payload_size);
    windows_[worker].size += GetBufferedSize(payload_size);
  }
  // Returns the transfer ids of the sends that may now complete.
  std::vector<uint64_t> RemoveMessage(Rank worker, uint64_t payload_size) {
    Window& window = windows_[worker];
    total_size_ -= GetBufferedSize(payload_size);
    window.size -= GetBufferedSize(payload_size);
    return window.size > kSendWindowSize ? std::vector<uint64_t>() : std::exchange(window.blocked_ids, {});
  }

 private:
  // Up to this total, one slow or dead worker does not block rank 0.
  static constexpr uint64_t kSharedSize = 64 << 20;

  struct Window {
    uint64_t size = 0;
    std::vector<uint64_t> blocked_ids;
  };

  std::unordered_map<Rank, Window> windows_;
  uint64_t total_size_ = 0;
};

}  // namespace metacomm::mpi
