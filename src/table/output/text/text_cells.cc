#include "table/output/text/text_cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "table/input/number_text.h"
#include "table/input/parser/summary_rows.h"
#include "table/input/text.h"
#include "table/output/text/overflow_rows.h"
#include "table/output/typed_array.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

// Bounds the memory that a few bytes of text can claim; each value also takes a string_view.
constexpr uint64_t kMaxRepeatedCount = kMaxResultSize / 32;

bool IsDigit(char byte) { return byte >= '0' && byte <= '9'; }

// A formatter fills a cell with "#" if its value is too wide.
bool MayStartWithOverflow(const RecordReader& reader, char delimiter, std::string_view prefix) {
  const std::span<const std::string_view> cells = reader.cells();
  if (!cells[0].starts_with(prefix) || cells[0].find_first_not_of('#') != kNotFound ||
      !reader.StartsWithNumberSign() || cells.size() == 1)
    return false;
  std::string buffer;
  const auto is_number = [&](std::string_view cell) {
    return NormalizeNumber(cell, '.', buffer) || NormalizeNumber(cell, ',', buffer);
  };
  if (delimiter != kWhitespaceDelimiter) return std::ranges::any_of(cells, is_number);
  // After a space, it may be a heading such as "### Block 2"; CheckOverflowRows decides.
  return reader.line().find("#\t") != kNotFound && is_number(cells[1]);
}

// "#DIV/0!" is a cell. So is a quoted label such as "#1" beside other cells, except in a header.
bool IsComment(const RecordReader& reader) {
  const std::span<const std::string_view> cells = reader.cells();
  if (!cells[0].starts_with('#') || IsMissingValueMarker(cells[0])) return false;
  const auto is_name = [](std::string_view cell) {
    return !IsMissingValueMarker(cell) && ClassifyLabel(cell) == LabelKind::kWord;
  };
  return reader.StartsWithNumberSign() || reader.filled_count() == 1 || cells[0] == "#" ||
         (reader.line_number() == 1 && std::ranges::all_of(cells.subspan(1), is_name));
}

// Whether `text` can follow the "*" of a repeat count.
bool IsRepeatedValue(std::string_view text) {
  return IsMissingValueMarker(text) || (text.find_first_of("0123456789+-.") == 0 &&
                                        text.find_first_not_of("0123456789+-.,eEdD") == kNotFound);
}

// The first cells that show each convention, with their lines.
struct DecimalEvidence {
  std::string point_example, comma_example;  // A number with only that decimal mark.
  std::string ambiguous_point_example;       // Such as "1.234".
  bool has_ambiguous_comma = false;

  void AddCell(std::string_view cell, size_t line_number, std::string& buffer) {
    const bool fits_point = NormalizeNumber(cell, '.', buffer);
    const bool is_decisive = fits_point != NormalizeNumber(cell, ',', buffer);
    has_ambiguous_comma |= !is_decisive && fits_point && cell.find(',') != kNotFound;
    if (!is_decisive && (!fits_point || cell.find('.') == kNotFound)) return;
    std::string& example = !is_decisive ? ambiguous_point_example
                           : fits_point ? point_example
                                        : comma_example;
    if (example.empty()) example = fmt::format("{} on line {}", QuoteText(cell), line_number);
  }
};

// Between semicolons, "1.200" beside "950" may have a thousands separator, unless another number shows the
// decimal mark. An integer of four digits in the same column shows that there are no separators.
void CheckThousandsPoint(const OutputDeclaration& declaration, const TextLayout& layout,
                         std::string_view text) {
  struct ColumnEvidence {
    std::string point_example;
    size_t max_digit_count = 0;  // Of its integers but 0, which many models print without decimals.
  };
  std::map<size_t, ColumnEvidence> columns;
  ColumnEvidence all_columns;
  std::string buffer;
  size_t row_count = 0;
  for (CellReader reader(declaration, layout, text); reader.ReadRow(); ++row_count) {
    for (size_t index = 0; index < reader.cells().size(); ++index) {
      const std::string_view cell = reader.cells()[index];
      DecimalEvidence evidence;
      evidence.AddCell(cell, reader.line_number(), buffer);
      if (!evidence.point_example.empty() || !evidence.comma_example.empty()) return;
      if (index != layout.column_index.value_or(index)) continue;
      for (ColumnEvidence* column : {&columns[index], &all_columns}) {
        if (column->point_example.empty()) column->point_example = evidence.ambiguous_point_example;
        if (cell != "0" && ClassifyCell(cell) == CellKind::kInteger)
          column->max_digit_count =
              std::max<size_t>(column->max_digit_count, std::ranges::count_if(cell, IsDigit));
      }
    }
  }
  if (row_count == 1) columns = {{0, all_columns}};
  for (const auto& [index, column] : columns) {
    if (column.point_example.empty() || column.max_digit_count == 0 || column.max_digit_count > 3) continue;
    throw InvalidOutput(fmt::format(
        "has {} among integers, whose point is ambiguous; declare decimal=point, or decimal=comma if it "
        "separates thousands",
        column.point_example));
  }
}

