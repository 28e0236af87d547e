#include "study/folds/fold_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "study/folds/completion_forecast.h"
#include "study/folds/site_floor.h"

namespace metacomm {
namespace {

// Reading and writing a partial takes about as long as folding that many members.
constexpr uint64_t kAmortizingMemberCount = 32;
// The members that wait for a fold, and the partials of running folds, take at most these parts of a store.
constexpr uint64_t kStoreBatchDivisor = 16, kStorePartialDivisor = 8;
constexpr uint64_t kMaxRunningFoldCount = 16;  // Of one summary at one site.
constexpr uint64_t kMaxBatchFactor = 16;       // A fold takes up to that many batches of a backlog.
constexpr size_t kMaxMergedPartialCount = 32;
// Of a partial to one member, until one of that many members is known.
constexpr uint64_t kAssumedPartialSizeRatio = 8;
// After a transfer, the site waits that many times its duration, so that others get most of the link.
constexpr int kTransferPauseFactor = 3;
// No transfer starts within that many of its durations before the end, since the last would wait for it.
constexpr double kFinalPhaseFactor = 2;
// A partial is sent earlier than this only if its members' fields are twice as large.
constexpr Duration kMaxTransferDelay = 60s;

}  // namespace

// Fields and maxima of one site.
struct FoldBatch {
  RangeSet members;
  std::vector<uint64_t> maximum_unit_ids;
  uint64_t size = 0;

  uint64_t CountInputs() const { return members.size() + maximum_unit_ids.size(); }
  void Append(const FoldBatch& other) {
    members.Insert(other.members);
    maximum_unit_ids.insert(maximum_unit_ids.end(), other.maximum_unit_ids.begin(),
                            other.maximum_unit_ids.end());
    size += other.size;
  }
};

struct FoldPlanner::SharedState {
  struct Site {
    uint64_t store_size = UINT64_MAX;
    uint64_t used_size = 0;
    bool is_nearly_full = false;
    // During PlanFolds, of all summaries: the partials in the store, and those that running folds will write.
    uint64_t partial_size = 0, maximum_size = 0;
    bool has_blocked_fold = false, had_blocked_fold = false;  // In this call, and in the previous one.
    TimePoint next_transfer_time;
    double transfer_seconds_per_byte = 0;  // Of the latest transfer, with its latency.
    bool is_idle = false;
  };

  FoldLimits limits;
  std::map<SiteIndex, Site> sites;
  FoldActions actions;
  // During PlanFolds.
  TimePoint now;
  uint64_t next_unit_id = 0;
  bool is_idle = false;
};

class FoldPlanner::SummaryPlanner {
 public:
  SummaryPlanner(FoldedSummary summary, SharedState& shared)
      : ledger(std::move(summary), shared.actions.withdrawn_units), shared_(shared) {}

  void Plan() {
    ledger.VerifyPartials();
    ledger.VerifyRunningFolds();
    for (auto& [site, queue] : sites_) queue.floor.Verify();
    if (!refusal.empty()) return;
    forecast_.Update(ledger.outstanding_count(), shared_.now);
    ReleaseOverfullInputs();
    RangeSet groups = ledger.TakeChangedGroups();
    const bool is_urgent =
        std::ranges::any_of(shared_.sites, [&](const auto& entry) { return IsUrgent(entry.first); });
    // A group that has not changed may still have fields to reduce.
    if ((is_urgent || shared_.is_idle) && shared_.now >= next_scan_time_) {
      next_scan_time_ = shared_.now + 1s;
      for (const auto& [group_index, group] : ledger.open_groups()) groups.Insert(group_index);
    }
    for (; !groups.empty(); groups = ledger.TakeChangedGroups())
      groups.ForEach([&](uint64_t group_index) { PlanGroup(group_index); });
    for (const auto& [partial_id, partial] : ledger.partials()) {
      if (!partial.IsAtMaster()) GetQueue(partial.site);
    }
    const bool is_complete =
        ledger.pending_count() == 0 && ledger.progress().at_master_count == ledger.progress().committed_count;
    for (auto& [site, queue] : sites_) {
      if (is_complete || shared_.sites[site].had_blocked_fold || HasFastLink(site)) queue.floor.Discard();
      queue.floor.Verify();
      queue.has_finished = IsInFinalPhase(site) && (queue.has_finished || shared_.sites[site].is_idle);
      PlanTransfer(site, queue);
      PlanStatistics(site, queue);
    }
  }

