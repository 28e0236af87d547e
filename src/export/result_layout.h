// Flattens a result type into variables, each an array of one scalar type, as CSV and NetCDF need them.
#pragma once

#include <string>
#include <vector>

#include "base/range_set.h"
#include "datatype/type.h"

namespace metacomm {

class ResultLayout;
class ResultSource;

// Attributes of one layout's variable, where the members' files disagree about them.
constexpr const char* kOwnShapeAttribute = "shape";
constexpr const char* kOwnDimensionsAttribute = "dimension_names";

// One scalar member of a result type, with the dimensions of all the arrays that enclose it.
struct ResultVariable {
  std::string name;  // The field path without indices, such as "reaches.length".
  // The text around the indices of `shape`, such as {"reaches", ".length"}.
  std::vector<std::string> name_parts;
  std::string units;
  CType c_type = CType::kByte;
  ScalarFormat format;
  // If true, a leading dimension of variable length precedes `shape`. It joins all enclosing arrays down to
  // the innermost one of variable length.
  bool is_ragged = false;
  // If true, each element is a string: a char array outside any variable-length array. Never ragged.
  bool is_text = false;
  bool is_nul_padded = false;   // The strings have a fixed capacity.
  std::vector<uint64_t> shape;  // A complex scalar adds a dimension of 2.
  // As in Field. The missing value has `format`.
  double precision = 0;
  Bytes missing_value;
  std::map<std::string, std::string> attributes;
  // The variables with the lengths of the inner arrays that the ragged dimension joins.
  std::vector<std::string> count_names;

  std::string GetAttribute(const std::string& key) const;  // Empty if it is absent.
  // True for a coordinate of another variable, from a file that describes itself.
  bool IsCoordinate() const;
  std::string GetLocalName() const;  // "x" for the coordinate "depth.x"; otherwise `name`.
  uint64_t GetElementCount() const;  // The product of `shape`.
  // "reaches[2].length", for an index below GetElementCount().
  std::string GetElementName(uint64_t element_index) const;
  // The length of the ragged dimension in one result, given this variable's VariableParts.
  uint64_t GetRaggedLength(const std::vector<ByteView>& parts) const;
};

// For each variable, the contiguous parts of one packed result that hold its elements in row-major order.
// Each part of a text variable is one string.
using VariableParts = std::vector<std::vector<ByteView>>;

// What a reader needs of each result.
struct PartSelection {
  PartSelection() = default;  // Everything.
  PartSelection(const ResultLayout& job_layout, const std::vector<size_t>& variable_indices);

  bool is_whole() const { return is_variable_omitted.empty() && !elements; }

  std::vector<bool> is_variable_omitted;  // By index; empty if none is.
  // If set, the selection has one variable of numbers that is not ragged, and only these of its elements.
  std::optional<RangeSet> elements;
};

struct SelectedParts {
  VariableParts parts;               // An omitted variable has none.
  std::vector<SharedBytes> buffers;  // They own the parts.
};

// Immutable. Types with the same signature give the same variables, apart from their formats and annotations.
class ResultLayout {
 public:
  explicit ResultLayout(TypePtr type);
  // Has the names and shapes of `common_variables`, from UniteVariables. One that `layout` lacks has no
  // parts.
  ResultLayout(const ResultLayout& layout, std::vector<ResultVariable> common_variables);

  const TypePtr& type() const { return type_; }
  // A variable-length array inside another array also has a variable "<name>.count" with its lengths.
  const std::vector<ResultVariable>& variables() const { return variables_; }

  // The indices of the coordinates of a variable.
  std::vector<size_t> ListCoordinates(size_t variable_index) const;

  // Replaces the contents of `parts`. Throws kProtocol if `packed` is too short.
  void SplitResult(ByteView packed, VariableParts& parts) const;
  // The same, but reads only the selected bytes, and the lengths of the arrays before them.
  void ReadParts(ResultSource& source, const PartSelection& selection, SelectedParts& selected) const;

 private:
  // Either `count` elements of one variable, or `count` repetitions of `children`.
  struct Node {
    bool has_variable_count = false;
    uint64_t count = 1;
    std::optional<size_t> count_variable_index;
    std::optional<size_t> variable_index;
    size_t element_size = 0;
    std::vector<Node> children;
  };

  // `variable` has the name, units and dimensions of the enclosing fields and arrays.
  Node BuildNode(const Type& type, ResultVariable variable);
  size_t AddVariable(const Type& scalar, ResultVariable variable);
  void IndexCoordinates();
  static void RenumberVariables(const std::vector<size_t>& new_indices, Node& node);
  template <typename Cursor>
  void SplitNode(const Node& node, Cursor& cursor) const;

  TypePtr type_;
  std::vector<ResultVariable> variables_;
  std::vector<size_t> coordinate_indices_;
  Node root_;
};

}  // namespace metacomm
