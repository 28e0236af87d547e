#include "python_reader/run_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/system/processor_count.h"
#include "bindings/python/call_protocol.h"
#include "bindings/python/schema.h"
#include "datatype/field_attributes.h"
#include "export/netcdf/netcdf_export.h"
#include "export/netcdf/netcdf_parameters.h"
#include "export/selection.h"
#include "launcher/config/host.h"
#include "python_reader/dataset_recorder.h"
#include "result_log/reader/log_location.h"
#include "result_log/storage/log_directory.h"
#include "study/reader/stage_view.h"
#include "summary/field_summary.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

std::vector<uint64_t> ListBoundaries(const RangeSet& units) {
  std::vector<uint64_t> boundaries;
  for (const auto& [begin, end] : units.ranges()) boundaries.insert(boundaries.end(), {begin, end});
  return boundaries;
}

void AppendBytes(ByteView bytes, Bytes& output) { output.insert(output.end(), bytes.begin(), bytes.end()); }

// Returns the strings of one unit, or one part with its numbers.
std::vector<ByteView> GetParts(const NetcdfVariable& variable, const BlockRows& rows, const Slab& slab,
                               size_t row) {
  const size_t row_count = rows.outcomes.size();
  if (variable.type == NC_STRING) {
    const auto strings = std::span(slab.strings).subspan(row * slab.strings.size() / row_count);
    std::vector<ByteView> parts(CountElements(rows, row, variable));
    std::ranges::transform(strings.first(parts.size()), parts.begin(), AsBytes);
    return parts;
  }
  const size_t row_size = slab.numbers.size() / row_count;
  const ByteView bytes = ByteView(slab.numbers).subspan(row * row_size, row_size);
  if (variable.type == NC_CHAR) return {{bytes.begin(), std::ranges::find(bytes, 0)}};
  return {bytes.first(CountElements(rows, row, variable) * GetFillValue(variable.type).size())};
}

}  // namespace

RunReader::RunReader(const std::string& output_directory, const std::string& stage_name)
    : results_(FindResultDirectory(output_directory),
               LoadStageView(FindResultDirectory(output_directory), stage_name)),
      log_directory_(open(results_.reader().directory().path().c_str(), O_PATH | O_CLOEXEC)) {
  results_.RestrictLayouts(results_.state().saved_units);
}

void RunReader::CheckDirectory() {
  struct stat opened{}, current{};
  if (fstat(log_directory_.get(), &opened) == 0 &&
      stat(results_.reader().directory().path().c_str(), &current) == 0 && opened.st_dev == current.st_dev &&
      opened.st_ino == current.st_ino)
    return;
  throw Error(
      ErrorCode::kNotFound,
      results_.output_directory() +
          " was renamed or removed after these results were opened; call metacomm.open with its new path");
}

RunReader::RunReader(const RunResults& results, const std::string& stored_name,
                     const std::string& metacomm_path, size_t number)
    : results_(results),
      stored_name_(stored_name),
      metacomm_path_(metacomm_path),
      first_index_(number << kVariableIndexBitCount) {
  results_.IncludeStoredFields({stored_name}, metacomm_path);
  results_.RestrictLayouts(results_.state().saved_units);
}

RunReader& RunReader::SelectReader(size_t& index) {
  const size_t number = index >> kVariableIndexBitCount;
  index -= number << kVariableIndexBitCount;
  return number == 0 ? *this : *stored_readers_.at(number - 1);
}

RunReader::Json RunReader::DescribeStoredFields(const std::string& metacomm_path) {
  Json fields = Json::array();
  for (const auto& [name, policy] : results_.ListStoredFields()) {
    RunReader& reader = *stored_readers_.emplace_back(
        new RunReader(results_, name, metacomm_path, stored_readers_.size() + 1));
    for (const size_t index : SelectVariables(reader.results_, {name}))
      fields.push_back(reader.DescribeField(index));
  }
  return fields;
}

