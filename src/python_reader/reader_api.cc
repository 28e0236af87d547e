// The functions of libmetacomm_reader.so, which python/metacomm/_reader.py calls. They are not a public
// interface. Unit ids are ascending and distinct, and have an outcome.
#include "bindings/api_error.h"
#include "python_reader/run_reader.h"

using namespace metacomm;

namespace {

RangeSet CollectUnits(const mc_array& unit_ids) {
  RangeSet units;
  for (const uint64_t unit_id :
       std::span(static_cast<const uint64_t*>(unit_ids.data), unit_ids.length / sizeof(uint64_t)))
    units.Insert(unit_id);
  return units;
}

python::Reply AnswerRequest(RunReader& reader, const nlohmann::json& request, const RangeSet& units) {
  reader.CheckDirectory();
  const std::string operation = request.at("operation");
  if (operation == "describe_run") return {reader.DescribeRun()};
  if (operation == "describe_stored_fields")
    return {reader.DescribeStoredFields(request.at("metacomm_path"))};
  if (operation == "read_stored_value")
    return reader.ReadStoredValue(request.at("unit_id"), request.at("stored_index"),
                                  request.at("reference").get<Bytes>(), request.at("metacomm_path"));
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

int mc_reader_open(const char* output_directory, const char* stage_name, RunReader** reader) {
  return GuardApiCall([&] {
    *reader = new RunReader(output_directory, stage_name);
    return MC_SUCCESS;
  });
}

void mc_reader_close(RunReader* reader) { delete reader; }

// parts[0], if there is one, has the unit ids.
int mc_reader_send_request(RunReader* reader, const char* request, const mc_array* parts, size_t part_count,
                           mc_array* reply) {
  return GuardApiCall([&] {
    const RangeSet units = part_count > 0 ? CollectUnits(parts[0]) : RangeSet();
    return python::SetReply(AnswerRequest(*reader, nlohmann::json::parse(request), units), reply);
  });
}

// parts[0] has the unit ids. parts[1], unless it is empty, has the begin and end of each range of elements.
int mc_reader_read_numbers(RunReader* reader, size_t variable_index, const mc_array* parts, uint64_t row_size,
                           uint8_t* rows) {
  return GuardApiCall([&] {
    const std::span boundaries(static_cast<const uint64_t*>(parts[1].data),
                               parts[1].length / sizeof(uint64_t));
    std::optional<RangeSet> elements;
    if (!boundaries.empty()) elements.emplace();
    for (size_t index = 0; index + 1 < boundaries.size(); index += 2)
      elements->Insert(boundaries[index], boundaries[index + 1]);
    reader->CheckDirectory();
    reader->ReadNumbers(variable_index, CollectUnits(parts[0]), elements, row_size, rows);
    return MC_SUCCESS;
  });
}
}
