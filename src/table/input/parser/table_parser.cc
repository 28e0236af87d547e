#include "table/input/parser/table_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "table/input/number_text.h"
#include "table/input/parser/summary_rows.h"
#include "table/input/record_reader.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kMaxColumnCount = 100'000;
// Linux limits one argument of a command to 128 KiB.
constexpr size_t kMaxCellSize = 100'000;
constexpr uint64_t kMinNumbersPerStrayText = 3;

[[noreturn]] void RefuseLine(const std::string& file_name, size_t line_number, const std::string& problem) {
  throw Error(ErrorCode::kInvalidArgument, fmt::format("{}:{}: {}", file_name, line_number, problem));
}

bool IsAsciiText(std::string_view text) {
  uint8_t bits = 0;
  for (const char byte : text) bits |= static_cast<uint8_t>(byte);
  return bits < 0x80 && text.find('\0') == std::string_view::npos;
}

// Of a number such as "-12" or "0.25", which NormalizeNumber leaves as it is with a decimal point.
enum class PlainNumberKind : uint8_t { kNone, kInteger, kFraction, kFractionOrGroups };

PlainNumberKind ClassifyPlainNumber(std::string_view cell) {
  const auto skip_digits = [&](size_t offset) {
    while (offset < cell.size() && static_cast<uint8_t>(cell[offset] - '0') < 10) ++offset;
    return offset;
  };
  const size_t begin = cell.starts_with('-') ? 1 : 0, point = skip_digits(begin);
  if (point == begin) return PlainNumberKind::kNone;
  if (point == cell.size()) return PlainNumberKind::kInteger;
  if (cell[point] != '.' || skip_digits(point + 1) < cell.size()) return PlainNumberKind::kNone;
  return point - begin <= 3 && cell[begin] != '0' && cell.size() - point == 4
             ? PlainNumberKind::kFractionOrGroups
             : PlainNumberKind::kFraction;
}

// Returns UTF-8.
std::string DecodeText(std::string contents, const std::string& file_name, std::string encoding) {
  if (contents.starts_with("PK\3\4"))
    RefuseLine(file_name, 1, "this is a workbook or archive; save the table as CSV");
  if (encoding.empty()) encoding = HasUtf16ByteOrderMark(contents) ? "UTF-16" : "UTF-8";
  if (encoding == "UTF-8" && IsAsciiText(contents)) return contents;
  std::string text;
  const bool is_valid = ConvertToUtf8(contents, encoding, text);
  if (const size_t valid_size = std::min(text.size(), text.find('\0'));
      !is_valid || valid_size < text.size()) {
    RefuseLine(
        file_name, 1 + std::count(text.begin(), text.begin() + valid_size, '\n'),
        fmt::format("the line has {} of {} text; save the file as UTF-8, or give its encoding, for example "
                    "--table-encoding windows-1252",
                    valid_size < text.size() ? "a NUL byte instead" : "a byte that is not part", encoding));
  }
  return text;
}

// What the cells of one column could be. The row indices are those of the first such cell.
struct ColumnProfile {
  uint64_t number_count = 0;
  uint64_t text_count = 0;
  uint64_t bare_exponent_count = 0;  // Such as "1D2", which may be an identifier.
  std::optional<uint64_t> empty_row, missing_value_row, text_row;
  std::optional<uint64_t> error_row;             // Text that starts with "#", such as "#NV".
  std::optional<uint64_t> point_row, comma_row;  // A number with only that decimal mark.
  std::optional<uint64_t> ambiguous_comma_row;   // Such as "1,234".
  std::optional<uint64_t> ambiguous_point_row;   // Such as "1.234".
  std::optional<uint64_t> list_row;              // Such as "128,256" or "100 200".
  std::optional<uint64_t> numeric_text_row;  // Text that may be meant as a number, such as "0.o3" or "(5)".
  bool has_certain_groups = false;           // Such as "1,200.5" or "1 000".
  bool is_declared_text = false;
  bool has_unnormalized_number = false;  // With a decimal point, NormalizeNumber changes it.

