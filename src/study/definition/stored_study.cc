#include "study/definition/stored_study.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "table/member/table_resume.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

using Json = nlohmann::ordered_json;

// Passes the members of a stage that are stored beside its job and its rows.
void VisitStage(auto& stage, const auto& visit) {
  visit(stage.name, stage.checkpoint, stage.rounds_to_field, stage.group_column, stage.fields,
        stage.references, stage.conditions, stage.selection, stage.join_columns, stage.used_columns,
        stage.checksum);
}

Bytes SerializeStage(const StageDefinition& stage) {
  ByteWriter writer;
  VisitStage(stage, [&](const auto&... fields) { (WriteValue(writer, fields), ...); });
  return writer.TakeBytes();
}

std::string FormatChecksum(uint64_t checksum) { return fmt::format("{:016x}", checksum); }

// With fewer rows and units than `stage` has, it gives the attributes before the later ones were appended.
Json DescribeStage(const StageDefinition& stage, uint64_t row_count, uint64_t unit_count) {
  uint64_t file_checksum = 0;
  for (const auto& [checksums, count] :
       {std::pair(&stage.job.input_stamps, unit_count), std::pair(&stage.row_file_checksums, row_count),
        std::pair(&stage.job.cell_content_checksums, unit_count)}) {
    for (uint64_t index = 0; index < std::min<uint64_t>(count, checksums->size()); ++index)
      file_checksum += (*checksums)[index] * (2 * index + 1);
  }
  ByteWriter rules;
  WriteValue(rules, stage.conditions);
  WriteValue(rules, stage.selection);
  WriteValue(rules, stage.join_columns);
  return {{"name", stage.name},
          {"row_count", row_count},
          {"unit_count", unit_count},
          {"group_by", stage.group_column ? stage.job.members.column_names()[0] : ""},
          {"keys", FormatChecksum(stage.checksum)},
          {"rules", FormatChecksum(ComputeChecksum(rules.bytes()))},
          {"rows", FormatChecksum(stage.rows.ComputeRowChecksum(row_count) ^
                                  ComputeChecksum(Serialize(stage.rows.column_names())))},
          {"files", FormatChecksum(file_checksum)}};
}

Json DescribeSummaries(const StudyDefinition& study) {
  std::map<std::string, std::string> checksums;
  for (const StudySummary& summary : study.summaries)
    checksums[summary.name] = FormatChecksum(ComputeChecksum(Serialize(summary)));
  return checksums;
}

[[noreturn]] void RefuseOtherStudy(const std::string& difference) {
  throw Error(ErrorCode::kInvalidArgument,
              "the output directory holds a different run: " + difference + "; use another --output");
}

void CompareStage(const StageDefinition& stage, const Json& stored, std::vector<std::string>& differences) {
  const uint64_t row_count = stored.at("row_count");
  if (stage.row_count() < row_count) {
    RefuseOtherStudy(fmt::format("its stage {} has {} rows, but {} has {}", stage.name, row_count,
                                 stage.job.table_path, stage.row_count()));
  }
  const Json current = DescribeStage(stage, row_count, stored.at("unit_count"));
  if (current.at("group_by") != stored.at("group_by"))
    RefuseOtherStudy(fmt::format("its stage {} has another group_by", stage.name));
  const std::pair<const char*, const char*> parts[] = {
      {"keys",
       "the command, program, outputs, check or input files of the stage {} (all its units run again)"},
      {"rules", "where, highest, lowest or join of the stage {}"},
      {"rows", "the rows of the stage {} (the units whose cells have changed run again)"},
      {"files", "the files that rows of the stage {} name (those units run again)"}};
  for (const auto& [key, description] : parts) {
    if (current.at(key) != stored.at(key))
      differences.push_back(fmt::format(fmt::runtime(description), stage.name));
  }
}

}  // namespace

void StoreStudy(const StudyDefinition& study, const std::string& output_directory) {
  StoredJobs stored;
  ByteWriter writer;
  WriteValue(writer, study.path);
  WriteValue(writer, study.allows_failures);
  WriteValue(writer, study.summaries);
  for (const StageDefinition& stage : study.stages) {
    stored.jobs.push_back(stage.job);
    stored.tables.push_back(stage.rows);
    writer.WriteRaw(SerializeStage(stage));
    WriteValue(writer, stage.row_file_checksums);
  }
  stored.study = writer.TakeBytes();
  StoreStudyJobs(stored, study.path, output_directory);
}