  void HandleResult(uint64_t unit_id, const FoldOutcome& outcome) {
    const auto fold = ledger.running_folds().find(unit_id);
    const bool is_partial =
        fold != ledger.running_folds().end() && fold->second.kind == FoldPlan::Kind::kStatistics;
    ledger.HandleResult(unit_id, outcome);
    for (auto& [site, queue] : sites_) queue.floor.HandleResult(unit_id, outcome);
    if (!is_partial) return;
    partial_size_ = std::max(partial_size_, outcome.size);
    partial_member_count_ = std::max(partial_member_count_, ledger.partials().at(unit_id).members.size());
  }

  // The store budget needs the size before the next Plan.
  void SetMember(uint64_t member_index, const SummaryMember& member) {
    member_size_ = std::max(member_size_, member.size);
    ledger.SetMember(member_index, member);
  }

  void HandleLoss(uint64_t unit_id) {
    if (ledger.HasUnit(unit_id)) ledger.DiscardUnit(unit_id);
    for (auto& [site, queue] : sites_) queue.floor.HandleLoss(unit_id);
  }

  void DiscardFloor(SiteIndex site) { GetQueue(site).floor.Discard(); }

  bool HasReadyGroups() const {
    return std::ranges::any_of(sites_, [](const auto& entry) { return !entry.second.ready_groups.empty(); });
  }

  double EstimateTransferSeconds(SiteIndex site) const {
    return shared_.sites[site].transfer_seconds_per_byte * static_cast<double>(partial_size_);
  }

  // A partial grows with its members.
  uint64_t EstimatePartialSize() const {
    if (partial_size_ == 0) return kAssumedPartialSizeRatio * member_size_;
    return std::max(partial_size_ + partial_size_ / 4,
                    kAssumedPartialSizeRatio *
                        std::min(member_size_, partial_size_ / std::max<uint64_t>(partial_member_count_, 1)));
  }

  void AddStoreUse() {
    for (const auto& [partial_id, partial] : ledger.partials()) {
      if (partial.IsAtMaster()) continue;
      SharedState::Site& site = shared_.sites[partial.site];
      // One that waits for a member makes no room, and the member may wait for the room of a fold.
      const bool can_leave = partial.kind == FoldPlan::Kind::kStatistics &&
                             (partial.is_verified || !partial.chunk_unit_ids.empty());
      (can_leave ? site.partial_size : site.maximum_size) += partial.size;
    }
    for (const auto& [unit_id, plan] : ledger.running_folds()) {
      if (plan.kind == FoldPlan::Kind::kStatistics)
        shared_.sites[plan.site].partial_size += EstimatePartialSize();
    }
    for (const auto& [site, queue] : sites_) shared_.sites[site].maximum_size += queue.floor.GetSize();
  }

  PartialLedger ledger;
  std::string refusal;

 private:
  struct SiteQueue {
    SiteFloor floor;
    std::map<uint64_t, FoldBatch> ready_groups;  // Complete, and to be folded at this site.
    uint64_t size = 0, input_count = 0;          // Of those.
    TimePoint first_ready_time;
    // The partials and running folds that are merged for the next transfer. Other folds leave them alone.
    std::set<uint64_t> collected_units;
    std::optional<uint64_t> floored_partial_id;  // It is sent once the floor has it.
    std::optional<uint64_t> transferred_partial_id;
    bool has_finished = false;  // The site has been idle in the final phase, and has had no member since.
    std::optional<TimePoint> transfer_time;  // The start of the latest, or the time of the first partial.
  };

  SiteQueue& GetQueue(SiteIndex site) {
    return sites_.try_emplace(site, SiteQueue{{ledger, shared_.actions.withdrawn_units}}).first->second;
  }

  bool IsInFinalPhase(SiteIndex site) const {
    return forecast_.EstimateRemainingSeconds().value_or(HUGE_VAL) <
           kFinalPhaseFactor * EstimateTransferSeconds(site);
  }

  // Whether the site is expected to get no further member.
  bool HasFinished(const SiteQueue& queue) const {
    return ledger.outstanding_count() == 0 || queue.has_finished;
  }

