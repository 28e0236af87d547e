// What a study's master stores as the inputs of an AdditionRecord (docs/internals/planner.md).
#pragma once

#include "study/definition/study_definition.h"
#include "study/folds/fold_plan.h"
#include "study/planner/member_id.h"

namespace metacomm {

struct PlannedUnit {
  enum class Kind : uint8_t {
    kMember,
    kRepetition,   // Of a member whose temporary data is needed again. Its outcome replaces the member's.
    kRestoration,  // Of one whose `site` data is needed. It replaces only a result with the same fields.
    kFold,
  };

  Kind kind = Kind::kMember;
  MemberId member;
  uint64_t input_hash = 0;
};

// The units whose temporary field is deleted.
using FieldReleases = std::map<FieldId, RangeSet>;

struct StudyRecord {
  std::vector<PlannedUnit> units;    // One for each added unit.
  std::vector<FoldPlan> fold_plans;  // One for each of those that is a fold.
  // StageDefinition::checksum, by stage. A result of another definition is never decoded.
  std::vector<uint64_t> stage_checksums;
  FieldReleases releases;
  std::map<SiteIndex, RangeSet> preferred_sites;  // The added members' units that have one.

  void Write(ByteWriter& writer) const;
  static StudyRecord Read(ByteReader& reader);
};

}  // namespace metacomm