  bool is_numeric() const { return text_count == 0 && number_count > bare_exponent_count; }
};

class TableParser {
 public:
  TableParser(const std::string& file_name, const TableFormat& format,
              const std::vector<std::string>& used_names)
      : format_(format), used_names_(used_names) {
    table_.file_name = file_name;
  }

  // The rows overwrite the text, so that it is in memory once.
  ParsedTable ParseText(std::string contents) {
    const auto buffer = std::make_shared<std::string>(std::move(contents));
    const std::string_view text = RemoveFileMarks(*buffer);
    std::optional<TableLayout> layout = LocateHeader(text);
    if (!layout)
      ThrowInvalidArgument(format_.header_line.value_or(1), "expected a header with the column names");
    layout_ = std::move(*layout);
    if (layout_.alternative_line) RefuseAmbiguousHeader(*layout_.alternative_line);
    const std::string titles(FindTitles(text));
    const size_t row_capacity = std::ranges::count(text, '\n');
    table_.line_numbers.reserve(row_capacity);
    ReadHeader(buffer, row_capacity);
    ReadRows(text);
    for (RecordReader reader(titles, layout_.delimiter); reader.ReadRecord();) CheckTitle(reader);
    CheckUnitsRow();
    CheckUsedColumns();
    const char decimal_mark = ChooseDecimalMark();
    if (!format_.decimal_mark) {
      CheckLists(decimal_mark);
      CheckGroupSeparators(decimal_mark);
    }
    NormalizeCells(decimal_mark);
    CheckSummaryRows(table_, format_.text_columns);
    return std::move(table_);
  }

 private:
  [[noreturn]] void ThrowInvalidArgument(size_t line_number, const std::string& problem) const {
    RefuseLine(table_.file_name, line_number, problem);
  }

  [[noreturn]] void RefuseValue(uint64_t row, size_t column, const std::string& problem) const {
    table_.RefuseCell(row, column, QuoteText(table_.members.GetCell(row, column)) + " " + problem);
  }

  bool IsNumber(std::string_view text) {
    return ClassifyPlainNumber(text) != PlainNumberKind::kNone || NormalizeNumber(text, '.', buffer_) ||
           NormalizeNumber(text, ',', buffer_);
  }

  [[noreturn]] void RefuseAmbiguousHeader(size_t line_number) const {
    ThrowInvalidArgument(line_number,
                         fmt::format("the header may be this line or line {}; select one with --header-line",
                                     layout_.header_line));
  }

  // {seed}, {unit_id} and {0} need no column, so a comment or a row that has them need not be the header.
  std::optional<TableLayout> LocateHeader(std::string_view text) {
    std::vector<std::string> required_names = used_names_;
    std::erase_if(required_names, [&](const std::string& name) {
      return name == "seed" || name == "unit_id" || IsNumber(name);
    });
    auto layout = DetectLayout(text, required_names, format_.delimiter, format_.header_line);
    if (!layout || layout->has_expected_name || required_names == used_names_) return layout;
    auto other = DetectLayout(text, used_names_, format_.delimiter, format_.header_line).value();
    const bool is_row =
        other.column_names.size() == layout->column_names.size() &&
        std::ranges::any_of(other.column_names, [&](const std::string& name) { return IsNumber(name); });
    const bool is_remark =
        other.is_comment && !layout->is_comment &&
        !std::ranges::any_of(layout->column_names, [&](const std::string& name) { return IsNumber(name); });
    if (other.header_line != layout->header_line && (is_remark || is_row)) return layout;
    return other;
  }

  // Returns the text above the header.
  std::string_view FindTitles(std::string_view text) const {
    RecordReader reader(text, layout_.delimiter);
    while (reader.ReadRecord() && reader.line_number() < layout_.header_line) continue;
    return {text.begin(), reader.line().begin()};
  }

