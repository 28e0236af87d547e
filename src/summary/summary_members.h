// Which units make up each member of a summary, and with which weight.
#pragma once

#include "base/range_set.h"
#include "summary/summary_definition.h"
#include "table/input/member_table.h"

namespace metacomm {

// The units that pass a summary's conditions. Only a stage of a study has others than saved ones.
struct SummaryUnits {
  RangeSet saved, skipped;
  RangeSet omitted;     // Failed or blocked, with allow_failures.
  RangeSet incomplete;  // Among the others: see StudyState::ListIncompleteMembers.
};

// The members with values come first, in the order of their first units. Those without follow: skipped units,
// or groups of only such units, if missing_as is a number.
class SummaryMembers {
 public:
  // `table` may be null. Throws kInvalidArgument for an unknown or invalid column, and for such a member
  // without missing_as.
  SummaryMembers(const SummaryDefinition& definition, const MemberTable* table, const SummaryUnits& units);

  uint64_t size() const { return size_; }
  uint64_t saved_count() const { return offsets_.empty() ? unit_ids_.size() : offsets_.size() - 1; }
  bool has_groups() const { return !offsets_.empty(); }
  // The saved units of a member, in ascending order.
  std::span<const uint64_t> GetUnits(uint64_t member_index) const;
  std::span<const double> weights() const { return weights_; }  // None if the definition has none.
  double GetWeight(uint64_t member_index) const { return weights_.empty() ? 1 : weights_[member_index]; }
  // Throws kInvalidArgument if all weights are 0.
  void CheckTotalWeight(const SummaryDefinition& definition) const;

 private:
  uint64_t size_ = 0;
  std::vector<uint64_t> unit_ids_;
  std::vector<uint64_t> offsets_;  // Into unit_ids_, by group.
  std::vector<double> weights_;
};

}  // namespace metacomm
