#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/byte_stream.h"

namespace metacomm {

// The parameter table of a run: one row of text cells per member. The row index is the unit id. Copies
// share their cells until one of them gets another row.
class MemberTable {
 public:
  MemberTable() = default;
  explicit MemberTable(std::vector<std::string> column_names) : column_names_(std::move(column_names)) {}
  // The rows overwrite `buffer` from its start. A cell that is appended may lie in it, after the end of its
  // own copy. Call FinishRows after the last row.
  MemberTable(std::vector<std::string> column_names, std::shared_ptr<std::string> buffer,
              size_t row_capacity);
  void FinishRows();

  // `cells` has one element per column. No cell contains a NUL byte.
  void AppendRow(std::span<const std::string_view> cells);

  // Its cells are not numbers, whatever they look like.
  void DeclareTextColumn(size_t column_index) { text_columns_.insert(column_index); }
  bool IsTextColumn(size_t column_index) const { return text_columns_.contains(column_index); }

  const std::vector<std::string>& column_names() const { return column_names_; }
  const std::set<uint64_t>& text_columns() const { return text_columns_; }
  uint64_t row_count() const { return rows_->offsets.size() - 1; }
  // A packed row is its cells, each followed by a NUL byte.
  std::string_view GetPackedRow(uint64_t row_index) const;
  std::string_view GetCell(uint64_t row_index, size_t column_index) const;
  std::string_view GetPackedRows() const { return rows_->packed; }
  // Identifies the first `row_count` rows.
  uint64_t ComputeRowChecksum(uint64_t row_count) const;

  // Frees the memory of the cells if `other` has the same ones.
  void ShareRows(const MemberTable& other);
  bool IsSharedWith(const MemberTable& other) const;

  void Write(ByteWriter& writer) const;
  // All that precedes GetPackedRows in the output of Write.
  void WriteHeader(ByteWriter& writer) const;
  static MemberTable Read(ByteReader& reader);
  // The rows stay in `source`, which `reader` reads.
  static MemberTable ReadInPlace(ByteReader& reader, const SharedBytes& source);

 private:
  struct Rows {
    std::string_view packed;  // In `buffer`, or else in `source`.
    std::shared_ptr<std::string> buffer;
    SharedBytes source;
    std::vector<uint64_t> offsets = {0};
  };

  std::vector<std::string> column_names_;
  std::set<uint64_t> text_columns_;
  std::shared_ptr<Rows> rows_ = std::make_shared<Rows>();
};

// Replaces the contents of `cells` with views into `packed_row`.
void SplitPackedRow(std::string_view packed_row, std::vector<std::string_view>& cells);

}  // namespace metacomm
