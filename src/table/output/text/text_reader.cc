#include "table/output/text/text_reader.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "table/input/number_text.h"
#include "table/input/parser/summary_rows.h"
#include "table/input/text.h"
#include "table/output/text/final_number.h"
#include "table/output/text/overflow_rows.h"
#include "table/output/text/plain_numbers.h"
#include "table/output/text/text_cells.h"

namespace metacomm {
namespace {

// The mantissa from its first to its last digit that is not zero. It may have a decimal point.
std::string_view GetSignificantPart(std::string_view number) {
  const auto is_significant = [](char byte) { return byte > '0'; };
  number = {number.begin(), std::ranges::find_if(number, [](char byte) { return byte > '9'; })};
  number = {std::ranges::find_if(number, is_significant), number.end()};
  return {number.begin(), std::find_if(number.rbegin(), number.rend(), is_significant).base()};
}

bool HaveSameDigits(std::string_view left, std::string_view right) {
  const auto get_digits = [](std::string_view text) {
    return text | std::views::filter([](char byte) { return byte != '.'; });
  };
  return std::ranges::equal(get_digits(left), get_digits(right));
}

// True if printing `value` gives all the digits of `number` again.
bool KeepsDigits(std::string_view number, double value) {
  constexpr size_t kSafeDigitCount = std::numeric_limits<double>::digits10;
  constexpr size_t kMaxDigitCount = 767;  // Of any double's complete expansion.
  if (!std::isfinite(value) || (number.size() <= kSafeDigitCount && std::isnormal(value))) return true;
  const std::string_view digits = GetSignificantPart(number);
  const size_t digit_count = digits.size() - (digits.find('.') != kNotFound ? 1 : 0);
  if (digit_count == 0 || (digit_count <= kSafeDigitCount && std::isnormal(value))) return true;
  std::array<char, kMaxDigitCount + 16> buffer;
  const auto prints_digits = [&](auto... precision) {
    const char* end =
        std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::scientific, precision...).ptr;
    return HaveSameDigits(GetSignificantPart({buffer.data(), end}), digits);
  };
  // The shortest text that identifies a double is not always its nearest one of that length.
  return digit_count <= kMaxDigitCount &&
         (prints_digits(static_cast<int>(digit_count - 1)) || prints_digits());
}

// Checks that the rows of a file without a selected column are equally long, or are equally long rows that
// wrap after a fixed number of cells.
class RowLengthCheck {
 public:
  void AddRow(const CellReader& reader, size_t margin_count) {
    const size_t count = reader.cells().size() - margin_count;
    if (row_count_++ == 0) {
      full_count_ = count;
      full_line_size_ = reader.line_size();
    }
    wrapped_count_ += count;
    if (count == full_count_) {
      has_fixed_line_size_ &= reader.line_size() == full_line_size_;
      if (count == 1 && row_count_ > 1 && reader.follows_blank_line())
        RecordProblem(fmt::format("has an empty line above line {}, which may be a missing value",
                                  reader.line_number()));
      return;
    }
    std::string problem = fmt::format("has {} cells on line {}, but {} in its first row", count,
                                      reader.line_number(), full_count_);
    // Among lines of one size, one with fewer cells has a blank field, or two fields that touch.
    const bool is_full_line = has_fixed_line_size_ && reader.line_size() == full_line_size_;
    if (count > full_count_ || is_full_line || wrapped_row_size_.value_or(wrapped_count_) != wrapped_count_)
      RecordProblem(problem);
    if (!wrapped_row_size_) first_short_row_ = std::move(problem);
    wrapped_row_size_ = std::exchange(wrapped_count_, 0);
  }

  // `row_size` is the number of values that the declared shape has for each index of its first dimension.
  void Finish(uint64_t row_size) {
    if (wrapped_row_size_ && (wrapped_count_ > 0 || *wrapped_row_size_ % row_size != 0))
      RecordProblem(first_short_row_);
    if (!problem_.empty()) throw InvalidOutput(problem_ + "; declare the whole shape, widths or ragged=yes");
  }

