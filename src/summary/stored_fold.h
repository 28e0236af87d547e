// Folds of fields that are in the stores (docs/internals/folds.md). Their result is a *field partial*: a
// FieldGrid, followed by a partial.
#pragma once

#include "store/stored_field.h"
#include "summary/field_grid.h"
#include "summary/fold/fold_accumulator.h"
#include "summary/summary_members.h"

namespace metacomm {

struct StoredArray {
  uint64_t unit_id = 0;  // As users count it. A result of ComputeGroupMaximum has its own.
  BlobReference reference;
  METACOMM_FIELDS(unit_id, reference)
};

struct StoredMember {
  std::vector<StoredArray> arrays;  // One, or those of a group.
  double weight = 1;
  METACOMM_FIELDS(arrays, weight)
};

// `reader` must outlive the result.
ByteSource OpenBlob(const BlobReference& reference, BlobReader& reader);

// The methods throw kInvalidArgument if the members cannot be summarized, kCorruption for a damaged partial,
// and BlobUnavailable.
class FieldFolder {
 public:
  // `definition` and the readers must outlive this object.
  FieldFolder(const SummaryDefinition& definition, FoldResources resources,
              const std::string& temporary_directory)
      : definition_(definition),
        resources_(resources),
        temporary_directory_(temporary_directory),
        accumulator_(definition, resources, temporary_directory) {}

  void AddMember(const StoredMember& member, BlobReader& reader);
  void AddPartial(const ByteSource& field_partial);
  // Sets FoldInputs::floor, after all other inputs.
  void SetFloor(const ByteSource& field_partial) { inputs_.floor = OpenFieldPartial(field_partial); }
  // Adds those of `members` that have no saved unit.
  void AddSkippedMembers(const SummaryMembers& members);

  // The following need a member or a partial, and only one of the last two may be called.
  const FieldGrid& grid() const { return grid_.value(); }
  void WritePartial(const std::function<void(ByteView)>& write);
  SummaryMaps ComputeMaps();

 private:
  // Merges its grid, and returns the rest.
  ByteSource OpenFieldPartial(const ByteSource& field_partial);
  void LimitOpenInputs();
  void ExplainRefusal(const std::function<void()>& fold) const;

  const SummaryDefinition& definition_;
  FoldResources resources_;
  std::string temporary_directory_;
  FoldAccumulator accumulator_;
  FoldInputs inputs_;
  std::optional<FieldGrid> grid_;
};

// A field with the grid of the group's longest array, to be stored.
struct GroupMaximum {
  TypePtr type;
  Bytes packed;
};
GroupMaximum ComputeGroupMaximum(std::span<const StoredArray> arrays, BlobReader& reader);

}  // namespace metacomm
