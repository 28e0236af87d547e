#include "study/master/stage_progress.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace metacomm {
namespace {

std::string DescribeStageWait(const StudyPlanner& planner, uint32_t stage_index) {
  const MemberTracker& members = planner.members();
  std::vector<std::string> causes;
  if (members.CountMembers(stage_index, MemberState::kWaiting) > 0) {
    for (const uint32_t index : planner.graph().GetNode(stage_index).upstream_stages) {
      if (members.CountMembers(index, MemberState::kWaiting) +
              members.CountMembers(index, MemberState::kReady) >
          0)
        causes.push_back("stage " + planner.graph().GetStage(index).name);
    }
  }
  if (planner.LacksSpace(stage_index) && planner.data().EstimateResultSize(stage_index))
    causes.emplace_back("room in the stores");
  if (planner.LacksData(stage_index))
    causes.emplace_back("data that is out of reach or being computed again");
  return fmt::to_string(fmt::join(causes, ", "));
}

// Of the members that wait, the same share is expected to run as of those that are decided.
double EstimateRemainingCount(const StageStatus& stage) {
  const uint64_t decided_count = stage.row_count - stage.waiting_count;
  const double share = static_cast<double>(decided_count - stage.skipped_count - stage.blocked_count + 1) /
                       static_cast<double>(decided_count + 1);
  return static_cast<double>(stage.ready_count) + share * static_cast<double>(stage.waiting_count);
}

// A stage ends after the stages that it reads. Those that read it row by row run first, so they end with it.
std::vector<bool> ListPrecedingStages(const StudyGraph& graph, uint32_t stage_index) {
  std::vector<bool> is_preceding(graph.stage_count());
  is_preceding[stage_index] = true;
  for (uint32_t index = stage_index; index < graph.stage_count(); ++index) {
    for (const ReaderLink& link : graph.GetNode(index).readers) {
      const bool runs_first = graph.GetNode(link.reader_stage_index).rank > graph.GetNode(index).rank;
      if (is_preceding[index] && runs_first) is_preceding[link.reader_stage_index] = true;
    }
  }
  for (uint32_t index = graph.stage_count(); index-- > 0;) {
    for (const uint32_t upstream_index : graph.GetNode(index).upstream_stages)
      is_preceding[upstream_index] = is_preceding[upstream_index] || is_preceding[index];
  }
  return is_preceding;
}

std::optional<double> EstimateStageSeconds(const StudyGraph& graph,
                                           const std::vector<StageProgress>& progress,
                                           const std::vector<bool>& is_included, double concurrency) {
  double work_seconds = 0;
  std::vector<double> path_seconds(graph.stage_count());
  for (uint32_t index = 0; index < graph.stage_count(); ++index) {
    const double count = is_included[index] ? EstimateRemainingCount(progress[index].status) : 0;
    if (count == 0) continue;
    if (!progress[index].mean_seconds) return std::nullopt;
    work_seconds += count * *progress[index].mean_seconds;
    for (const uint32_t upstream_index : graph.GetNode(index).upstream_stages)
      path_seconds[index] = std::max(path_seconds[index], path_seconds[upstream_index]);
    path_seconds[index] += *progress[index].mean_seconds;
  }
  return std::max(work_seconds / concurrency, std::ranges::max(path_seconds));
}

}  // namespace

std::vector<uint64_t> CountSavedMembers(const StudyPlanner& planner) {
  const StudyGraph& graph = planner.graph();
  std::vector<uint64_t> counts(graph.stage_count());
  planner.final_results().final_units.ForEach([&](uint64_t unit_id) {
    if (const std::optional<MemberId> member = planner.FindMember(unit_id)) ++counts[member->stage_index];
  });
  return counts;
}

