#include "result_log/replication/log_adopter.h"

#include <fmt/format.h>

#include <algorithm>

namespace metacomm {
namespace {

uint64_t GetLatestTakeoverCount(const std::vector<LogSummary>& summaries) {
  uint64_t count = 0;
  for (const LogSummary& summary : summaries) count = std::max(count, summary.lineage.takeover_count);
  return count;
}

// A takeover has given up the later commits of the logs that precede it.
bool ContainsAllCommits(const LogHistory& history, const std::vector<LogSummary>& summaries) {
  const uint64_t takeover_count = GetLatestTakeoverCount(summaries);
  return std::ranges::all_of(summaries, [&](const LogSummary& summary) {
    return summary.lineage.takeover_count < takeover_count || history.Contains(summary.commit);
  });
}

// The highest (epoch, position) has every saved record, unless it ends at damage. So logs with every known
// commit point come first. If intact logs have different ones, saved records will be lost, and the longest
// log loses least.
const LogSummary& SelectLatestLog(const std::vector<LogSummary>& summaries) {
  const bool has_damage = std::ranges::any_of(
      summaries, [](const LogSummary& summary) { return !summary.history.Contains(summary.commit); });
  return *std::max_element(
      summaries.begin(), summaries.end(), [&](const LogSummary& left, const LogSummary& right) {
        if (left.lineage.takeover_count != right.lineage.takeover_count)
          return left.lineage.takeover_count < right.lineage.takeover_count;
        const bool is_left_complete = ContainsAllCommits(left.history, summaries);
        const bool is_right_complete = ContainsAllCommits(right.history, summaries);
        if (is_left_complete != is_right_complete) return is_right_complete;
        if (!is_left_complete && !has_damage && left.GetSavedSize() != right.GetSavedSize())
          return left.GetSavedSize() < right.GetSavedSize();
        return left.history.IsBehind(right.history);
      });
}

}  // namespace

HolderSet LogAdopter::GetLatestHolderSet() const {
  return SelectLatestLog(followers_.GetSummaries()).holder_set;
}

bool LogAdopter::Recover() {
  const HolderSet holder_set = GetLatestHolderSet();
  // A following site may have taken over.
  if (options_.sites.HasFollowingSite() && !followers_.HaveOtherSitesAnswered()) return false;
  const bool may_vote =
      holder_set.IsQuorum(followers_.GetPresentHolders()) || voters_.MayRestartVoting(holder_set);
  begins_lineage_ = !may_vote && voters_.MayBeginLineage(holder_set);
  if (begins_lineage_) return AdoptLatestLog();
  if (!may_vote) return false;
  // The tail of a log that lacks saved records could overwrite those that follow damage on this disk.
  if (const std::vector<LogSummary> summaries = followers_.GetSummaries();
      !ContainsAllCommits(SelectLatestLog(summaries).history, summaries) &&
      !voters_.HasHeardAllVoters(holder_set))
    return false;
  if (!AdoptLatestLog()) return false;
  if (!ContainsAllCommits(store_.GetHistory(), followers_.GetSummaries())) {
    if (!voters_.HasHeardAllVoters(holder_set)) return false;
    if (!options_.accept_loss) fetcher_.ThrowDamageError(store_.state().end_position);
    LogMessage("dropping damaged or missing records from " +
               store_.directory().OpenSegments().DescribePosition(store_.state().end_position));
    // The records after the damage may continue on a follower.
    if (store_.state().end_position < store_.commit_point().position &&
        store_.DropDamage(store_.state().end_position)) {
      on_progress_();
      return false;
    }
  }
  return true;
}

// The output directory may be a restored backup, with the only copy of its results.
void LogAdopter::CheckLineage(const LogLineage& latest) const {
  if (followers_.own_index() != kOriginHolder) return;
  const std::vector<SteeringCommand> queue = store_.directory().ListCommands();
  const auto is_queued = [&](SteeringCommand::Kind kind) {
    return std::ranges::count(queue, kind, &SteeringCommand::kind) != 0;
  };
  if (!is_queued(SteeringCommand::Kind::kLaunch) ||
      !initial_lineage_.ConflictsWith(latest, queue, options_.launch_table))
    return;
  // A launch that the adopted log would refuse must not cost the backup.
  const auto accepts_changes = [](const SteeringCommand& command) {
    return command.kind == SteeringCommand::Kind::kLaunch && command.value != 0;
  };
  if (is_queued(SteeringCommand::Kind::kAdopt) &&
      (options_.launch_table.Continues(latest.table) || std::ranges::any_of(queue, accepts_changes)))
    return;
  ThrowLineageConflict(GetParentDirectory(store_.directory().path()), initial_lineage_, latest);
}

// Takes one step towards the latest log. Returns true if this disk has it.
bool LogAdopter::AdoptLatestLog() {
  const std::vector<LogSummary> summaries = followers_.GetSummaries();
  const LogSummary& local = summaries.front();
  const LogHistory& latest = SelectLatestLog(summaries).history;
  if (&latest == &local.history) return true;
  CheckLineage(SelectLatestLog(summaries).lineage);
  const uint64_t divergence = local.history.FindDivergence(latest);
  if (divergence < local.history.end_position) {
    if (divergence < local.commit.position && !options_.accept_loss &&
        local.lineage.takeover_count == GetLatestTakeoverCount(summaries)) {
      throw Error(ErrorCode::kCorruption,
                  fmt::format("the result log in {} and that of a replica have different saved records after "
                              "position {}; run `metacomm recover` to keep the longer log",
                              store_.directory().path(), divergence));
    }
    store_.Truncate(divergence);
  }
  const uint64_t position = store_.state().end_position;
  std::vector<HolderIndex> sources;
  for (const auto& [index, follower] : followers_.entries()) {
    if (follower.summary && follower.summary->history.FindDivergence(latest) > position)
      sources.push_back(index);
  }
  if (sources.empty()) return true;
  if (fetcher_.FetchRecords(position, sources) ||
      !voters_.HasHeardAllVoters(SelectLatestLog(summaries).holder_set))
    return false;
  if (!options_.accept_loss) fetcher_.ThrowDamageError(position);
  // The records after the damage are kept, unless it hides the beginning of their epoch.
  uint64_t gap_end = UINT64_MAX;
  for (const HolderIndex index : sources) {
    const uint64_t end = fetcher_.GetDamageEnd(index);
    if (end >= position + kRecordHeaderSize && end < latest.end_position) gap_end = std::min(gap_end, end);
  }
  if (gap_end != UINT64_MAX && latest.GetEpochAt(gap_end) == latest.GetEpochAt(position)) {
    LogMessage(fmt::format("dropping records at position {}, which are damaged on every holder", position));
    store_.Truncate(position);
    store_.WriteGap(position, gap_end);
  } else {
    for (const HolderIndex index : sources) followers_.TruncateHistory(index, position);
  }
  on_progress_();
  return false;
}

// The source may continue with a tail that the latest log lacks, which must not overwrite saved records.
void LogAdopter::AdoptRecords(HolderIndex source, const SharedBytes& records) {
  const std::vector<LogSummary> summaries = followers_.GetSummaries();
  const uint64_t position = store_.state().end_position;
  const uint64_t end_position = followers_.entries().at(source).summary.value().history.FindDivergence(
      SelectLatestLog(summaries).history);
  if (end_position > position)
    store_.Repair(position, records.Slice(0, std::min<uint64_t>(records.size(), end_position - position)));
}

}  // namespace metacomm
