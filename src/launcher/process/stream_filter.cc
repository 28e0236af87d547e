#include "launcher/process/stream_filter.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr size_t kMaxHistoryLineCount = 1 << 16;
constexpr size_t kMaxWithheldSize = 1 << 20;
// The number of lines of an earlier process that a later one may leave out in a row.
constexpr uint64_t kMaxSkippedLineCount = 16;

// FNV-1a, whose value does not depend on how a line is split into writes.
uint64_t ExtendLineHash(uint64_t hash, std::string_view text) {
  for (const char character : text) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001b3;
  return hash;
}

uint64_t ExtendWordHash(uint64_t hash, std::string_view text) {
  for (const char character : text) {
    if (std::string_view("0123456789.+-eE \t").find(character) == std::string_view::npos)
      hash = ExtendLineHash(hash, {&character, 1});
  }
  return hash;
}

}  // namespace

std::string StreamFilter::FilterText(std::string_view text, uint64_t event_count, bool is_replay) {
  std::string new_text;
  while (!text.empty()) {
    const size_t size = std::min(text.find('\n'), text.size() - 1) + 1;
    new_text += FilterSegment(text.substr(0, size), event_count, is_replay);
    text.remove_prefix(size);
  }
  if (!is_replay) return new_text;
  if (withheld_text_.size() < kMaxWithheldSize) withheld_text_ += new_text;
  return "";
}

std::string StreamFilter::FilterSegment(std::string_view segment, uint64_t event_count, bool is_replay) {
  const bool ends_line = segment.ends_with('\n');
  const uint64_t column = own_.partial_size, previous_hash = own_.partial_hash;
  own_.partial_size += segment.size();
  own_.partial_hash = ExtendLineHash(previous_hash, segment);
  word_hash_ = ExtendWordHash(word_hash_, segment);
  std::optional<size_t> present_size;  // Of the segment's start that the stream has. Unknown within a line.
  if (next_index_ < earlier_.GetEndIndex()) {
    if (ends_line) present_size = MatchLine(own_.partial_hash, word_hash_, is_replay) ? segment.size() : 0;
  } else {
    const uint64_t remaining_size = earlier_.partial_size - std::min(earlier_.partial_size, column);
    const std::string_view start =
        segment.substr(0, std::min<uint64_t>(remaining_size, segment.size() - ends_line));
    if (ends_line || start.size() == remaining_size) {
      const bool is_present = is_replay || (was_killed_ && !is_reproducible_) ||
                              ExtendLineHash(previous_hash, start) == earlier_.partial_hash;
      present_size = is_present ? start.size() : 0;
      earlier_.partial_size = 0;
    }
  }
  if (ends_line) {
    own_.lines.push_back({std::exchange(own_.partial_hash, 0), std::exchange(word_hash_, 0), event_count});
    own_.partial_size = 0;
    if (own_.lines.size() > kMaxHistoryLineCount) {
      own_.lines.pop_front();
      ++own_.first_index;
    }
  }
  if (!present_size) {
    if (!is_replay) unverified_text_ += segment;
    return "";
  }
  const std::string dropped_text = std::exchange(unverified_text_, {});
  return (*present_size == 0 ? dropped_text : "") + std::string(segment.substr(*present_size));
}

bool StreamFilter::MatchLine(uint64_t hash, uint64_t word_hash, bool is_replay) {
  const uint64_t first_index = next_index_++;
  if (first_index < earlier_.first_index) return true;
  const uint64_t end_index =
      std::min(earlier_.GetEndIndex(), first_index + 1 + (is_reproducible_ ? kMaxSkippedLineCount : 0));
  for (uint64_t index = first_index; index < end_index; ++index) {
    if (earlier_.lines[index - earlier_.first_index].hash != hash) continue;
    next_index_ = index + 1;
    return true;
  }
  if (is_replay) is_reproducible_ = false;
  // The line stands where its counterpart does, and differs by a time, unless that is an error message.
  return is_replay || (was_killed_ && !is_reproducible_) ||
         earlier_.lines[first_index - earlier_.first_index].word_hash == word_hash;
}

void StreamFilter::SkipLinesBefore(uint64_t event_count) {
  while (own_.partial_size == 0 && next_index_ >= earlier_.first_index &&
         next_index_ < earlier_.GetEndIndex() &&
         earlier_.lines[next_index_ - earlier_.first_index].event_count < event_count)
    ++next_index_;
}

void StreamFilter::ForgetEarlierLines() {
  earlier_ = {};
  next_index_ = 0;
}

StreamHistory StreamFilter::GetHistory() const {
  StreamHistory history = own_;
  if (IsCaughtUp()) return history;
  for (uint64_t index = next_index_; index < earlier_.GetEndIndex(); ++index) {
    history.lines.push_back(index < earlier_.first_index ? StreamHistory::Line()
                                                         : earlier_.lines[index - earlier_.first_index]);
    history.lines.back().event_count = UINT64_MAX;
  }
  history.partial_size = earlier_.partial_size;
  history.partial_hash = earlier_.partial_hash;
  return history;
}

}  // namespace metacomm