RunReader::Reply RunReader::ReadStoredValue(uint64_t unit_id, size_t stored_index, ByteView packed_reference,
                                            const std::string& metacomm_path) {
  CheckOutcomes(RangeSet::Of(unit_id));
  const StoredResult result = results_.logged_reader().ReadResult(unit_id);
  const TypePtr type = ParseType(results_.state().types.at(result.type_id));
  const std::vector<StoredField> fields = ListStoredFields(*type, result.bytes);
  const auto has_expected_digest = [&](const StoredField& stored) {
    Field field = *std::ranges::find_if(
        type->fields(), [](const Field& own) { return GetStorePolicy(own) != StorePolicy::kMaster; });
    return ListStoredFields(*Type::MakeRecord({std::move(field)}), packed_reference)
               .at(0)
               .reference.id.digest == stored.reference.id.digest;
  };
  if (stored_index >= fields.size() || !has_expected_digest(fields[stored_index])) {
    throw Error(ErrorCode::kNotFound,
                fmt::format("unit {} of {} now has another result than the call has returned", unit_id,
                            results_.output_directory()));
  }
  RunBlobReader blobs(results_.output_directory(), metacomm_path);
  const FieldValue value = ReadStoredField(fields.at(stored_index).reference, blobs);
  AbiConverter converter(value.type, GetNativeAbi());
  const ByteView converted = converter.Convert(value.bytes);
  return {python::FormatSchema(value.type->fields().front()), Bytes(converted.begin(), converted.end())};
}

void RunReader::CheckOutcomes(const RangeSet& units) const {
  const RangeSet missing =
      units.Subtract(results_.state().saved_units).Subtract(results_.ListUnitsWithoutResult());
  if (missing.empty()) return;
  throw Error(ErrorCode::kNotFound, "unit " + std::to_string(missing.front()) + " has no outcome");
}

const MemberTable* RunReader::GetMembers(const ReadableVariable& variable) const {
  return variable.description.result_variable_index ? nullptr : results_.GetMembers();
}

PartSelection RunReader::SelectParts(const ReadableVariable& variable) const {
  const std::optional<size_t> index = variable.description.GetReadVariableIndex();
  return {results_.job_layout(), index ? std::vector{*index} : std::vector<size_t>()};
}

RunReader::Json RunReader::GroupUnits(size_t variable_index,
                                      const std::function<std::string(const ResultVariable&)>& get_key) {
  std::map<uint64_t, std::string> keys;   // By type id.
  std::map<std::string, RangeSet> units;  // By key.
  for (const auto& [type_id, layout] : results_.layouts())
    units[keys[type_id] = get_key(layout.variables()[variable_index])];
  Json groups = Json::object();
  if (units.size() < 2) return groups;
  if (units_by_type_.empty()) {
    results_.logged_reader().ScanDescriptions(results_.state().saved_units,
                                              [&](uint64_t unit_id, const StoredResult& result) {
                                                units_by_type_[result.type_id].Insert(unit_id);
                                              });
  }
  for (const auto& [type_id, type_units] : units_by_type_) units[keys[type_id]].Insert(type_units);
  for (const auto& [key, key_units] : units) {
    if (!key_units.empty()) groups[key] = ListBoundaries(key_units);
  }
  return groups;
}

RunReader::Json RunReader::DescribeField(size_t variable_index) {
  Json coordinates = Json::array();
  for (const size_t index : results_.job_layout().ListCoordinates(variable_index))
    coordinates.push_back(DescribeField(index));
  const ResultVariable& source = results_.job_layout().variables()[variable_index];
  std::map<std::string, std::string> attributes;
  for (const auto& [type_id, layout] : results_.layouts())
    attributes.merge(std::map(layout.variables()[variable_index].attributes));
  const NetcdfVariable& variable =
      variables_.emplace_back(DescribeResultVariables(results_, variable_index).front(), source.is_text)
          .description;
  const bool is_file = source.c_type == CType::kByte && source.is_ragged && source.shape.empty();
  const std::string dtype = GetDtypeName(variable.type);
  return {{"name", source.name},
          {"index", first_index_ + variables_.size() - 1},
          {"kind", source.is_text      ? "text"
                   : is_file           ? "bytes"
                   : dtype == "object" ? "decimal"
                                       : "number"},
          {"dtype", dtype},
          {"is_boolean", source.format.encoding == Encoding::kBool},
          {"is_complex", GetComponentCount(source.c_type) == 2},
          {"is_ragged", source.is_ragged},
          {"shape", source.shape},
          {"units", source.units},
          {"fill_value", variable.fill_value},
          {"attributes", attributes},
          {"time_types",
           GroupUnits(variable_index,
                      [](const ResultVariable& own) { return own.GetAttribute(kTimeTypeAttribute); })},
          {"member_units", GroupUnits(variable_index, &ResultVariable::units)},
          {"coordinates", coordinates}};
}

