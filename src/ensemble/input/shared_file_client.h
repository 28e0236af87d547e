#pragma once

#include <condition_variable>
#include <deque>

#include "ensemble/ensemble.h"
#include "ensemble/protocol/messages.h"
#include "store/hosts/chunk_source.h"

namespace metacomm {

// Fetches shared files for a worker, through its agent or else from a gateway. One other thread than the
// loop's reads; the other calls come from the loop.
class SharedFileClient : public SharedFileReader {
 public:
  using SendFunction = std::function<void(uint16_t gateway_index, const Message& message)>;

  SharedFileClient(EventLoop& loop, const ProcessContext& context, const SendFunction& send);

  void HandleConnected(uint16_t gateway_index) { source_.HandleConnected(gateway_index); }
  void HandleDisconnected(uint16_t gateway_index) { source_.HandleDisconnected(gateway_index); }
  // Returns false for a message that is not about shared files.
  bool HandleMessage(const Message& message);

  void ReadFile(const std::string& digest, uint64_t size, uint64_t offset,
                const std::function<void(ByteView)>& consume) override;
  void ExpectFiles(std::vector<std::pair<std::string, uint64_t>> files) override;
  // Reads the shared input into `ensemble` if it is detached. Returns false if the gateway does not have it.
  bool AttachSharedInput(EnsembleDescription& ensemble);

 private:
  struct PlannedFile {
    std::string digest;
    uint64_t size = 0;
    uint64_t next_index = 0;  // Of the first chunk that is not yet requested.
    bool may_use_peer = true;
  };
  struct WindowEntry {
    SharedChunkId id;
    uint64_t cost = 0;
  };

  void HandleChunk(const SharedChunk& chunk);
  // Makes the chunk the first of the window, and keeps the expected files that follow its own.
  void SeekChunk(const SharedChunkId& id, uint64_t size);
  void FillWindow();
  void PopWindow();

  EventLoop& loop_;
  ChunkSource source_;
  std::deque<PlannedFile> plan_;
  std::deque<WindowEntry> window_;  // Requested, and not yet consumed.
  uint64_t window_cost_ = 0;
  std::map<SharedChunkId, std::optional<SharedBytes>> chunks_;  // Those of the window.
  std::condition_variable chunk_received_;
  std::string previous_digest_;  // Of the latest ReadFile.
};

}  // namespace metacomm
