// The start of a master: once enough holders have promised, it adopts the latest of their logs.
#pragma once

#include "result_log/replication/record_fetcher.h"
#include "result_log/replication/voter_selector.h"

namespace metacomm {

class LogAdopter {
 public:
  // Create it before the log is changed. `on_progress` asks for another call of Recover.
  LogAdopter(LogStore& store, const ReplicationOptions& options, FollowerSet& followers,
             RecordFetcher& fetcher, const VoterSelector& voters, std::function<void()> on_progress)
      : store_(store),
        options_(options),
        followers_(followers),
        fetcher_(fetcher),
        voters_(voters),
        on_progress_(std::move(on_progress)) {}

  // Takes one step. Returns true once the epoch record may be appended.
  bool Recover();
  // `records` are those that `source` has at the end of this disk's log.
  void AdoptRecords(HolderIndex source, const SharedBytes& records);
  // Of the latest log among the holders that have promised.
  HolderSet GetLatestHolderSet() const;
  // After Recover has succeeded: whether it has given up the voters, for `metacomm takeover`.
  bool begins_lineage() const { return begins_lineage_; }

 private:
  void CheckLineage(const LogLineage& latest) const;
  bool AdoptLatestLog();

  LogStore& store_;
  const ReplicationOptions& options_;
  FollowerSet& followers_;
  RecordFetcher& fetcher_;
  const VoterSelector& voters_;
  std::function<void()> on_progress_;
  const LogLineage initial_lineage_ = store_.GetSummary().lineage;
  bool begins_lineage_ = false;
};

}  // namespace metacomm
