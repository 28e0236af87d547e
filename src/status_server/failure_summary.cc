#include "status_server/failure_summary.h"

#include <algorithm>
#include <span>

#include "ensemble/master/requested_steering.h"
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
  if (results_ && start_time < next_read_time_) return;
  auto results = std::make_unique<RunResults>(output_directory_);
  const LogState& state = results->state();
  groups_ =
      GroupFailures(*results, state.failed_units.Subtract(SelectPendingRetryUnits(output_directory_, state)));
  results_ = std::move(results);
  next_read_time_ = start_time + 20 * (GetMonotonicTime() - start_time);
}

Json FailureSummary::GetGroups() {
  const std::lock_guard lock(mutex_);
  RefreshGroups();
  Json document = {{"group_count", groups_.size()}, {"groups", Json::array()}};
  for (const FailureGroup& group : std::span(groups_).first(std::min(groups_.size(), kShownGroupCount))) {
    document["groups"].push_back({{"key", EscapeUnprintable(GetFailureGroupKey(group.example.message))},
                                  {"count", group.units.size()},
                                  {"unit_id", group.example.unit_id},
                                  {"message", FormatMessage(group.example)}});
  }
  return document;
}

Json FailureSummary::GetUnits(uint64_t group_unit_id, uint64_t first_unit_id) {
  const std::lock_guard lock(mutex_);
  RefreshGroups();
  const auto group = std::ranges::find_if(
      groups_, [&](const FailureGroup& candidate) { return candidate.units.Contains(group_unit_id); });
  if (group == groups_.end())
    throw Error(ErrorCode::kNotFound, "unit " + std::to_string(group_unit_id) + " has not failed");
  const TableJob* job = results_->table_job();
  const std::vector<std::string> column_names =
      job != nullptr ? job->members.column_names() : std::vector<std::string>();
  RangeSet remaining_units = group->units.Subtract({0, first_unit_id});
  Json units = Json::array();
  remaining_units.TakeFirst(kUnitsPerRequest).ForEach([&](uint64_t unit_id) {
    const UnitFailure failure = results_->reader().ReadFailure(unit_id);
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
