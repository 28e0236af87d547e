#include "status_server/failure_summary.h"

#include <span>

#include "export/failure_groups.h"
#include "export/selection.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kShownGroupCount = 20;
constexpr size_t kShownRangeCount = 12;
constexpr size_t kShownHostCount = 5;

Json ReadGroups(const Path& output_directory) {
  RunResults results(output_directory);
  const std::vector<FailureGroup> groups = GroupFailures(results, results.state().failed_units);
  Json document = {{"group_count", groups.size()}, {"groups", Json::array()}};
  for (const auto& [units, hosts, example] :
       std::span(groups).first(std::min(groups.size(), kShownGroupCount))) {
    std::vector<std::string> shown_hosts(hosts.begin(), hosts.end());
    shown_hosts.resize(std::min(hosts.size(), kShownHostCount));
    document["groups"].push_back({{"count", units.size()},
                                  {"units", FormatUnitList(units, kShownRangeCount)},
                                  {"hosts", shown_hosts},
                                  {"host_count", hosts.size()},
                                  {"unit_id", example.unit_id},
                                  {"message", EscapeUnprintable(TrimWhitespace(example.message))}});
  }
  return document;
}

}  // namespace

Json FailureSummary::GetGroups() {
  const std::lock_guard lock(mutex_);
  const TimePoint start_time = GetMonotonicTime();
  if (document_.is_null() || start_time >= next_read_time_) {
    document_ = ReadGroups(output_directory_);
    next_read_time_ = start_time + 20 * (GetMonotonicTime() - start_time);
  }
  return document_;
}

}  // namespace metacomm
