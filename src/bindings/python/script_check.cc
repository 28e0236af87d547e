#include "bindings/python/script_check.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "bindings/api_error.h"
#include "bindings/python/call_files.h"
#include "bindings/python/schema.h"
#include "datatype/precision.h"
#include "ensemble/master/contexts/context_service.h"
#include "ensemble/master/contexts/reference_units.h"
#include "ensemble/observer/observer.h"
#include "result_log/state/completeness.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

JobDescription ReadJobOfRun(const std::string& output_directory) {
  return ParseJobDescription(ReadFile(output_directory + "/" + kJobDirectory + "/" + kJobFile));
}

bool AreUnitsRepeatable(const std::string& output_directory, const LogState& state) {
  LoggedInputs inputs(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory), {});
  InputFileMonitor files({});
  inputs.Refresh(state);
  inputs.ForEachRecord(std::bind_front(&InputFileMonitor::ApplyRecord, &files));
  return files.GetUnrepeatableReason().empty();
}

// The script has another hash seed than the workers, so the items of a set have another order.
bool IsReorderedText(const FieldSample& reference, const FieldSample& sample) {
  return reference.is_text && sample.is_text &&
         std::ranges::is_permutation(std::views::values(reference.values),
                                     std::views::values(sample.values)) &&
         (!reference.words || !sample.words || std::ranges::is_permutation(*reference.words, *sample.words));
}

}  // namespace

Reply ScriptCheck::Begin(const std::string& output_directory, const StoredCall& call,
                         std::optional<uint64_t> unit_id, uint64_t row_index) {
  const double tolerance = ReadJobOfRun(output_directory).result_tolerance;
  ResultReader reader(output_directory);
  const LogState& state = reader.state();
  RangeSet units =
      unit_id ? RangeSet::Of(*unit_id) : SelectReferenceUnits(state).Intersect({0, call.row_count});
  units = units.Intersect(state.saved_units).Subtract(AssessCompleteness(state, units).outdated_units);
  if (units.empty() || std::isinf(tolerance) || !AreUnitsRepeatable(output_directory, state))
    return {{{"has_unit", !units.empty()}}};
  std::optional<CheckedUnit> reference = ReadReference(reader, units);
  const ResultCost cost = reference ? reader.ReadResult(reference->unit_id).cost : ResultCost();
  if (!reference || cost.attempt_count == 0) return {{{"has_unit", true}}};

  unit_id_ = reference->unit_id;
  unit_time_ = cost.duration;
  has_changed_files_ = [output_directory, is_table = call.is_table] {
    if (!is_table) return false;
    const ResultReader latest(output_directory);
    return !CallFiles(output_directory).ListChangedFiles(latest.state(), latest.state().saved_units).empty();
  };
  const CallRows rows(call);
  row_.clear();
  rows.AppendRow(call.is_table ? unit_id_ : row_index, row_);
  row_type_ = rows.type();
  reference_ = reference->sample;
  reproduction_.emplace(std::move(reference->sample), tolerance);
  return RequestExecution();
}

Reply ScriptCheck::AddExecution(std::span<const mc_array> output) {
  std::optional<ValueSample> sample;
  if (!output.empty()) {
    const TypePtr type = ParseResultType(Json::parse(AsText(GetView(output[0]))));
    Bytes result(GetView(output[1]).begin(), GetView(output[1]).end());
    RoundToPrecision(*type, result);
    sample = SampleValues(*type, result);
    for (auto& [path, field] : *sample) {
      if (IsReorderedText(GetField(reference_, path), field)) field = reference_.at(path);
    }
  }
  reproduction_->AddExecution(sample, GetMonotonicTime() - request_time_);
  return RequestExecution();
}

Reply ScriptCheck::RequestExecution() {
  using enum ReproductionStage;
  Bytes row = row_;
  if (reproduction_->stage() == kScaled) {
    ScaleFloats(*row_type_, row, reproduction_->GetScaleFactor());
    if (row == row_) reproduction_->AddExecution(std::nullopt, 0s);
  }
  request_time_ = GetMonotonicTime();
  if (reproduction_->stage() != kEnded)
    return {{{"unit_seconds", ToSeconds(unit_time_)},
             {"repetition_count", reproduction_->CountUsefulRepetitions()}},
            row};
  const Reproduction::Outcome& outcome = reproduction_->outcome();
  // After a rebuild, only the workers still run the old model.
  return {{{"has_unit", true},
           {"unit_id", unit_id_},
           {"is_refused", outcome.difference > 0 && !has_changed_files_()},
           {"changed_numbers", outcome.is_inconclusive ? "" : outcome.description}}};
}

// For the copy of the script, before it repeats a unit. A tracer would break the programs for which a site
// declares its files.
extern "C" int mc_python_redirect_appends(const char* output_directory) {
  return GuardApiCall([&] {
    const JobDescription job = ReadJobOfRun(output_directory);
    const LogDirectory log(GetPosixFileSystem(), std::string(output_directory) + "/" + kResultLogDirectory);
    if (job.observes_units && !job.sites.at(job.origin_site).unobserved.is_declared)
      RedirectRepeatedAppends(GetFileTableDirectory(log.path(), true),
                              log.ReadPromise().value_or(Promise()).run_id, job.sites.size() > 1);
    return MC_SUCCESS;
  });
}

}  // namespace metacomm::python
