#include "ensemble/site/site_state.h"

#include "ensemble/input/input_spool.h"

namespace metacomm {

using enum UnitState;

void SiteState::SetEnsemble(EnsembleDescription ensemble) {
  if (ensemble.hash == ensemble_.hash) return;
  const auto is_discarded = [&](const auto& entry) {
    return !ensemble.SelectDiscardedUnits(RangeSet::Of(entry.first), ensemble_.generation).empty();
  };
  std::erase_if(attempts_, is_discarded);
  std::erase_if(pending_mirror_.attempts, is_discarded);
  // That includes all inputs of a master with another ABI, which packs them differently.
  inputs_.Erase(ensemble.SelectOutdatedInputs(inputs_.units(), ensemble_.hash));
  ensemble_ = std::move(ensemble);
  shared_size_ = 0;
  for (const auto& [digest, size] : ensemble_.shared_files) shared_size_ += size;
  canary_.reset();
  stage_canaries_.clear();
  pending_mirror_.inputs.clear();
  SetState(GetWaitingUnits().Subtract(inputs_.units()), kReturning);
}

void SiteState::DropCanary(uint64_t unit_id) {
  if (canary_ == unit_id) canary_.reset();
  std::erase_if(stage_canaries_, [&](const auto& entry) { return entry.second == unit_id; });
}

void SiteState::SetSteering(SiteSteering steering) {
  if (steering_ != steering) steering_ = pending_mirror_.steering = std::move(steering);
}

void SiteState::AddInputs(const std::vector<InputBlock>& inputs) {
  for (const InputBlock& block : inputs) {
    inputs_.Insert(block);
    pending_mirror_.inputs.push_back(block);
  }
}

void SiteState::SetState(RangeSet units, UnitState state) {
  if (units.empty()) return;
  pending_mirror_.changed_units.Insert(units);
  leases_.SetState(units, state);
  for (const auto& [index, indexed_state] :
       {std::pair(&queued_classes_, kQueued), {&started_classes_, kStarted}}) {
    if (has_classes_ && state == indexed_state) {
      index->SetClasses(classes_.SplitUnits(units));
    } else {
      index->Erase(units);
    }
  }
  if (state >= kStarted) return;
  units.Erase(inputs_.units());
  if (units.empty()) return;
  leases_.SetState(units, kReturning);
  queued_classes_.Erase(units);
}

void SiteState::SetClasses(const UnitClasses& classes) {
  if (!std::exchange(has_classes_, true)) IndexQueue();
  classes_.SetClasses(classes);
  for (const auto& [unit_class, units] : classes) {
    queued_classes_.SetClass(units.Intersect(leases_[kQueued]), unit_class);
    started_classes_.SetClass(units.Intersect(leases_[kStarted]), unit_class);
    unmirrored_class_units_.Insert(units);
    ++class_version_;
  }
}

void SiteState::IndexQueue() {
  queued_classes_ = {};
  started_classes_ = {};
  if (!has_classes_) return;
  queued_classes_.SetClasses(classes_.SplitUnits(leases_[kQueued]));
  started_classes_.SetClasses(classes_.SplitUnits(leases_[kStarted]));
}

void SiteState::RemoveLease(const RangeSet& units) {
  const RangeSet leased_units = units.Intersect(leases_.units());
  leases_.Erase(leased_units);
  queued_classes_.Erase(leased_units);
  started_classes_.Erase(leased_units);
  pending_mirror_.changed_units.Insert(leased_units);
}

AttemptRecord& SiteState::ModifyAttempts(uint64_t unit_id) {
  pending_mirror_.attempts[unit_id];
  return attempts_[unit_id];
}

const AttemptRecord& SiteState::GetAttempts(uint64_t unit_id) const {
  static const AttemptRecord empty_record;
  const auto entry = attempts_.find(unit_id);
  return entry != attempts_.end() ? entry->second : empty_record;
}

void SiteState::ClearAttempts(const RangeSet& units) {
  for (const auto& [begin, end] : units.ranges())
    attempts_.erase(attempts_.lower_bound(begin), attempts_.lower_bound(end));
}

void SiteState::DescribeLeases(const RangeSet& units, LeaseMirror& mirror) const {
  mirror.ensemble_hash = ensemble_.hash;
  for (uint8_t state = 0; state < static_cast<uint8_t>(kCount); ++state) {
    RangeSet state_units = leases_[UnitState{state}].Intersect(units);
    if (!state_units.empty()) mirror.units_by_state[state] = std::move(state_units);
  }
}

void SiteState::AddEndedWorker(const ProcessId& worker) {
  constexpr size_t kMaxEndedWorkerCount = 8192;
  ended_workers_.push_back(worker);
  if (ended_workers_.size() > kMaxEndedWorkerCount) ended_workers_.pop_front();
}

void SiteState::RecordWorkerEnd(const ProcessId& worker, bool is_death) {
  if (std::ranges::count(ended_workers_, worker) > 0) return;
  AddEndedWorker(worker);
  deaths_.count += is_death ? 1 : 0;
  pending_mirror_.ended_workers.push_back(worker);
  pending_mirror_.deaths = deaths_;
}

std::optional<LeaseMirror> SiteState::TakeMirrorUpdate() {
  if (pending_mirror_.changed_units.empty() && pending_mirror_.attempts.empty() &&
      pending_mirror_.ended_workers.empty() && !pending_mirror_.steering && unmirrored_class_units_.empty())
    return std::nullopt;
  LeaseMirror mirror = std::exchange(pending_mirror_, {});
  DescribeLeases(mirror.changed_units, mirror);
  mirror.classes = classes_.SplitUnits(std::exchange(unmirrored_class_units_, {}));
  for (auto& [unit_id, record] : mirror.attempts) record = attempts_[unit_id];
  return mirror;
}

std::vector<LeaseMirror> SiteState::GetMirrorSnapshot() const {
  // The leases come first, so that the receiver does not prune the inputs as they arrive.
  std::vector<LeaseMirror> messages = {{.is_snapshot = true,
                                        .attempts = attempts_,
                                        .ended_workers = {ended_workers_.begin(), ended_workers_.end()},
                                        .deaths = deaths_,
                                        .steering = steering_,
                                        .classes = classes_.classes()}};
  DescribeLeases(leases_.units(), messages.front());
  size_t size = 0;
  for (InputBlock& block : inputs_.Select(leases_.units().Intersect(inputs_.resident_units()))) {
    size += block.payload.size();
    messages.back().inputs.push_back(std::move(block));
    if (size < (size_t{1} << 20)) continue;
    messages.push_back({.ensemble_hash = ensemble_.hash});
    size = 0;
  }
  return messages;
}

void SiteState::ApplyMirror(const LeaseMirror& mirror) {
  pending_mirror_ = {};
  if (mirror.is_snapshot) leases_ = {};
  if (mirror.steering) steering_ = mirror.steering;
  if (!mirror.classes.empty()) SetClasses(mirror.classes);
  unmirrored_class_units_ = {};
  if (mirror.deaths.id != 0) {
    if (mirror.is_snapshot) ended_workers_.clear();
    for (const ProcessId& worker : mirror.ended_workers) AddEndedWorker(worker);
    deaths_ = mirror.deaths;
  }
  leases_.Erase(mirror.changed_units);
  for (const auto& [state, units] : mirror.units_by_state) {
    if (UnitState{state} >= kCount) throw Error(ErrorCode::kProtocol, "a lease mirror has an unknown state");
    leases_.SetState(units, UnitState{state});
  }
  if (mirror.ensemble_hash != ensemble_.hash) return;
  for (const InputBlock& block : mirror.inputs) {
    // A gateway whose disk lags asks for these inputs later.
    if (inputs_.resident_size() < InputSpool::kMaxResidentSize) inputs_.Insert(block);
  }
  for (const auto& [unit_id, record] : mirror.attempts) attempts_[unit_id] = record;
}

void SiteState::ApplyBacklogUpdate(uint16_t gateway_index, const BacklogUpdate& update) {
  Backlog& backlog = backlogs_[gateway_index];
  RangeSet removed_units = update.is_snapshot ? std::exchange(backlog.units, {}) : RangeSet();
  removed_units.Insert(update.removed_units);
  backlog.units.Insert(update.added_units);
  backlog.units.Erase(update.removed_units);
  backlog.size = update.backlog_size;
  backlog.free_size = update.free_size;
  held_units_.Insert(update.added_units);
  UpdateHeldUnits(std::move(removed_units));
}

void SiteState::ForgetBacklog(uint16_t gateway_index) {
  if (auto node = backlogs_.extract(gateway_index)) UpdateHeldUnits(std::move(node.mapped().units));
}

void SiteState::UpdateHeldUnits(RangeSet units) {
  for (const auto& [index, backlog] : backlogs_) units.Erase(backlog.units);
  held_units_.Erase(units);
}

void SiteState::Prune() {
  RangeSet live_units = leases_.units();
  if (canary_) live_units.Insert(*canary_);
  for (const auto& [rank, unit_id] : stage_canaries_) live_units.Insert(unit_id);
  inputs_.Prune(live_units);
  classes_.Erase(classes_.units().Subtract(live_units));
  std::erase_if(attempts_, [&](const auto& entry) { return !leases_.units().Contains(entry.first); });
}

RangeSet SiteState::SubtractHeld(RangeSet units) const {
  units.Erase(held_units_);
  return units;
}

uint64_t SiteState::GetFreeSpoolSize() const {
  uint64_t size = 0;
  for (const auto& [index, backlog] : backlogs_) size += backlog.free_size;
  return size;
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

RangeSet SiteState::GetWaitingUnits() const {
  RangeSet units = leases_[kQueued];
  for (const UnitState state : {kRetry, kReissued, kCopy}) units.Insert(leases_[state]);
  return units;
}

}  // namespace metacomm
