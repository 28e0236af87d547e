// Moves values between user memory and packed form. Every conversion is exact or refused
// (docs/conversion.md). `declared_abi` is GetNativeAbi(), or the ABI that a stand-in process declares.
#pragma once

#include <unordered_map>

#include "datatype/memory_type.h"

namespace metacomm {

class ConversionPlan;

// Owns the elements of unpacked variable-length arrays. An empty arena costs no allocation.
class Arena {
 public:
  // Returns zeroed storage, aligned for every scalar and valid until Clear or destruction.
  void* Allocate(size_t size);
  void Clear() { blocks_.clear(); }

 private:
  std::vector<std::vector<uint8_t>> blocks_;  // operator new aligns each for any scalar.
};

// Immutable and thread-safe. Construction builds a plan, so keep the object.
class Packer {
 public:
  Packer(MemoryTypePtr memory_type, const Abi& declared_abi);

  // The type of one packed value.
  const TypePtr& type() const { return type_; }
  // True if packing is a plain copy: `count` values are the count * type()->size() bytes at `source`.
  bool is_identity() const;
  // Appends `count` values. Throws kConversion if the declared ABI cannot hold one, or kInvalidArgument for a
  // variable-length array with null data or more than 2^32 - 1 elements; `output` then keeps its size.
  void Pack(const void* source, size_t count, Bytes& output) const;
  // The same for a type of fixed size, into count * type()->size() bytes at `output`.
  void PackInto(const void* source, size_t count, uint8_t* output) const;

 private:
  MemoryTypePtr memory_type_;
  TypePtr type_;
  std::shared_ptr<const ConversionPlan> plan_;
};

// Immutable and thread-safe. Construction builds a plan, so keep the object (UnpackerCache).
//
// Scalars match if both are integers, reals, complex numbers or booleans, of any width; `char` and bytes
// match each other and one-byte integers. Only scalars are written: padding and gaps keep their contents.
// After any exception the destination is untouched:
//   kConversion       a value that the declared ABI or the memory cannot hold exactly; the message names the
//                     field path, the value and both types
//   kInvalidArgument  the types do not match
//   kProtocol         the size of `packed` does not agree with the source type
class Unpacker {
 public:
  Unpacker(TypePtr source_type, MemoryTypePtr memory_type, const Abi& declared_abi);

  const TypePtr& source_type() const { return source_type_; }
  // True if unpacking is a plain copy of the packed bytes to `destination`.
  bool is_identity() const;

  // Converts exactly `count` source values into `count` memory values. Each pair must have matching scalar
  // sequences, and the same field names wherever both name their fields.
  void Unpack(ByteView packed, void* destination, size_t count, Arena& arena) const;

  // MPI matching: `packed` holds any whole number of source values, and only the flattened scalar sequences
  // must match. Stops at the end of `packed`, also inside a memory value, or after `capacity` memory values.
  // Returns the number of scalars written. Both types must have a fixed size.
  uint64_t UnpackMessage(ByteView packed, void* destination, size_t capacity) const;

 private:
  TypePtr source_type_;
  MemoryTypePtr memory_type_;
  Abi declared_abi_;
  std::shared_ptr<const ConversionPlan>
      plan_;  // Null if the source has neither the same structure nor one scalar type.
  bool is_whole_value_match_ = false;
};

// The Unpackers into one memory type, by source type id. Thread-compatible.
class UnpackerCache {
 public:
  UnpackerCache(MemoryTypePtr memory_type, const Abi& declared_abi)
      : memory_type_(std::move(memory_type)), declared_abi_(declared_abi) {}

  // The result is valid until the next call.
  const Unpacker& GetUnpacker(const TypePtr& source_type);

 private:
  MemoryTypePtr memory_type_;
  Abi declared_abi_;
  std::unordered_map<uint64_t, std::shared_ptr<const Unpacker>> unpackers_;
  std::shared_ptr<const Unpacker> latest_;
};

}  // namespace metacomm
