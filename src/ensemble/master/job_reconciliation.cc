#include "ensemble/master/job_reconciliation.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "ensemble/master/result_type_selector.h"
#include "ensemble/master/run_stopped.h"
#include "store/stored_field.h"

namespace metacomm {
namespace {

std::optional<std::string> CompareSignatures(const char* name, ByteView stored_description,
                                             const Type& type) {
  const TypePtr stored_type = ParseType(stored_description);
  if (HaveSameSignature(*stored_type, type)) return std::nullopt;
  return fmt::format("{} type ({} instead of {})", name, DescribeType(type), DescribeType(*stored_type));
}

std::optional<std::string> CompareResultTypes(ByteView stored_description, const Type& type) {
  if (auto difference = CompareSignatures("result", stored_description, type)) return difference;
  return CompareStorePolicies(*ParseType(stored_description), type);
}

Bytes SerializeResultType(const EnsembleDefinition& ensemble) {
  return SerializeType(*(ensemble.result_type ? ensemble.result_type : MakeUndeterminedType()));
}

}  // namespace

void CheckUnitCount(uint64_t unit_count) {
  if (unit_count > kMaxUnitCount)
    RefuseRun(fmt::format("unit_count {} exceeds the limit of {}", unit_count, kMaxUnitCount));
}

JobRecord ReconcileJob(const std::optional<JobRecord>& stored, const EnsembleDefinition& ensemble,
                       std::vector<std::string>& differences) {
  CheckUnitCount(ensemble.unit_count);
  JobRecord job{ensemble.unit_count,
                ensemble.attributes,
                SerializeType(*ensemble.input_type),
                SerializeResultType(ensemble),
                {ensemble.unit_count}};
  if (!stored) return job;
  if (ensemble.compare_attributes) {
    try {
      std::ranges::move(ensemble.compare_attributes(stored->attributes), std::back_inserter(differences));
    } catch (const Error& error) {
      RefuseRun(error.what());
    }
  } else if (stored->attributes != ensemble.attributes) {
    RefuseRun("the output directory belongs to another kind of job; use another --output");
  }
  const uint64_t first_round_count =
      stored->round_ends.empty() ? stored->unit_count : stored->round_ends.front();
  const bool has_added_units = stored->unit_count > first_round_count;
  const uint64_t unit_count = ensemble.make_unit_source ? first_round_count : ensemble.unit_count;
  if (unit_count < first_round_count || (has_added_units && unit_count != first_round_count)) {
    RefuseRun(fmt::format("the output directory belongs to a job with unit_count {}, and this run has {}",
                          first_round_count, ensemble.unit_count));
  }
  if (unit_count != first_round_count && !ensemble.compare_attributes)
    differences.push_back(
        fmt::format("unit_count ({} instead of {})", ensemble.unit_count, first_round_count));
  if (auto difference = CompareSignatures("input", stored->input_type, *ensemble.input_type))
    differences.push_back(std::move(*difference));
  if (!ensemble.result_type) {
    job.result_type = stored->result_type;
  } else if (const auto difference = CompareResultTypes(stored->result_type, *ensemble.result_type)) {
    RefuseRun(
        fmt::format("this program differs from the job in the output directory in its {}; all results of "
                    "a job have one type, so use another --output",
                    *difference));
  }
  if (has_added_units || ensemble.make_unit_source) {
    job.unit_count = stored->unit_count;
    job.round_ends = stored->round_ends;
  }
  // Version 0.2.0 stored the calls of a Pool as rounds.
  if (ensemble.make_unit_source) job.round_ends = {job.round_ends.back()};
  return job;
}

EnsembleDescription DescribeEnsemble(const EnsembleDefinition& ensemble) {
  EnsembleDescription description{.input_type = SerializeType(*ensemble.input_type),
                                  .result_type = SerializeResultType(ensemble)};
  if (ensemble.shared_input_type && ensemble.make_shared_input) {
    description.shared_input_type = SerializeType(*ensemble.shared_input_type);
    Bytes shared_input;
    ensemble.make_shared_input(shared_input);
    if (shared_input.size() > kMaxInputSize)
      RefuseRun(fmt::format("the shared input has {} bytes; the limit is 256 MiB", shared_input.size()));
    description.tail = std::move(shared_input);
  }
  for (const auto& [digest, file] : ensemble.shared_files) {
    if (file.is_prefetched) description.shared_files[digest] = file.size;
  }
  // The discards belong to the generation. The inputs that gateways have stored depend on this hash.
  Bytes fields = Serialize(description);
  fields.resize(fields.size() - Serialize(description.discards).size());
  description.hash = ComputeChecksum(description.tail, ComputeChecksum(fields)) | 1;
  return description;
}

}  // namespace metacomm
