#include "study/folds/site_floor.h"

#include <algorithm>
#include <utility>

namespace metacomm {

void SiteFloor::StartExtension(uint64_t unit_id, uint64_t partial_id, FoldPlan& plan) {
  METACOMM_CHECK(!next_);
  Version next{unit_id, ledger_.partials().at(partial_id).size};
  plan.input_unit_ids = {partial_id};
  if (current_) {
    plan.input_unit_ids.push_back(current_->unit_id);
    next.partial_ids = current_->partial_ids;
  }
  next.partial_ids.push_back(partial_id);
  next_ = std::move(next);
}

void SiteFloor::HandleResult(uint64_t unit_id, const FoldOutcome& outcome) {
  if (!next_ || next_->unit_id != unit_id) return;
  next_->size = outcome.size;
  WithdrawVersion(current_);
  current_ = std::exchange(next_, std::nullopt);
}

void SiteFloor::HandleLoss(uint64_t unit_id) {
  if ((current_ && current_->unit_id == unit_id) || (next_ && next_->unit_id == unit_id)) Discard();
}

void SiteFloor::Verify() {
  const std::optional<Version>& latest = next_ ? next_ : current_;
  const auto is_live = [&](uint64_t partial_id) { return ledger_.partials().contains(partial_id); };
  if (latest && !std::ranges::all_of(latest->partial_ids, is_live)) Discard();
}

void SiteFloor::Discard() {
  WithdrawVersion(next_);
  WithdrawVersion(current_);
}

void SiteFloor::WithdrawVersion(std::optional<Version>& version) {
  if (!version) return;
  RangeSet readers;
  for (const auto& [unit_id, plan] : ledger_.running_folds()) {
    if (plan.floor_unit_id == version->unit_id) readers.Insert(unit_id);
  }
  readers.ForEach([&](uint64_t unit_id) { ledger_.DiscardUnit(unit_id); });
  withdrawn_units_.Insert(version->unit_id);
  version.reset();
}

bool SiteFloor::ApplyToPlan(FoldPlan& plan) const {
  const auto is_readable = [&](uint64_t partial_id) {
    return ledger_.partials().contains(partial_id) && ledger_.IsReadable(partial_id);
  };
  if (!current_ || next_ || !std::ranges::all_of(current_->partial_ids, is_readable)) return false;
  plan.floor_unit_id = current_->unit_id;
  plan.basis_unit_ids = current_->partial_ids;
  return true;
}

}  // namespace metacomm
