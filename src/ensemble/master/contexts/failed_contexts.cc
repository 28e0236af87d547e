#include "ensemble/master/contexts/failed_contexts.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ensemble/master/run_stopped.h"

namespace metacomm {
namespace {

using enum ContextVerdict;

// The whole argument of `metacomm retry --units`.
std::string FormatUnitRanges(const RangeSet& units) {
  std::vector<std::string> ranges;
  for (const auto& [begin, end] : units.ranges()) ranges.push_back(fmt::format("{}-{}", begin, end - 1));
  return fmt::to_string(fmt::join(ranges, ","));
}

}  // namespace

std::string DescribeRemedy(const ContextHistory::Context& context, bool is_study) {
  const auto& [record, units] = context;
  std::string remedy = record.is_resume ? "Restore that" : "Correct the site";
  if (!units.empty()) {
    const std::string resume_option = is_study ? "--disputed" : "--units " + FormatUnitRanges(units);
    remedy += fmt::format(", and compute its results again with `metacomm retry DIR {}`",
                          record.is_resume ? resume_option : "--site " + record.site);
  }
  if (record.is_resume) remedy += ". Or add --recompute to compute the saved units again";
  if (record.is_resume && !is_study) remedy += ", or --accept-changes to keep them";
  return fmt::format("{}. {}. To accept the difference, set result_tolerance = {:.3g}", record.message,
                     remedy, record.difference * 1.1);
}

void ApplyTolerance(ResultLog& log, double tolerance) {
  for (const auto& [id, context] : log.state().contexts.contexts()) {
    ContextRecord record = context.record;
    if (!(record.verdict == kFailed || record.IsUnchecked()) || record.difference > tolerance) continue;
    record.verdict = kAgreed;
    record.message.clear();
    log.AppendContext(record);
  }
}

void RefuseDisputedResults(const ContextHistory& history, bool is_study) {
  for (const auto& [id, context] : history.contexts()) {
    if (context.record.verdict == kFailed && !context.units.empty())
      RefuseRun(DescribeRemedy(context, is_study));
  }
}

void RefuseUncheckedResults(const ContextHistory& history) {
  for (const auto& [id, context] : history.contexts()) {
    if (!context.record.IsUnchecked() || context.units.empty()) continue;
    RefuseRun(fmt::format(
        "{}. Its {} results are kept. Repeat the command to check them again, or discard them first with "
        "`metacomm retry DIR --disputed`. To accept them without a check, set result_tolerance = inf",
        context.record.message, context.units.size()));
  }
}

RangeSet SelectResultsOfFailedResumes(const ContextHistory& history) {
  RangeSet units;
  for (const auto& [id, context] : history.contexts()) {
    if (context.record.verdict == kFailed && context.record.is_resume) units.Insert(context.units);
  }
  return units;
}

void InvalidateHeldResults(ResultLog& log, uint64_t launch_generation) {
  for (const auto& [id, context] : log.state().contexts.contexts()) {
    ContextRecord record = context.record;
    // Its id fixes its variables, so the check in a later launch is the same one.
    const bool may_be_corrected = record.has_changed_files || record.min_generation != 0;
    if (!record.AwaitsVerdict() || !may_be_corrected || record.epoch >= log.state().launch_epoch ||
        record.min_generation >= launch_generation)
      continue;
    record.min_generation = launch_generation;
    log.AppendContext(record);
  }
}

void DisputeInterruptedChecks(ResultLog& log, uint32_t master_environment_id) {
  for (const auto& [id, context] : log.state().contexts.contexts()) {
    ContextRecord record = context.record;
    const bool is_gone = record.is_resume && record.master_environment_id != master_environment_id;
    // A master that restarts or takes over keeps the workers, and so continues the check.
    if (record.epoch >= log.state().launch_epoch || record.verdict != kPending || !record.is_being_checked ||
        context.units.empty() || !(record.has_changed_files || is_gone))
      continue;
    record.verdict = kFailed;
    record.difference = INFINITY;
    record.message = fmt::format(
        "an earlier run ended before it had checked the changed files or variables of site {} (host {})",
        record.site, record.host);
    log.AppendContext(record);
  }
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