  void ReadHeader(std::shared_ptr<std::string> buffer, size_t row_capacity) {
    std::vector<std::string> names = layout_.column_names;
    if (names.size() > kMaxColumnCount) {
      ThrowInvalidArgument(layout_.header_line,
                           fmt::format("{} columns exceed the limit of {}", names.size(), kMaxColumnCount));
    }
    const bool is_numeric =
        std::ranges::all_of(names, [&](const std::string& name) { return name.empty() || IsNumber(name); });
    if (is_numeric && !format_.header_line) {
      ThrowInvalidArgument(layout_.header_line,
                           "expected a header with the column names, found only numbers; add a header, "
                           "or confirm this one with --header-line");
    }
    std::map<std::string_view, size_t> indices;
    for (size_t column = 0; column < names.size(); ++column) {
      if (names[column].empty()) names[column] = fmt::format("column_{}", column + 1);
      if (const auto [entry, is_new] = indices.emplace(names[column], column); !is_new) {
        ThrowInvalidArgument(layout_.header_line,
                             fmt::format("columns {} and {} are both named {}", entry->second + 1, column + 1,
                                         QuoteText(names[column])));
      }
    }
    const NameIndex index(names);
    is_used_.resize(names.size());
    for (const std::string& name : used_names_) {
      if (const auto column = index.FindName(name)) is_used_[*column] = true;
    }
    profiles_.resize(names.size());
    for (const std::string& name : format_.text_columns) {
      const auto column = index.FindName(name);
      if (!column)
        ThrowInvalidArgument(layout_.header_line,
                             "--text-column: the header has no column " + QuoteText(name));
      profiles_[*column].is_declared_text = true;
    }
    table_.members = MemberTable(std::move(names), std::move(buffer), row_capacity);
    for (size_t column = 0; column < profiles_.size(); ++column) {
      if (profiles_[column].is_declared_text) table_.members.DeclareTextColumn(column);
    }
  }

  // A spreadsheet puts quotes around a comment that has a delimiter.
  bool IsComment(const RecordReader& reader) const {
    const std::string_view cell = reader.cells()[0];
    if (reader.StartsWithNumberSign() &&
        (cell.starts_with("# ") || (cell == "#" && layout_.delimiter == kWhitespaceDelimiter)))
      return true;
    return cell.starts_with('#') && reader.filled_count() == 1 && profiles_.size() > 1 &&
           !IsMissingValueMarker(cell);
  }

  void ReadRows(std::string_view text) {
    const size_t column_count = profiles_.size();
    std::vector<uint64_t> marked_rows;  // They start with "#", but have the cells of a row.
    RecordReader reader(text, layout_.delimiter);
    while (reader.ReadRecord()) {
      const std::vector<std::string_view>& cells = reader.cells();
      if (reader.line_number() <= layout_.format_line.value_or(layout_.header_line) || IsComment(reader))
        continue;
      // In a table of one column, "" is a member with an empty cell.
      if (reader.filled_count() == 0 && column_count > 1) continue;
      const uint64_t row = table_.line_numbers.size();
      if (column_count == 1 && row > 0 && reader.follows_blank_line()) {
        ThrowInvalidArgument(
            reader.line_number() - 1,
            "a blank line in a table of one column may be an empty cell; remove it or fill it in");
      }
      const bool may_be_comment =
          reader.StartsWithNumberSign() || (column_count == 1 && cells[0].starts_with("# "));
      if (may_be_comment && !IsMissingValueMarker(cells[0]) && !profiles_[0].is_declared_text)
        marked_rows.push_back(row);
      table_.line_numbers.push_back(reader.line_number());
      if (const auto column = reader.malformed_cell_index()) {
        table_.RefuseCell(row, *column, "the closing quote is missing or is followed by more text");
      }
      if (cells.size() < column_count || reader.filled_count() > column_count) {
        const size_t cell_count = cells.size() < column_count ? cells.size() : reader.filled_count();
        table_.RefuseCell(row, std::min(cell_count, column_count),
                          fmt::format("the row has {} cells, but the header on line {} has {}", cell_count,
                                      layout_.header_line, column_count));
      }
      const auto row_cells = std::span(cells).first(column_count);
      if (std::ranges::equal(row_cells, layout_.column_names) ||
          (!IsNumber(cells[0]) && std::ranges::is_permutation(row_cells, layout_.column_names))) {
        table_.RefuseCell(row, 0, "the row repeats the header; remove it");
      }
      for (size_t column = 0; column < column_count; ++column) ProfileCell(row, column, cells[column]);
      table_.members.AppendRow(row_cells);
    }
    table_.members.FinishRows();
    if (table_.line_numbers.empty())
      ThrowInvalidArgument(layout_.header_line, "the table has no rows below its header");
    if (!marked_rows.empty() && marked_rows.size() < table_.line_numbers.size()) {
      RefuseValue(marked_rows[0], 0,
                  "may start a comment or a row; start a comment with an unquoted # and a space, or keep the "
                  "row with "
                  "--text-column " +
                      QuoteText(table_.members.column_names()[0]));
    }
  }