  uint64_t AddFold(FoldPlan plan) {
    const uint64_t unit_id = shared_.next_unit_id++;
    plan.summary_key = ledger.summary().key;
    if (plan.kind == FoldPlan::Kind::kStatistics || plan.kind == FoldPlan::Kind::kGroupMaximum)
      ledger.StartFold(unit_id, plan);
    const SiteIndex site = plan.site;
    if (plan.kind == FoldPlan::Kind::kStatistics) shared_.sites[site].partial_size += EstimatePartialSize();
    shared_.actions.additions.push_back({std::move(plan), site});
    return unit_id;
  }

  // Without a partial whose transfer would make room, a fold tries anyway.
  bool HasRoom(SiteIndex site) const {
    const SharedState::Site& store = shared_.sites[site];
    if (store.used_size >= store.store_size) return store.partial_size == 0;
    return store.partial_size == 0 ||
           store.used_size + store.maximum_size + store.partial_size + EstimatePartialSize() <=
               store.store_size;
  }

  // A fold that finds no room would keep the partials that it merges from being sent.
  void ReleaseOverfullInputs() {
    RangeSet units;
    for (const auto& [unit_id, plan] : ledger.running_folds()) {
      SharedState::Site& store = shared_.sites[plan.site];
      if (store.used_size < store.store_size) continue;
      store.has_blocked_fold = true;
      for (const uint64_t partial_id : plan.input_unit_ids) {
        if (ledger.partials().at(partial_id).kind == FoldPlan::Kind::kStatistics) units.Insert(unit_id);
      }
    }
    units.ForEach([&](uint64_t unit_id) { ledger.DiscardUnit(unit_id); });
  }

  // A partial may grow with each input, and the store's reserve covers only kAssumedPartialSizeRatio of them.
  uint64_t CountFittingInputs(SiteIndex site) const {
    const SharedState::Site& store = shared_.sites[site];
    // The new partial also repeats those that it merges.
    const uint64_t used_size = store.used_size + store.maximum_size + 2 * store.partial_size;
    const uint64_t input_size =
        partial_size_ == 0
            ? member_size_
            : std::min(member_size_, partial_size_ / std::max<uint64_t>(partial_member_count_, 1));
    return std::max((store.store_size - std::min(store.store_size, used_size)) / (input_size + 1),
                    kAssumedPartialSizeRatio);
  }

  // Whether more fields wait for a fold than are still to come, and more than a batch. Otherwise the last
  // members of all open groups would leave them to be folded after the study's end.
  bool HasLateBacklog(SiteIndex site) const {
    return ledger.waiting_count() > ledger.outstanding_count() &&
           ledger.waiting_count() * member_size_ > GetBatchSize(site);
  }

  bool IsUrgent(SiteIndex site) const {
    return shared_.is_idle || shared_.sites[site].is_nearly_full || HasLateBacklog(site);
  }

  uint64_t GetBatchSize(SiteIndex site) const {
    return std::min(std::max(shared_.limits.batch_size, kAmortizingMemberCount * member_size_),
                    shared_.sites[site].store_size / kStoreBatchDivisor);
  }

  // Divides the group's waiting fields and available maxima by site, in batches of bounded length.
  std::multimap<SiteIndex, FoldBatch> DivideGroup(const OpenGroup& group) {
    std::multimap<SiteIndex, FoldBatch> batches;
    const auto find_batch = [&](SiteIndex site, uint64_t size) -> FoldBatch& {
      auto [begin, end] = batches.equal_range(site);
      const bool is_full = begin == end || std::prev(end)->second.CountInputs() >=
                                               std::max<uint64_t>(shared_.limits.batch_member_count, 2);
      FoldBatch& batch = (is_full ? batches.emplace(site, FoldBatch()) : std::prev(end))->second;
      batch.size += size;
      return batch;
    };
    group.waiting_members.ForEach([&](uint64_t member_index) {
      const SummaryMember& member = ledger.GetMember(member_index);
      find_batch(member.site, member.size).members.Insert(member_index);
    });
    for (const uint64_t partial_id : group.maximum_unit_ids) {
      const PartialEntry& partial = ledger.partials().at(partial_id);
      if (partial.IsAvailable())
        find_batch(partial.site, partial.size).maximum_unit_ids.push_back(partial_id);
    }
    return batches;
  }