  // Refuses equal rows that are not those of the declared shape. Between spaces, a whole shape may wrap
  // anywhere.
  void CheckWidth(const OutputDeclaration& declaration, char delimiter) const {
    if (wrapped_row_size_ || row_count_ < 2 || full_count_ < 2 || !declaration.has_declared_shape ||
        declaration.shape.size() + (declaration.has_variable_length ? 1 : 0) < 2)
      return;
    const uint64_t width = declaration.shape.back();
    const bool may_wrap = delimiter == kWhitespaceDelimiter && !declaration.has_variable_length;
    const bool is_transposed = !declaration.has_variable_length && declaration.shape.size() == 2 &&
                               row_count_ == width && full_count_ != width;
    if (!is_transposed && (may_wrap || full_count_ % width == 0 ||
                           (delimiter == kWhitespaceDelimiter && width % full_count_ == 0)))
      return;
    throw InvalidOutput(
        fmt::format("has {} rows of {} cells, but the rows of its shape have {}; correct the shape, or "
                    "declare ragged=yes if the rows wrap",
                    row_count_, full_count_, width));
  }

 private:
  void RecordProblem(const std::string& problem) {
    if (problem_.empty()) problem_ = problem;
  }

  uint64_t row_count_ = 0, full_count_ = 0, full_line_size_ = 0, wrapped_count_ = 0;
  bool has_fixed_line_size_ = true;
  std::optional<uint64_t> wrapped_row_size_;
  std::string first_short_row_, problem_;
};

// One reading of a text.
class TextReading {
 public:
  TextReading(const OutputDeclaration& declaration, const TextLayout& layout, std::string_view text)
      : declaration_(declaration),
        layout_(layout),
        text_(text),
        decimal_mark_(FindDecimalMark(declaration, layout, text)),
        reader_(declaration, layout, text),
        array_{declaration.c_type, GetScalarFormat(declaration.c_type, GetNativeAbi())} {
    if (!declaration.missing_value.empty())
      array_.missing_value = ParseElement(array_.format, declaration.missing_value).value_or(Bytes());
  }

  TypedArray ReadArray() && {
    layout_.column_index ? ReadColumn() : ReadAllCells();
    CheckOverflowRows(declaration_, layout_, text_);
    array_.shape = {array_.GetElementCount()};
    array_.has_variable_length = true;
    return std::move(array_);
  }

 private:
  struct StatisticRow {
    std::string label, number;
    size_t line_number;
  };

  void ReadColumn() {
    std::optional<size_t> first_cell_count;
    while (reader_.ReadRow()) {
      // A missing cell would shift the others.
      const std::span<const std::string_view> cells = reader_.cells();
      const size_t header_count = layout_.header_cell_count;
      if (header_count > 0 && (cells.size() < header_count ||
                               !std::ranges::all_of(cells.subspan(header_count), &std::string_view::empty))) {
        throw InvalidOutput(
            fmt::format("has {} cells on line {}, but {} in its header; select the column by number",
                        cells.size(), reader_.line_number(), header_count));
      }
      if (first_cell_count.value_or(header_count) == 1 && reader_.follows_blank_line() &&
          declaration_.has_variable_length && !declaration_.allows_ragged_rows) {
        throw InvalidOutput(
            fmt::format("has an empty line above line {}, which may be a missing value; declare the whole "
                        "shape or ragged=yes",
                        reader_.line_number()));
      }
      first_cell_count = first_cell_count.value_or(std::max(cells.size(), *layout_.column_index + 1));
      if (cells.size() != first_cell_count) {
        throw InvalidOutput(fmt::format("has {} cells on line {}; expected {}", cells.size(),
                                        reader_.line_number(), *first_cell_count));
      }
      AppendCell(cells[*layout_.column_index]);
      if (declaration_.allows_ragged_rows) continue;
      CheckRowLabel(cells[0]);
      if (label_kind_ == LabelKind::kWord) RecordNamedRow(cells[0], cells[*layout_.column_index]);
    }
    CheckStatisticRows();
  }

