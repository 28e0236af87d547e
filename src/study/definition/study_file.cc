#include "study/definition/study_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <unordered_map>

#include "export/key_column.h"
#include "study/definition/name_resolver.h"
#include "study/definition/stage_identity.h"
#include "study/definition/stage_parser.h"
#include "summary/summary_keys.h"
#include "summary/summary_members.h"
#include "table/input/text.h"
#include "table/member/input_options.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

class WorkingDirectoryScope {
 public:
  explicit WorkingDirectoryScope(const fs::path& directory) { fs::current_path(directory); }
  WorkingDirectoryScope(const WorkingDirectoryScope&) = delete;
  WorkingDirectoryScope& operator=(const WorkingDirectoryScope&) = delete;
  ~WorkingDirectoryScope() {
    std::error_code ignored;
    fs::current_path(previous_directory_, ignored);
  }

 private:
  const fs::path previous_directory_ = fs::current_path();
};

// `extra_bytes` may also occur after the first one.
std::vector<std::string> ReadUniqueNames(const std::vector<ConfigTable>& tables,
                                         std::string_view extra_bytes) {
  std::vector<std::string> names;
  for (const ConfigTable& keys : tables) {
    const std::string name = keys.GetString("name");
    const auto is_valid = [&](unsigned char byte) {
      return std::isalnum(byte) != 0 || extra_bytes.find(static_cast<char>(byte)) != std::string_view::npos;
    };
    if (name.empty()) keys.RejectKey("name", "it is missing");
    if (std::isalpha(static_cast<unsigned char>(name[0])) == 0 || !std::ranges::all_of(name, is_valid)) {
      keys.RejectKey("name", fmt::format("{} must start with a letter, and have only letters, digits and {}",
                                         QuoteText(name), fmt::join(extra_bytes, " or ")));
    }
    // Placeholders and some file systems ignore the letter case.
    if (!NameIndex(names).ListMatches(name).empty()) keys.RejectKey("name", QuoteText(name) + " is taken");
    names.push_back(name);
  }
  return names;
}

bool ReadsField(const StudyCondition& condition) { return condition.operand.field.has_value(); }

// Returns the units that the table alone does not exclude from a summary. `saved` has those that it does not
// skip either.
SummaryUnits ListCandidateUnits(const StageDefinition& stage, const StudySummary& summary) {
  const auto may_pass = [&](const std::vector<StudyCondition>& conditions, uint64_t row) {
    return std::ranges::all_of(conditions, [&](const StudyCondition& condition) {
      return ReadsField(condition) ||
             condition.comparison.AcceptsCell(stage.rows, row, condition.operand.column_index);
    });
  };
  SummaryUnits units;
  for (uint64_t row = 0; row < stage.row_count(); ++row) {
    if (may_pass(summary.conditions, row))
      (may_pass(stage.conditions, row) ? units.saved : units.skipped).Insert(stage.GetUnitOfRow(row));
  }
  units.skipped = summary.definition.missing_as.kind == MissingAs::Kind::kOmit
                      ? RangeSet()
                      : units.skipped.Subtract(units.saved);
  return units;
}

void CheckWeights(const MemberTable& members, const StudySummary& summary, const RangeSet& grouped_rows) {
  const auto get_weight = [&](uint64_t row) {
    return ParseNumber<double>(members.GetCell(row, *summary.weight_column)).value_or(NAN);
  };
  std::unordered_map<std::string_view, uint64_t> first_rows;  // By group.
  for (uint64_t row = 0; row < members.row_count(); ++row) {
    const auto refuse = [&](const std::string& problem) {
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("row {} has the weight {}{}", row,
                              QuoteText(members.GetCell(row, *summary.weight_column)), problem));
    };
    if (!std::isfinite(get_weight(row)) || get_weight(row) < 0) refuse("; expected a number of at least 0");
    if (!summary.maximum_by_column || !grouped_rows.Contains(row)) continue;
    if (const uint64_t first_row =
            first_rows.try_emplace(members.GetCell(row, *summary.maximum_by_column), row).first->second;
        get_weight(row) != get_weight(first_row))
      refuse(fmt::format(", but row {} of the same group of maximum_by has {}", first_row,
                         get_weight(first_row)));
  }
}

// The rows that the table alone skips are known before the start. The others are checked with the summary.
void CheckSkippedRows(const StageDefinition& stage, const StudySummary& summary, const SummaryUnits& units) {
  if (summary.definition.missing_as.kind != MissingAs::Kind::kRefuse || stage.group_column ||
      std::ranges::any_of(summary.conditions, ReadsField))
    return;
  // Without any result, a summary has no file.
  if (units.skipped.empty() || units.saved.empty()) return;
  const SummaryMembers members(summary.definition, &stage.rows, units);
}

