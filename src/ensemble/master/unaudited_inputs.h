#pragma once

#include "ensemble/master/generations/input_hasher.h"

namespace metacomm {

// The inputs that a master leases while it still audits those of earlier masters. The program may have
// changed, so their hashes and results stay out of the log until the audit has ended. The log has only their
// units, in LogState::unaudited_units, and a master that finds any there discards them.
class UnauditedInputs {
 public:
  explicit UnauditedInputs(ResultLog& log) : log_(log) {}

  // Notes the units that have a recorded input and no outcome. The audit must check those before the first
  // lease, because discarding them would also discard their checkpoints and spooled results.
  void SelectStartedUnits();
  const RangeSet& started_units() const { return started_units_; }
  // The inputs may be leased once the log is durable.
  void AddInputs(const std::vector<InputBlock>& inputs, InputHasher& hasher);
  // The audit has found no change.
  void AcceptInputs();

 private:
  ResultLog& log_;
  RangeSet started_units_;
  std::vector<InputHash> hashes_;
};

}  // namespace metacomm
