#pragma once

#include <set>

#include "ensemble/input/input_environment.h"
#include "ensemble/input/prefetch_window.h"

namespace metacomm {

// Answers requests for chunks of shared files from the gateway's disk, or else from the next hop toward the
// master. Each chunk is requested there once, however many peers wait for it (docs/internals/inputs.md).
class SharedFileRelay {
 public:
  SharedFileRelay(std::string directory, InputEnvironment& environment)
      : directory_(std::move(directory)), environment_(environment) {}

  // The files to fetch in advance and to keep on disk. Others are removed from there, and only passed on.
  void SetFiles(const SharedFileSizes& sizes);
  // It is served from memory.
  void SetSharedInput(const std::string& digest, SharedBytes contents);
  void SetUpstream(const std::optional<Peer>& upstream);
  // `peer` has disconnected or restarted.
  void HandlePeerReset(const Peer& peer);
  // Returns false for a message that is not about shared files.
  bool HandleMessage(const Peer& peer, const Message& message);
  // Call it after each group of messages.
  void PrefetchChunks(TimePoint now);
  // While the disk finishes no read, requests go upstream. Call it a few times a second.
  void CheckReadTimeout(TimePoint now);

  // The bytes that this gateway will store and has not yet received.
  uint64_t GetMissingSize() const { return is_storing_ ? missing_size_ : 0; }

 private:
  struct StoredFile {
    uint64_t size = 0;
    RangeSet missing_chunks;
    uint64_t GetChunkSize(uint64_t index) const { return GetSharedChunkSize(size, index); }
  };
  struct Prefetch {
    uint64_t cost = 0;
    TimePoint request_time;
  };

  void HandleRequest(const Peer& peer, const SharedChunkId& id);
  // Without the shared input that has the digest, the chunk is empty.
  void SendInputChunk(const Peer& peer, const SharedChunkId& id);
  void HandleChunk(const SharedChunk& chunk);
  void RequestChunk(const SharedChunkId& id, const std::optional<Peer>& requester);
  void ResendRequests();
  void SetChunkMissing(const SharedChunkId& id);
  void StoreChunk(const SharedChunk& chunk);

  const std::string directory_;
  InputEnvironment& environment_;
  std::optional<Peer> upstream_;
  SharedFileSizes sizes_;
  std::map<std::string, StoredFile> files_;  // Empty until the directory has been read.
  std::set<std::string> incomplete_files_;
  uint64_t missing_size_ = 0;
  bool is_storing_ = true;                            // False while the disk is too small or fails.
  std::map<SharedChunkId, std::set<Peer>> requests_;  // Unanswered, with the peers that wait.
  std::set<std::pair<SharedChunkId, Peer>> reads_;    // The requests that wait for the disk.
  std::optional<TimePoint> read_deadline_;            // Each finished read clears it.
  bool is_disk_hung_ = false;
  uint64_t writing_size_ = 0;
  bool should_pause_ = false;
  TimePoint prefetch_time_;

  PrefetchWindow window_;
  SharedChunkId next_prefetch_;
  std::map<SharedChunkId, Prefetch> prefetches_;  // Unanswered.
  uint64_t prefetch_cost_ = 0;                    // Their sum.
  std::vector<Prefetch> arrivals_;                // Since the latest PrefetchChunks.

  std::string input_digest_;
  SharedBytes input_;
  // For another shared input, which the dispatcher may be about to send.
  std::vector<std::pair<SharedChunkId, Peer>> input_requests_;
  std::optional<TimePoint> input_deadline_;
};

}  // namespace metacomm
