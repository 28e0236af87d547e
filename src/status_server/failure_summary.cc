#include "status_server/failure_summary.h"

#include <algorithm>
#include <span>

#include "ensemble/master/requested_steering.h"
#include "study/reader/stage_view.h"
#include "table/input/text.h"
#include "table/member/failure_message.h"

namespace metacomm {
namespace {

constexpr size_t kShownGroupCount = 20;
constexpr size_t kUnitsPerRequest = 500;
constexpr size_t kMaxUnitMessageSize = 200;

std::string FormatMessage(const UnitFailure& failure) {
  return EscapeUnprintable(TrimWhitespace(failure.message));
}

}  // namespace

void FailureSummary::RefreshGroups() {
  const TimePoint start_time = GetMonotonicTime();
  if (start_time < next_read_time_) return;
  std::vector<Group> groups;
  const auto add_groups = [&](const std::shared_ptr<const StageView>& stage) {
    const auto results = std::make_shared<RunResults>(output_directory_, stage);
    RangeSet units = results->state().failed_units;
    if (!stage) units.Erase(SelectPendingRetryUnits(output_directory_, results->state()));
    for (FailureGroup& group : GroupFailures(*results, units))
      groups.push_back({std::move(group), results, stage ? stage->name : ""});
  };
  if (const auto snapshot = StudySnapshot::Open(output_directory_, "")) {
    for (uint32_t index = 0; index < snapshot->study().stages.size(); ++index)
      add_groups(snapshot->MakeStageView(index));
  } else {
    add_groups(nullptr);
  }
  std::ranges::stable_sort(groups, std::greater(),
                           [](const Group& group) { return group.failures.units.size(); });
  groups_ = std::move(groups);
  next_read_time_ = start_time + 20 * (GetMonotonicTime() - start_time);
}

Json FailureSummary::GetGroups() {
  const std::lock_guard lock(mutex_);
  RefreshGroups();
  Json document = {{"group_count", groups_.size()}, {"groups", Json::array()}};
  for (const auto& [group, results, stage_name] :
       std::span(groups_).first(std::min(groups_.size(), kShownGroupCount))) {
    document["groups"].push_back(
        {{"stage", stage_name},
         {"key", stage_name + EscapeUnprintable(GetFailureGroupKey(group.example.message))},
         {"table_sha256", results->table_job() != nullptr ? results->table_job()->table_sha256 : ""},
         {"count", group.units.size()},
         {"unit_id", group.example.unit_id},
         {"message", FormatMessage(group.example)}});
  }
  return document;
}

Json FailureSummary::GetUnits(const std::string& stage_name, uint64_t group_unit_id, uint64_t first_unit_id) {
  const std::lock_guard lock(mutex_);
  RefreshGroups();
  const auto group = std::ranges::find_if(groups_, [&](const Group& candidate) {
    return candidate.stage_name == stage_name && candidate.failures.units.Contains(group_unit_id);
  });
  if (group == groups_.end())
    throw Error(ErrorCode::kNotFound, "unit " + std::to_string(group_unit_id) + " has not failed");
  const TableJob* job = group->results->table_job();
  const std::vector<std::string> column_names =
      job != nullptr ? job->members.column_names() : std::vector<std::string>();
  RangeSet remaining_units = group->failures.units.Subtract({0, first_unit_id});
  Json units = Json::array();
  remaining_units.TakeFirst(kUnitsPerRequest).ForEach([&](uint64_t unit_id) {
    const UnitFailure failure = group->results->reader().ReadFailure(unit_id);
    std::vector<std::string> cells;
    while (cells.size() < column_names.size())
      cells.push_back(EscapeUnprintable(job->members.GetCell(unit_id, cells.size())));
    const std::string message = FormatMessage(failure);
    units.push_back({{"unit_id", unit_id},
                     {"cells", cells},
                     {"host", failure.host.empty() ? "" : failure.site + "/" + failure.host},
                     {"message", message.substr(0, std::min(message.find('\n'), kMaxUnitMessageSize))}});
  });
  return {{"column_names", column_names}, {"units", units}, {"remaining_count", remaining_units.size()}};
}

}  // namespace metacomm
