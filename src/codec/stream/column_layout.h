// Splits packed results into columns: one for each scalar field of the type, and one for each array length.
#pragma once

#include <optional>

#include "base/byte_stream.h"
#include "datatype/type.h"

namespace metacomm {

struct Column {
  ScalarFormat format;
  // The number of values in each result, or 0 if it varies. A complex number is two values.
  uint64_t value_count = 0;
  // The distance between rows in the declared shape, or 0.
  uint64_t row_length = 0;
  double precision = 0;  // As declared, or 0.
  // If the column consists of variable-length arrays: the earlier column that has their lengths.
  std::optional<size_t> length_column_index;
};

class ColumnLayout {
 public:
  // Types with more columns have no layout.
  static constexpr size_t kMaxColumnCount = 1024;

  explicit ColumnLayout(const Type& type);

  // Empty if the type has no data or too many columns.
  const std::vector<Column>& columns() const { return columns_; }
  // The index of the column that probably has most of the bytes of a large value.
  size_t FindDominantColumn() const;

  // Appends each column's bytes. Requires that `result` is one valid value of the type.
  void Split(ByteView result, std::vector<Bytes>& columns) const;
  // Appends one result. Throws kProtocol if a column ends early.
  void Join(std::vector<ByteReader>& columns, Bytes& output) const;

 private:
  // `count` values of a column, or `count` repetitions of the children.
  struct Node {
    size_t column_index = 0;
    uint64_t count = 1;
    bool is_variable = false;  // The count is the next value of column `length_column_index`, times `count`.
    size_t length_column_index = 0;
    std::vector<Node> children;
  };

  Node AddNode(const Type& type, uint64_t repeat_count, uint64_t row_length);
  // Calls move_bytes(column_index, size), which returns the moved bytes, in packed order.
  template <typename MoveBytes>
  void VisitColumns(const Node& node, const MoveBytes& move_bytes) const;

  std::vector<Column> columns_;
  Node root_;
};

}  // namespace metacomm