  // A row that starts with a word, among rows that start with numbers, is a summary of them.
  void CheckRowLabel(std::string_view cell) {
    const LabelKind kind = ClassifyLabel(cell);
    if (kind == LabelKind::kOther) return;
    const bool is_first = !label_kind_;
    if (is_first) label_kind_ = kind;
    if (kind == LabelKind::kWord && !is_first && (label_kind_ != kind || IsTotalsLabel(cell))) {
      RefuseCell(cell,
                 ", which marks a row of totals; omit it with footer=LINES, or keep it with ragged=yes");
    }
    if (label_kind_ != kind) {
      RefuseCell(
          cell,
          ", but an earlier row starts with a word; omit that with skip=LINES, or keep it with ragged=yes");
    }
  }

  void RecordNamedRow(std::string_view label, std::string_view cell) {
    const std::string_view number = NormalizeCell(cell);
    if (IsStatisticLabel(label))
      return statistic_rows_.push_back({std::string(label), std::string(number), reader_.line_number()});
    statistic_rows_.clear();
    const std::optional<double> value = ParseNumber<double>(number);
    if (value && std::isfinite(*value)) named_values_.push_back(*value);
  }

  // Among named rows, the final ones are a summary if their labels and their values both show it.
  void CheckStatisticRows() const {
    if (named_values_.size() < 2 || statistic_rows_.size() > kMaxSummaryRowCount) return;
    for (const StatisticRow& row : statistic_rows_) {
      if (MatchStatistics(named_values_, row.number) == 0) continue;
      throw InvalidOutput(fmt::format(
          "has {} on line {}, a statistic of the rows above; omit it with footer=LINES, or keep it with "
          "ragged=yes",
          QuoteText(row.label), row.line_number));
    }
  }

  // The numbers of cells at the start and at the end of each row that are always empty, as after a final
  // delimiter.
  std::pair<size_t, size_t> CountMarginCells() const {
    if (layout_.delimiter == kWhitespaceDelimiter) return {0, 0};
    size_t leading_count = SIZE_MAX, trailing_count = SIZE_MAX, cell_count = 0, row_count = 0;
    for (CellReader reader(declaration_, layout_, text_);
         (leading_count > 0 || trailing_count > 0) && reader.ReadRow();) {
      const std::span<const std::string_view> cells = reader.cells();
      const auto is_filled = [](std::string_view cell) { return !cell.empty(); };
      const size_t empty_count = std::ranges::find_if(cells, is_filled) - cells.begin();
      if (empty_count == cells.size() ||
          (!declaration_.shape.empty() && cells.size() == declaration_.shape.back() &&
           declaration_.shape.size() + (declaration_.has_variable_length ? 1 : 0) > 1)) {
        return {0, 0};
      }
      cell_count += cells.size();
      ++row_count;
      leading_count = std::min(leading_count, empty_count);
      trailing_count = std::min<size_t>(
          trailing_count, std::find_if(cells.rbegin(), cells.rend(), is_filled) - cells.rbegin());
    }
    if (row_count == 0) return {0, 0};
    // A delimiter that the model writes with each value must not make up for the values of a truncated file.
    if (row_count == 1 && layout_.delimiter != '|' && layout_.delimiter != '\t' &&
        !declaration_.has_variable_length && cell_count - trailing_count == CountElements(declaration_.shape))
      return {0, trailing_count};
    // Bars frame a row, and Fortran or C programs write a tab before each value.
    const bool has_borders =
        leading_count == 1 && trailing_count <= 1 &&
        (layout_.delimiter == '|' || (layout_.delimiter == '\t' && declaration_.missing_value.empty()));
    if (declaration_.has_variable_length && declaration_.shape.empty() && !has_borders && leading_count > 0) {
      throw InvalidOutput(
          "has an empty cell at the start of every row, which may be a missing value; declare a shape such "
          "as 3 or Nx3");
    }
    return {leading_count, trailing_count};
  }

  template <typename Number>
  std::optional<ElementBuffer> ReadPlainCells(uint64_t max_count) const {
    return ReadPlainNumbers<Number>(text_, max_count, [&](std::string_view cell) {
      const std::optional<Number> value = ParseNumber<Number>(cell);
      if constexpr (std::is_floating_point_v<Number>) {
        if (value && !declaration_.has_declared_type && !KeepsDigits(cell, *value))
          return std::optional<Number>();
      }
      return value;
    });
  }