// The first byte of `delimiters` that the first row has.
char FindDelimiter(std::string_view text, std::string_view delimiters) {
  while (!text.empty()) {
    std::string_view line = TakeLine(text);
    if (TrimWhitespace(line).empty() || TrimWhitespace(line).starts_with('#')) continue;
    std::string unquoted_text;
    const std::vector<std::string_view> parts = SplitText(line, '"');
    for (size_t index = 0; index < parts.size(); index += 2) unquoted_text += parts[index];
    const auto delimiter =
        std::ranges::find_if(delimiters, [&](char byte) { return unquoted_text.find(byte) != kNotFound; });
    return delimiter != delimiters.end() ? *delimiter : kWhitespaceDelimiter;
  }
  return kWhitespaceDelimiter;
}

char ChooseDelimiter(const OutputDeclaration& declaration, std::string_view text) {
  if (declaration.delimiter || !declaration.field_widths.empty())
    return declaration.delimiter.value_or(kWhitespaceDelimiter);
  // Beside a semicolon or a tab, a comma is part of its cell.
  const char delimiter = FindDelimiter(text, declaration.decimal_mark == ',' ? ";\t|" : ";\t|,");
  return delimiter == '\t' && text.find(",\t") != kNotFound ? ',' : delimiter;
}

bool HasRowOfWidth(const OutputDeclaration& declaration, char delimiter, std::string_view text,
                   size_t min_cell_count) {
  const TextLayout layout{.delimiter = delimiter, .header_cell_count = min_cell_count};
  for (CellReader reader(declaration, layout, text); reader.ReadRow();) {
    if (reader.cells().size() >= min_cell_count) return true;
  }
  return delimiter == '\t' && HasRowOfWidth(declaration, kWhitespaceDelimiter, text, min_cell_count);
}

// A gauge's number or a year names a column if it is too large for an index. A short number is always an
// index, since a row may have it too.
bool IsNumberInHeader(const OutputDeclaration& declaration, size_t column_number, std::string_view text) {
  constexpr size_t kMinDigitCount = 4;
  const std::string& name = declaration.column;
  if (name.size() < kMinDigitCount && !name.starts_with('0')) return false;
  const std::optional<TableLayout> layout = DetectLayout(text, {name}, declaration.delimiter);
  if (!layout || !layout->has_expected_name) return false;
  const std::vector<std::string>& names = layout->column_names;
  if (!names[0].empty() && ClassifyLabel(names[0]) != LabelKind::kWord) return false;
  if (!HasRowOfWidth(declaration, ChooseDelimiter(declaration, text), text, column_number)) return true;
  if (!name.starts_with('0')) return false;
  throw InvalidOutput(
      fmt::format("has {0} on line {1}, so the column is ambiguous; declare column={2} for the index, or "
                  "column={3},skip={1} for the name",
                  QuoteText(name), declaration.header_size + layout->header_line, column_number,
                  std::ranges::find(names, name) - names.begin() + 1));
}