StudySummary ParseSummary(const ConfigTable& keys, const StudyDefinition& study,
                          const std::vector<std::string>& stage_names) {
  StudySummary summary{.name = keys.GetString("name")};
  if (!keys.Contains("field")) keys.RejectKey("field", R"(it is missing; expected "STAGE.FIELD")");
  summary.field = keys.AttributeErrors("field", [&] {
    return NameResolver(study, study.stages[0], stage_names).ResolveField(keys.GetString("field"));
  });
  const StageField& field = study.GetField(summary.field);
  if (field.kind == OutputKind::kFile)
    keys.RejectKey("field", "it is a file; declare its numbers with output_array or output_column");
  const toml::table& table = keys.table();
  // One key at a time gives each error its line.
  for (const auto& [key, node] : table) {
    toml::table single_key;
    single_key.insert(key, node);
    try {
      ParseSummaryKeys(single_key);
    } catch (const Error& error) {
      const std::string_view message = error.what();
      const size_t colon =
          message.starts_with(fmt::format("{} in line", key.str())) ? message.find(": ") + 2 : 0;
      keys.RejectKey(key.str(), std::string(message.substr(colon)));
    }
  }
  summary.definition = ParseSummaryKeys(table);
  keys.AttributeErrors(
      "name", [&] { CheckSummaryDefinition(summary.definition, field.store != StageField::Store::kMaster); });

  const StageDefinition& stage = study.stages[summary.field.stage_index];
  const NameResolver names(study, stage, stage_names);
  for (const std::string& text : keys.GetStrings("where")) {
    const StudyOperand& operand =
        summary.conditions
            .emplace_back(keys.AttributeErrors("where", [&] { return names.ResolveCondition(text); }))
            .operand;
    if (names.IsPerRow(operand.field, operand.column_index))
      keys.RejectKey("where", fmt::format("{} differs between the rows of a group of {}", text, stage.name));
  }
  const auto resolve_column = std::bind_front(ResolveTableColumn, std::cref(stage.job.members));
  const SummaryUnits units = ListCandidateUnits(stage, summary);
  RangeSet grouped_rows = units.saved;
  grouped_rows.Insert(units.skipped);
  if (keys.Contains("maximum_by")) {
    const uint32_t column_index = keys.GetParsed("maximum_by", 0U, resolve_column);
    keys.AttributeErrors("maximum_by",
                         [&] { CheckKeyColumn(stage.job.members, column_index, grouped_rows); });
    summary.maximum_by_column = column_index;
  }
  if (keys.Contains("weight")) {
    summary.weight_column = keys.GetParsed("weight", 0U, resolve_column);
    keys.AttributeErrors("weight", [&] { CheckWeights(stage.job.members, summary, grouped_rows); });
  }
  keys.AttributeErrors("name", [&] { CheckSkippedRows(stage, summary, units); });
  return summary;
}

}  // namespace

StudyDefinition ReadStudyFile(const std::string& path, const StudyFileOptions& options) {
  const std::string contents = ReadUserFile(path, "--study");
  std::string text(RemoveFileMarks(contents));
  if (HasUtf16ByteOrderMark(contents) && !ConvertToUtf8(contents, "UTF-16", text))
    throw Error(ErrorCode::kInvalidArgument, path + " is not valid UTF-16; save it as UTF-8");
  const toml::table document = ParseToml(text, path);
  const ConfigTable keys(document, "", {"table", "allow_failures", "stage", "summary"});
  StudyDefinition study{.path = fs::absolute(path).lexically_normal(),
                        .allows_failures = keys.GetBoolean("allow_failures", false)};
  const std::vector<std::string> stage_keys = ListStageKeys();
  const std::vector<ConfigTable> stages = keys.GetTables("stage", {stage_keys.begin(), stage_keys.end()});
  const std::vector<ConfigTable> summaries = keys.GetTables(
      "summary", {"name", "field", "where", "statistics", "exceedance", "largest", "maximum_by", "weight",
                  "return_periods", "quantiles", "resolution", "missing_as"});
  if (stages.empty()) keys.RejectKey("stage", "the study has no [[stage]]");
  const std::vector<std::string> stage_names = ReadUniqueNames(stages, "_");
  ReadUniqueNames(summaries, "_-");
  for (size_t index = 0; index < stages.size(); ++index) {
    if (stage_names[index] == "parameter" || stage_names[index] == "result")
      stages[index].RejectKey("name", "parameter and result are reserved, as the prefixes of an export");
  }

  const WorkingDirectoryScope scope(fs::absolute(path).parent_path());
  for (const ConfigTable& stage : stages)
    ParseStage(stage, keys.GetString("table"), stage_names, options, study);
  for (const ConfigTable& summary : summaries)
    study.summaries.push_back(ParseSummary(summary, study, stage_names));
  for (uint32_t index = 0; index < study.stages.size(); ++index)
    study.stages[index].checksum = ComputeStageChecksum(study, index);
  return study;
}

}  // namespace metacomm