RunReader::Json RunReader::DescribeRun() {
  Json fields = Json::array();
  for (const size_t index : SelectVariables(results_, {})) fields.push_back(DescribeField(index));
  std::vector<std::string> column_names;
  if (const TableJob* job = results_.table_job()) {
    column_names = job->members.column_names();
  } else if (const TypePtr type = ParseType(results_.state().job->input_type);
             results_.state().job->attributes == python::kJobAttributes) {
    for (const Field& field : type->fields()) column_names.push_back(field.name);
  }
  Completeness completeness = AssessCompleteness(results_.state());
  const StageView* stage = results_.stage().get();
  const auto list_stage_units = [&](const RangeSet StageView::* units) {
    return ListBoundaries(stage != nullptr ? stage->*units : RangeSet());
  };
  const bool is_complete = completeness.HasAllResults() && completeness.outdated_units.empty() &&
                           (stage == nullptr || stage->provisional_units.empty());
  completeness.missing_units.Erase(results_.ListUnitsWithoutResult());
  return {
      {"run_id", results_.state().run_id},
      {"unit_count", results_.unit_count()},
      {"is_complete", is_complete},
      {"result_warnings", completeness.ListResultWarnings()},
      {"missing_unit_warning", completeness.missing_units.empty() ? "" : completeness.ListWarnings().back()},
      {"saved_units", ListBoundaries(results_.state().saved_units)},
      {"failed_units", ListBoundaries(results_.state().failed_units)},
      {"skipped_units", list_stage_units(&StageView::skipped_units)},
      {"blocked_units", list_stage_units(&StageView::blocked_units)},
      {"provisional_units", list_stage_units(&StageView::provisional_units)},
      {"columns", column_names},
      {"fields", fields}};
}

RunReader::Json RunReader::DescribeDataset() {
  const ExportContents contents{SelectUnits(results_, {}), SelectVariables(results_, {})};
  DatasetRecorder recorder;
  for (DeferredVariable& variable : DefineDataset(results_, contents, recorder)) {
    recorder.document()["variables"][variable.id]["index"] = variables_.size();
    const NetcdfVariable& description = variable.description;
    recorder.document()["variables"][variable.id]["is_sliceable"] =
        description.result_variable_index && !description.is_ragged && description.type != NC_STRING;
    variables_.push_back({std::move(variable.description), false, variable.is_masked});
  }
  return std::move(recorder.document());
}

RunReader::Json RunReader::ReadFailures() {
  std::map<uint64_t, std::string> messages;
  results_.state().failed_units.ForEach(
      [&](uint64_t unit_id) { messages[unit_id] = results_.reader().ReadFailure(unit_id).message; });
  return messages;
}

RunReader::Reply RunReader::ReadColumn(size_t column_index) {
  Bytes data;
  if (const python::CallRows* rows = results_.GetCallRows()) {
    AbiConverter converter(rows->type()->fields().at(column_index).type, GetNativeAbi());
    for (uint64_t row = 0; row < results_.unit_count(); ++row)
      AppendBytes(converter.Convert(rows->GetCell(row, column_index)), data);
    return {python::FormatSchema(rows->type()->fields()[column_index]), std::move(data)};
  }
  const MemberTable& members = results_.RequireTableJob("reading a column").members;
  if (column_types_.empty()) column_types_ = InferColumnTypes(members);
  const nc_type type = column_types_.at(column_index);
  Slab numbers;
  for (uint64_t row = 0; row < results_.unit_count(); ++row) {
    const std::string_view cell = members.GetCell(row, column_index);
    if (type == NC_INT64) numbers.AppendValue(ParseNumber<int64_t>(cell).value());
    if (type == NC_DOUBLE) numbers.AppendValue(ParseNumber<double>(cell).value());
    if (type == NC_STRING) python::AppendBlob(AsBytes(cell), data);
  }
  if (type == NC_STRING) return {Json::array({"vector", "char"}), std::move(data)};
  return {type == NC_INT64 ? "int64_t" : "double", std::move(numbers.numbers)};
}

RunReader::Reply RunReader::ReadParts(size_t index, const RangeSet& units) {
  if (RunReader& reader = SelectReader(index); &reader != this) return reader.ReadParts(index, units);
  const ReadableVariable& variable = variables_.at(index);
  const NetcdfVariable& description = variable.description;
  Reply reply{Json::array()};
  CheckOutcomes(units);
  ProcessUnitBlocks(
      results_, units,
      [&](const UnitBlock& block) {
        const BlockRows rows(block, GetMembers(variable));
        const Slab slab = variable.is_raw_text ? Slab() : description.build_slab(rows);
        std::vector<std::vector<size_t>> sizes(block.outcomes.size());
        Bytes data;
        for (size_t row = 0; row < sizes.size(); ++row) {
          for (const ByteView part : variable.is_raw_text
                                         ? rows.parts[row][*description.result_variable_index]
                                         : GetParts(description, rows, slab, row)) {
            sizes[row].push_back(part.size());
            AppendBytes(part, data);
          }
        }
        return [&reply, sizes = std::move(sizes), data = std::move(data)] {
          for (const std::vector<size_t>& unit_sizes : sizes) reply.document.push_back(unit_sizes);
          AppendBytes(data, reply.data);
        };
      },
      SelectParts(variable));
  return reply;
}

