// Which holders vote, and how a master changes that (docs/internals/replication.md).
#pragma once

#include "result_log/replication/record_streamer.h"

namespace metacomm {

class VoterSelector {
 public:
  // Create it before the log is changed. `on_progress` follows an append.
  VoterSelector(LogStore& store, const ReplicationOptions& options, const FollowerSet& followers,
                const RecordStreamer& streamer, std::function<void()> on_progress)
      : store_(store),
        options_(options),
        followers_(followers),
        streamer_(streamer),
        on_progress_(std::move(on_progress)) {}

  // Appends the next holder set, if one is due. Call it only after the epoch record.
  void UpdateVoters();
  // The master has committed its epoch, and serves.
  void HandleReady() { is_ready_ = true; }

  // The holders whose disks have voted under `holder_set`, and that have not promised.
  std::set<HolderIndex> GetAbsentVoters(const HolderSet& holder_set) const;
  bool HasHeardAllVoters(const HolderSet& holder_set) const;
  bool MayBeOutvotedByEmptyDisks(const HolderSet& holder_set) const;
  bool MayRestartVoting(const HolderSet& holder_set) const;
  // Whether the follower, which has promised, is to be started.
  bool NeedsCopy(HolderIndex index) const;
  // Whether the follower is at another site, whose link already carries the log to another holder.
  bool IsRedundant(HolderIndex index) const;
  // Whether this master is to give up the voters of `holder_set`, which are at the other site and silent.
  bool MayBeginLineage(const HolderSet& holder_set) const;
  // Appends the records for that, directly after the epoch record.
  void BeginLineage();

 private:
  bool NeedsReplacement(HolderIndex index) const;
  bool IsQuorumConfirmed() const;
  bool IsLossAccepted() const;
  bool MayStartWithoutSite(const HolderSet& holder_set) const;
  // Whether this disk was empty, and has committed nothing since.
  bool IsUnproven() const { return was_empty_ && !is_ready_; }
  void RestartVoting();
  HolderTokens SelectVoters() const;
  HolderTokens SelectSiteVoters() const;
  bool IsCaughtUp(HolderIndex index) const;
  // Whether the placement rule of options_.sites lets the holder join `voters`.
  bool MayAddVoter(const HolderTokens& voters, HolderIndex index) const;
  bool IsLocal(HolderIndex index) const { return options_.sites.AreAtSameSite(index, own_index_); }
  void AppendHolderSet(const HolderSet& holder_set);

  LogStore& store_;
  const ReplicationOptions& options_;
  const FollowerSet& followers_;
  const RecordStreamer& streamer_;
  std::function<void()> on_progress_;
  const HolderIndex own_index_ = followers_.own_index();
  const bool has_latest_marker_ = store_.directory().HasLatestMarker();
  const bool had_ended_ = store_.state().steering.end.has_value();  // The epoch record clears the end.
  const bool was_empty_ = store_.state().end_position == 0;
  bool is_ready_ = false;
  uint64_t holder_set_end_position_ = 0;  // Of the latest kHolderSet record of this epoch.
};

}  // namespace metacomm
