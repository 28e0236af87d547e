// Writes each line once to a stream that cannot be rewound: standard output, or a file that several processes
// append to. No I/O.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <utility>

#include "base/serialization.h"

namespace metacomm {

// What one rank has written to a stream. Positions are counted in lines, since the length of a line with a
// time in it differs between processes.
struct StreamHistory {
  struct Line {
    uint64_t hash = 0;
    uint64_t word_hash = 0;    // Without its numbers and blanks.
    uint64_t event_count = 0;  // Of the rank, at the line's end.
    METACOMM_FIELDS(hash, word_hash, event_count)
  };

  uint64_t first_index = 0;  // Of `lines`, which has only the latest.
  std::deque<Line> lines;
  uint64_t partial_size = 0, partial_hash = 0;  // Of the text after the last line.
  METACOMM_FIELDS(first_index, lines, partial_size, partial_hash)

  uint64_t GetEndIndex() const { return first_index + lines.size(); }
};

class StreamFilter {
 public:
  // `earlier` is what the rank's dead processes have written. If the last of them `was_killed`, it has
  // written only what its successor writes too; otherwise it may have added an error message.
  StreamFilter(StreamHistory earlier, bool was_killed)
      : earlier_(std::move(earlier)), was_killed_(was_killed) {}

  // Returns the part of `text` that the stream lacks. During the replay, that part is withheld.
  std::string FilterText(std::string_view text, uint64_t event_count, bool is_replay);
  // Returns the withheld text, up to 1 MiB.
  std::string TakeWithheldText() { return std::exchange(withheld_text_, {}); }
  // At the end of the replay, for a file whose size the program can see: it may have left out a header.
  void SkipLinesBefore(uint64_t event_count);
  // The stream no longer has the lines that this process has yet to repeat.
  void ForgetEarlierLines();
  // Whether FilterText will drop nothing.
  bool IsCaughtUp() const { return next_index_ == earlier_.GetEndIndex() && earlier_.partial_size == 0; }
  // For the next process.
  StreamHistory GetHistory() const;

 private:
  // `segment` has a newline only at its end.
  std::string FilterSegment(std::string_view segment, uint64_t event_count, bool is_replay);
  // Returns whether the stream has the line, and moves past its counterpart.
  bool MatchLine(uint64_t hash, uint64_t word_hash, bool is_replay);

  StreamHistory earlier_, own_;
  bool was_killed_;
  uint64_t next_index_ = 0;      // In earlier_, of the current line's counterpart.
  uint64_t word_hash_ = 0;       // Of the current line.
  bool is_reproducible_ = true;  // Every line of the replay has equalled its counterpart.
  std::string unverified_text_;  // Dropped from the current line since the end of the replay.
  std::string withheld_text_;
};

}  // namespace metacomm
