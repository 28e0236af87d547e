// Decides which packed types may be unpacked into which memory types, and converts between types that agree
// only in their flattened scalar sequences.
#pragma once

#include "datatype/conversion_plan.h"

namespace metacomm {

// True if a value of the scalar type `source` may be converted into `destination`.
bool HaveMatchingScalars(const Type& source, const Type& destination);
// True for equal records and array sizes with matching scalars, whatever the field names.
bool HaveSameStructure(const Type& source, const Type& destination);
// False if records at the same position both name their fields, and the names differ.
bool HaveMatchingNames(const Type& source, const Type& destination);
// Returns the source's scalar type if it has only one, and that type matches every scalar of the destination.
const Type* FindUniformScalar(const Type& source, const Type& destination);

[[noreturn]] void ThrowTypeMismatch(const Type& source, const Type& destination);

// Runs Pass::kCheck or Pass::kUnpack scalar by scalar, until the packed values or the `capacity` memory
// values end. Returns the number of scalars. Both types have a fixed, nonzero size.
uint64_t RunFlattened(Pass pass, const Type& source_type, ByteView packed, const MemoryType& memory_type,
                      void* destination, size_t capacity, const Abi& declared_abi);

}  // namespace metacomm
