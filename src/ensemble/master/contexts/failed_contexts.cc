#include "ensemble/master/contexts/failed_contexts.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "ensemble/master/run_stopped.h"

namespace metacomm {

using enum ContextVerdict;

std::string DescribeRemedy(const ContextRecord& record) {
  const std::string remedy =
      record.is_resume ? "Restore that. Or add --recompute to compute the saved units again, or "
                         "--accept-changes to keep them"
      : record.is_disputed
          ? fmt::format("Correct the site, and compute its results again with `metacomm retry DIR --site {}`",
                        record.site)
          : "Correct the site";
  return fmt::format("{}. {}. To accept the difference, set result_tolerance = {:.3g}", record.message,
                     remedy, record.difference * 1.1);
}

void ApplyTolerance(ResultLog& log, double tolerance) {
  for (const auto& [id, context] : log.state().contexts.contexts()) {
    ContextRecord record = context.record;
    if (record.verdict != kFailed || record.difference > tolerance) continue;
    record.verdict = kAgreed;
    record.message.clear();
    log.AppendContext(record);
  }
}

void RefuseDisputedResults(const ContextHistory& history) {
  for (const auto& [id, context] : history.contexts()) {
    if (context.record.verdict == kFailed && context.record.is_disputed && !context.units.empty())
      RefuseRun(DescribeRemedy(context.record));
  }
}

RangeSet SelectRejectedResults(const ContextHistory& history) {
  RangeSet units;
  for (const auto& [id, context] : history.contexts()) {
    if (context.record.verdict == kFailed && !context.record.is_disputed) units.Insert(context.units);
  }
  return units;
}

std::vector<ContextHistory::Context> ListInterruptedChecks(const LogState& state,
                                                           uint32_t master_environment_id) {
  std::vector<ContextHistory::Context> contexts;
  for (const auto& [id, context] : state.contexts.contexts()) {
    const ContextRecord& record = context.record;
    // A master that restarts or takes over keeps the workers, and so continues the check.
    if (record.epoch >= state.launch_epoch) continue;
    const bool is_gone = record.is_resume && record.master_environment_id != master_environment_id;
    if (record.verdict == kPending && record.is_being_checked && !context.units.empty() &&
        (record.has_changed_files || is_gone))
      contexts.push_back(context);
  }
  return contexts;
}

bool HasFailedResume(const ContextHistory& history, uint32_t master_environment_id) {
  return std::ranges::any_of(history.contexts() | std::views::values, [&](const auto& context) {
    const ContextRecord& record = context.record;
    return record.verdict == kFailed && record.is_resume &&
           record.master_environment_id == master_environment_id;
  });
}

bool IsSiteRetried(const ContextHistory& history, const std::string& site_name) {
  auto contexts = history.contexts() | std::views::values |
                  std::views::filter([&](const auto& context) { return context.record.site == site_name; });
  return !contexts.empty() && std::ranges::all_of(contexts, [](const auto& context) {
    return context.record.verdict == kFailed && context.units.empty();
  });
}

}  // namespace metacomm
