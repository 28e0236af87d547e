// What a worker of a study gets for a unit. An input is a variable array of bytes, whose first byte is a
// StudyInputKind. Each result has its own type; that of a member is what a table run with the stage's options
// has.
#pragma once

#include <functional>

#include "study/definition/study_definition.h"
#include "table/input/text_template.h"

namespace metacomm {

class MemberInputSource;

enum class StudyInputKind : uint8_t { kMember, kFold };

// The value of a StageReference for one row. All members are empty for a skipped field.
struct UpstreamValue {
  std::string text;  // A cell, the digits of a scalar, or the path of an output.
  // Of a file: a record with that field of the upstream result, which has its bytes or their reference. That
  // of a set of files also has their TimeRanks.
  SharedBytes type_description, packed_record;
  bool is_real = false;  // A scalar of a floating-point type.
  METACOMM_FIELDS(text, type_description, packed_record, is_real)
};

struct StageInput {
  uint32_t stage_index = 0;
  uint64_t unit_index = 0;   // Within the stage.
  SharedBytes member_input;  // From SerializeMemberInput. Cells that the stage does not use are empty.
  // By reference. One value, or with is_per_row one for each row that takes part.
  std::vector<std::vector<UpstreamValue>> values;
  METACOMM_FIELDS(stage_index, unit_index, member_input, values)
  // Of a restoration: the packed field of the saved result, which the new one keeps, since it often has
  // times. It is the rest of the packed input.
  SharedBytes saved_standard_output;
};

struct UpstreamResult {
  TypePtr type;
  SharedBytes bytes;
};
// Returns the committed result of a unit, or nullopt if the unit is skipped.
using UpstreamReader =
    std::function<std::optional<UpstreamResult>(uint32_t stage_index, uint64_t unit_index)>;

// Makes the members' inputs at the master. It is not thread-safe.
class StageInputBuilder {
 public:
  // `study` must outlive this object.
  StageInputBuilder(const StudyDefinition& study, const std::string& output_directory);
  ~StageInputBuilder();

  // `row_indices` are the rows of a group that take part, in ascending order; without group_by, they are
  // ignored. Reads only fields at the master. Retries for a while if files of `input` are unreadable, then
  // throws.
  StageInput BuildInput(uint32_t stage_index, uint64_t unit_index, std::span<const uint32_t> row_indices,
                        const UpstreamReader& read_upstream);

 private:
  UpstreamValue ReadFieldValue(FieldId id, uint64_t upstream_unit, const UpstreamResult& result) const;

  const StudyDefinition& study_;
  std::vector<std::unique_ptr<MemberInputSource>> sources_;  // By stage.
  std::vector<std::vector<TextTemplate>> output_paths_;      // By stage, then by field.
};

// Returns the unit's cells, followed by the text of each reference that is one scalar, and else an empty one:
// one cell for each of job.definition.column_names. It reads no file, so the master can fill placeholders in
// resources with it.
std::vector<std::string> ListStageCells(const StudyDefinition& study, uint32_t stage_index,
                                        uint64_t unit_index, std::span<const uint32_t> row_indices,
                                        const UpstreamReader& read_upstream);

// Both append what EnsembleDefinition::make_input must append.
void PackStageInput(const StageInput& input, Bytes& output);
void PackFoldInput(ByteView serialized_fold_input, Bytes& output);
// The inverse, or nullopt for a fold. The result refers to `packed`.
std::optional<StageInput> UnpackStageInput(ByteView packed);

}  // namespace metacomm
