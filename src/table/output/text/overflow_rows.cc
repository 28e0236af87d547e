#include "table/output/text/overflow_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "table/input/number_text.h"
#include "table/input/text.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

// A number, a date, an overflow and a missing value are no words.
bool IsWordCell(std::string_view cell) {
  cell.remove_prefix(std::min(cell.find_first_not_of('#'), cell.size()));
  return !cell.empty() && cell.find_first_of("0123456789+-.,*") != 0 && !IsMissingValueMarker(cell);
}

struct LineForm {
  size_t cell_count = 0, size = 0;
  bool has_second_word = false;
};

LineForm GetLineForm(const RecordReader& reader) {
  return {reader.cells().size(), reader.line().find_last_not_of(" \t") + 1,
          reader.cells().size() > 1 && IsWordCell(reader.cells()[1])};
}

// A line that may be a comment or a row.
struct OverflowLine {
  std::string_view marks;  // The "#" at its start.
  size_t line_number = 0;
  LineForm form;
  bool has_word = false;
  bool precedes_rows = false;
};

// The forms of the rows that start with a value.
class RowForms {
 public:
  void AddRow(const RecordReader& reader) {
    last_line_number_ = reader.line_number();
    if (IsWordCell(reader.cells()[0])) return;
    const LineForm form = GetLineForm(reader);
    has_second_word_[form.cell_count] |= form.has_second_word;
    sizes_.insert(form.size);
    max_first_cell_size_ = std::max(max_first_cell_size_, reader.cells()[0].size());
  }

  bool MayBeRow(const OverflowLine& line, const OutputDeclaration& declaration,
                const TextLayout& layout) const {
    // Above the first row, two "#" are a usual mark of a comment. An overflow would fill its field.
    if (line.precedes_rows && line.marks.size() == 2 && (empty() || max_first_cell_size_ > 2)) return false;
    const auto row = has_second_word_.find(line.form.cell_count);
    if (row != has_second_word_.end() && (row->second || !line.form.has_second_word)) return true;
    if (line.has_word) return false;
    if (empty()) return true;
    // Fields of a fixed width touch where one is full.
    if (layout.delimiter == kWhitespaceDelimiter && sizes_.contains(line.form.size)) return true;
    // Without a column, the last row may be shorter.
    return !layout.column_index && (declaration.allows_ragged_rows ||
                                    (declaration.shape.empty() && line.line_number > last_line_number_));
  }

  bool empty() const { return last_line_number_ == 0; }

 private:
  std::map<size_t, bool> has_second_word_;  // By cell count: whether any such row has that.
  std::set<size_t> sizes_;
  size_t last_line_number_ = 0, max_first_cell_size_ = 0;
};

std::optional<OverflowLine> ParseOverflowLine(const RecordReader& reader, const TextLayout& layout,
                                              bool precedes_rows) {
  const std::span<const std::string_view> cells = reader.cells();
  const std::string_view line = TrimWhitespace(reader.line());
  const std::string_view marks = line.substr(0, line.find_first_not_of('#'));
  const bool has_word = std::ranges::any_of(cells, IsWordCell);
  const bool saves_word = layout.column_index
                              ? *layout.column_index < cells.size() && IsWordCell(cells[*layout.column_index])
                              : has_word;
  if (marks.size() < 2 || IsWordCell(cells[0]) || saves_word) return std::nullopt;
  return OverflowLine{marks, reader.line_number(), GetLineForm(reader), has_word, precedes_rows};
}

}  // namespace

void CheckOverflowRows(const OutputDeclaration& declaration, const TextLayout& layout,
                       std::string_view text) {
  // A whole shape verifies the number of values, and CellReader checks fields of declared widths.
  if (!declaration.has_variable_length || !declaration.field_widths.empty() || text.find("##") == kNotFound)
    return;
  RowForms rows;
  std::vector<OverflowLine> lines;
  for (RecordReader reader(text, layout.delimiter); reader.ReadRecord();) {
    if (!reader.StartsWithNumberSign()) {
      if (reader.line_number() > layout.header_line) rows.AddRow(reader);
      continue;
    }
    const std::optional<OverflowLine> line = ParseOverflowLine(reader, layout, rows.empty());
    if (!line) continue;
    const bool closes_frame = rows.empty() && !lines.empty() && lines.back().marks == line->marks &&
                              lines.back().line_number + 1 < line->line_number &&
                              !reader.follows_blank_line() && lines.back().form.cell_count == 1 &&
                              line->form.cell_count == 1;
    if (closes_frame) {
      lines.pop_back();
    } else {
      lines.push_back(*line);
    }
  }
  for (const OverflowLine& line : lines) {
    if (line.line_number > layout.header_line && rows.MayBeRow(line, declaration, layout))
      ThrowOverflowError(line.marks, declaration.header_size + line.line_number);
  }
}

void ThrowOverflowError(std::string_view cell, size_t line_number) {
  throw InvalidOutput(
      fmt::format("has {} on line {}, which may be a value that is too wide; if that line is a comment, "
                  "declare comment={}, or omit it with skip or footer",
                  QuoteText(cell), line_number, cell));
}

}  // namespace metacomm
