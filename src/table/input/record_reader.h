// Splits delimited text into records, and finds its delimiter and header.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

// As a delimiter, a space stands for any run of spaces and tabs.
constexpr char kWhitespaceDelimiter = ' ';

// Lines end with LF, CRLF or CR. A cell that starts with a double quote is quoted as in RFC 4180; other cells
// are trimmed. Blank lines are skipped.
class RecordReader {
 public:
  RecordReader(std::string_view text, char delimiter) : remaining_(text), delimiter_(delimiter) {}

  // Returns false at the end of the text.
  bool ReadRecord();

  // These describe the latest record, and are valid until the next read.
  const std::vector<std::string_view>& cells() const { return cells_; }
  // The text of the record, without its line end.
  std::string_view line() const { return line_; }
  // Whether a blank line precedes it.
  bool follows_blank_line() const { return follows_blank_line_; }
  // Whether the record starts with a "#" outside quotes.
  bool StartsWithNumberSign() const;
  // The number of cells up to the last one that is not empty.
  size_t filled_count() const { return filled_count_; }
  size_t line_number() const { return line_number_; }  // Where it starts; the first line is 1.
  // The index of the first cell whose closing quote is missing or is followed by more text. Such a cell is
  // read as if it were not quoted.
  std::optional<size_t> malformed_cell_index() const { return malformed_cell_index_; }

 private:
  void SkipBlanks();
  bool IsCellEnd(char byte) const;
  std::optional<std::string_view> ReadQuotedCell();
  void ReadCells();

  std::string_view remaining_, line_;
  bool follows_blank_line_ = false;
  char delimiter_;
  size_t next_line_number_ = 1;
  size_t line_number_ = 0;
  size_t filled_count_ = 0;
  std::optional<size_t> malformed_cell_index_;
  std::vector<std::string_view> cells_;
  std::deque<std::string> unescaped_cells_;
};

// Removes the first line from `text`, and returns it without its line end.
std::string_view TakeLine(std::string_view& text);

struct TableLayout {
  char delimiter = ',';
  size_t header_line = 0;
  std::vector<std::string> column_names;  // Trimmed, without a leading comment marker; may be empty strings.
  bool has_expected_name = false;
  bool is_comment = false;
  // Another line that may be the header, and gives other columns.
  std::optional<size_t> alternative_line;
  // In an RDB file of the USGS, the line below the header, which has the formats of the columns.
  std::optional<size_t> format_line;
};

// Chooses the delimiter and the header that give, in order of priority, the most `expected_names`, more than
// one column, and the most following records of the header's width. `delimiter` and `header_line` restrict
// the choice. A line of words is preferred to a comment. Returns nullopt if there is no such record.
std::optional<TableLayout> DetectLayout(std::string_view text, const std::vector<std::string>& expected_names,
                                        std::optional<char> delimiter = {},
                                        std::optional<size_t> header_line = {});

}  // namespace metacomm
