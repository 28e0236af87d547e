#include "ensemble/master/unaudited_inputs.h"

#include <utility>

namespace metacomm {

void UnauditedInputs::SelectStartedUnits() {
  const LogState& state = log_.state();
  const uint64_t unit_count = state.job.value().unit_count;
  started_units_ = RangeSet(0, unit_count)
                       .Subtract(state.inputs.SelectUnrecorded(0, unit_count))
                       .Subtract(state.saved_units)
                       .Subtract(state.failed_units);
}

void UnauditedInputs::AddInputs(const std::vector<InputBlock>& inputs, InputHasher& hasher) {
  const LogState& state = log_.state();
  RangeSet new_units;
  std::vector<InputBlock> new_inputs;
  for (const InputBlock& block : inputs) {
    const RangeSet units = RangeSet(block.first_unit, block.GetEndUnit())
                               .Subtract(started_units_)
                               .Subtract(state.unaudited_units)
                               .Subtract(state.saved_units)
                               .Subtract(state.failed_units);
    for (const auto& [begin, end] : units.ranges()) new_inputs.push_back(block.Slice(begin, end));
    new_units.Insert(units);
  }
  std::ranges::copy(hasher.HashNewInputs(new_inputs, state), std::back_inserter(hashes_));
  if (!new_units.empty()) log_.AppendUnauditedUnits(new_units);
}

void UnauditedInputs::AcceptInputs() {
  if (!hashes_.empty()) log_.AppendInputs({.hashes = std::exchange(hashes_, {})});
  if (!log_.state().unaudited_units.empty()) log_.AppendUnauditedUnits({});
}

}  // namespace metacomm