// Refuses text whose commas, taken for delimiters so far, could all be decimal marks or all be thousands
// separators.
void CheckCommaDelimiter(const OutputDeclaration& declaration, const TextLayout& layout,
                         std::string_view text) {
  bool fits_point = true, fits_comma = GetScalarFormat(declaration.c_type, {}).is_float();
  bool has_several_words = false;
  std::string example, buffer;
  for (RecordReader reader(text, kWhitespaceDelimiter); reader.ReadRecord();) {
    if (IsComment(reader)) continue;
    has_several_words |= reader.cells().size() > 1;
    for (std::string_view word : reader.cells()) {
      if (word.ends_with(',') && reader.cells().size() > 1) word.remove_suffix(1);
      if (word.find(',') == kNotFound) continue;
      fits_point = fits_point && NormalizeNumber(word, '.', buffer);
      fits_comma = fits_comma && NormalizeNumber(word, ',', buffer);
      if (!fits_point && !fits_comma) return;
      if (example.empty())
        example =
            fmt::format("{} on line {}", QuoteText(word), reader.line_number() + declaration.header_size);
    }
  }
  const bool needs_two_cells =
      layout.column_index > 0 || (!declaration.shape.empty() && declaration.shape.back() == 2);
  if (example.empty() || (needs_two_cells && !has_several_words)) return;
  throw InvalidOutput(
      fmt::format("has {}, whose comma is ambiguous; declare delimiter=comma, decimal=comma or decimal=point "
                  "with delimiter=space",
                  example));
}

// Refuses a later block whose commented header repeats the other names, but not that at `column_index`.
void CheckLaterHeaders(const OutputDeclaration& declaration, const TableLayout& header, size_t column_index,
                       std::string_view text) {
  const std::vector<std::string>& names = header.column_names;
  bool has_rows = false;
  for (RecordReader reader(text, header.delimiter); reader.ReadRecord();) {
    if (reader.line_number() <= header.header_line) continue;
    has_rows |= !IsComment(reader);
    if (!has_rows || !IsComment(reader)) continue;
    const std::optional<TableLayout> other = DetectLayout(reader.line(), names, header.delimiter, 1);
    if (!other || !other->has_expected_name || other->column_names.size() != names.size()) continue;
    std::vector<std::string> other_names = other->column_names;
    const std::string name = std::exchange(other_names[column_index], names[column_index]);
    if (name == names[column_index] || ClassifyLabel(name) != LabelKind::kWord ||
        (other_names != names && !std::ranges::is_permutation(other->column_names, names)))
      continue;
    throw InvalidOutput(fmt::format(
        "has another header on line {}, with {} in place of {}; omit that block with footer=LINES, or select "
        "the column by number",
        declaration.header_size + reader.line_number(), QuoteText(name), QuoteText(names[column_index])));
  }
}

// Returns, for each word of `line`, the index of its field, if only a tab or several spaces end a field.
std::vector<size_t> ListFieldIndexes(std::string_view line) {
  line = TrimWhitespace(line);
  std::vector<size_t> indexes = {0};
  for (size_t begin = 0, end = 0; (begin = line.find_first_of(" \t", end)) != kNotFound;) {
    end = line.find_first_not_of(" \t", begin);
    indexes.push_back(indexes.back() + (line.substr(begin, end - begin) == " " ? 0 : 1));
  }
  return indexes;
}

struct WordExtent {
  size_t begin, end;
  bool is_name;  // It starts with a letter, or with a byte outside ASCII.
};

// The offsets are in bytes or in UTF-8 characters.
std::vector<WordExtent> ListWordExtents(std::string_view line, bool counts_characters) {
  std::string text(line);
  if (counts_characters) std::erase_if(text, [](uint8_t byte) { return (byte & 0xc0) == 0x80; });
  std::vector<WordExtent> words;
  for (size_t begin = 0, end = 0; (begin = text.find_first_not_of("# ", end)) != kNotFound;) {
    end = std::min(text.find(' ', begin), text.size());
    words.push_back({begin, end, static_cast<uint8_t>(text[begin]) >= 'A'});
  }
  return words;
}

// Whether the words of `row` all start, or all end, where those of `header` do. The first word and names may
// do either. Formatters pad to a number of bytes or of characters.
bool AreWordsAligned(std::string_view header, std::string_view row) {
  return std::ranges::any_of(std::array{false, true}, [&](bool counts_characters) {
    const auto names = ListWordExtents(header, counts_characters);
    const auto values = ListWordExtents(row, counts_characters);
    const auto is_aligned = [&](const WordExtent& name, const WordExtent& value) {
      return name.end == value.end ||
             (name.begin == value.begin && (value.is_name || &value == values.data()));
    };
    return std::ranges::equal(names, values, {}, &WordExtent::begin, &WordExtent::begin) ||
           std::ranges::equal(names, values, is_aligned);
  });
}

