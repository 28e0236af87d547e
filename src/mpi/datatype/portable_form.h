// A form of values that is the same on every ABI and holds every value exactly:
// little-endian scalars without padding, with 8 bytes for long and MPI_Aint. No format contains all long
// doubles, so each is one byte that names its format and 16 bytes in that format. Types have a fixed size.
#pragma once

#include "datatype/type.h"

namespace metacomm::mpi {

enum class PortableForm : uint8_t {
  kCompact,
  // Each other number of 2 bytes or more is one byte that names its encoding, and 8 bytes. So it can be
  // decoded as a type of another width.
  kTagged,
  // The same, and each opaque byte follows one that names its origin.
  kMarked,
};

// The size of one value.
uint64_t GetPortableSize(const Type& type, PortableForm form = PortableForm::kCompact);
// The size of the first `scalar_count` scalars of consecutive values.
uint64_t GetPortableSize(const Type& type, uint64_t scalar_count);
// The inverse, or nullopt if `portable_size` ends inside a scalar.
std::optional<uint64_t> CountScalars(const Type& type, uint64_t portable_size,
                                     PortableForm form = PortableForm::kCompact);

// Converts whole packed values of `type`, and writes GetPortableSize(type, form) bytes for each.
void EncodePortable(const Type& type, ByteView packed, uint8_t* output,
                    PortableForm form = PortableForm::kCompact);
// Returns consecutive packed values of `type`, the last one completed with zeros if `portable` ends inside
// it. Throws kConversion, or kInvalidArgument if `portable` cannot be values of `type`.
Bytes DecodePortable(const Type& type, ByteView portable, PortableForm form = PortableForm::kCompact);

// Equal values have equal checksums on every ABI. `type` may be null for untyped bytes.
uint64_t ComputePortableChecksum(const Type* type, ByteView packed, uint64_t seed);

// Whether every scalar has the format that `abi` gives to its C type.
bool HasFormatsOfAbi(const Type& type, const Abi& abi);

}  // namespace metacomm::mpi
