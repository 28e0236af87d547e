// Descriptions of packed values: no padding, and the sender's byte order and scalar formats
// (docs/conversion.md).
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "datatype/abi.h"

namespace metacomm {

constexpr size_t kMaxTypeDepth = 64;
constexpr size_t kMaxDimensionCount = 64;
constexpr size_t kMaxTypeDescriptionSize = size_t{4} << 20;
constexpr uint64_t kMaxPackedSize = uint64_t{1} << 48;
// A packed variable-length array is a big-endian element count of this size, then the elements.
constexpr size_t kArrayLengthSize = 4;

class Type;
using TypePtr = std::shared_ptr<const Type>;

struct Field {
  std::string name;  // Empty for the members of an MPI struct type; otherwise unique in its record.
  TypePtr type;
  std::string units;
  // These two need a type of scalars, or of arrays of them.
  double precision = 0;  // If not zero, results were rounded to its multiples (precision.h).
  Bytes missing_value;   // If not empty, the packed scalar that marks an element without a value.
  std::map<std::string, std::string> attributes;  // Describe the values for export.
};

// Immutable and thread-safe. The factories throw kInvalidArgument for an invalid type or one past the limits.
class Type {
 public:
  enum class Kind : uint8_t { kScalar, kArray, kRecord, kVariableArray };

  static TypePtr MakeScalar(CType c_type, const Abi& abi);
  static TypePtr MakeScalar(CType c_type, ScalarFormat format);
  // Row-major. An array of arrays becomes one array with the joined shape.
  static TypePtr MakeArray(TypePtr element, std::vector<uint64_t> shape);
  static TypePtr MakeRecord(std::vector<Field> fields);
  // The element's size must not be zero.
  static TypePtr MakeVariableArray(TypePtr element);

  Kind kind() const { return kind_; }
  // ComputeChecksum(SerializeType(*this)).
  uint64_t id() const { return id_; }
  // False if the type contains a variable-length array.
  bool has_fixed_size() const { return has_fixed_size_; }
  // True if the type contains a field with a precision, a missing value or attributes.
  bool has_annotations() const { return has_annotations_; }
  // Packed bytes and scalars (a complex number is one) of a value whose variable-length arrays are empty.
  uint64_t size() const { return size_; }
  uint64_t scalar_count() const { return scalar_count_; }

  // kScalar. `format` describes one component.
  CType c_type() const { return c_type_; }
  ScalarFormat format() const { return format_; }
  size_t component_count() const { return GetComponentCount(c_type_); }
  // kArray and kVariableArray.
  const TypePtr& element() const { return element_; }
  // kArray.
  const std::vector<uint64_t>& shape() const { return shape_; }
  uint64_t element_count() const { return element_count_; }
  // kRecord.
  const std::vector<Field>& fields() const { return fields_; }
  // The field's name, or "field_<index>" if it has none.
  std::string GetFieldName(size_t index) const;

 private:
  explicit Type(Kind kind) : kind_(kind) {}
  static TypePtr Finish(Type&& type);

  Kind kind_;
  CType c_type_ = CType::kByte;
  ScalarFormat format_;
  bool has_fixed_size_ = true;
  bool has_annotations_ = false;
  size_t depth_ = 1;
  uint64_t id_ = 0;
  uint64_t size_ = 0;
  uint64_t scalar_count_ = 0;
  uint64_t element_count_ = 0;
  TypePtr element_;
  std::vector<uint64_t> shape_;
  std::vector<Field> fields_;
};

Bytes SerializeType(const Type& type);
// Throws kProtocol if the description is malformed, past the limits or of another format version.
TypePtr ParseType(ByteView description);

// True for the same structure, shapes, field names, C types and precisions, whatever the ABI and the units.
bool HaveSameSignature(const Type& left, const Type& right);
// For messages, for example "{id: long, flow: float[365], name: char[]}".
std::string DescribeType(const Type& type);

}  // namespace metacomm