  // The rows of a grid's body may have any length. Returns nullopt unless each word is one number as it
  // is, so the other methods find every problem.
  std::optional<ElementBuffer> ReadPlainGrid() const {
    if (declaration_.has_variable_length || declaration_.has_declared_shape ||
        declaration_.shape.size() != 2 || layout_.delimiter != kWhitespaceDelimiter ||
        !declaration_.field_widths.empty() || !declaration_.missing_texts.empty() || decimal_mark_ != '.')
      return std::nullopt;
    const uint64_t max_count =
        std::min<uint64_t>(declaration_.shape[0] * declaration_.shape[1], text_.size() / 2);
    switch (array_.c_type) {
      case CType::kFloat:
        return ReadPlainCells<float>(max_count);
      case CType::kDouble:
        return ReadPlainCells<double>(max_count);
      case CType::kInt32:
        return ReadPlainCells<int32_t>(max_count);
      case CType::kInt64:
        return ReadPlainCells<int64_t>(max_count);
      default:
        return std::nullopt;
    }
  }

  void ReadAllCells() {
    if (std::optional<ElementBuffer> elements = ReadPlainGrid()) {
      array_.elements = std::move(*elements);
      return;
    }
    const auto [leading_count, trailing_count] = CountMarginCells();
    RowLengthCheck lengths;
    while (reader_.ReadRow()) {
      const std::span<const std::string_view> cells = reader_.cells();
      for (const std::string_view cell : cells.first(cells.size() - trailing_count).subspan(leading_count))
        AppendCell(cell);
      lengths.AddRow(reader_, leading_count + trailing_count);
    }
    // A whole shape verifies the count. List-directed output, which has repeat counts, wraps anywhere.
    if (declaration_.allows_ragged_rows || reader_.has_repeat_counts()) return;
    if (declaration_.has_variable_length) lengths.Finish(CountElements(declaration_.shape));
    lengths.CheckWidth(declaration_, layout_.delimiter);
  }

  [[noreturn]] void RefuseCell(std::string_view cell, std::string_view problem) const {
    throw InvalidOutput(fmt::format("has {} on line {}{}", QuoteText(cell), reader_.line_number(), problem));
  }

  // Returns a number in the syntax of ParseNumber, or else `cell`.
  std::string_view NormalizeCell(std::string_view cell) {
    if (!decimal_mark_ && cell.find(',') != kNotFound &&
        (NormalizeNumber(cell, '.', buffer_) || NormalizeNumber(cell, ',', buffer_)))
      RefuseCell(cell, ", whose comma is ambiguous; declare decimal=comma or decimal=point");
    const char decimal_mark = decimal_mark_.value_or('.');
    if (NormalizeNumber(cell, decimal_mark, buffer_)) {
      if (declaration_.decimal_mark || !MayBeList(cell, decimal_mark)) return buffer_;
      RefuseCell(cell,
                 ", which is ambiguous: one number or several; declare delimiter, or decimal for a thousands "
                 "separator");
    }
    if (decimal_mark == ',' && cell.find('.') != kNotFound) RefuseCell(cell, "; expected a decimal comma");
    // Fortran writes 1.5E-102 as 1.5-102.
    const size_t size = cell.size();
    if (size < 6 || cell.find('.') >= size - 4 || cell.find_last_of("+-") != size - 4) return cell;
    return buffer_.assign(cell).insert(size - 4, 1, 'E');
  }

  // Returns an empty string unless `cell` starts with a letter, or is in an RDB file's header.
  std::string DescribeWordRemedy(std::string_view cell) const {
    const bool is_word = ClassifyLabel(cell) == LabelKind::kWord;
    std::string remedy;
    if (array_.elements.empty() && layout_.header_cell_count == 0) {
      const size_t line_number = reader_.line_number() - declaration_.header_size;
      const std::optional<TableLayout> header = DetectLayout(text_, {}, layout_.delimiter, line_number);
      const std::optional<size_t> format_line = header ? header->format_line : std::nullopt;
      if (is_word || format_line) {
        remedy = fmt::format("; if that line is a header, declare skip={}",
                             declaration_.header_size + format_line.value_or(line_number));
      }
    }
    if (!is_word || cell.find(':') != kNotFound) return remedy;
    std::vector<std::string> texts = declaration_.missing_texts;
    texts.emplace_back(cell);
    const char* missing_setting = array_.format.is_float() ? "missing=nan," : "missing=VALUE,";
    return fmt::format("{}; if it marks a missing value, declare {}missing_text={}", remedy,
                       array_.missing_value.empty() ? missing_setting : "",
                       QuoteSettingValue(fmt::to_string(fmt::join(texts, ":"))));
  }