  // A complete group is folded at the site that has most of it. Each other site sends one maximum.
  void PlanGroup(uint64_t group_index) {
    for (auto& [site, queue] : sites_) TakeReadyGroup(queue, group_index);
    ledger.ReopenGroup(group_index);
    const auto entry = ledger.open_groups().find(group_index);
    if (entry == ledger.open_groups().end()) return;
    const OpenGroup& group = entry->second;
    const std::multimap<SiteIndex, FoldBatch> batches = DivideGroup(group);
    if (batches.empty()) return;
    const bool is_complete = ledger.CountOutstanding(group_index) == 0 && group.folding_count == 0 &&
                             std::ranges::all_of(group.maximum_unit_ids, [&](uint64_t partial_id) {
                               return ledger.partials().at(partial_id).IsAvailable();
                             });
    const auto& largest =
        *std::ranges::max_element(batches, {}, [](const auto& batch) { return batch.second.size; });
    FoldBatch inputs;
    bool is_ready = is_complete;
    for (const auto& [site, batch] : batches) {
      const bool is_reduced = is_complete ? &batch != &largest.second
                                          : IsUrgent(site) || batch.size >= GetBatchSize(site) ||
                                                batch.CountInputs() >= shared_.limits.batch_member_count;
      inputs.Append(batch);
      if (!is_reduced || batch.CountInputs() < 2) continue;
      AddFold({.kind = FoldPlan::Kind::kGroupMaximum,
               .site = site,
               .members = batch.members,
               .input_unit_ids = batch.maximum_unit_ids});
      is_ready = false;
    }
    if (!is_ready) return;
    SiteQueue& queue = GetQueue(largest.first);
    queue.has_finished = false;
    if (queue.ready_groups.empty()) queue.first_ready_time = shared_.now;
    queue.size += inputs.size;
    queue.input_count += inputs.CountInputs();
    queue.ready_groups[group_index] = std::move(inputs);
  }

  static FoldBatch TakeReadyGroup(SiteQueue& queue, uint64_t group_index) {
    auto node = queue.ready_groups.extract(group_index);
    if (!node) return {};
    queue.size -= node.mapped().size;
    queue.input_count -= node.mapped().CountInputs();
    return std::move(node.mapped());
  }

  // The site's running folds of kStatistics, and its available partials of that kind.
  std::vector<uint64_t> ListRunningFolds(SiteIndex site) const {
    std::vector<uint64_t> unit_ids;
    for (const auto& [unit_id, plan] : ledger.running_folds()) {
      if (plan.site == site && plan.kind == FoldPlan::Kind::kStatistics) unit_ids.push_back(unit_id);
    }
    return unit_ids;
  }
  std::vector<uint64_t> ListAvailablePartials(SiteIndex site) const {
    std::vector<uint64_t> partial_ids;
    for (const auto& [partial_id, partial] : ledger.partials()) {
      if (partial.site == site && partial.kind == FoldPlan::Kind::kStatistics && partial.IsAvailable())
        partial_ids.push_back(partial_id);
    }
    return partial_ids;
  }

  void PlanStatistics(SiteIndex site, SiteQueue& queue) {
    if (queue.ready_groups.empty()) return;
    const FoldLimits& limits = shared_.limits;
    const uint64_t running_limit = std::clamp<uint64_t>(
        shared_.sites[site].store_size / kStorePartialDivisor / (EstimatePartialSize() + 1), 1,
        kMaxRunningFoldCount);
    for (size_t count = ListRunningFolds(site).size(); count < running_limit && !queue.ready_groups.empty();
         ++count) {
      const bool is_full = queue.size >= GetBatchSize(site) || queue.input_count >= limits.batch_member_count;
      const bool is_due = IsUrgent(site) || shared_.now >= queue.first_ready_time + limits.batch_delay;
      if (!is_full && !(is_due && count == 0) && !HasFinished(queue)) return;
      if (!HasRoom(site)) {
        shared_.sites[site].has_blocked_fold = true;
        return;
      }
      FoldBatch batch;
      const uint64_t max_input_count = std::min(limits.batch_member_count, CountFittingInputs(site));
      do {
        batch.Append(TakeReadyGroup(queue, queue.ready_groups.begin()->first));
      } while (!queue.ready_groups.empty() && batch.CountInputs() < max_input_count &&
               batch.size / kMaxBatchFactor < GetBatchSize(site));
      FoldPlan plan{.site = site, .members = std::move(batch.members)};
      for (const uint64_t partial_id : ListAvailablePartials(site)) {
        if (!queue.collected_units.contains(partial_id) &&
            plan.input_unit_ids.size() < kMaxMergedPartialCount)
          plan.input_unit_ids.push_back(partial_id);
      }
      std::ranges::copy(batch.maximum_unit_ids, std::back_inserter(plan.input_unit_ids));
      if (HasFinished(queue)) queue.floor.ApplyToPlan(plan);
      AddFold(std::move(plan));
      queue.first_ready_time = shared_.now;
    }
  }