  // A record above the detected header may be a row, as in a sorted file. Without a known column name, it may
  // also be the real header.
  void CheckTitle(const RecordReader& reader) {
    if (format_.header_line || reader.filled_count() == 0 || IsComment(reader)) return;
    if (MayBeRow(reader)) {
      ThrowInvalidArgument(
          reader.line_number(),
          fmt::format(
              "this row is above the header on line {0}; move it, or ignore it with --header-line {0}",
              layout_.header_line));
    }
    if (layout_.has_expected_name) return;
    if (reader.StartsWithNumberSign()) return;
    if (reader.filled_count() > 1 || profiles_.size() == 1) RefuseAmbiguousHeader(reader.line_number());
    // In a CSV file of one column, cells have the other delimiters without quotes.
    if (reader.cells().size() > 1 || layout_.delimiter == ',' || layout_.delimiter == '\t' ||
        format_.delimiter)
      return;
    const auto has_digit_first = [](const std::string& name) {
      return name.find_first_of("0123456789") == 0;
    };
    if (std::ranges::any_of(layout_.column_names, has_digit_first) ||
        std::ranges::none_of(profiles_, &ColumnProfile::is_numeric))
      RefuseAmbiguousHeader(reader.line_number());
  }

  // Whether a record has the width of the rows and, if they have numbers, a number where they do.
  // A title such as "Experiment 12" has as many words in place of numbers.
  bool MayBeRow(const RecordReader& reader) {
    const std::vector<std::string_view>& cells = reader.cells();
    if (cells.size() < profiles_.size() || reader.filled_count() > profiles_.size() ||
        reader.StartsWithNumberSign())
      return false;
    bool has_numeric_column = false;
    size_t number_count = 0, word_count = 0;
    for (size_t column = 0; column < profiles_.size(); ++column) {
      if (profiles_[column].number_count == 0) continue;
      has_numeric_column = true;
      if (IsNumber(cells[column])) {
        ++number_count;
      } else if (profiles_[column].is_numeric() && !cells[column].empty() &&
                 !IsMissingValueMarker(cells[column])) {
        ++word_count;
      }
    }
    if (number_count > (layout_.delimiter == kWhitespaceDelimiter ? word_count : 0)) return true;
    return !has_numeric_column && reader.filled_count() == profiles_.size() &&
           (profiles_.size() > 1 || cells[0].find(' ') == std::string_view::npos);
  }