  // A text that is a number also stands for its other spellings.
  bool IsMissingText(std::string_view cell) {
    return std::ranges::any_of(declaration_.missing_texts, [&](const std::string& text) {
      const std::optional<double> marker = ParseNumber<double>(text);
      return text == cell || (marker && (ParseNumber<double>(cell) == marker ||
                                         (NormalizeNumber(cell, decimal_mark_.value_or('.'), buffer_) &&
                                          ParseNumber<double>(buffer_) == marker)));
    });
  }

  template <typename Number>
  void AppendNumber(std::string_view cell) {
    if (IsMissingText(cell)) {
      if (ClassifyCell(cell) != CellKind::kText && cell != declaration_.missing_value)
        declaration_.RequireReaderVersion(2, "a number of missing_text");
      return array_.AppendElements(AsText(array_.missing_value));
    }
    std::string_view number = cell;
    std::optional<Number> value = decimal_mark_ == ',' ? std::nullopt : ParseNumber<Number>(cell);
    if (!value) value = ParseNumber<Number>(number = NormalizeCell(cell));
    if constexpr (std::is_floating_point_v<Number>) {
      // A number that underflows rounds to zero, as any other rounds to the nearest float.
      if (!value && ClassifyCell(number) == CellKind::kReal &&
          std::abs(std::strtod(std::string(number).c_str(), nullptr)) < 1)
        value = number[0] == '-' ? -Number{0} : 0;
      if (value && !declaration_.has_declared_type && !KeepsDigits(number, *value))
        RefuseCell(cell,
                   ", which a double cannot hold; declare type=int64 or type=long_double, or type=double to "
                   "round it");
    }
    if (!value && (cell.empty() || cell == "NA")) {
      if (array_.missing_value.empty())
        RefuseCell(cell, "; declare missing=nan or missing=VALUE to save an empty cell as a missing value");
      return array_.AppendElements(AsText(array_.missing_value));
    }
    if (!value)
      RefuseCell(cell, fmt::format("; expected a number of type {}{}", GetCTypeName(array_.c_type),
                                   DescribeWordRemedy(cell)));
    array_.AppendNumber(*value);
  }

  void AppendCell(std::string_view cell) {
    switch (array_.c_type) {
      case CType::kFloat:
        return AppendNumber<float>(cell);
      case CType::kLongDouble:
        return AppendNumber<long double>(cell);
      case CType::kInt32:
        return AppendNumber<int32_t>(cell);
      case CType::kInt64:
        return AppendNumber<int64_t>(cell);
      default:
        return AppendNumber<double>(cell);
    }
  }

