#include "table/input/record_reader.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

#include "table/input/number_text.h"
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

// A record that may be the header.
struct HeaderCandidate {
  TableLayout layout;
  std::map<std::string, size_t> matched_indices;  // By expected name in lower case.
  size_t number_count = 0;
  size_t row_index = 0;  // The number of sampled rows up to this record.
  std::tuple<size_t, bool, size_t> score;
};

HeaderCandidate DescribeCandidate(const RecordReader& reader, char delimiter,
                                  const NameIndex& expected_names) {
  HeaderCandidate candidate{{delimiter, reader.line_number(), ExtractColumnNames(reader)}};
  std::vector<std::string>& names = candidate.layout.column_names;
  RemoveCommentMarker(names, delimiter, expected_names);
  std::string buffer;
  for (size_t index = 0; index < names.size(); ++index) {
    if (!expected_names.ListMatches(names[index]).empty())
      candidate.matched_indices.emplace(ToLowerCase(names[index]), index);
    if (NormalizeNumber(names[index], '.', buffer) || NormalizeNumber(names[index], ',', buffer))
      ++candidate.number_count;
  }
  candidate.layout.has_expected_name = !candidate.matched_indices.empty();
  return candidate;
}

std::vector<HeaderCandidate> ListCandidates(std::string_view text, char delimiter,
                                            const NameIndex& expected_names,
                                            std::optional<size_t> header_line) {
  std::vector<HeaderCandidate> candidates;
  std::vector<std::pair<size_t, size_t>> width_ranges;  // Trailing empty cells may or may not count.
  size_t sample_size = 0, long_sample_count = 0;
  for (RecordReader reader(text, delimiter); width_ranges.size() < kSampleRecordCount &&
                                             long_sample_count < kLongSampleRecordCount &&
                                             reader.ReadRecord();) {
    if (reader.line_number() < header_line.value_or(0) || reader.filled_count() == 0) continue;
    sample_size += reader.line().size();
    long_sample_count += sample_size > kSampleSize ? 1 : 0;
    const std::string_view first_cell = reader.cells()[0];
    const bool is_comment = reader.StartsWithNumberSign() &&
                            (first_cell == "#" ? delimiter == kWhitespaceDelimiter
                                               : width_ranges.empty() || first_cell.starts_with("# "));
    if (!is_comment) width_ranges.emplace_back(reader.filled_count(), reader.cells().size());
    if (header_line ? reader.line_number() != *header_line : width_ranges.size() > kMaxTitleRecordCount)
      continue;
    HeaderCandidate candidate = DescribeCandidate(reader, delimiter, expected_names);
    candidate.layout.is_comment = is_comment;
    candidate.row_index = width_ranges.size();
    if (!candidate.layout.column_names.empty()) candidates.push_back(std::move(candidate));
  }
  for (HeaderCandidate& candidate : candidates) {
    const size_t width = candidate.layout.column_names.size();
    const size_t fitting_count =
        std::ranges::count_if(std::span(width_ranges).subspan(candidate.row_index),
                              [&](auto range) { return range.first <= width && width <= range.second; });
    candidate.score = {candidate.matched_indices.size(), width > 1 && fitting_count > 0, fitting_count};
  }
  return candidates;
}

// Returns the header, given that `comment` is the best of `candidates`, which have its delimiter.
TableLayout ResolveCommentedHeader(const HeaderCandidate& comment,
                                   std::span<const HeaderCandidate> candidates) {
  TableLayout layout = comment.layout;
  size_t max_number_count = 0;
  for (const HeaderCandidate& row : candidates) {
    if (!row.layout.is_comment) max_number_count = std::max(max_number_count, row.number_count);
  }
  for (const HeaderCandidate& other : candidates) {
    if (&other == &comment || other.row_index != comment.row_index + (other.layout.is_comment ? 0 : 1) ||
        other.matched_indices.size() != comment.matched_indices.size() ||
        other.layout.column_names.size() != layout.column_names.size())
      continue;
    if (!other.layout.is_comment && other.number_count == 0 &&
        (layout.has_expected_name || max_number_count > 0)) {
      layout = other.layout;
      // The words may be a row too, unless they are several and all above numbers.
      if (!layout.has_expected_name && max_number_count < std::max<size_t>(layout.column_names.size(), 2))
        layout.alternative_line = comment.layout.header_line;
      return layout;
    }
    if (layout.has_expected_name
            ? other.matched_indices != comment.matched_indices
            : other.layout.is_comment && layout.column_names.size() > 1 && other.number_count == 0 &&
                  other.layout.column_names != layout.column_names)
      layout.alternative_line = other.layout.header_line;
  }
  return layout;
}

// A width, which is optional, and a type, such as "15s", "10d" or "14N".
bool IsRdbFormat(std::string_view cell) {
  cell.remove_prefix(std::min(cell.find_first_not_of("0123456789"), cell.size()));
  return cell.size() == 1 && cell.find_first_of("sdnSDN") == 0;
}

// An RDB file starts with comments, and has tabs. Its rows tell the formats from durations such as "10d".
std::optional<size_t> FindRdbFormatLine(std::string_view text, const TableLayout& layout) {
  if (layout.delimiter != '\t' || layout.is_comment || !text.starts_with('#')) return std::nullopt;
  RecordReader reader(text, layout.delimiter);
  while (reader.line_number() <= layout.header_line) {
    if (!reader.ReadRecord()) return std::nullopt;
  }
  const size_t line_number = reader.line_number();
  const auto is_format_row = [&] {
    return reader.filled_count() == layout.column_names.size() &&
           std::ranges::all_of(std::span(reader.cells()).first(reader.filled_count()), IsRdbFormat);
  };
  if (!is_format_row() || (reader.ReadRecord() && is_format_row())) return std::nullopt;
  return line_number;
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

bool RecordReader::StartsWithNumberSign() const {
  return cells_[0].starts_with('#') && TrimWhitespace(line_).starts_with('#');
}

void RecordReader::SkipBlanks() {
  while (!remaining_.empty() && (remaining_[0] == ' ' || (remaining_[0] == '\t' && delimiter_ != '\t'))) {
    remaining_.remove_prefix(1);
  }
}

bool RecordReader::IsCellEnd(char byte) const {
  return byte == delimiter_ ||
         (byte <= '\r' && (IsLineEnd(byte) || (byte == '\t' && delimiter_ == kWhitespaceDelimiter)));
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
      cell = remaining_.substr(0, size);
      if (size > 0 && (cell->front() <= ' ' || cell->back() <= ' ')) cell = TrimWhitespace(*cell);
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
  for (const char separator : delimiter ? std::string(1, *delimiter) : std::string("\t;,| ")) {
    const std::vector<HeaderCandidate> candidates =
        ListCandidates(text, separator, expected_index, header_line);
    const auto best = std::ranges::max_element(candidates, {}, &HeaderCandidate::score);
    if (best == candidates.end() || (best_layout && best->score <= best_score)) continue;
    best_layout = best->layout.is_comment ? ResolveCommentedHeader(*best, candidates) : best->layout;
    best_score = best->score;
  }
  if (best_layout) best_layout->format_line = FindRdbFormatLine(text, *best_layout);
  return best_layout;
}

}  // namespace metacomm