// A name and a value may each have a space, as "Flow (m3/s)" and "2020-05-01 06:00" have. Refuses a text in
// which that reading fits every row, and gives another column, unless all rows are aligned with the header.
void CheckSpacedFields(const OutputDeclaration& declaration, const TableLayout& header, size_t column_index,
                       std::string_view text) {
  std::vector<size_t> header_indexes;
  std::string_view header_text;
  bool are_rows_aligned = true;
  for (RecordReader reader(text, header.delimiter); reader.ReadRecord();) {
    if (reader.line_number() == header.header_line) {
      header_text = reader.line();
      header_indexes = ListFieldIndexes(
          reader.line().substr(std::min(reader.line().find_first_not_of("# \t"), reader.line().size())));
      if (header_indexes.size() != header.column_names.size()) return;
    } else if (!header_indexes.empty() && !IsComment(reader)) {
      const std::vector<size_t> indexes = ListFieldIndexes(reader.line());
      if (indexes.size() != header_indexes.size() || indexes.back() != header_indexes.back() ||
          indexes[column_index] == header_indexes[column_index] ||
          std::ranges::count(indexes, header_indexes[column_index]) != 1)
        return;
      are_rows_aligned = are_rows_aligned && AreWordsAligned(header_text, reader.line());
    }
  }
  if (are_rows_aligned) return;
  throw InvalidOutput(
      fmt::format("has names and values with spaces, so the column {} is ambiguous; declare delimiter=space "
                  "if every space ends a cell, or select it by number, with skip={}",
                  QuoteText(declaration.column), declaration.header_size + header.header_line));
}

TextLayout LocateNamedColumn(const OutputDeclaration& declaration, std::string_view text) {
  const std::optional<TableLayout> layout = DetectLayout(text, {declaration.column}, declaration.delimiter);
  if (!layout || !layout->has_expected_name)
    throw MissingHeader("has no column " + QuoteText(declaration.column));
  if (layout->alternative_line) {
    const auto [first_line, last_line] = std::minmax(layout->header_line, *layout->alternative_line);
    throw InvalidOutput(
        fmt::format("has {} on lines {} and {}, so its header is ambiguous; select the column by number, or "
                    "omit the first with skip={}",
                    QuoteText(declaration.column), declaration.header_size + first_line,
                    declaration.header_size + last_line, declaration.header_size + first_line));
  }
  const std::vector<size_t> matches = NameIndex(layout->column_names).ListMatches(declaration.column);
  if (matches.size() != 1) {
    throw InvalidOutput(
        fmt::format("has several columns named {}; select one by number, as in column={},skip={}",
                    QuoteText(declaration.column), matches.empty() ? 1 : matches.back() + 1,
                    declaration.header_size + layout->header_line));
  }
  if (layout->is_comment) CheckLaterHeaders(declaration, *layout, matches[0], text);
  if (layout->delimiter == kWhitespaceDelimiter && !declaration.delimiter && declaration.field_widths.empty())
    CheckSpacedFields(declaration, *layout, matches[0], text);
  size_t cell_count = layout->column_names.size();
  while (layout->column_names[cell_count - 1].empty()) --cell_count;
  return {layout->delimiter, layout->format_line.value_or(layout->header_line), matches[0], cell_count,
          layout->format_line.has_value()};
}

}  // namespace

std::vector<TextLayout> ListTextLayouts(const OutputDeclaration& declaration, std::string_view text) {
  const auto column_number = ParseNumber<size_t>(declaration.column);
  if (column_number ? IsNumberInHeader(declaration, *column_number, text) : !declaration.column.empty())
    return {LocateNamedColumn(declaration, text)};
  TextLayout layout;
  if (column_number) layout.column_index = *column_number - 1;
  layout.delimiter = ChooseDelimiter(declaration, text);
  if (declaration.delimiter || !declaration.field_widths.empty()) return {layout};
  if (layout.delimiter == ',') CheckCommaDelimiter(declaration, layout, text);
  if (layout.delimiter != '\t') return {layout};
  return {layout, {.column_index = layout.column_index}};
}

