#pragma once

#include <deque>
#include <functional>
#include <map>

#include "result_log/state/input_ledger.h"

namespace metacomm {

// What has to wait for the end of the audit.
enum class AuditOrder : uint8_t {
  kConcurrent,     // Nothing: an earlier master has verified the same input version.
  kBeforeSaving,   // The results of newly leased units.
  kBeforeLeasing,  // Every lease, because later units depend on earlier outcomes.
};

// Makes the inputs of earlier masters again, to find those that have changed. The entries are checked in a
// random order, so that the first ones are a sample of all open units.
class InputAudit {
 public:
  // Returns false if the input is withheld. Its entry is then skipped.
  using InputFunction = std::function<bool(uint64_t unit_id, Bytes& output)>;

  // `hashes` are in ascending order. The entries that cover one of `priority_units` are checked first.
  InputAudit(const std::vector<InputHash>& hashes, InputFunction make_input, RangeSet priority_units = {});

  // The program can now make the inputs of the units below `unit_count`.
  void OpenUnits(uint64_t unit_count);
  // Returns the unit whose input CheckInput makes next, or nullopt if all open units have been checked.
  std::optional<uint64_t> FindNextUnit() const;
  // Whether an open entry with one of `priority_units` has not been checked.
  bool HasPriorityEntry() const;
  // Makes one input. Returns whether that ends an entry.
  bool CheckInput();
  // The units of the entries that differ.
  const RangeSet& changed_units() const { return changed_units_; }

 private:
  bool IsPriorityEntry(const InputHash& hash) const;

  InputFunction make_input_;
  RangeSet priority_units_;
  std::deque<InputHash> unopened_hashes_;
  // The priority entries come first. Each group is ordered by sum.
  std::multimap<std::pair<bool, uint64_t>, InputHash> open_hashes_;
  // The entry that is being checked: its next unit, and the sum of the earlier ones.
  std::optional<InputHash> current_hash_;
  uint64_t next_unit_ = 0, sum_ = 0;
  Bytes input_;
  RangeSet changed_units_;
};

}  // namespace metacomm