std::optional<StudyDefinition> LoadStudy(const std::string& output_directory) {
  std::optional<StoredJobs> stored = LoadTableJobs(output_directory);
  if (!stored || stored->study.empty()) return std::nullopt;
  ByteReader reader(stored->study);
  const auto read = [&](auto&... fields) { (ReadValue(reader, stored->study, fields), ...); };
  StudyDefinition study;
  read(study.path, study.allows_failures, study.summaries);
  for (size_t index = 0; index < stored->jobs.size(); ++index) {
    StageDefinition& stage = study.stages.emplace_back();
    stage.job = std::move(stored->jobs[index]);
    stage.rows = std::move(stored->tables[index]);
    VisitStage(stage, read);
    read(stage.row_file_checksums);
  }
  IndexStudy(study);
  return study;
}

StudyDefinition LoadLoggedStudy(const std::string& output_directory, const std::string& attributes) {
  std::optional<StudyDefinition> study = LoadStudy(output_directory);
  if (study && FormatStudyAttributes(*study) == attributes) return *std::move(study);
  std::optional<StudyDefinition> previous = LoadStudy(output_directory + "/" + kPreviousTableDirectory);
  if (previous && FormatStudyAttributes(*previous) == attributes) return *std::move(previous);
  // Rows that are appended to a running job reach the log a moment later.
  if (study && CompareStudyAttributes(*study, attributes).empty()) return *std::move(study);
  throw Error(ErrorCode::kNotFound,
              output_directory +
                  "/table.bin is missing, or is not the study of the result log; repeat the `metacomm run` "
                  "command to rewrite it");
}

std::string FormatStudyAttributes(const StudyDefinition& study) {
  Json attributes = {{"study_version", 1},
                     {"allow_failures", study.allows_failures},
                     {"summaries", DescribeSummaries(study)}};
  if (study.stages[0].job.definition.reader_version != kFirstReaderVersion)
    attributes[kReaderVersionKey] = study.stages[0].job.definition.reader_version;
  for (const StageDefinition& stage : study.stages)
    attributes["stages"].push_back(DescribeStage(stage, stage.row_count(), stage.unit_count()));
  return attributes.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::vector<std::string> CompareStudyAttributes(const StudyDefinition& study,
                                                const std::string& stored_attributes) {
  if (!AreStudyAttributes(stored_attributes)) RefuseOtherStudy("it was started without --study");
  const Json stored = Json::parse(stored_attributes);
  const Json& stages = stored.at("stages");
  std::vector<std::string> stored_names, differences;
  for (const Json& stage : stages) stored_names.push_back(stage.at("name"));
  if (!std::ranges::equal(stored_names,
                          std::span(study.stages).first(std::min(stages.size(), study.stages.size())), {}, {},
                          &StageDefinition::name)) {
    RefuseOtherStudy(fmt::format("its stages are {}, and others can only be added after them",
                                 fmt::join(stored_names, ", ")));
  }
  for (size_t index = 0; index < study.stages.size(); ++index) {
    if (index < stages.size()) {
      CompareStage(study.stages[index], stages[index], differences);
    } else {
      differences.push_back(fmt::format("the stage {} (added)", study.stages[index].name));
    }
  }
  if (DescribeSummaries(study) != stored.at("summaries")) differences.emplace_back("the summaries");
  CompareReaderVersions(study.stages[0].job.definition.reader_version, stored_attributes, differences);
  return differences;
}

void SetReaderVersion(StudyDefinition& study, uint32_t version) {
  for (StageDefinition& stage : study.stages) stage.job.definition.reader_version = version;
}

std::vector<uint64_t> ListStageChecksums(const std::string& attributes) {
  if (!AreStudyAttributes(attributes)) return {};
  const Json stages = Json::parse(attributes).at("stages");
  std::vector<uint64_t> checksums;
  checksums.reserve(stages.size());
  for (const Json& stage : stages)
    checksums.push_back(std::stoull(stage.at("keys").get<std::string>(), nullptr, 16));
  return checksums;
}

std::optional<uint32_t> FindExtendedStage(const StudyDefinition& study,
                                          const std::string& stored_attributes) {
  const Json stages = Json::parse(stored_attributes).at("stages");
  for (uint32_t index = 0; index < std::min(stages.size(), study.stages.size()); ++index) {
    if (study.stages[index].row_count() > stages[index].at("row_count")) return index;
  }
  return std::nullopt;
}

bool IsExtendedStudy(const StudyDefinition& study, const StudyDefinition& stored) {
  const auto is_extended = [](const StageDefinition& stage, const StageDefinition& stored_stage) {
    const uint64_t row_count = stored_stage.row_count(), unit_count = stored_stage.unit_count();
    return stage.row_count() >= row_count && SerializeStage(stage) == SerializeStage(stored_stage) &&
           DescribeStage(stage, row_count, unit_count) ==
               DescribeStage(stored_stage, row_count, unit_count) &&
           IsExtendedTableJob(stage.job, stored_stage.job);
  };
  return study.allows_failures == stored.allows_failures &&
         Serialize(study.summaries) == Serialize(stored.summaries) &&
         std::ranges::equal(study.stages, stored.stages, is_extended);
}

}  // namespace metacomm
