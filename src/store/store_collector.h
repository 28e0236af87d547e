#pragma once

#include <deque>
#include <set>

#include "result_log/replication/log_replicator.h"
#include "store/store_messages.h"

namespace metacomm {

// The store's protocol in the master, without I/O. It knows the files of every store, and has those deleted
// that no result can ever need. Such a verdict is final once every log that may survive has the records that
// it rests on, so it does not matter when, or from which master, it reaches a gateway.
class StoreCollector {
 public:
  // `state` is that of the master's log. `first_session` is random and not 0.
  StoreCollector(const JobDescription& job, const LogState& state, uint64_t first_session)
      : job_(job), state_(state), next_session_(first_session) {}

  // Returns the answer.
  StoreDirective HandleReport(const StoreReport& report, TimePoint now);
  void HandleCommit(uint64_t position) { committed_position_ = position; }
  void SetFollowingSiteProgress(const FollowingSiteProgress& progress) { following_site_ = progress; }
  // From now on, the blobs that a log which a takeover has given up may refer to are kept.
  void KeepGivenUpBlobs() { keeps_given_up_blobs_ = true; }
  // The blobs of a unit's committed result, which has started in `generation`.
  void SetSavedBlobs(uint64_t unit_id, uint64_t generation, std::vector<BlobReference> references);
  void ReleaseBlobs(const std::vector<BlobReference>& references);
  void ReleaseUnits(const RangeSet& units, std::optional<uint32_t> field_index);
  // The blobs of these units are kept, although they are released.
  void SetPinnedUnits(const RangeSet& units);
  // Has each store listed once more, which finds the files that no gateway has reported: those of a dead
  // writer, or of a gateway that has since become passive. It also removes the unfinished writes.
  void RequestFinalListings() { ++listing_count_; }
  void SetLossHandler(MasterStore::LossHandler handle_loss) { handle_loss_ = std::move(handle_loss); }

  StoreUsage GetUsage(SiteIndex site) const;
  // Whether a gateway that lists a store of the site has reported since `time`.
  bool HasReportedSince(SiteIndex site, TimePoint time) const;
  // Whether the site has files that are judged and not yet deleted.
  bool HasPendingDeletions(SiteIndex site) const;
  // Whether each gateway that has reported since `live_time` has done so since `time`, and has no garbage.
  bool IsSettled(TimePoint live_time, TimePoint time) const;

 private:
  // kDeleteRecomputable is for copies and temporary fields, which need not wait for the following site.
  enum class Verdict : uint8_t { kUndecided, kKeep, kDelete, kDeleteRecomputable };
  struct Gateway {
    uint64_t session = 0, sequence = 0;
    TimePoint report_time;
    bool is_passive = false, has_more_files = false;
    // The values of listing_count_ in the latest directive, and in the latest that the gateway has received.
    uint64_t directed_listing_count = 0, received_listing_count = 0;
    StoreUsage usage;
    std::set<BlobFile> undecided_files, kept_files;
    // Of the undecided files, with the log position that the following site must have for their deletion.
    std::map<BlobFile, uint64_t> deferred_files;
    std::deque<std::pair<uint64_t, BlobFile>> garbage;  // With the log position that must be committed first.
    std::vector<BlobFile> deleted_files;                // Of the latest directive.
  };
  struct SavedBlobs {
    uint64_t generation = 0;
    std::vector<BlobReference> references;
  };

  // Returns null unless the unit has a saved result, and SetSavedBlobs was called for that one.
  const SavedBlobs* FindSavedBlobs(uint64_t unit_id) const;
  bool IsDiscardedAfter(uint64_t unit_id, uint64_t generation) const;
  bool IsReleased(const BlobId& id) const;
  bool IsTemporaryAndReleased(const BlobId& id) const;
  bool MayBeGivenUp(const BlobId& id) const;
  Verdict JudgeByOwnLog(SiteIndex site, const BlobFile& file) const;
  Verdict JudgeFile(SiteIndex site, const BlobFile& file) const;
  void JudgeUndecidedFiles(SiteIndex site, Gateway& gateway);
  bool HasGarbage(const Gateway& gateway) const;
  void ReconsiderUnits(uint64_t begin, uint64_t end);
  void ApplyNewGenerations();

  const JobDescription& job_;
  const LogState& state_;
  uint64_t next_session_;
  uint64_t committed_position_ = 0;
  FollowingSiteProgress following_site_;
  bool keeps_given_up_blobs_ = false;
  uint64_t listing_count_ = 0;  // Calls of RequestFinalListings.
  size_t generation_count_ = state_.generations.generations().size();
  std::map<GatewayId, Gateway> gateways_;
  std::map<uint64_t, SavedBlobs> saved_blobs_;                  // By unit.
  std::map<std::optional<uint32_t>, RangeSet> released_units_;  // By field index, or for all fields.
  RangeSet pinned_units_;
  MasterStore::LossHandler handle_loss_;
};

}  // namespace metacomm
