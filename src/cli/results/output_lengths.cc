#include "cli/results/output_lengths.h"

#include <fmt/format.h>

#include <algorithm>

#include "datatype/field_attributes.h"
#include "datatype/packed_value.h"
#include "result_log/reader/result_source.h"
#include "store/stored_field.h"
#include "study/reader/stage_view.h"
#include "table/input/series_output.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

// The units by output name, and then by length.
using LengthSurvey = std::map<std::string, std::map<uint64_t, RangeSet>>;

// Returns an empty survey of the outputs whose length neither the declaration nor the format may state.
LengthSurvey ListUnshapedOutputs(const TableJob& job) {
  LengthSurvey survey;
  for (const OutputOption& option : job.definition.outputs) {
    const OutputDeclaration output = ParseOutputDeclarations({option}).front();
    if (!output.has_declared_shape && MayBeSeries(option.kind, option.text)) survey[output.name];
  }
  return survey;
}

// Returns the size of an element, or 0 unless `field` is a plain series.
uint64_t GetSeriesElementSize(const Field& field) {
  const Type& type = *field.type;
  const bool is_series = !type.has_fixed_size() && type.element() && !type.element()->element() &&
                         !field.attributes.contains(kDimensionsAttribute);
  return is_series ? type.element()->size() : 0;
}

// `type` is as logged, and `restored_type` has the stored fields in place of their references. Of a large
// result, it reads only the lengths.
void AddLengths(uint64_t unit_id, const Type& type, const Type& restored_type, ResultSource& source,
                LengthSurvey& survey) {
  ResultSource::Window window;
  const auto read_bytes = [&](uint64_t offset, uint64_t size) {
    if (offset + size > window.offset + window.bytes.size())
      window = source.ReadWindow(offset, offset + size);
    return window.bytes.view().subspan(offset - window.offset, size);
  };
  uint64_t offset = 0;
  size_t remaining_count = survey.size();
  for (auto field = type.fields().begin(); field != type.fields().end() && remaining_count > 0; ++field) {
    const Type& field_type = *field->type;
    uint64_t size = field_type.size();
    if (!field_type.has_fixed_size() && field_type.element() && field_type.element()->has_fixed_size()) {
      size = kArrayLengthSize + LoadBigEndian<uint32_t>(read_bytes(offset, kArrayLengthSize).data()) *
                                    uint64_t{field_type.element()->size()};
    } else if (!field_type.has_fixed_size()) {
      size = MeasureValue(field_type, read_bytes(offset, source.size() - offset));
    }
    if (const auto lengths = survey.find(field->name); lengths != survey.end()) {
      --remaining_count;
      uint64_t value_size = size;
      if (GetStorePolicy(*field) != StorePolicy::kMaster) {
        value_size = GetStoredValueSize(
            *field, ListStoredFields(*Type::MakeRecord({*field}), read_bytes(offset, size)).at(0).reference);
      }
      if (const uint64_t element_size =
              GetSeriesElementSize(*std::ranges::find(restored_type.fields(), field->name, &Field::name)))
        lengths->second[(value_size - kArrayLengthSize) / element_size].Insert(unit_id);
    }
    offset += size;
  }
}

// `stage_name` is empty for a table run.
bool CheckJobLengths(ResultReader reader, const TableJob& job, const std::string& output_directory,
                     const std::string& stage_name) {
  LengthSurvey survey = ListUnshapedOutputs(job);
  std::map<uint64_t, std::pair<TypePtr, TypePtr>> types;  // The arguments of AddLengths, by type id.
  reader.ScanSources(reader.state().saved_units,
                     [&](uint64_t unit_id, const StoredResult& result, ResultSource& source) {
                       auto& [type, restored_type] = types[result.type_id];
                       if (!type) {
                         type = ParseType(reader.state().types.at(result.type_id));
                         restored_type = RestoreType(type);
                       }
                       AddLengths(unit_id, *type, *restored_type, source, survey);
                     });
  std::erase_if(survey, [](const auto& entry) { return entry.second.size() < 2; });
  for (const auto& [name, units] : survey) {
    const auto& [length, short_units] = *units.begin();
    const auto& [max_length, long_units] = *units.rbegin();
    fmt::print(stderr,
               "metacomm: the output {0}{1} has {2} values in unit {3}, but {4} in unit {5}. All results are "
               "kept. If "
               "its length may vary, add shape=N to it, and repeat this command. If the model has stopped "
               "early, correct "
               "it, use `metacomm retry {6}{7} --units {3}`, and repeat this command with --accept-changes. "
               "In a new run, "
               "shape={4} fails such members\n",
               stage_name.empty() ? "" : stage_name + '.', name, length, short_units.front(), max_length,
               long_units.front(), output_directory, stage_name.empty() ? "" : " --stage " + stage_name);
  }
  return survey.empty();
}

}  // namespace

bool CheckOutputLengths(const std::string& output_directory) {
  const auto has_unshaped_output = [](const TableJob& job) { return !ListUnshapedOutputs(job).empty(); };
  std::optional<StoredJobs> stored = LoadTableJobs(output_directory);
  if (!stored || std::ranges::none_of(stored->jobs, has_unshaped_output)) return true;
  if (stored->study.empty()) {
    return CheckJobLengths(*OpenResultReader(output_directory, UnitScope::kBelowLimit), stored->jobs[0],
                           output_directory, "");
  }
  stored.reset();
  const std::unique_ptr<StudySnapshot> snapshot = StudySnapshot::Open(output_directory, "");
  bool has_equal_lengths = true;
  for (uint32_t index = 0; snapshot && index < snapshot->study().stages.size(); ++index) {
    if (!has_unshaped_output(snapshot->study().stages[index].job)) continue;
    const std::shared_ptr<const StageView> stage = snapshot->MakeStageView(index);
    has_equal_lengths &= CheckJobLengths(stage->reader, stage->job, output_directory, stage->name);
  }
  return has_equal_lengths;
}

}  // namespace metacomm