  // A partial at the master has as many members as all before it, up to its share of the expected total.
  uint64_t GetTransferMemberCount() const {
    const SummaryProgress& progress = ledger.progress();
    const uint64_t member_count = ledger.summary().member_count,
                   decided_count = member_count - ledger.pending_count();
    const auto expected_count = static_cast<uint64_t>(
        static_cast<double>(member_count) * static_cast<double>(progress.committed_count) /
        static_cast<double>(std::max<uint64_t>(decided_count, 1)));
    return std::max<uint64_t>(
        std::min(expected_count / shared_.limits.partial_count, progress.at_master_count), 1);
  }

  bool IsTransferDue(SiteIndex site, SiteQueue& queue) {
    uint64_t member_count = 0;
    for (const auto& [partial_id, partial] : ledger.partials()) {
      if (partial.site == site && partial.kind == FoldPlan::Kind::kStatistics &&
          partial.chunk_unit_ids.empty())
        member_count += partial.members.size();
    }
    if (member_count == 0) return false;
    if (!queue.transfer_time) queue.transfer_time = shared_.now;
    if (shared_.sites[site].had_blocked_fold && !queue.transferred_partial_id) return true;
    // The last one waits for the site's last fold.
    if (HasFinished(queue) || shared_.is_idle) {
      return queue.ready_groups.empty() && std::ranges::all_of(ledger.running_folds(), [](const auto& entry) {
               return entry.second.kind == FoldPlan::Kind::kStatistics;
             });
    }
    if (queue.transferred_partial_id || shared_.now < shared_.sites[site].next_transfer_time ||
        IsInFinalPhase(site))
      return false;
    return member_count >= GetTransferMemberCount() &&
           (member_count * member_size_ >= 2 * partial_size_ ||
            shared_.now >= *queue.transfer_time + kMaxTransferDelay);
  }

  void MeasureEndedTransfer(SiteIndex site, SiteQueue& queue) {
    if (!queue.transferred_partial_id || ledger.HasUnit(*queue.transferred_partial_id)) return;
    // A transfer that was given up, as during an outage, says nothing about the link.
    const auto partial = ledger.partials().find(*std::exchange(queue.transferred_partial_id, std::nullopt));
    if (partial == ledger.partials().end()) return;
    const Duration duration = shared_.now - queue.transfer_time.value_or(shared_.now);
    shared_.sites[site].next_transfer_time = shared_.now + kTransferPauseFactor * duration;
    shared_.sites[site].transfer_seconds_per_byte =
        ToSeconds(duration) / static_cast<double>(partial->second.size + 1);
  }

  bool HasFastLink(SiteIndex site) const {
    return shared_.sites[site].transfer_seconds_per_byte > 0 &&
           EstimateTransferSeconds(site) < ToSeconds(shared_.limits.min_floor_transfer_time);
  }

  bool NeedsFloor(SiteIndex site, const SiteQueue& queue) const {
    return ledger.summary().uses_floors && !HasFinished(queue) && !shared_.sites[site].had_blocked_fold &&
           HasRoom(site) && !HasFastLink(site);
  }

  void StartTransfer(SiteIndex site, SiteQueue& queue, uint64_t partial_id) {
    const uint64_t first_unit_id = shared_.next_unit_id;
    const uint64_t chunk_count = ledger.partials().at(partial_id).size / shared_.limits.chunk_size + 1;
    for (uint64_t index = 0; index < chunk_count; ++index) {
      AddFold({.kind = FoldPlan::Kind::kTransfer,
               .site = site,
               .input_unit_ids = {partial_id},
               .chunk_index = index,
               .chunk_count = chunk_count});
    }
    ledger.StartTransfer(partial_id, RangeSet(first_unit_id, shared_.next_unit_id));
    queue.collected_units.erase(partial_id);
    queue.transferred_partial_id = partial_id;
    queue.transfer_time = shared_.now;
  }

