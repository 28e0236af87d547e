#include "table/input/record_reader.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kMaxTitleRecordCount = 100;
constexpr size_t kSampleRecordCount = 200;
// A table with long rows is sampled for only this many records beyond this many bytes.
constexpr size_t kSampleSize = 256 << 10;
constexpr size_t kLongSampleRecordCount = 4;

bool IsLineEnd(char byte) { return byte == '\n' || byte == '\r'; }

// "\r\r\n" is what a program writes on Windows if it ends its lines with "\r\n" in text mode.
void SkipLineEnd(std::string_view& text) {
  text.remove_prefix(text.starts_with("\r\r\n") ? 3
                     : text.starts_with("\r\n") ? 2
                                                : std::min<size_t>(text.size(), 1));
}

std::vector<std::string> ExtractColumnNames(const RecordReader& reader) {
  std::vector<std::string> names;
  names.reserve(reader.filled_count());
  for (size_t index = 0; index < reader.filled_count(); ++index) {
    names.emplace_back(TrimWhitespace(reader.cells()[index]));
  }
  return names;
}

// Handles "# a b" and "#a,b", as numpy and gnuplot write them. "#,a,b" has a column named "#".
void RemoveCommentMarker(std::vector<std::string>& names, char delimiter, const NameIndex& expected_names) {
  if (!names[0].starts_with('#') || !expected_names.ListMatches(names[0]).empty()) return;
  if (names[0] != "#") {
    names[0] = std::string(TrimWhitespace(std::string_view(names[0]).substr(1)));
  } else if (delimiter == kWhitespaceDelimiter) {
    names.erase(names.begin());
  }
}

}  // namespace

std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, std::ranges::find_if(text, IsLineEnd) - text.begin());
  text.remove_prefix(line.size());
  SkipLineEnd(text);
  return line;
}

bool RecordReader::ReadRecord() {
  for (follows_blank_line_ = false; !remaining_.empty(); follows_blank_line_ = true) {
    line_number_ = next_line_number_++;
    line_ = remaining_;
    ReadCells();
    line_.remove_suffix(remaining_.size());
    SkipLineEnd(remaining_);
    if (filled_count_ > 0 || cells_.size() > 1 || !TrimWhitespace(line_).empty()) return true;
  }
  return false;
}

void RecordReader::SkipBlanks() {
  while (!remaining_.empty() && (remaining_[0] == ' ' || (remaining_[0] == '\t' && delimiter_ != '\t'))) {
    remaining_.remove_prefix(1);
  }
}

bool RecordReader::IsCellEnd(char byte) const {
  return byte == delimiter_ || IsLineEnd(byte) || (byte == '\t' && delimiter_ == kWhitespaceDelimiter);
}

std::optional<std::string_view> RecordReader::ReadQuotedCell() {
  const std::string_view start = remaining_;
  size_t end = start.find('"', 1);
  while (end != std::string_view::npos && start.substr(end).starts_with("\"\""))
    end = start.find('"', end + 2);
  if (end == std::string_view::npos) return std::nullopt;
  remaining_.remove_prefix(end + 1);
  if (delimiter_ != kWhitespaceDelimiter) SkipBlanks();
  if (!remaining_.empty() && !IsCellEnd(remaining_[0])) {
    remaining_ = start;
    return std::nullopt;
  }
  const std::string_view cell = start.substr(1, end - 1);
  if (std::ranges::none_of(cell, [](char byte) { return byte == '"' || IsLineEnd(byte); })) return cell;
  std::string& unescaped = unescaped_cells_.emplace_back();
  for (size_t index = 0; index < cell.size(); ++index) {
    if (cell[index] == '"' || cell.substr(index).starts_with("\r\n")) ++index;
    unescaped += IsLineEnd(cell[index]) ? '\n' : cell[index];
    next_line_number_ += IsLineEnd(cell[index]) ? 1 : 0;
  }
  return unescaped;
}

void RecordReader::ReadCells() {
  cells_.clear();
  unescaped_cells_.clear();
  filled_count_ = 0;
  malformed_cell_index_.reset();
  while (true) {
    SkipBlanks();
    std::optional<std::string_view> cell;
    if (remaining_.starts_with('"')) {
      cell = ReadQuotedCell();
      if (!cell && !malformed_cell_index_) malformed_cell_index_ = cells_.size();
    }
    if (!cell) {
      const size_t size =
          std::ranges::find_if(remaining_, [&](char byte) { return IsCellEnd(byte); }) - remaining_.begin();
      cell = TrimWhitespace(remaining_.substr(0, size));
      remaining_.remove_prefix(size);
    }
    cells_.push_back(*cell);
    if (!cell->empty()) filled_count_ = cells_.size();
    if (delimiter_ == kWhitespaceDelimiter) SkipBlanks();
    if (remaining_.empty() || IsLineEnd(remaining_[0])) return;
    if (delimiter_ != kWhitespaceDelimiter) remaining_.remove_prefix(1);
  }
}

std::optional<TableLayout> DetectLayout(std::string_view text, const std::vector<std::string>& expected_names,
                                        std::optional<char> delimiter, std::optional<size_t> header_line) {
  std::optional<TableLayout> best_layout;
  std::tuple<size_t, bool, size_t> best_score;
  const NameIndex expected_index(expected_names);
  for (const char candidate : delimiter ? std::string(1, *delimiter) : std::string("\t;,| ")) {
    RecordReader reader(text, candidate);
    std::vector<TableLayout> headers;
    std::vector<std::pair<size_t, size_t>> width_ranges;  // Trailing empty cells may or may not count.
    size_t sample_size = 0, long_sample_count = 0;
    while (width_ranges.size() < kSampleRecordCount && long_sample_count < kLongSampleRecordCount &&
           reader.ReadRecord()) {
      if (reader.line_number() < header_line.value_or(0) || reader.filled_count() == 0) continue;
      sample_size += reader.line().size();
      long_sample_count += sample_size > kSampleSize ? 1 : 0;
      width_ranges.emplace_back(reader.filled_count(), reader.cells().size());
      if (header_line ? reader.line_number() == *header_line : headers.size() < kMaxTitleRecordCount) {
        headers.push_back({candidate, reader.line_number(), ExtractColumnNames(reader)});
        RemoveCommentMarker(headers.back().column_names, candidate, expected_index);
      }
    }
    for (size_t index = 0; index < headers.size(); ++index) {
      const std::vector<std::string>& names = headers[index].column_names;
      std::set<std::string> matches;
      for (const std::string& name : names) {
        if (!expected_index.ListMatches(name).empty()) matches.insert(ToLowerCase(name));
      }
      const size_t match_count = matches.size();
      const size_t fitting_count = std::count_if(
          width_ranges.begin() + index + 1, width_ranges.end(),
          [&](auto range) { return range.first <= names.size() && names.size() <= range.second; });
      const std::tuple score(match_count, names.size() > 1 && fitting_count > 0, fitting_count);
      if (names.empty() || (best_layout && score <= best_score)) continue;
      best_layout = headers[index];
      best_layout->has_expected_name = match_count > 0;
      best_score = score;
    }
  }
  return best_layout;
}

}  // namespace metacomm