std::optional<char> FindDecimalMark(const OutputDeclaration& declaration, const TextLayout& layout,
                                    std::string_view text) {
  if (declaration.decimal_mark) return declaration.decimal_mark;
  if (layout.delimiter == ';') CheckThousandsPoint(declaration, layout, text);
  if (layout.is_rdb || text.find(layout.delimiter == ',' ? '"' : ',') == kNotFound) return '.';
  DecimalEvidence all_cells, saved_cells;
  std::string buffer;
  bool has_saved_mark = !layout.column_index;
  for (CellReader reader(declaration, layout, text); reader.ReadRow();) {
    for (size_t index = 0; index < reader.cells().size(); ++index) {
      all_cells.AddCell(reader.cells()[index], reader.line_number(), buffer);
      if (index != layout.column_index) continue;
      saved_cells.AddCell(reader.cells()[index], reader.line_number(), buffer);
      has_saved_mark |= reader.cells()[index].find_first_of(".,") != kNotFound;
    }
  }
  if (!has_saved_mark) return '.';
  // Other columns may have labels or lists. They make a mark a thousands separator only if the delimiter
  // agrees.
  const bool is_settled = !saved_cells.point_example.empty() || !saved_cells.comma_example.empty();
  auto [point_example, comma_example, ambiguous_example, has_ambiguous_comma] =
      is_settled ? saved_cells : all_cells;
  if (!is_settled && layout.delimiter != ';' && point_example.empty())
    point_example = saved_cells.ambiguous_point_example;
  if (!is_settled && layout.delimiter == ';' && saved_cells.has_ambiguous_comma && comma_example.empty())
    return std::nullopt;
  if (comma_example.empty())
    return has_ambiguous_comma && point_example.empty() ? std::nullopt : std::optional('.');
  // Under a header of one name, "1,5" may as well be a row's label and its value.
  if (layout.header_cell_count == 1) return std::nullopt;
  if (point_example.empty()) return ',';
  throw InvalidOutput(fmt::format("has both {} and {}; declare decimal=point or decimal=comma", point_example,
                                  comma_example));
}

CellReader::CellReader(const OutputDeclaration& declaration, const TextLayout& layout, std::string_view text)
    : declaration_(declaration), layout_(layout), text_(text), records_(text, layout.delimiter) {}

bool CellReader::ReadRow() {
  while (records_.ReadRecord()) {
    if (records_.line_number() <= layout_.header_line) continue;
    if (const std::optional<std::string_view> overflow = FindLeadingOverflow())
      ThrowOverflowError(*overflow, line_number());
    if (IsComment(records_)) continue;
    cells_.clear();
    has_unverified_exponent_ = false;
    if (!declaration_.field_widths.empty()) {
      CutFixedFields();
    } else {
      for (const std::string_view cell : records_.cells()) AppendCell(cell);
    }
    is_row_width_known_ |= !has_unverified_exponent_;
    return true;
  }
  if (!is_row_width_known_ && !exponent_error_.empty()) throw InvalidOutput(exponent_error_);
  return false;
}

size_t CellReader::line_size() const { return records_.line().find_last_not_of(" \t") + 1; }

std::optional<std::string_view> CellReader::FindLeadingOverflow() const {
  // Above the first row, two "#" are a usual mark of a comment.
  if (MayStartWithOverflow(records_, layout_.delimiter, cells_.empty() ? "###" : "##"))
    return records_.cells()[0];
  const std::vector<uint64_t>& widths = declaration_.field_widths;
  std::string_view line = records_.line();
  for (size_t index = 0; !widths.empty() && !line.empty(); ++index) {
    const uint64_t width = widths[index % widths.size()];
    const std::string_view field = TrimWhitespace(line.substr(0, width));
    // One "#" before a space starts a comment, whatever the widths.
    if (!field.empty()) {
      const bool is_comment_mark = field == "#" && (width > 1 || line.size() == 1 || line[1] == ' ');
      return field.find_first_not_of('#') == kNotFound && !is_comment_mark ? std::optional(field)
                                                                           : std::nullopt;
    }
    line.remove_prefix(std::min<size_t>(width, line.size()));
  }
  return std::nullopt;
}

void CellReader::CutFixedFields() {
  std::string_view line = records_.line().substr(0, line_size());
  const std::vector<uint64_t>& widths = declaration_.field_widths;
  while (!line.empty() || cells_.size() % widths.size() != 0) {
    const std::string_view field = line.substr(0, widths[cells_.size() % widths.size()]);
    line.remove_prefix(field.size());
    cells_.push_back(TrimWhitespace(field));
  }
}