  void PlanTransfer(SiteIndex site, SiteQueue& queue) {
    MeasureEndedTransfer(site, queue);
    if (queue.floor.is_extending()) return;
    if (const std::optional<uint64_t> partial_id = std::exchange(queue.floored_partial_id, std::nullopt);
        partial_id && ledger.partials().contains(*partial_id) &&
        ledger.partials().at(*partial_id).IsAvailable())
      StartTransfer(site, queue, *partial_id);
    const std::vector<uint64_t> running_ids = ListRunningFolds(site),
                                available_ids = ListAvailablePartials(site);
    std::set<uint64_t>& collected = queue.collected_units;
    std::erase_if(collected, [&](uint64_t unit_id) {
      return !std::ranges::binary_search(running_ids, unit_id) &&
             !std::ranges::binary_search(available_ids, unit_id);
    });
    if ((collected.empty() || HasFinished(queue)) && IsTransferDue(site, queue)) {
      collected.insert(running_ids.begin(), running_ids.end());
      collected.insert(available_ids.begin(), available_ids.end());
    }
    if (collected.empty() ||
        std::ranges::any_of(running_ids, [&](uint64_t unit_id) { return collected.contains(unit_id); }))
      return;
    const uint64_t partial_id = *collected.begin();
    const bool has_basis = !ledger.partials().at(partial_id).basis_units.empty();
    FoldPlan plan{.site = site};
    const bool applies_floor = HasFinished(queue) && queue.floor.ApplyToPlan(plan);
    if ((collected.size() > 1 || (applies_floor && !has_basis)) && HasRoom(site)) {
      while (!collected.empty() && plan.input_unit_ids.size() < kMaxMergedPartialCount)
        plan.input_unit_ids.push_back(collected.extract(collected.begin()).value());
      collected.insert(AddFold(std::move(plan)));
      return;
    }
    if (has_basis || !NeedsFloor(site, queue)) return StartTransfer(site, queue, partial_id);
    plan = {.kind = FoldPlan::Kind::kFloor, .site = site};
    queue.floor.StartExtension(shared_.next_unit_id, partial_id, plan);
    queue.floored_partial_id = partial_id;
    AddFold(std::move(plan));
  }