  const OutputDeclaration& declaration_;
  const TextLayout& layout_;
  std::string_view text_;
  std::optional<char> decimal_mark_;
  CellReader reader_;
  TypedArray array_;
  std::optional<LabelKind> label_kind_;  // Of the first row that starts with a number or a word.
  std::vector<double> named_values_;
  std::vector<StatisticRow> statistic_rows_;  // Since the latest row with another name.
  std::string buffer_;
};

// True if tabs divide all rows into equally many cells, of which some are empty.
bool HasEmptyTabCell(const OutputDeclaration& declaration, const TextLayout& layout, std::string_view text) {
  std::optional<size_t> cell_count;
  bool has_empty_cell = false;
  for (CellReader reader(declaration, layout, text); reader.ReadRow();) {
    if (reader.cells().size() != cell_count.value_or(reader.cells().size())) return false;
    cell_count = reader.cells().size();
    has_empty_cell |= std::ranges::any_of(reader.cells(), &std::string_view::empty);
  }
  return has_empty_cell;
}

// pandas heads unnamed columns with "0,1,2", after an empty cell if it writes the index. Among numbers
// without decimals, or with fewer columns, such a row is as likely to be data.
bool StartsWithColumnNumbers(std::string_view text) {
  std::string_view line = TrimWhitespace(TakeLine(text));
  const bool has_index = line.starts_with(',');
  line.remove_prefix(has_index ? 1 : 0);
  if (!line.starts_with(has_index ? "0" : "0,1,2")) return false;
  size_t number = 0;
  const auto is_next = [&](std::string_view cell) { return cell == std::to_string(number++); };
  return std::ranges::all_of(SplitText(line, ','), is_next) && text.find('.') != kNotFound;
}

// The empty lines at the end of `text` never count.
std::string_view RemoveFooter(std::string_view text, uint64_t line_count, bool counts_empty_lines) {
  if (line_count == 0) return text;
  std::vector<size_t> line_offsets;
  const std::string_view trimmed = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  for (std::string_view remaining = trimmed; !remaining.empty();) {
    const size_t offset = trimmed.size() - remaining.size();
    if (!TrimWhitespace(TakeLine(remaining)).empty() || counts_empty_lines) line_offsets.push_back(offset);
  }
  return text.substr(0,
                     line_count < line_offsets.size() ? line_offsets[line_offsets.size() - line_count] : 0);
}

// Gives each line that starts with `prefix`, after any blanks, the usual mark of a comment instead.
std::string ReplaceCommentPrefix(std::string_view text, std::string_view prefix) {
  std::string result;
  while (!text.empty()) {
    const std::string_view start = text;
    const std::string_view line = TakeLine(text);
    const size_t offset = std::min(line.find_first_not_of(" \t"), line.size());
    const bool is_comment = line.substr(offset).starts_with(prefix);
    if (is_comment) result += "# ";
    result += start.substr(0, start.size() - text.size()).substr(is_comment ? offset + prefix.size() : 0);
  }
  return result;
}

// Tabs may be delimiters, or whitespace that aligns columns.
TypedArray ReadTabbedText(const OutputDeclaration& declaration, const TextLayout& tab_layout,
                          const TextLayout& whitespace_layout, std::string_view text) {
  std::optional<TypedArray> array;
  try {
    array = TextReading(declaration, tab_layout, text).ReadArray();
  } catch (const InvalidOutput&) {
    if (HasEmptyTabCell(declaration, tab_layout, text)) throw;
    return TextReading(declaration, whitespace_layout, text).ReadArray();
  }
  if (text.find(' ') == kNotFound || !tab_layout.column_index) return std::move(*array);
  try {
    if (TextReading(declaration, whitespace_layout, text).ReadArray().elements == array->elements)
      return std::move(*array);
  } catch (const InvalidOutput&) {
    return std::move(*array);
  }
  throw InvalidOutput(
      "has both tabs and spaces, so its columns are ambiguous; declare delimiter=tab or delimiter=space");
}

}  // namespace

TypedArray ReadTextArray(const OutputDeclaration& declaration, std::string_view text) {
  std::string converted;
  if (HasUtf16ByteOrderMark(text)) {
    if (!ConvertToUtf8(text, "UTF-16", converted)) throw InvalidOutput("is not valid UTF-16 text");
    text = converted;
  }
  text = RemoveFileMarks(text);
  for (uint64_t count = declaration.header_size; count > 0 && !text.empty(); --count) TakeLine(text);
  text = RemoveFooter(text, declaration.trailer_size, declaration.counts_empty_footer_lines);
  if (!declaration.comment_prefix.empty())
    text = converted = ReplaceCommentPrefix(text, declaration.comment_prefix);
  if (!declaration.allows_ragged_rows && EndsWithinNumber(text))
    throw InvalidOutput(
        "is incomplete: it has no final line end, and its last number has fewer digits than those above");
  const std::vector<TextLayout> layouts = ListTextLayouts(declaration, text);
  if (!declaration.allows_ragged_rows && layouts[0].header_cell_count == 0 && StartsWithColumnNumbers(text)) {
    throw InvalidOutput(
        "starts with the numbers of its columns, which may be a header; omit that line with skip=1, or keep "
        "it with ragged=yes");
  }
  if (layouts.size() > 1) return ReadTabbedText(declaration, layouts[0], layouts[1], text);
  return TextReading(declaration, layouts[0], text).ReadArray();
}

}  // namespace metacomm