  void ProfileCell(uint64_t row, size_t column, std::string_view cell) {
    ColumnProfile& profile = profiles_[column];
    const auto record_row = [row](std::optional<uint64_t>& first_row) {
      first_row = first_row.value_or(row);
    };
    if (cell.size() > kMaxCellSize)
      table_.RefuseCell(row, column, fmt::format("{} exceeds {} bytes", QuoteText(cell), kMaxCellSize));
    if (const PlainNumberKind kind = ClassifyPlainNumber(cell);
        kind != PlainNumberKind::kNone && !profile.is_declared_text && format_.decimal_mark != ',') {
      ++profile.number_count;
      const bool is_ambiguous = kind == PlainNumberKind::kFractionOrGroups && !format_.decimal_mark;
      if (kind != PlainNumberKind::kInteger)
        record_row(is_ambiguous ? profile.ambiguous_point_row : profile.point_row);
      return;
    }
    const std::string_view untrimmed_cell = std::exchange(cell, TrimWhitespace(cell));
    if (cell.empty()) return record_row(profile.empty_row);
    if (profile.is_declared_text) {
      ++profile.text_count;
      return;
    }
    const bool has_point = cell.find('.') != std::string_view::npos;
    const bool has_comma = cell.find(',') != std::string_view::npos;
    const bool fits_point = format_.decimal_mark != ',' && NormalizeNumber(cell, '.', buffer_);
    profile.has_unnormalized_number |= fits_point && buffer_ != untrimmed_cell;
    const bool fits_comma = format_.decimal_mark != '.' && NormalizeNumber(cell, ',', buffer_);
    if (!fits_point && !fits_comma) {
      // A spreadsheet shows "#####" for a number that is wider than its column.
      if (IsMissingValueMarker(cell) ||
          (cell.size() > 1 && cell.find_first_not_of('#') == std::string_view::npos))
        return record_row(profile.missing_value_row);
      if (cell.starts_with('#')) record_row(profile.error_row);
      // A number with the other decimal mark is reported by ChooseDecimalMark.
      if (format_.decimal_mark == ',' && NormalizeNumber(cell, '.', buffer_))
        return record_row(profile.point_row);
      ++profile.text_count;
      if (std::ranges::any_of(cell,
                              [](unsigned char byte) { return std::isdigit(byte) != 0 || byte >= 0x80; }))
        record_row(profile.numeric_text_row);
      return record_row(profile.text_row);
    }
    ++profile.number_count;
    if (cell.find(' ') != std::string_view::npos || (has_comma && fits_point)) {
      if (MayBeList(cell, fits_point ? '.' : ',')) {
        record_row(profile.list_row);
      } else {
        profile.has_certain_groups = true;
      }
    }
    if (!has_point && !has_comma) {
      const size_t exponent = cell.find_first_of("dD");
      if (exponent != std::string_view::npos &&
          cell.find_first_of("+-", exponent) == std::string_view::npos) {
        ++profile.bare_exponent_count;
      }
    } else if (fits_point && fits_comma) {
      record_row(has_comma ? profile.ambiguous_comma_row : profile.ambiguous_point_row);
    } else {
      record_row(fits_point ? profile.point_row : profile.comma_row);
    }
  }

  void CheckUnitsRow() const {
    std::vector<size_t> columns;  // Those with text in the first row and numbers in all others.
    for (size_t column = 0; column < profiles_.size(); ++column) {
      const ColumnProfile& profile = profiles_[column];
      if (profile.number_count == 0) continue;
      if (profile.text_row == 0 && profile.text_count == 1) {
        columns.push_back(column);
      } else if (profile.text_count == 0 && profile.empty_row != 0) {
        return;
      }
    }
    if (columns.empty()) return;
    const std::string_view cell = table_.members.GetCell(0, columns[0]);
    const bool is_only_cell = table_.members.GetPackedRow(0).size() == cell.size() + profiles_.size();
    if (columns.size() > 1 || is_used_[columns[0]] || is_only_cell || cell.find_first_of("([") == 0) {
      RefuseValue(0, columns[0],
                  "is text above numbers; remove a row of units, select the header with --header-line, or "
                  "keep the row with --text-column");
    }
  }