void RunReader::ReadNumbers(size_t index, const RangeSet& units, const std::optional<RangeSet>& elements,
                            uint64_t row_size, uint8_t* rows) {
  if (RunReader& reader = SelectReader(index); &reader != this)
    return reader.ReadNumbers(index, units, elements, row_size, rows);
  const ReadableVariable& variable = variables_.at(index);
  CheckOutcomes(units);
  PartSelection selection = SelectParts(variable);
  METACOMM_CHECK(!elements ||
                 (variable.description.result_variable_index && !variable.description.is_ragged));
  selection.elements = elements;
  ProcessUnitBlocks(
      results_, units,
      [&](const UnitBlock& block) {
        const Slab slab = variable.description.build_slab(BlockRows(block, GetMembers(variable)));
        if (variable.is_masked && !slab.is_maskable) {
          throw Error(ErrorCode::kConversion,
                      "xarray would change the integers of " + variable.description.name +
                          " by masking its missing values; read them with metacomm.open");
        }
        const size_t size = slab.numbers.size() / block.outcomes.size();
        METACOMM_CHECK(size <= row_size);
        for (size_t row = 0; row < block.outcomes.size(); ++row)
          std::copy_n(slab.numbers.data() + row * size, size, rows + (block.first_row + row) * row_size);
        return [] {};
      },
      selection);
}

RunReader::Reply RunReader::Summarize(const Json& request, const RangeSet& units) {
  for (const std::unique_ptr<RunReader>& reader : stored_readers_) {
    if ((request.at("field").get<std::string>() + '.').starts_with(reader->stored_name_ + '.'))
      return reader->Summarize(request, units);
  }
  const SummaryOptions options{
      {.statistics = ParseStatistics(request.at("statistics")),
       .thresholds = request.at("thresholds"),
       .ranks = request.at("ranks"),
       .probabilities = ConvertPercentiles(request.at("percentiles")),
       .return_periods = request.at("return_periods"),
       .missing_as = ParseMissingAs(request.at("missing_as").get<std::string>()),
       .weight_column = request.at("weight"),
       .group_column = request.at("maximum_by")},
      {.temporary_directory = request.at("temporary_directory"), .thread_count = GetProcessorCount()},
      request.at("by_position")};
  const RangeSet& saved_units = results_.state().saved_units;
  const RangeSet selected_units = request.at("has_unit_ids") ? units.Intersect(saved_units) : saved_units;
  // The layouts of other units must not shape the summary, and results_ must keep them.
  std::optional<RunResults> selection;
  if (results_.layouts().size() > 1 && selected_units.size() < saved_units.size()) {
    selection.emplace(results_).IncludeStoredFields({stored_name_}, metacomm_path_);
    selection->RestrictLayouts(selected_units);
    selection->RestoreShapes();
  }
  RunResults& results = selection ? *selection : results_;
  results.FetchStoredFields(selected_units);
  const FieldSummary summary = SummarizeField(
      results, ClassifySummaryUnits(results_, request.at("has_unit_ids") ? units : RangeSet(0, INT64_MAX)),
      FindNumericVariable(results, request.at("field")), options);
  Reply reply;
  reply.document["warnings"] =
      AssessCompleteness(results_.state(), request.at("has_unit_ids") ? units : RangeSet(0, INT64_MAX))
          .ListWarnings();
  for (const SummaryVariable& variable : summary.maps.variables()) {
    std::vector<uint64_t> shape = summary.shape;
    if (!variable.axis_name.empty()) shape.insert(shape.begin(), variable.axis_values.size());
    reply.document["statistics"].push_back(
        Json::array({variable.name, variable.IsCount() ? "int64" : "float64", shape}));
    std::vector<int64_t> counts;
    if (variable.IsCount()) counts.assign(variable.values.begin(), variable.values.end());
    const auto bytes = variable.IsCount() ? std::as_bytes(std::span(counts)) : std::as_bytes(variable.values);
    AppendBytes({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()}, reply.data);
  }
  return reply;
}

}  // namespace metacomm
