// A parsed and validated study file (docs/studies.md). Every name is resolved to an index.
//
// A stage has *rows*, those of its table, and *units*, which run the command. Without group_by, unit i is row
// i. With it, unit i is the i-th group in order of first appearance. Conditions, selections and references
// apply to rows. What users see as a unit id is the index of a unit within its stage.
#pragma once

#include "export/comparison.h"
#include "summary/summary_definition.h"
#include "table/input/table_job.h"
#include "table/member/checkpoint_options.h"

namespace metacomm {

// A declared output of a stage, or its standard output.
struct StageField {
  enum class Store : uint8_t { kMaster, kSite, kTemporary };

  std::string name;  // Of the field in the stage's results.
  OutputKind kind = OutputKind::kFile;
  bool is_scalar = false;
  Store store = Store::kMaster;
  // The field of the results that has the file which the member wrote: `name` for a file, and an additional
  // field with the same store for an array that a later stage names. Otherwise it is empty.
  std::string file_field_name;
  METACOMM_FIELDS(name, kind, is_scalar, store, file_field_name)
};

struct FieldId {
  uint32_t stage_index = 0;
  uint32_t field_index = 0;  // Into StageDefinition::fields.
  METACOMM_FIELDS(stage_index, field_index)
  auto operator<=>(const FieldId&) const = default;
};

// What a condition or a selection compares: a number of an upstream result at the master, or else a column.
struct StudyOperand {
  std::optional<FieldId> field;
  std::string path;           // Of the number in the result, such as "peak" or "flow[3]".
  uint32_t column_index = 0;  // Into StageDefinition::rows.
  double precision = 0;       // For Comparison::AcceptsNumber.
  METACOMM_FIELDS(field, path, column_index, precision)
};
// `result` is a result of the operand's stage. The value is NaN if it has no such element.
FieldNumber ReadOperandNumber(const StudyOperand& operand, const TypePtr& type, ByteView result);

struct StudyCondition {
  StudyOperand operand;
  Comparison comparison;

  void Write(ByteWriter& writer) const;
  static StudyCondition Read(ByteReader& reader);
};

// `highest` or `lowest`. The cells of a column in `by` are empty, which is missing, or pass
// ParseIntegerOrDouble.
struct StageSelection {
  bool is_highest = true;
  uint64_t count = 0;  // At least 1.
  std::vector<StudyOperand> by;
  std::optional<uint32_t> group_column;
  METACOMM_FIELDS(is_highest, count, by, group_column)
};

// A placeholder whose value the unit's own cells do not have: {STAGE.FIELD}, {STAGE.FIELD?} or, with
// group_by, a column other than the group's.
struct StageReference {
  std::string name;  // The text between the braces.
  std::optional<FieldId> field;
  uint32_t column_index = 0;  // Into StageDefinition::rows, if there is no `field`.
  bool is_optional = false;
  bool is_per_row = false;   // Only with group_by: it has a value for each row that takes part.
  bool is_argument = false;  // The command or a template has it.
  std::vector<std::string>
      targets;  // Of `input`; they may have placeholders. An empty one is the file's name.
  METACOMM_FIELDS(name, field, column_index, is_optional, is_per_row, is_argument, targets)

  // Whether the member receives its value. Otherwise only a resource has it.
  bool IsInput() const { return is_argument || !targets.empty(); }
};

// The rows of a table, grouped by the text of one column, in order of first appearance.
class RowGroups {
 public:
  RowGroups() = default;
  RowGroups(const MemberTable& table, size_t column_index);

  uint64_t group_count() const { return offsets_.size() - 1; }
  uint64_t GetGroupIndex(uint64_t row_index) const { return group_indices_[row_index]; }
  // In ascending order.
  std::span<const uint32_t> GetRows(uint64_t group_index) const {
    return std::span(rows_).subspan(offsets_[group_index], offsets_[group_index + 1] - offsets_[group_index]);
  }

 private:
  std::vector<uint32_t> group_indices_, rows_, offsets_ = {0};
};

struct StageDefinition {
  std::string name;
  // The stage as a table run. `job.members` has a row for each unit; with group_by, it has only that column.
  // `job.definition.column_names` are its columns, followed by the names of `references`.
  TableJob job;
  CheckpointOptions checkpoint;
  bool rounds_to_field = false;
  MemberTable rows;  // The stage's table. Copies of a MemberTable share their cells.
  std::optional<uint32_t> group_column;
  std::vector<StageField> fields;
  std::vector<StageReference> references;
  std::vector<StudyCondition> conditions;  // `where`
  std::optional<StageSelection> selection;
  std::map<uint32_t, std::string> join_columns;  // By the index of the upstream stage.
  // Of job.members: those that the members get, in the order in which they are hashed.
  std::vector<uint32_t> used_columns;
  std::vector<uint64_t>
      row_file_checksums;  // With group_by: of the files that each row's cells name, or none.
  // Of everything in the stage's keys and input files that determines results; see stage_identity.h.
  uint64_t checksum = 0;

  // Derived by IndexStudy.
  RowGroups groups;                                        // With group_column.
  std::map<uint32_t, std::vector<uint32_t>> joined_units;  // By upstream stage, then by row.

  uint64_t row_count() const { return rows.row_count(); }
  uint64_t unit_count() const { return job.members.row_count(); }
  uint64_t GetUnitOfRow(uint64_t row_index) const {
    return group_column ? groups.GetGroupIndex(row_index) : row_index;
  }
  // Returns the unit of an upstream stage whose fields the row reads.
  uint64_t GetUpstreamUnit(uint32_t upstream_stage_index, uint64_t row_index) const {
    const auto units = joined_units.find(upstream_stage_index);
    return units == joined_units.end() ? row_index : units->second[row_index];
  }
  // Returns the stages that references, conditions and the selection read, in ascending order.
  std::vector<uint32_t> ListUpstreamStages() const;
  // Covers everything that determines the unit's result, apart from observed files and upstream results:
  // `checksum`, its cells, and the files that they or `input` name. With group_by, `row_indices` are the rows
  // that take part. A saved result with another checksum must be computed again.
  uint64_t ComputeUnitChecksum(uint64_t unit_index, std::span<const uint32_t> row_indices = {}) const;
};

// A [[summary]]. Its members are the units of the field's stage.
struct StudySummary {
  std::string name;
  FieldId field;
  // `where`. Test them on the unit's first row. They may also read the fields of the summary's own stage, for
  // which the unit is the member itself.
  std::vector<StudyCondition> conditions;
  // Into job.members of the stage. Weights pass ParseNumber<double>, are finite, at least 0, and equal within
  // each group of `maximum_by`.
  std::optional<uint32_t> maximum_by_column, weight_column;
  SummaryDefinition definition;
  METACOMM_FIELDS(name, field, conditions, maximum_by_column, weight_column, definition)
};

struct StudyDefinition {
  std::string path;  // Of the study file; absolute.
  bool allows_failures = false;
  std::vector<StageDefinition> stages;  // At least one. Each reads only earlier ones.
  std::vector<StudySummary> summaries;

  const StageField& GetField(FieldId id) const { return stages[id.stage_index].fields[id.field_index]; }
  std::optional<uint32_t> FindStage(std::string_view name) const;
};

// Sets the derived members of the stages. Throws kInvalidArgument if a join has no match, or several.
void IndexStudy(StudyDefinition& study);
void IndexStage(StudyDefinition& study, uint32_t stage_index);

}  // namespace metacomm
