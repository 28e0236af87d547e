// Bounds the messages that rank 0 holds for the workers, or from them. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "wire/identity.h"

namespace metacomm::mpi {

// The largest eager window of a job without [mpi_reissue], so that no program blocks only with it.
constexpr uint64_t kSendWindowSize = 8 << 20;

constexpr uint64_t GetBufferedSize(uint64_t payload_size) { return payload_size + 128; }

class SendWindows {
 public:
  // Whether a standard send must await its match, or RemoveMessage.
  bool IsFull(Rank worker) { return total_size_ > shared_size_ && windows_[worker].size > kSendWindowSize; }
  void AddBlockedSend(Rank worker, uint64_t transfer_id) {
    windows_[worker].blocked_ids.push_back(transfer_id);
  }

  bool HasBlockedSends(Rank worker) { return !windows_[worker].blocked_ids.empty(); }
  std::vector<uint64_t> TakeBlockedSends(Rank worker) {
    windows_[worker].stall_duration = {};
    return std::exchange(windows_[worker].blocked_ids, {});
  }
  // Returns the sum since the latest RemoveMessage or TakeBlockedSends.
  Duration AddStallDuration(Rank worker, Duration duration) {
    return windows_[worker].stall_duration += duration;
  }
  void RaiseLimit() { shared_size_ = std::max(shared_size_, 2 * total_size_); }

  void AddMessage(Rank worker, uint64_t payload_size) {
    total_size_ += GetBufferedSize(payload_size);
    windows_[worker].size += GetBufferedSize(payload_size);
  }
  // Returns the transfer ids of the sends that may now complete.
  std::vector<uint64_t> RemoveMessage(Rank worker, uint64_t payload_size) {
    Window& window = windows_[worker];
    total_size_ -= GetBufferedSize(payload_size);
    window.size -= GetBufferedSize(payload_size);
    window.stall_duration = {};
    return window.size > kSendWindowSize ? std::vector<uint64_t>() : TakeBlockedSends(worker);
  }

 private:
  struct Window {
    uint64_t size = 0;
    std::vector<uint64_t> blocked_ids;
    Duration stall_duration{};
  };

  std::unordered_map<Rank, Window> windows_;
  uint64_t total_size_ = 0;
  // Up to this total, one slow or dead worker does not block rank 0.
  uint64_t shared_size_ = 64 << 20;
};

}  // namespace metacomm::mpi
