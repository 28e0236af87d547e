// Reads parts of packed values without unpacking them. Malformed packed bytes give kProtocol.
#pragma once

#include "datatype/type.h"

namespace metacomm {

struct PackedValue {
  TypePtr type;
  ByteView bytes;
};

// The size of the value at the start of `packed`.
size_t MeasureValue(const Type& type, ByteView packed);

// Returns the part at `path`, such as "reaches[2].length", "depth[3]" (a row), "depth[3][4]" or "" (the whole
// value). Throws kNotFound for an unknown field or an index out of range.
PackedValue LocateField(const TypePtr& type, ByteView packed, std::string_view path);

// The inverse: the path and type of the scalar that contains byte `offset`.
struct ScalarLocation {
  std::string path;
  const Type* scalar = nullptr;
};
ScalarLocation LocateOffset(const Type& type, ByteView packed, uint64_t offset);

}  // namespace metacomm
