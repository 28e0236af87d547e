// Splits a model's text output into rows of cells (docs/table-outputs.md). Throws InvalidOutput.
#pragma once

#include "table/input/record_reader.h"
#include "table/output/output_declaration.h"

namespace metacomm {

inline constexpr size_t kNotFound = std::string_view::npos;

// What holds for a whole file.
struct TextLayout {
  char delimiter = kWhitespaceDelimiter;
  size_t header_line = 0;  // The last line above the rows.
  std::optional<size_t> column_index;
  size_t header_cell_count = 0;  // Without trailing empty cells. Zero unless the column is named.
  bool is_rdb = false;           // That format of the USGS has decimal points.
};

// Returns the layouts that `text` may have: one, or two if tabs may also be ordinary whitespace.
std::vector<TextLayout> ListTextLayouts(const OutputDeclaration& declaration, std::string_view text);

// Returns the decimal mark of the cells below the header, or nullopt if numbers such as "1,234" leave it
// open.
std::optional<char> FindDecimalMark(const OutputDeclaration& declaration, const TextLayout& layout,
                                    std::string_view text);

// Reads the rows below the header, without comments. It expands Fortran's repeat counts, as in "3*0.0", and
// separates numbers that touch, as in "1.5-2.5".
class CellReader {
 public:
  // `text` starts after the lines that `declaration` skips.
  CellReader(const OutputDeclaration& declaration, const TextLayout& layout, std::string_view text);

  // Returns false at the end of the text.
  bool ReadRow();

  // These describe the latest row, and are valid until the next read.
  std::span<const std::string_view> cells() const { return cells_; }
  size_t line_number() const { return records_.line_number() + declaration_.header_size; }
  size_t line_size() const;  // Without trailing whitespace.
  bool follows_blank_line() const { return records_.follows_blank_line(); }

  bool has_repeat_counts() const { return has_repeat_counts_; }  // In any row so far.

 private:
  // Returns the first cell of the latest record if it has only "#", and may be a value.
  std::optional<std::string_view> FindLeadingOverflow() const;
  void CutFixedFields();
  void AppendCell(std::string_view cell);
  bool AppendTouchingNumbers(std::string_view cell);
  bool IsBareExponent(std::string_view cell, std::string_view mantissa, std::string_view suffix);

  const OutputDeclaration& declaration_;
  const TextLayout& layout_;
  std::string_view text_;
  RecordReader records_;
  std::vector<std::string_view> cells_;
  uint64_t repeated_count_ = 0;
  bool has_repeat_counts_ = false;
  bool has_unverified_exponent_ = false;  // In the latest row.
  bool is_row_width_known_ = false;
  std::string exponent_error_;
  // For each number of fraction digits, whether the text has such a number with an exponent letter.
  std::map<size_t, bool> has_exponent_by_digit_count_;
};

}  // namespace metacomm