  void CheckUsedColumns() {
    for (size_t column = 0; column < profiles_.size(); ++column) {
      const ColumnProfile& profile = profiles_[column];
      if (!is_used_[column]) continue;
      if (profile.empty_row) table_.RefuseCell(*profile.empty_row, column, "the cell is empty");
      if (profile.missing_value_row && (profile.number_count > 0 || profile.text_count == 0)) {
        RefuseValue(*profile.missing_value_row, column, "is not a finite number");
      }
      if (profile.error_row && profile.number_count > 0)
        RefuseValue(*profile.error_row, column, "is a spreadsheet error in a column of numbers");
      if (profile.text_row) CheckMixedColumn(column);
    }
  }

  // A column with any text is passed on as written, so none of its cells may need to be rewritten.
  void CheckMixedColumn(size_t column) {
    const ColumnProfile& profile = profiles_[column];
    const std::string remedy = "; correct it, or pass the column on as written with --text-column " +
                               QuoteText(table_.members.column_names()[column]);
    const std::optional<uint64_t> mistyped_row = profile.numeric_text_row;
    if (mistyped_row && profile.number_count > profile.text_count)
      RefuseValue(*mistyped_row, column, "is not a number like most of its column" + remedy);
    if (!mistyped_row && profile.comma_row && layout_.delimiter != ',')
      RefuseValue(*profile.text_row, column, "is text in a column with decimal commas" + remedy);
    if (profile.number_count < kMinNumbersPerStrayText * profile.text_count) return;
    table_.warnings.push_back(
        table_.DescribeCell(*profile.text_row, column) +
        QuoteText(table_.members.GetCell(*profile.text_row, column)) +
        " is not a number like most of its column, so the column is passed on as written");
  }

  // Returns the position of the first cell of a numeric column at which `member` is set.
  std::optional<std::pair<uint64_t, size_t>> FindCell(std::optional<uint64_t> ColumnProfile::* member) const {
    for (size_t column = 0; column < profiles_.size(); ++column) {
      const ColumnProfile& profile = profiles_[column];
      if (profile.text_count == 0 && profile.*member) return std::pair(*(profile.*member), column);
    }
    return std::nullopt;
  }

  char ChooseDecimalMark() const {
    const auto point = FindCell(&ColumnProfile::point_row);
    const auto comma = FindCell(&ColumnProfile::comma_row);
    if (point && (comma || format_.decimal_mark == ',')) {
      RefuseValue(point->first, point->second,
                  "has a decimal point, but the table has decimal commas; use one decimal mark, or "
                  "--decimal-mark point if the cells with commas are text");
    }
    if (format_.decimal_mark) return *format_.decimal_mark;
    // In a comma-separated table, "1,2" is as likely to be a list.
    if (comma && layout_.delimiter != ',' && profiles_.size() > 1) return ',';
    auto cell = comma ? comma : FindCell(&ColumnProfile::ambiguous_comma_row);
    // Spreadsheets write semicolons where a point separates thousands.
    if (!cell && layout_.delimiter == ';') cell = FindCell(&ColumnProfile::ambiguous_point_row);
    if (cell && !point) {
      RefuseValue(
          cell->first, cell->second,
          "is ambiguous; select --decimal-mark comma or --decimal-mark point, or --text-column for a list");
    }
    return '.';
  }

  // Another column, which may have labels or lists, does not make "1.250" the number 1250, unless the
  // delimiter shows that convention too. A column that no placeholder uses stays as written.
  void CheckGroupSeparators(char decimal_mark) {
    const bool is_comma = decimal_mark == ',';
    if (is_comma == (layout_.delimiter == ';')) return;
    for (size_t column = 0; column < profiles_.size(); ++column) {
      ColumnProfile& profile = profiles_[column];
      const std::optional<uint64_t> row =
          is_comma ? profile.ambiguous_point_row : profile.ambiguous_comma_row;
      if (!profile.is_numeric() || !row || (is_comma ? profile.comma_row : profile.point_row)) continue;
      ++profile.text_count;
      if (is_used_[column])
        RefuseValue(*row, column, "is ambiguous; select --decimal-mark point or --decimal-mark comma");
    }
  }

