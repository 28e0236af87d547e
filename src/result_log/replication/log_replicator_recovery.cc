// The start of a master: it collects promises, adopts the latest log and appends its epoch record.
#include <fmt/format.h>

#include <algorithm>

#include "result_log/replication/log_replicator.h"

namespace metacomm {
namespace {

bool ContainsAllCommits(const LogHistory& history, const std::vector<LogSummary>& summaries) {
  return std::all_of(summaries.begin(), summaries.end(),
                     [&](const LogSummary& summary) { return history.Contains(summary.commit); });
}

// The highest (epoch, position) has every saved record. The exception is a log that began an epoch without
// hearing the only replica that had them, so logs with every known commit point come first.
const LogHistory& SelectLatestLog(const std::vector<LogSummary>& summaries) {
  return std::max_element(summaries.begin(), summaries.end(),
                          [&](const LogSummary& left, const LogSummary& right) {
                            const bool is_left_complete = ContainsAllCommits(left.history, summaries);
                            const bool is_right_complete = ContainsAllCommits(right.history, summaries);
                            if (is_left_complete != is_right_complete) return is_right_complete;
                            return left.history.IsBehind(right.history);
                          })
      ->history;
}

}  // namespace

bool LogReplicator::HasAllPromises() const {
  return std::all_of(replicas_.begin(), replicas_.end(),
                     [](const Replica& replica) { return replica.summary.has_value(); });
}

// Every saved record is on the disk of the master that saved it. One replica suffices if it confirms
// that no master has run on another disk since this one.
bool LogReplicator::HasRecoveryQuorum() const {
  if (HasAllPromises()) return true;
  return now_ - start_time_ >= options_.quorum_timeout && store_.GetSummary().is_trusted &&
         std::any_of(replicas_.begin(), replicas_.end(), [&](const Replica& replica) {
           return replica.summary && replica.summary->is_trusted &&
                  replica.summary->master_identity == store_.identity();
         });
}

// The first element describes this disk.
std::vector<LogSummary> LogReplicator::GetSummaries() const {
  std::vector<LogSummary> summaries = {store_.GetSummary()};
  for (const Replica& replica : replicas_) {
    if (replica.summary) summaries.push_back(*replica.summary);
  }
  return summaries;
}

void LogReplicator::Recover() {
  if (!HasRecoveryQuorum() || !AdoptLatestLog()) return;
  if (!ContainsAllCommits(store_.GetHistory(), GetSummaries())) {
    if (!HasAllPromises()) return;
    if (!options_.accept_loss) ThrowDamageError(store_.state().end_position);
    LogMessage("dropping damaged or missing records from " +
               store_.directory().OpenSegments().DescribePosition(store_.state().end_position));
    // The records after the damage may continue on a replica.
    if (store_.state().end_position < store_.commit_point().position &&
        store_.DropDamage(store_.state().end_position)) {
      return on_progress_();
    }
  }
  BeginEpoch();
}

// Takes one step towards the latest log. Returns true if this disk has it.
bool LogReplicator::AdoptLatestLog() {
  const std::vector<LogSummary> summaries = GetSummaries();
  const LogSummary& local = summaries.front();
  const LogHistory& latest = SelectLatestLog(summaries);
  if (&latest == &local.history) return true;
  const uint64_t divergence = local.history.FindDivergence(latest);
  if (divergence < local.history.end_position) {
    if (divergence < local.commit.position && !options_.accept_loss) {
      throw Error(ErrorCode::kCorruption,
                  fmt::format("the result log in {} and that of a replica have different saved records after "
                              "position {}; run `metacomm recover` to keep the later log",
                              store_.directory().path(), divergence));
    }
    store_.Truncate(divergence);
  }
  const uint64_t position = store_.state().end_position;
  std::vector<size_t> sources;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const auto& summary = replicas_[index].summary;
    if (summary && summary->history.FindDivergence(latest) > position) sources.push_back(index);
  }
  if (sources.empty()) return true;
  if (FetchRecords(position, sources) || !HasAllPromises()) return false;
  if (!options_.accept_loss) ThrowDamageError(position);
  for (const size_t index : sources) replicas_[index].summary->history.Truncate(position);
  on_progress_();
  return false;
}

void LogReplicator::BeginEpoch() {
  store_.Truncate(store_.state().end_position);
  store_.Append(RecordType::kEpoch, EncodeEpochRecord(store_.options().job_id, epoch_));
  store_.Flush();
  is_recovered_ = true;
  for (Replica& replica : replicas_) replica.denied_position.reset();
  scrubber_.CheckRange(0, store_.unchecked_end_position());
}

}  // namespace metacomm
