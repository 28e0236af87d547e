// Finds what the names in a stage's keys stand for. Every method throws kInvalidArgument with the reason.
#pragma once

#include "study/definition/study_definition.h"

namespace metacomm {

class NameResolver {
 public:
  // Resolves names for the rows of `stage`. `study` has the stages that it may read, and `stage_names` are
  // those of all stages in the file. All must outlive this object.
  NameResolver(const StudyDefinition& study, const StageDefinition& stage,
               const std::vector<std::string>& stage_names)
      : study_(study), stage_(stage), stage_names_(stage_names) {}

  // Whether `name` starts with the name of any stage and a period.
  bool IsFieldName(std::string_view name) const;
  uint32_t ResolveStage(std::string_view name) const;
  // `name` is STAGE.FIELD.
  FieldId ResolveField(std::string_view name) const;

  // These need the rows and the joins of the stage.
  uint32_t ResolveColumn(std::string_view name) const;
  // Throws unless each row has exactly one unit in the field's stage.
  void CheckJoin(FieldId field) const;
  // Whether the value may differ between the rows of one unit.
  bool IsPerRow(const std::optional<FieldId>& field, uint32_t column_index) const;
  StudyOperand ResolveOperand(const std::string& name) const;
  StudyCondition ResolveCondition(const std::string& text) const;

 private:
  const StudyDefinition& study_;
  const StageDefinition& stage_;
  const std::vector<std::string>& stage_names_;
};

// Returns the index of a column of `table`.
uint32_t ResolveTableColumn(const MemberTable& table, std::string_view name);
// The same for a column that groups or joins rows; see CheckKeyColumn.
uint32_t ResolveKeyColumn(const MemberTable& table, std::string_view name);
// Each cell must be a number, or empty.
void CheckNumericColumn(const MemberTable& table, size_t column_index);

}  // namespace metacomm
