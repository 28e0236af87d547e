// Descriptions of values in user memory: enough for C records and for every MPI derived type.
#pragma once

#include "datatype/type.h"

namespace metacomm {

// A variable-length array in user memory; the layout of mc_array.
struct VariableArray {
  void* data;
  size_t length;
};

class MemoryType;
using MemoryTypePtr = std::shared_ptr<const MemoryType>;

struct MemoryField {
  std::string name;  // Empty for the members of an MPI struct type.
  int64_t offset = 0;
  MemoryTypePtr type;
  std::string units;
  double precision = 0;
  std::map<std::string, std::string> attributes;
};

// `count` consecutive elements, the first at `offset` bytes.
struct MemoryBlock {
  int64_t offset = 0;
  uint64_t count = 0;
};

// Immutable and thread-safe. Offsets, strides and bounds are in bytes, and may be negative. Bounds follow the
// MPI standard: consecutive values lie extent() apart, and bounds set by MakeResized propagate to enclosing
// types. The factories throw kInvalidArgument for an invalid type or one past the limits of type.h.
class MemoryType {
 public:
  enum class Kind : uint8_t { kScalar, kStrided, kIndexed, kStruct, kVariableArray };

  // `layout_abi` is the ABI of the memory itself, which is not the declared ABI of a stand-in.
  static MemoryTypePtr MakeScalar(CType c_type, const Abi& layout_abi = GetNativeAbi());
  // A C array, row-major; MPI_Type_contiguous.
  static MemoryTypePtr MakeArray(const MemoryTypePtr& element, std::vector<uint64_t> shape);
  // `count` elements, `stride` bytes apart. MPI_Type_vector is MakeStrided(MakeArray(old, {block_length}),
  // ...).
  static MemoryTypePtr MakeStrided(MemoryTypePtr element, uint64_t count, int64_t stride);
  // MPI_Type_create_hindexed. With a single block of one element, it only displaces the element.
  static MemoryTypePtr MakeIndexed(MemoryTypePtr element, std::vector<MemoryBlock> blocks);
  // MPI_Type_create_struct: the extent is padded to the members' alignment.
  static MemoryTypePtr MakeStruct(std::vector<MemoryField> fields);
  // A C struct of `record_size` bytes. The fields must lie within it, and must not overlap.
  static MemoryTypePtr MakeRecord(uint64_t record_size, std::vector<MemoryField> fields);
  static MemoryTypePtr MakeResized(const MemoryTypePtr& type, int64_t lower_bound, int64_t extent);
  // A VariableArray that points to consecutive elements, whose data must lie within [0, extent).
  static MemoryTypePtr MakeVariableArray(MemoryTypePtr element);

  Kind kind() const { return kind_; }
  int64_t lower_bound() const { return bounds_.lower; }
  int64_t extent() const { return bounds_.upper - bounds_.lower; }
  // The range that holds data.
  int64_t true_lower_bound() const { return true_bounds_.lower; }
  int64_t true_extent() const { return true_bounds_.upper - true_bounds_.lower; }
  // The sum of sizeof over all scalars (MPI_Type_size), and their number (MPI_Get_elements).
  uint64_t data_size() const { return data_size_; }
  uint64_t scalar_count() const { return packed_type_->scalar_count(); }
  bool has_fixed_size() const { return packed_type_->has_fixed_size(); }

  // The type in which a process of the memory's own ABI, or of `declared_abi`, packs this type.
  const TypePtr& packed_type() const { return packed_type_; }
  TypePtr MakePackedType(const Abi& declared_abi) const;

  // kStrided, kIndexed and kVariableArray.
  const MemoryTypePtr& element() const { return element_; }
  // kStrided and kIndexed.
  uint64_t element_count() const { return element_count_; }
  int64_t stride() const { return stride_; }
  const std::vector<MemoryBlock>& blocks() const { return blocks_; }
  // kStruct.
  const std::vector<MemoryField>& fields() const { return fields_; }

 private:
  struct Bounds {
    int64_t lower = 0;
    int64_t upper = 0;
  };

  explicit MemoryType(Kind kind) : kind_(kind) {}
  // Extends the bounds and sizes by `count` values of `part`, `stride` bytes apart from `offset`.
  void AddPart(const MemoryType& part, int64_t offset, uint64_t count, int64_t stride);

  Kind kind_;
  Bounds bounds_, true_bounds_;
  bool has_bounds_ = false;
  bool is_resized_ = false;
  size_t alignment_ = 1;
  size_t depth_ = 1;
  uint64_t data_size_ = 0;
  uint64_t element_count_ = 0;
  int64_t stride_ = 0;
  TypePtr packed_type_;
  MemoryTypePtr element_;
  std::vector<MemoryBlock> blocks_;
  std::vector<MemoryField> fields_;
};

}  // namespace metacomm
