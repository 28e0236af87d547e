#pragma once

#include <functional>

#include "base/clock.h"
#include "result_log/state/input_ledger.h"

namespace metacomm {

// Makes the inputs of earlier masters again, to find those that have changed. The entries are checked in a
// random order, so that the first ones are a sample of the whole round.
class InputAudit {
 public:
  // Returns false if the input is withheld. Its entry is then skipped.
  using InputFunction = std::function<bool(uint64_t unit_id, Bytes& output)>;

  InputAudit(std::vector<InputHash> hashes, InputFunction make_input);

  // Checks entries, at least one, until `duration` has passed.
  void CheckEntries(Duration duration);
  bool IsFinished() const { return hashes_.empty(); }
  // The units of the entries that differ.
  const RangeSet& changed_units() const { return changed_units_; }

 private:
  std::vector<InputHash> hashes_;
  InputFunction make_input_;
  RangeSet changed_units_;
};

}  // namespace metacomm
