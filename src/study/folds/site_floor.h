// A site's floor is the merge of the partials that it has sent. Its last partial omits the values that the
// floor makes irrelevant. A floor is only a cache: a new master withdraws it.
#pragma once

#include "study/folds/partial_ledger.h"

namespace metacomm {

class SiteFloor {
 public:
  // Both must outlive this object.
  SiteFloor(PartialLedger& ledger, RangeSet& withdrawn_units)
      : ledger_(ledger), withdrawn_units_(withdrawn_units) {}

  // Completes the plan of the unit that adds a partial to the floor. That must next be sent as it is.
  void StartExtension(uint64_t unit_id, uint64_t partial_id, FoldPlan& plan);
  bool is_extending() const { return next_.has_value(); }
  void HandleResult(uint64_t unit_id, const FoldOutcome& outcome);
  // Gives up the floor if it has that unit.
  void HandleLoss(uint64_t unit_id);
  // Gives up the floor if the ledger has discarded or merged one of its partials.
  void Verify();
  void Discard();

  // Lets a fold of kStatistics use the floor, if all its partials are at the master. Returns whether it does.
  bool ApplyToPlan(FoldPlan& plan) const;
  uint64_t GetSize() const { return (current_ ? current_->size : 0) + (next_ ? next_->size : 0); }

 private:
  struct Version {
    uint64_t unit_id = 0, size = 0;
    std::vector<uint64_t> partial_ids;
  };

  void WithdrawVersion(std::optional<Version>& version);

  PartialLedger& ledger_;
  RangeSet& withdrawn_units_;
  std::optional<Version> current_, next_;
};

}  // namespace metacomm
