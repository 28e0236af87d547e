#include "ensemble/site/site_state.h"

namespace metacomm {

void SiteState::SetEnsemble(EnsembleDescription ensemble) {
  if (ensemble.hash == ensemble_.hash) return;
  if (ensemble.generation != ensemble_.generation) attempts_ = pending_mirror_.attempts = {};
  // A master with another ABI packs its inputs differently.
  ensemble_ = std::move(ensemble);
  inputs_ = {};
  pending_mirror_.inputs.clear();
  Dequeue(RangeSet(queued_units_));
}

void SiteState::AddLease(const RangeSet& units, const std::vector<InputBlock>& inputs) {
  leased_units_.Insert(units);
  pending_mirror_.changed_units.Insert(units);
  for (const InputBlock& block : inputs) {
    inputs_.Insert(block);
    pending_mirror_.inputs.push_back(block);
  }
}

void SiteState::RemoveLease(const RangeSet& units) {
  const RangeSet leased = units.Intersect(leased_units_);
  leased_units_.Erase(leased);
  queued_units_.Erase(leased);
  pending_mirror_.changed_units.Insert(leased);
}

void SiteState::Enqueue(const RangeSet& units) {
  queued_units_.Insert(units);
  pending_mirror_.changed_units.Insert(units);
}

void SiteState::Dequeue(const RangeSet& units) {
  const RangeSet queued = units.Intersect(queued_units_);
  queued_units_.Erase(queued);
  pending_mirror_.changed_units.Insert(queued);
}

RangeSet SiteState::TakeFirstQueued(uint64_t count) {
  RangeSet units = queued_units_.TakeFirst(count);
  pending_mirror_.changed_units.Insert(units);
  return units;
}

RangeSet SiteState::TakeLastQueued(uint64_t count) {
  RangeSet units = queued_units_.TakeLast(count);
  pending_mirror_.changed_units.Insert(units);
  return units;
}

AttemptRecord& SiteState::ModifyAttempts(uint64_t unit_id) {
  pending_mirror_.attempts[unit_id];
  return attempts_[unit_id];
}

void SiteState::ClearAttempts(const RangeSet& units) {
  for (const auto& [begin, end] : units.ranges())
    attempts_.erase(attempts_.lower_bound(begin), attempts_.lower_bound(end));
}

std::optional<LeaseMirror> SiteState::TakeMirrorUpdate() {
  if (pending_mirror_.changed_units.empty() && pending_mirror_.attempts.empty()) return std::nullopt;
  LeaseMirror mirror = std::exchange(pending_mirror_, {});
  mirror.ensemble_hash = ensemble_.hash;
  mirror.leased_units = mirror.changed_units.Intersect(leased_units_);
  mirror.queued_units = mirror.changed_units.Intersect(queued_units_);
  for (auto& [unit_id, record] : mirror.attempts) record = attempts_[unit_id];
  return mirror;
}

std::vector<LeaseMirror> SiteState::GetMirrorSnapshot() const {
  std::vector<LeaseMirror> messages(1);
  size_t size = 0;
  for (InputBlock& block : inputs_.Select(leased_units_)) {
    size += block.payload.size();
    messages.back().inputs.push_back(std::move(block));
    if (size < (size_t{1} << 20)) continue;
    messages.emplace_back();
    size = 0;
  }
  for (LeaseMirror& message : messages) message.ensemble_hash = ensemble_.hash;
  // The leases come first, so that the receiver does not prune the inputs as they arrive.
  LeaseMirror& first = messages.front();
  first.is_snapshot = true;
  first.leased_units = leased_units_;
  first.queued_units = queued_units_;
  first.attempts = attempts_;
  return messages;
}

void SiteState::ApplyMirror(const LeaseMirror& mirror) {
  pending_mirror_ = {};
  if (mirror.is_snapshot) leased_units_ = queued_units_ = {};
  leased_units_.Erase(mirror.changed_units);
  leased_units_.Insert(mirror.leased_units);
  queued_units_.Erase(mirror.changed_units);
  queued_units_.Insert(mirror.queued_units);
  if (mirror.ensemble_hash != ensemble_.hash) return;
  for (const InputBlock& block : mirror.inputs) inputs_.Insert(block);
  for (const auto& [unit_id, record] : mirror.attempts) attempts_[unit_id] = record;
}

void SiteState::ApplyBacklogUpdate(uint16_t gateway_index, const BacklogUpdate& update) {
  Backlog& backlog = backlogs_[gateway_index];
  if (update.is_snapshot) backlog.units = {};
  backlog.units.Insert(update.added_units);
  backlog.units.Erase(update.removed_units);
  backlog.size = update.backlog_size;
}

void SiteState::Prune() {
  inputs_.Prune(leased_units_);
  std::erase_if(attempts_, [&](const auto& entry) { return !leased_units_.Contains(entry.first); });
}

RangeSet SiteState::SubtractHeld(RangeSet units) const {
  for (const auto& [index, backlog] : backlogs_) units.Erase(backlog.units);
  return units;
}

RangeSet SiteState::GetHeldUnits() const {
  RangeSet units;
  for (const auto& [index, backlog] : backlogs_) units.Insert(backlog.units);
  return units;
}

uint64_t SiteState::GetBacklogSize() const {
  uint64_t size = 0;
  for (const auto& [index, backlog] : backlogs_) size += backlog.size;
  return size;
}

uint64_t SiteState::GetBacklogCount() const {
  uint64_t count = 0;
  for (const auto& [index, backlog] : backlogs_) count += backlog.units.size();
  return count;
}

}  // namespace metacomm