  SharedState& shared_;
  std::map<SiteIndex, SiteQueue> sites_;
  uint64_t member_size_ = 0, partial_size_ = 0, partial_member_count_ = 0;  // The greatest so far.
  CompletionForecast forecast_;                                             // Of the outstanding members.
  TimePoint next_scan_time_;
};

FoldPlanner::FoldPlanner(std::vector<FoldedSummary> summaries, const std::vector<LoggedFold>& folds,
                         FoldLimits limits)
    : shared_(std::make_unique<SharedState>(SharedState{limits})) {
  std::map<uint64_t, std::map<uint64_t, const LoggedFold*>> folds_by_key;
  for (const LoggedFold& fold : folds) folds_by_key[fold.plan.summary_key][fold.unit_id] = &fold;
  for (FoldedSummary& summary : summaries) {
    const auto node = folds_by_key.extract(summary.key);
    summaries_.push_back(std::make_unique<SummaryPlanner>(std::move(summary), *shared_));
    if (node) summaries_.back()->ledger.RestoreFolds(node.mapped());
  }
  for (const LoggedFold& fold : folds) {
    if (!fold.is_withdrawn && folds_by_key.contains(fold.plan.summary_key))
      shared_->actions.withdrawn_units.Insert(fold.unit_id);
  }
}

FoldPlanner::~FoldPlanner() = default;

void FoldPlanner::SetMember(size_t summary_index, uint64_t member_index, const SummaryMember& member) {
  summaries_[summary_index]->SetMember(member_index, member);
}

void FoldPlanner::HandleResult(uint64_t unit_id, const FoldOutcome& outcome) {
  if (!outcome.refusal.empty()) return HandleFailure(unit_id, outcome.refusal);
  for (const auto& summary : summaries_) summary->HandleResult(unit_id, outcome);
}

void FoldPlanner::HandleFailure(uint64_t unit_id, const std::string& message) {
  for (const auto& summary : summaries_) {
    // The failure is void if the fold's members have changed since.
    summary->ledger.VerifyPartials();
    summary->ledger.VerifyRunningFolds();
    if (summary->ledger.HasUnit(unit_id) && summary->refusal.empty()) summary->refusal = message;
  }
  HandleLoss(unit_id);
}

void FoldPlanner::HandleLoss(uint64_t unit_id) {
  for (const auto& summary : summaries_) summary->HandleLoss(unit_id);
}

void FoldPlanner::HandleSiteLoss(SiteIndex site) {
  RangeSet units;
  for (const auto& summary : summaries_) {
    summary->DiscardFloor(site);
    for (const auto& [partial_id, partial] : summary->ledger.partials()) {
      if (partial.site == site) units.Insert(partial_id);
    }
    for (const auto& [unit_id, plan] : summary->ledger.running_folds()) {
      if (plan.site == site) units.Insert(unit_id);
    }
  }
  units.ForEach([&](uint64_t unit_id) { HandleLoss(unit_id); });
}

void FoldPlanner::SetStore(SiteIndex site, uint64_t size, uint64_t used_size, bool is_nearly_full) {
  shared_->sites[site].used_size = used_size;
  shared_->sites[site].store_size = size;
  shared_->sites[site].is_nearly_full = is_nearly_full;
}

void FoldPlanner::SetSiteIdle(SiteIndex site, bool is_idle) { shared_->sites[site].is_idle = is_idle; }

bool FoldPlanner::HasWaitingFolds() const {
  return std::ranges::any_of(summaries_, &SummaryPlanner::HasReadyGroups);
}

uint64_t FoldPlanner::EstimatePartialSize() const {
  uint64_t size = 0;
  for (const auto& summary : summaries_) size += summary->EstimatePartialSize();
  return size;
}

FoldActions FoldPlanner::PlanFolds(TimePoint now, uint64_t first_unit_id, bool is_idle) {
  std::tie(shared_->now, shared_->next_unit_id, shared_->is_idle) = std::tie(now, first_unit_id, is_idle);
  for (auto& [index, site] : shared_->sites) {
    site.partial_size = site.maximum_size = 0;
    site.had_blocked_fold = std::exchange(site.has_blocked_fold, false);
  }
  for (const auto& summary : summaries_) summary->AddStoreUse();
  for (const auto& summary : summaries_) {
    summary->Plan();
    shared_->actions.changed_members.push_back(summary->ledger.TakeChangedMembers());
  }
  return std::exchange(shared_->actions, {});
}

// The following verify first, so that they never rely on a partial whose members have changed.

const PartialLedger& FoldPlanner::GetLedger(size_t summary_index) const {
  PartialLedger& ledger = summaries_[summary_index]->ledger;
  ledger.VerifyPartials();
  return ledger;
}

MemberCoverage FoldPlanner::GetCoverage(size_t summary_index, uint64_t member_index) const {
  return GetLedger(summary_index).GetCoverage(member_index);
}

bool FoldPlanner::IsComplete(size_t summary_index) const {
  const SummaryProgress progress = GetProgress(summary_index);
  return summaries_[summary_index]->ledger.pending_count() == 0 &&
         progress.at_master_count == progress.committed_count;
}

const std::string& FoldPlanner::GetRefusal(size_t summary_index) const {
  return summaries_[summary_index]->refusal;
}

SummaryProgress FoldPlanner::GetProgress(size_t summary_index) const {
  const PartialLedger& ledger = GetLedger(summary_index);
  SummaryProgress progress = ledger.progress();
  for (const auto& [partial_id, partial] : ledger.partials()) {
    if (!partial.IsAtMaster()) continue;
    ++progress.partial_count;
    progress.transferred_size += partial.size;
  }
  return progress;
}

std::vector<std::vector<uint64_t>> FoldPlanner::ListPartialsAtMaster(size_t summary_index) const {
  const PartialLedger& ledger = GetLedger(summary_index);
  std::vector<std::vector<uint64_t>> partials;
  for (const auto& [partial_id, partial] : ledger.partials()) {
    if (ledger.IsReadable(partial_id)) partials.push_back(partial.chunk_unit_ids);
  }
  return partials;
}

RangeSet FoldPlanner::ListMembersAtMaster(size_t summary_index) const {
  const PartialLedger& ledger = GetLedger(summary_index);
  RangeSet members;
  for (const auto& [partial_id, partial] : ledger.partials()) {
    if (ledger.IsReadable(partial_id)) members.Insert(partial.members);
  }
  return members;
}

}  // namespace metacomm
