#include "result_log/state/completeness.h"

#include <fmt/format.h>

namespace metacomm {

bool IsStudyLog(const LogState& state) {
  return state.job && state.job->attributes.starts_with(R"({"study_version":)");
}

Completeness AssessCompleteness(const LogState& state, const RangeSet& units) {
  const RangeSet required_units =
      units.Intersect({0, state.job ? std::min<uint64_t>(state.job->unit_count, INT64_MAX) : 0})
          .Subtract(state.withdrawn_units);
  const RangeSet saved_units = state.saved_units.Intersect(required_units);
  const uint32_t revision = state.generations.GetRevision();
  Completeness completeness{
      .missing_units = required_units.Subtract(saved_units).Subtract(state.failed_units),
      .failed_units = state.failed_units.Intersect(required_units),
      .outdated_units = saved_units.Subtract(state.generations.SelectUnitsOfRevision(saved_units, revision)),
      .saved_count = saved_units.size(),
      .revision = revision};
  if (IsStudyLog(state)) completeness.outdated_units = {};
  for (const auto& [id, context] : state.contexts.contexts()) {
    const ContextRecord& record = context.record;
    const RangeSet context_units = context.units.Intersect(required_units);
    const bool is_refused_resume = record.verdict == ContextVerdict::kFailed && record.is_resume;
    if ((record.verdict == ContextVerdict::kFailed || record.IsUnchecked()) && !context_units.empty()) {
      completeness.disputed_units.Insert(context_units);
      completeness.context_warnings.push_back(
          fmt::format("{}. It has saved {} results", record.message, context_units.size()));
    } else if (!record.message.empty() && !is_refused_resume &&
               (record.verdict != ContextVerdict::kPending || !context_units.empty())) {
      completeness.context_warnings.push_back(record.message);
    }
  }
  const RangeSet rewritten_units = state.ListPendingRewrites().Intersect(required_units);
  if (!rewritten_units.empty() && IsStudyLog(state)) {
    completeness.context_warnings.push_back(
        fmt::format("{} saved rows have a second execution that has not finished, so their files outside the "
                    "scratch directory may be incomplete; resume the job",
                    rewritten_units.size()));
  } else if (!rewritten_units.empty()) {
    completeness.context_warnings.push_back(fmt::format(
        "{0} saved units, such as unit {1}, have a second execution that has not finished, so their files "
        "outside the scratch directory may be incomplete; resume the job, or use `metacomm retry DIR --units "
        "{1}`",
        rewritten_units.size(), rewritten_units.front()));
  }
  return completeness;
}

std::vector<std::string> Completeness::ListResultWarnings() const {
  std::vector<std::string> warnings = context_warnings;
  if (!outdated_units.empty()) {
    warnings.push_back(fmt::format(
        "{} of {} results come from an earlier revision than {}, the current one; --recompute, or "
        "recompute=True in Python, computes them again",
        outdated_units.size(), saved_count, revision));
  }
  return warnings;
}

std::vector<std::string> Completeness::ListWarnings() const {
  std::vector<std::string> warnings = ListResultWarnings();
  if (!failed_units.empty())
    warnings.push_back(
        fmt::format("{} failed units are left out, and may be the extreme ones", failed_units.size()));
  if (!missing_units.empty()) {
    warnings.push_back(
        fmt::format("{} units have no outcome yet. The saved ones are not a random sample: long members may "
                    "be over-represented or missing",
                    missing_units.size()));
  }
  return warnings;
}

}  // namespace metacomm
