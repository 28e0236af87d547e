#pragma once

#include <deque>

#include "store/server/local_store.h"
#include "store/server/read_budget.h"

namespace metacomm {

// Answers ChunkRequests: from the disk, or else from the site's other disks, the blob's site, and then any
// site with a copy. A chunk is requested once, however many peers wait for it, and is then kept on the disk.
// The disk is read only as fast as the chunks leave this gateway.
class ChunkRouter {
 public:
  ChunkRouter(const ProcessContext& context, LocalStore& store, StoreEnvironment& environment)
      : context_(context), store_(store), environment_(environment) {}

  void HandleRequest(const StorePeer& peer, const ChunkRequest& request);
  void HandleReply(GatewayId gateway, const ChunkReply& reply);
  // `peer` has disconnected or restarted.
  void HandlePeerReset(const StorePeer& peer);
  void Tick();

  // The blobs of which a search in all sites has missed a chunk, although it has reached their site. They are
  // lost if each store there has answered, and otherwise unavailable.
  std::set<BlobReference>& lost_blobs() { return lost_blobs_; }
  std::set<BlobReference>& unavailable_blobs() { return unavailable_blobs_; }

 private:
  using Key = std::tuple<BlobId, uint64_t, ChunkScope>;
  struct Search {
    ChunkRequest request;
    std::set<StorePeer> waiters;
    TimePoint start_time;
    std::deque<GatewayId> candidates;  // The first one has been asked, if `is_asking`.
    bool is_asking = false;
    bool has_skipped_sibling = false, has_skipped_site = false;  // One that may have the original.
    bool has_unread_store = false;  // One that may have the original has failed, or is on no gateway's host.
    bool is_queued = false;         // In the ReadQueue of each waiter.
    uint64_t read_id = 0;           // Nonzero while the disk is read.
    std::optional<TimePoint> retry_time;
  };

  struct ReadQueue {
    ReadBudget budget;
    std::deque<Key> keys;  // Those whose search is no longer queued are skipped.
  };

  // Begins the search anew, or ends it if it has no waiter.
  void ReadDisk(const Key& key);
  ReadQueue& GetReadQueue(const StorePeer& peer);
  void StartReads();
  void StartRead(const Key& key, ReadQueue& queue);
  void AnswerQueue(const Key& key, const ReadQueue& queue, const BlobChunk& chunk);
  void HandleDiskMiss(const Key& key, bool has_failed);
  void ListCandidates(Search& search);
  void AskNextCandidate(const Key& key);
  void Finish(const Key& key, ChunkReply::Status status, const BlobChunk& chunk = {});
  std::vector<Key> SelectSearches(const std::function<bool(const Search&)>& is_selected) const;

  const ProcessContext& context_;
  LocalStore& store_;
  StoreEnvironment& environment_;
  std::map<Key, Search> searches_;
  // One for each other gateway, and one for all ranks of this site.
  std::map<std::optional<GatewayId>, ReadQueue> read_queues_;
  std::set<BlobReference> lost_blobs_, unavailable_blobs_;
  uint64_t read_count_ = 0;
  // A spare that has a store starts with the other gateways, and so is awaited until then.
  const TimePoint spare_deadline_ = environment_.GetTime() + context_.job.reissue_timeout;
  std::set<uint16_t> started_spares_;
};

}  // namespace metacomm