std::vector<StageProgress> MeasureProgress(const StudyPlanner& planner, const StudyLogReader& log_reader,
                                           const std::vector<uint64_t>& saved_counts) {
  const StudyGraph& graph = planner.graph();
  const MemberTracker& members = planner.members();
  std::vector<StageProgress> progress(graph.stage_count());
  for (uint32_t index = 0; index < graph.stage_count(); ++index) {
    const StageNode& node = graph.GetNode(index);
    const auto count_members = [&](MemberState state) { return members.CountMembers(index, state); };
    const uint64_t committed_count = count_members(MemberState::kCommitted);
    const uint64_t saved_count =
        node.may_be_provisional ? std::min(saved_counts[index], committed_count) : committed_count;
    StageStatus& status = progress[index].status;
    status = {.name = graph.GetStage(index).name,
              .row_count = graph.GetStage(index).unit_count(),
              .waiting_count = count_members(MemberState::kWaiting),
              .ready_count = count_members(MemberState::kReady),
              .provisional_count = committed_count - saved_count,
              .saved_count = saved_count,
              .failed_count = count_members(MemberState::kFailed),
              .skipped_count = count_members(MemberState::kSkipped),
              .blocked_count = count_members(MemberState::kBlocked),
              .waits_for = DescribeStageWait(planner, index)};
    progress[index].is_slowed_by_stores = planner.IsSlowedByStores(index);
    for (uint32_t member_index = 0; member_index < status.row_count; ++member_index) {
      const MemberTracker::Member& member = members.GetMember({index, member_index});
      if (member.state == MemberState::kCommitted) ++progress[index].site_saved_counts[member.site];
    }
    planner.GetOpenUnits(index).ForEach([&](uint64_t unit_id) {
      const std::optional<MemberId> member = planner.FindMember(unit_id);
      if (member && members.GetMember(*member).state == MemberState::kCommitted)
        ++progress[index].repeated_count;
    });
    for (const uint32_t field_index : node.stored_fields)
      status.stored_bytes += planner.data().GetFieldSize({index, field_index});
    if (const StudyLogReader::StageResults& cost = log_reader.GetStageResults(index); cost.result_count > 0)
      progress[index].mean_seconds = cost.total_seconds / static_cast<double>(cost.result_count);
  }
  for (size_t index = 0; index < graph.study().summaries.size(); ++index) {
    const std::optional<size_t> folded_index = planner.summaries().FindFoldedIndex(index);
    if (!folded_index || !planner.summaries().has_started()) continue;
    const StudySummary& summary = graph.study().summaries[index];
    const SummaryProgress counts = planner.summaries().planner().GetProgress(*folded_index);
    progress[summary.field.stage_index].status.summaries.push_back(
        {summary.name, counts.committed_count, counts.counted_count, counts.at_master_count,
         counts.transferred_size});
  }
  return progress;
}

void AddStudyProgress(const StudyGraph& graph, const std::vector<StageProgress>& progress,
                      const std::vector<uint64_t>& running_counts, JobStatus& status) {
  uint64_t worker_count = 0, unstarted_count = 0;
  for (SiteStatus& site : status.sites) {
    worker_count += site.worker_count;
    site.saved_count = 0;
  }
  status.unit_count = status.saved_count = status.failed_count = 0;
  for (size_t index = 0; index < progress.size(); ++index) {
    StageStatus& stage = status.stages.emplace_back(progress[index].status);
    stage.running_count = std::min(running_counts[index], stage.ready_count);
    stage.ready_count -= stage.running_count;
    stage.mean_seconds = progress[index].mean_seconds;
    unstarted_count += stage.ready_count;
    status.unit_count += stage.row_count - stage.skipped_count - stage.blocked_count;
    status.saved_count += stage.saved_count + stage.provisional_count;
    status.failed_count += stage.failed_count;
    for (const auto& [site, count] : progress[index].site_saved_counts) {
      if (site < status.sites.size()) status.sites[site].saved_count += count;
    }
    if (progress[index].repeated_count > 0 && status.state == JobState::kRunning) {
      stage.waits_for += fmt::format("{}{} saved rows that run again, because their stored fields are needed",
                                     stage.waits_for.empty() ? "" : ", ", progress[index].repeated_count);
    }
    if (progress[index].is_slowed_by_stores && status.state == JobState::kRunning && status.message.empty()) {
      status.message = fmt::format(
          "stage {} runs few rows at a time, because the stores lack room; raise store_size", stage.name);
    }
  }
  // While rows are queued, the number that run shows how many fit.
  const auto concurrency = static_cast<double>(std::max<uint64_t>(
      unstarted_count > 0 && status.running_count > 0 ? status.running_count : worker_count, 1));
  for (uint32_t index = 0; index < progress.size(); ++index) {
    status.stages[index].eta_seconds =
        EstimateRemainingCount(progress[index].status) == 0
            ? 0
            : EstimateStageSeconds(graph, progress, ListPrecedingStages(graph, index), concurrency);
  }
  status.eta_seconds = EstimateStageSeconds(graph, progress, std::vector(progress.size(), true), concurrency);
}

}  // namespace metacomm
