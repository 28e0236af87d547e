#include "bindings/python/script_check.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/files/process_lock.h"
#include "base/system/thread_variables.h"
#include "bindings/api_error.h"
#include "bindings/python/call_files.h"
#include "bindings/python/call_resources.h"
#include "bindings/python/schema.h"
#include "datatype/precision.h"
#include "ensemble/context/environment.h"
#include "ensemble/master/contexts/context_service.h"
#include "ensemble/master/contexts/reference_units.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/resources/thread_pools.h"
#include "ensemble/worker/resources/unit_resources.h"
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

// Whether the saved units have had other `cores` than the call. The master compares those, and names the
// cause.
bool AwaitsCheckOfThreads(const LogState& state, const std::string& thread_setting) {
  bool has_trusted_context = false;
  for (const auto& [id, context] : state.contexts.contexts()) {
    if (!context.record.IsTrusted()) continue;
    const auto digest = context.record.environment.find("$OMP_NUM_THREADS");
    if (digest != context.record.environment.end() &&
        digest->second == ComputeVariableDigest("OMP_NUM_THREADS", thread_setting))
      return false;
    has_trusted_context = true;
  }
  return has_trusted_context && !thread_setting.empty();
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
                         std::optional<uint64_t> unit_id, uint64_t row_index,
                         const std::string& thread_setting) {
  const double tolerance = ReadJobOfRun(output_directory).result_tolerance;
  ResultReader reader(output_directory);
  const LogState& state = reader.state();
  RangeSet units =
      unit_id ? RangeSet::Of(*unit_id) : SelectReferenceUnits(state).Intersect({0, call.row_count});
  units = units.Intersect(state.saved_units).Subtract(AssessCompleteness(state, units).outdated_units);
  if (units.empty() || std::isinf(tolerance) || !AreUnitsRepeatable(output_directory, state))
    return {{{"has_unit", !units.empty()}}};
  if (AwaitsCheckOfThreads(state, thread_setting)) return {{{"has_unit", false}}};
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
             {"executed_unit_id", unit_id_},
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

// For the same copy. Passes the variables that a worker would give the unit to `set_variable`, and resizes
// the thread pools. `resources` is the argument of ParseCallClass, or null for a row of metacomm.map.
extern "C" int mc_python_apply_resources(const char* output_directory, const char* resources,
                                         uint64_t unit_id,
                                         void (*set_variable)(const char* name, const char* value)) {
  return GuardApiCall([&] {
    ResourceNeeds needs;
    if (resources != nullptr) {
      needs = ParseCallClass(Json::parse(resources)).needs;
    } else {
      for (const auto& [unit_class, units] : ReadRowClasses(output_directory, unit_id, unit_id + 1)) {
        if (!units.empty()) needs = unit_class.needs;
      }
    }
    needs.gpu_count.reset();  // It reserves none.
    const JobDescription job = ReadJobOfRun(output_directory);
    const uint32_t cores_per_worker = job.sites.at(job.origin_site).cores_per_worker;
    Variables variables = ListResourceVariables(needs, cores_per_worker, GetHostName(), {}, 0);
    for (const std::string& entry : ListThreadVariables(cores_per_worker, GetProcessVariables()))
      variables.merge(ParseVariables(entry));
    for (const auto& [name, value] : variables) set_variable(name.c_str(), value.c_str());
    if (needs.core_count > 0) ResizeThreadPools(needs.core_count);
    return MC_SUCCESS;
  });
}

}  // namespace metacomm::python
