#pragma once

#include <deque>

#include "store/server/local_store.h"

namespace metacomm {

// Answers ChunkRequests: from the disk, or else from the site's other disks, the blob's site, and then any
// site with a copy. A chunk is requested once, however many peers wait for it, and is then kept on the disk.
class ChunkRouter {
 public:
  ChunkRouter(const ProcessContext& context, LocalStore& store, StoreEnvironment& environment)
      : context_(context), store_(store), environment_(environment) {}

  void HandleRequest(const StorePeer& peer, const ChunkRequest& request);
  void HandleReply(GatewayId gateway, const ChunkReply& reply);
  // `peer` has disconnected or restarted.
  void HandlePeerReset(const StorePeer& peer);
  void Tick();

  // The blobs of which a search in all sites has missed a chunk.
  std::set<BlobReference>& lost_blobs() { return lost_blobs_; }

 private:
  using Key = std::tuple<BlobId, uint64_t, ChunkScope>;
  struct Search {
    ChunkRequest request;
    std::set<StorePeer> waiters;
    TimePoint start_time;
    std::deque<GatewayId> candidates;  // The first one has been asked, if `is_asking`.
    bool is_asking = false;
    bool has_skipped_sibling = false, has_skipped_site = false;  // One that may have the original.
    std::optional<TimePoint> retry_time;
  };

  void ReadDisk(const Key& key);
  void ListCandidates(Search& search);
  void AskNextCandidate(const Key& key);
  void Finish(const Key& key, ChunkReply::Status status, const BlobChunk& chunk = {});
  // Searches again from the start if `should_restart` selects the gateway that was asked.
  void RestartSearches(const std::function<bool(GatewayId)>& should_restart);

  const ProcessContext& context_;
  LocalStore& store_;
  StoreEnvironment& environment_;
  std::map<Key, Search> searches_;
  std::set<BlobReference> lost_blobs_;
};

}  // namespace metacomm
