// The map from units to log positions. It is derived from the log and can always be rebuilt.
#pragma once

#include <deque>

#include "result_log/state/generation_history.h"

namespace metacomm {

enum class IndexEntryKind : uint8_t { kResult, kFailure };

// Encodes entries in log order. A result entry names the first of consecutive units that one record holds,
// or one fragment of a completed large result.
class IndexBuilder {
 public:
  void AddEntry(IndexEntryKind kind, uint64_t unit_id, uint64_t position);
  std::vector<Bytes> TakeBlocks();

 private:
  std::vector<Bytes> blocks_;
  ByteWriter writer_;
};

class LogIndex {
 public:
  struct Entry {
    uint64_t unit_id = 0;
    uint64_t position = 0;
    auto operator<=>(const Entry&) const = default;
  };
  // A deque grows without the temporary copy that would double a vector's memory.
  using Entries = std::deque<Entry>;

  // Throws kProtocol if `block` is malformed. Call SortEntries after the last block.
  void AddBlock(ByteView block);
  // Also removes the entries of discarded results, so that each result entry applies up to the next one.
  void SortEntries(const GenerationHistory& history);

  // Returns the entries that locate the result of `unit_id`, if the unit is saved: one, or one per fragment.
  std::pair<Entries::const_iterator, Entries::const_iterator> FindResult(uint64_t unit_id) const;
  // Returns the position of the unit's latest failure record, or UINT64_MAX.
  uint64_t FindFailure(uint64_t unit_id) const;

  const Entries& results() const { return results_; }
  const Entries& failures() const { return failures_; }

 private:
  Entries results_;
  Entries failures_;
};

}  // namespace metacomm
