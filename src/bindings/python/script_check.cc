// Has the script's own process reproduce a saved result (docs/internals/contexts.md).
#include <cmath>
#include <nlohmann/json.hpp>

#include "bindings/api_error.h"
#include "bindings/python/call_client.h"
#include "bindings/python/python_api.h"
#include "bindings/python/schema.h"
#include "datatype/precision.h"
#include "ensemble/master/contexts/context_service.h"
#include "result_log/state/completeness.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

using Json = nlohmann::json;

constexpr Duration kMaxUnitTime = 5s;

bool AreUnitsRepeatable(const std::string& output_directory, const LogState& state) {
  LoggedInputs inputs(LogDirectory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory), {});
  InputFileMonitor files({});
  inputs.Refresh(state);
  inputs.ForEachRecord(std::bind_front(&InputFileMonitor::ApplyRecord, &files));
  return files.GetUnrepeatableReason().empty();
}

std::optional<ValueSample> ExecuteRow(mc_python_execute_function execute, ByteView row,
                                      ReproductionStage stage, Duration unit_time) {
  const mc_array input = MakeArray(row);
  std::array<mc_array, 2> output{};
  execute(&input, stage == ReproductionStage::kRepeated ? 1 : 0, ToSeconds(unit_time), output.data());
  if (output[0].length == 0) return std::nullopt;
  const TypePtr type = ParseResultType(Json::parse(AsText(GetView(output[0]))));
  Bytes result(GetView(output[1]).begin(), GetView(output[1]).end());
  RoundToPrecision(*type, result);
  return SampleValues(*type, result);
}

Json CheckScript(const std::string& output_directory, const StoredCall& call, uint64_t unit_id,
                 uint64_t row_index, mc_python_execute_function execute) {
  const double tolerance =
      ParseJobDescription(ReadFile(output_directory + "/" + kJobDirectory + "/" + kJobFile)).result_tolerance;
  ResultReader reader(output_directory);
  const LogState& state = reader.state();
  RangeSet units =
      call.is_table ? state.contexts.reference_units().Intersect({0, call.row_count}) : RangeSet::Of(unit_id);
  units = units.Intersect(state.saved_units).Subtract(AssessCompleteness(state, units).outdated_units);
  Json reply = {{"has_unit", !units.empty()}, {"is_refused", false}, {"description", ""}};
  if (units.empty() || std::isinf(tolerance) || !AreUnitsRepeatable(output_directory, state)) return reply;
  std::optional<ContextChecker::Reference> found_reference = ReadReference(reader, units);
  if (!found_reference) return reply;
  ContextChecker::Reference& reference = *found_reference;
  const ResultCost cost = reader.ReadResult(reference.unit_id).cost;
  if (cost.attempt_count == 0 || cost.duration >= kMaxUnitTime) return reply;

  const CallRows rows(call);
  Bytes row;
  rows.AppendRow(call.is_table ? reference.unit_id : row_index, row);
  Reproduction reproduction(std::move(reference.sample), tolerance);
  for (ReproductionStage stage{}; (stage = reproduction.stage()) != ReproductionStage::kEnded;) {
    Bytes input = row;
    if (stage == ReproductionStage::kScaled) ScaleFloats(*rows.type(), input, kInputScaleFactor);
    const bool is_unscalable = stage == ReproductionStage::kScaled && input == row;
    reproduction.AddExecution(is_unscalable ? std::nullopt
                                            : ExecuteRow(execute, input, stage, cost.duration));
  }
  reply["unit_id"] = reference.unit_id;
  reply["is_refused"] = reproduction.outcome().difference > 0;
  reply["description"] = reproduction.outcome().description;
  return reply;
}

}  // namespace
}  // namespace metacomm::python

using namespace metacomm;
using namespace metacomm::python;

int mc_python_check_script(const char* output_directory, const char* header, const mc_array* parts,
                           size_t part_count, uint64_t unit_id, uint64_t row_index,
                           mc_python_execute_function execute, mc_array* reply) {
  return GuardApiCall([&] {
    *reply = MakeJsonReply(
        CheckScript(output_directory, ParseCall(header, {parts, part_count}), unit_id, row_index, execute));
    return MC_SUCCESS;
  });
}
