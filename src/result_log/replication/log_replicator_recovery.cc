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

// The highest (epoch, position) has every saved record, unless it ends at damage. So logs with every known
// commit point come first. If intact logs have different ones, saved records will be lost, and the longest
// log loses least.
const LogSummary& SelectLatestLog(const std::vector<LogSummary>& summaries) {
  const bool has_damage = std::ranges::any_of(
      summaries, [](const LogSummary& summary) { return !summary.history.Contains(summary.commit); });
  return *std::max_element(
      summaries.begin(), summaries.end(), [&](const LogSummary& left, const LogSummary& right) {
        const bool is_left_complete = ContainsAllCommits(left.history, summaries);
        const bool is_right_complete = ContainsAllCommits(right.history, summaries);
        if (is_left_complete != is_right_complete) return is_right_complete;
        if (!is_left_complete && !has_damage && left.GetSavedSize() != right.GetSavedSize())
          return left.GetSavedSize() < right.GetSavedSize();
        return left.history.IsBehind(right.history);
      });
}

}  // namespace

// The first element describes this disk.
std::vector<LogSummary> LogReplicator::GetSummaries() const {
  std::vector<LogSummary> summaries = {store_.GetSummary()};
  for (const auto& [index, follower] : followers_) {
    if (follower.summary) summaries.push_back(*follower.summary);
  }
  return summaries;
}

HolderSet LogReplicator::GetLatestHolderSet() const { return SelectLatestLog(GetSummaries()).holder_set; }

void LogReplicator::Recover() {
  const HolderSet holder_set = GetLatestHolderSet();
  if (!holder_set.IsQuorum(GetPresentHolders()) && !MayRestartVoting(holder_set)) return;
  // The tail of a log that lacks saved records could overwrite those that follow damage on this disk.
  if (const std::vector<LogSummary> summaries = GetSummaries();
      !ContainsAllCommits(SelectLatestLog(summaries).history, summaries) && !HasHeardAllVoters(holder_set))
    return;
  if (!AdoptLatestLog()) return;
  if (!ContainsAllCommits(store_.GetHistory(), GetSummaries())) {
    if (!HasHeardAllVoters(holder_set)) return;
    if (!options_.accept_loss) ThrowDamageError(store_.state().end_position);
    LogMessage("dropping damaged or missing records from " +
               store_.directory().OpenSegments().DescribePosition(store_.state().end_position));
    // The records after the damage may continue on a follower.
    if (store_.state().end_position < store_.commit_point().position &&
        store_.DropDamage(store_.state().end_position)) {
      return on_progress_();
    }
  }
  BeginEpoch();
}

// The output directory may be a restored backup, with the only copy of its results.
void LogReplicator::CheckLineage(const LogLineage& latest) const {
  if (own_index_ != kOriginHolder) return;
  const std::vector<SteeringCommand> queue = store_.directory().ListCommands();
  const auto is_queued = [&](SteeringCommand::Kind kind) {
    return std::ranges::count(queue, kind, &SteeringCommand::kind) != 0;
  };
  if (is_queued(SteeringCommand::Kind::kLaunch) && !is_queued(SteeringCommand::Kind::kAdopt) &&
      initial_lineage_.ConflictsWith(latest, queue, options_.launch_table))
    ThrowLineageConflict(GetParentDirectory(store_.directory().path()), initial_lineage_, latest);
}

// Takes one step towards the latest log. Returns true if this disk has it.
bool LogReplicator::AdoptLatestLog() {
  const std::vector<LogSummary> summaries = GetSummaries();
  const LogSummary& local = summaries.front();
  const LogHistory& latest = SelectLatestLog(summaries).history;
  if (&latest == &local.history) return true;
  CheckLineage(SelectLatestLog(summaries).lineage);
  const uint64_t divergence = local.history.FindDivergence(latest);
  if (divergence < local.history.end_position) {
    if (divergence < local.commit.position && !options_.accept_loss) {
      throw Error(ErrorCode::kCorruption,
                  fmt::format("the result log in {} and that of a replica have different saved records after "
                              "position {}; run `metacomm recover` to keep the longer log",
                              store_.directory().path(), divergence));
    }
    store_.Truncate(divergence);
  }
  const uint64_t position = store_.state().end_position;
  std::vector<HolderIndex> sources;
  for (const auto& [index, follower] : followers_) {
    if (follower.summary && follower.summary->history.FindDivergence(latest) > position)
      sources.push_back(index);
  }
  if (sources.empty()) return true;
  if (FetchRecords(position, sources) || !HasHeardAllVoters(SelectLatestLog(summaries).holder_set))
    return false;
  if (!options_.accept_loss) ThrowDamageError(position);
  // The records after the damage are kept, unless it hides the beginning of their epoch.
  uint64_t gap_end = UINT64_MAX;
  for (const HolderIndex index : sources) {
    const uint64_t end = followers_.at(index).denied_end_position;
    if (end >= position + kRecordHeaderSize && end < latest.end_position) gap_end = std::min(gap_end, end);
  }
  if (gap_end != UINT64_MAX && latest.GetEpochAt(gap_end) == latest.GetEpochAt(position)) {
    LogMessage(fmt::format("dropping records at position {}, which are damaged on every holder", position));
    store_.Truncate(position);
    store_.WriteGap(position, gap_end);
  } else {
    for (const HolderIndex index : sources) followers_.at(index).summary->history.Truncate(position);
  }
  on_progress_();
  return false;
}

// The source may continue with a tail that the latest log lacks, which must not overwrite saved records.
void LogReplicator::AdoptRecords(HolderIndex source, const SharedBytes& records) {
  const std::vector<LogSummary> summaries = GetSummaries();
  const uint64_t position = store_.state().end_position;
  const uint64_t end_position =
      followers_.at(source).summary.value().history.FindDivergence(SelectLatestLog(summaries).history);
  if (end_position > position)
    store_.Repair(position, records.Slice(0, std::min<uint64_t>(records.size(), end_position - position)));
}

void LogReplicator::BeginEpoch() {
  store_.Truncate(store_.state().end_position);
  store_.Append(RecordType::kEpoch, EncodeEpochRecord(store_.options().run_id, epoch_));
  store_.Flush();
  is_recovered_ = true;
  for (auto& [index, follower] : followers_) follower.denied_position.reset();
  scrubber_.CheckRange(0, store_.unchecked_end_position());
}

}  // namespace metacomm
