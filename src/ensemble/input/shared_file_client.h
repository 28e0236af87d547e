#pragma once

#include <condition_variable>
#include <set>

#include "base/system/event_loop.h"
#include "ensemble/protocol/messages.h"

namespace metacomm {

// Fetches shared files for a worker from its site's gateways. Except for ReadFile, calls come from the loop.
class SharedFileClient {
 public:
  using SendFunction = std::function<void(uint16_t gateway_index, const Message& message)>;

  SharedFileClient(EventLoop& loop, Rank rank, SendFunction send)
      : loop_(loop), rank_(rank), send_(std::move(send)) {}

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  // Returns false for a message that is not about shared files.
  bool HandleMessage(const Message& message);

  // A SharedFileReader, for one other thread than the loop's.
  void ReadFile(const std::string& digest, uint64_t size, uint64_t offset,
                const std::function<void(ByteView)>& consume);

 private:
  void SelectGateway();

  EventLoop& loop_;
  const Rank rank_;
  SendFunction send_;
  std::set<uint16_t> connected_gateways_;
  std::optional<uint16_t> gateway_;
  std::map<SharedChunkId, std::optional<SharedBytes>> chunks_;  // Requested, and not yet consumed.
  std::condition_variable chunk_received_;
};

}  // namespace metacomm