void CellReader::AppendCell(std::string_view cell) {
  size_t offset = 1;
  while (offset < cell.size() && cell[offset] != '*' &&
         ((cell[offset] != '-' && cell[offset] != '+') || cell[offset - 1] > '9'))
    ++offset;
  if (offset >= cell.size()) return cells_.push_back(cell);
  // A cell outside the line has been unescaped.
  const std::string_view line = records_.line();
  if (std::less()(cell.data(), line.data()) || !std::less()(cell.data(), line.data() + line.size()) ||
      line.substr(0, cell.data() - line.data()).ends_with('"'))
    return cells_.push_back(cell);
  if (cell[offset] != '*') {
    if (layout_.delimiter != kWhitespaceDelimiter || !AppendTouchingNumbers(cell)) cells_.push_back(cell);
    return;
  }
  const std::string_view value = cell.substr(offset + 1);
  const uint64_t count = ParseNumber<uint32_t>(cell.substr(0, offset)).value_or(0);
  if (count == 0 || !IsRepeatedValue(value)) return cells_.push_back(cell);
  repeated_count_ += count;
  if (repeated_count_ > kMaxRepeatedCount) {
    throw InvalidOutput(fmt::format("has {} on line {}; repeat counts may give {} values in all",
                                    QuoteText(cell), line_number(), kMaxRepeatedCount));
  }
  has_repeat_counts_ = true;
  cells_.insert(cells_.end(), count, value);
}

// Returns false, and appends nothing, for other text, such as the date "2020-10-01".
bool CellReader::AppendTouchingNumbers(std::string_view cell) {
  std::vector<std::string_view> parts;
  size_t begin = 0;
  for (size_t end = 1; end <= cell.size(); ++end) {
    if (end < cell.size() && ((cell[end] != '-' && cell[end] != '+') || cell[end - 1] > '9')) continue;
    parts.push_back(cell.substr(begin, end - begin));
    begin = end;
  }
  const auto is_text = [](std::string_view part) { return ClassifyCell(part) == CellKind::kText; };
  if (std::ranges::any_of(parts, is_text) || (cell.find('.') == kNotFound && !cell.starts_with('-')))
    return false;
  // A format that writes "+" does so for each number, so "10+50.25" is a river station.
  if (parts.size() > 1 && parts[1].starts_with('+') && !cell.starts_with('+') &&
      ClassifyCell(parts[0]) == CellKind::kInteger) {
    declaration_.RequireReaderVersion(2, "a river station");
    return false;
  }
  for (size_t index = 0; index < parts.size(); ++index) {
    std::string_view number = parts[index];
    if (index + 1 < parts.size() && IsBareExponent(cell, number, parts[index + 1]))
      number = {number.data(), number.size() + parts[++index].size()};
    cells_.push_back(number);
  }
  return true;
}

// Fortran omits the letter of an exponent of three digits, so "2.5-100" is one number or two.
bool CellReader::IsBareExponent(std::string_view cell, std::string_view mantissa, std::string_view suffix) {
  if (!IsDigit(mantissa[0]) && mantissa[0] != '.') mantissa.remove_prefix(1);
  const size_t point = mantissa.find('.');
  if (suffix.size() != 4 || ClassifyCell(suffix) != CellKind::kInteger || point > 1 ||
      mantissa.find_first_of("eEdD") != kNotFound) {
    return false;
  }
  // A header or a shape verifies the number of cells.
  if (suffix[0] == '+' || layout_.header_cell_count > 0 ||
      (!declaration_.has_variable_length && !layout_.column_index))
    return true;
  const size_t digit_count = mantissa.size() - point - 1;
  const auto [entry, is_new] = has_exponent_by_digit_count_.try_emplace(digit_count, false);
  for (size_t offset = 0; is_new && !entry->second && (offset = text_.find('.', offset)) != kNotFound;) {
    const size_t end = std::min(text_.find_first_not_of("0123456789", ++offset), text_.size());
    entry->second = end - offset == digit_count && text_.substr(end, 1).find_first_of("eEdD") == 0;
  }
  if (entry->second) return true;
  if (exponent_error_.empty()) {
    exponent_error_ = fmt::format(
        "has {} on line {}, which is ambiguous: two numbers, or one with an exponent; declare {}widths",
        QuoteText(cell), line_number(), declaration_.has_variable_length ? "shape or " : "");
  }
  if (declaration_.has_variable_length) throw InvalidOutput(exponent_error_);
  // With a selected column all rows are equally long, so any row without such a cell verifies this one.
  has_unverified_exponent_ = true;
  return true;
}

}  // namespace metacomm