  // A column that no placeholder uses stays as written.
  void CheckLists(char decimal_mark) {
    for (size_t column = 0; column < profiles_.size(); ++column) {
      ColumnProfile& profile = profiles_[column];
      if (!profile.is_numeric() || !profile.list_row || profile.has_certain_groups) continue;
      if (!MayBeList(TrimWhitespace(table_.members.GetCell(*profile.list_row, column)), decimal_mark))
        continue;
      ++profile.text_count;
      if (!is_used_[column]) continue;
      RefuseValue(
          *profile.list_row, column,
          fmt::format("is ambiguous; for one number with a thousands separator, give --decimal-mark {}; "
                      "for a list, give --text-column {}",
                      decimal_mark == '.' ? "point" : "comma",
                      QuoteText(table_.members.column_names()[column])));
    }
  }

  // Also drops unnamed columns without any value.
  void NormalizeCells(char decimal_mark) {
    const MemberTable source = table_.members;
    std::vector<size_t> columns;
    std::vector<std::string> names;
    for (size_t column = 0; column < profiles_.size(); ++column) {
      const ColumnProfile& profile = profiles_[column];
      if (layout_.column_names[column].empty() && profile.number_count + profile.text_count == 0) continue;
      columns.push_back(column);
      names.push_back(source.column_names()[column]);
    }
    if (decimal_mark == '.' && columns.size() == profiles_.size() &&
        std::ranges::none_of(profiles_, &ColumnProfile::has_unnormalized_number))
      return;
    table_.members = MemberTable(std::move(names));
    for (size_t index = 0; index < columns.size(); ++index) {
      if (source.IsTextColumn(columns[index])) table_.members.DeclareTextColumn(index);
    }
    std::vector<std::string> buffers(columns.size());
    std::vector<std::string_view> source_cells, cells(columns.size());
    for (uint64_t row = 0; row < source.row_count(); ++row) {
      SplitPackedRow(source.GetPackedRow(row), source_cells);
      for (size_t index = 0; index < columns.size(); ++index) {
        const std::string_view cell = source_cells[columns[index]];
        const bool is_number = profiles_[columns[index]].is_numeric() &&
                               NormalizeNumber(TrimWhitespace(cell), decimal_mark, buffers[index]);
        cells[index] = is_number ? buffers[index] : cell;
      }
      table_.members.AppendRow(cells);
    }
  }

  const TableFormat& format_;
  const std::vector<std::string>& used_names_;
  TableLayout layout_;
  ParsedTable table_;
  std::vector<bool> is_used_;
  std::vector<ColumnProfile> profiles_;
  std::string buffer_;
};

}  // namespace

std::string ParsedTable::DescribeCell(uint64_t row_index, size_t column_index) const {
  const std::vector<std::string>& names = members.column_names();
  const std::string name =
      column_index < names.size() ? " (" + EscapeUnprintable(names[column_index]) + ")" : "";
  return fmt::format("{}:{}: row {}, column {}{}: ", file_name, line_numbers[row_index], row_index + 1,
                     column_index + 1, name);
}

void ParsedTable::RefuseCell(uint64_t row_index, size_t column_index, const std::string& problem) const {
  throw Error(ErrorCode::kInvalidArgument, DescribeCell(row_index, column_index) + problem);
}

ParsedTable ParseTable(std::string contents, const std::string& file_name, const TableFormat& format,
                       const std::vector<std::string>& used_names) {
  return TableParser(file_name, format, used_names)
      .ParseText(DecodeText(std::move(contents), file_name, format.encoding));
}

}  // namespace metacomm
