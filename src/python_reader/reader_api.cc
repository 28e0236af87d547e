// The functions of libmetacomm_reader.so, which python/metacomm/_reader.py calls. They are not a public
// interface. Unit ids are ascending and distinct, and have an outcome.
#include "bindings/api_error.h"
#include "bindings/python/python_api.h"
#include "python_reader/run_reader.h"

using namespace metacomm;

namespace {

RangeSet CollectUnits(const uint64_t* unit_ids, size_t unit_count) {
  RangeSet units;
  for (const uint64_t unit_id : std::span(unit_ids, unit_count)) units.Insert(unit_id);
  return units;
}

RunReader::Reply AnswerRequest(RunReader& reader, const nlohmann::json& request, const RangeSet& units) {
  const std::string operation = request.at("operation");
  if (operation == "describe_run") return {reader.DescribeRun()};
  if (operation == "assess_units") return {reader.AssessUnits(request, units)};
  if (operation == "describe_dataset") return {reader.DescribeDataset()};
  if (operation == "read_failures") return {reader.ReadFailures()};
  if (operation == "read_column") return reader.ReadColumn(request.at("column"));
  if (operation == "read_parts") return reader.ReadParts(request.at("variable"), units);
  METACOMM_CHECK(operation == "summarize");
  return reader.Summarize(request, units);
}

}  // namespace

extern "C" {

const char* mc_reader_get_last_error() { return mc_get_last_error(); }

int mc_reader_open(const char* output_directory, RunReader** reader) {
  return GuardApiCall([&] {
    *reader = new RunReader(output_directory);
    return MC_SUCCESS;
  });
}

void mc_reader_close(RunReader* reader) { delete reader; }

// reply[0] is JSON and reply[1] is data. They are valid until the calling thread's next request.
int mc_reader_send_request(RunReader* reader, const char* request, const uint64_t* unit_ids,
                           size_t unit_count, mc_array* reply) {
  return GuardApiCall([&] {
    thread_local Bytes data;
    RunReader::Reply answer =
        AnswerRequest(*reader, nlohmann::json::parse(request), CollectUnits(unit_ids, unit_count));
    data = std::move(answer.data);
    reply[0] = python::MakeJsonReply(answer.document);
    reply[1] = python::MakeArray(data);
    return MC_SUCCESS;
  });
}

int mc_reader_read_numbers(RunReader* reader, size_t variable_index, const uint64_t* unit_ids,
                           size_t unit_count, uint64_t row_size, uint8_t* rows) {
  return GuardApiCall([&] {
    reader->ReadNumbers(variable_index, CollectUnits(unit_ids, unit_count), row_size, rows);
    return MC_SUCCESS;
  });
}
}
