// Everything of a stored array apart from its values. A partial has that of its longest member, whose
// coordinates hold for all.
#pragma once

#include "datatype/type.h"
#include "export/stored_field_selection.h"
#include "summary/fold/fold.h"

namespace metacomm {

struct FieldGrid {
  uint64_t unit_id = 0;          // As users count it.
  SharedBytes type_description;  // A record of the array and its coordinates.
  std::vector<uint64_t> shape;
  SharedBytes coordinates;  // The packed value of that record, after the array.
  METACOMM_FIELDS(unit_id, type_description, shape, coordinates)

  uint64_t CountElements() const;
  // A member without values, which rounds thresholds as this field does.
  FoldMember MakeEmptyMember() const;
  // Returns a packed record of the coordinates, preceded by zeros of the type `array`, which has this shape.
  SparseValue DescribeZeros(const Type& array) const;
};

struct GridArray {
  FieldGrid grid;
  FoldArray array;
};
// `packed` starts with a value of `type`, the record of a field and its coordinates. Reads no element of the
// field. Throws kInvalidArgument unless that is an array of numbers.
GridArray OpenGridArray(uint64_t unit_id, const TypePtr& type, const ByteSource& packed);

// Keeps the longer grid in `longest`, or else the one with coordinates, or of the lower unit. Throws
// kInvalidArgument if their elements have different meanings. An array may end earlier than the other.
void MergeGrids(FieldGrid grid, std::optional<FieldGrid>& longest);

}  // namespace metacomm
