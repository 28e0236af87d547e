#include "ensemble/site/result_relay.h"

#include <algorithm>

#include "base/checksum.h"

namespace metacomm {
namespace {

// Batches in memory and credit held by workers. Together with leases, a gateway stays under 512 MB.
constexpr uint64_t kMemoryBudget = uint64_t{128} << 20;
// With this many batches in memory, the gateways of other sites get no credit, and spool theirs themselves.
constexpr size_t kMaxForwardedBatchCount = 500'000;
constexpr uint64_t kPageInCount = 4096;
// Shared among the workers in addition to what they ask for, so that most batches need no request.
constexpr uint64_t kAdvanceCreditBudget = uint64_t{48} << 20;
constexpr uint64_t kMaxAdvanceCredit = uint64_t{4} << 20;
// Covers the round trip of a credit request on a wide-area link.
constexpr uint32_t kCreditReserve = uint32_t{8} << 20;
// A gateway gets one grant per round trip, which limits its rate. While the receiver holds few batches, the
// gateways that send to it share this size instead.
constexpr uint64_t kGatewayCreditBudget = uint64_t{48} << 20;
constexpr uint64_t kReadAheadSize = uint64_t{8} << 20;
// A batch that is acknowledged sooner never reaches the disk; its sender still has a copy.
constexpr Duration kSpoolDelay = 2s;
constexpr Duration kSpoolInterval = 200ms;
// A third of what a worker retains before it stops.
constexpr uint64_t kPromptSpoolSize = uint64_t{512} << 10;
constexpr Duration kStateWriteInterval = 1s;
// A search for duplicates visits the whole backlog, and then takes about 2% of the time.
constexpr Duration kDiscardIntervalPerBatch = 20us;
// A worker needs acknowledgements only to free its buffer, and each one wakes it, so small ones are combined.
constexpr uint32_t kPromptAcknowledgementSize = uint32_t{128} << 10;
constexpr Duration kAcknowledgementInterval = 500ms;
// A packet and its acknowledgements take about 300 bytes of a link, and a small result takes 25.
constexpr Duration kMaxResultDelay = 200ms;
constexpr uint64_t kMaxDelayedSize = 16 << 10;

}  // namespace

ResultRelay::ResultRelay(const ProcessContext& context, GatewayEnvironment& environment,
                         PersistentGatewayState state, size_t indexed_batch_count)
    : site_(context.site),
      spool_size_limit_(context.job.spool_size_limit),
      indexed_batch_count_(indexed_batch_count),
      environment_(environment),
      state_(std::move(state)),
      outbox_(kCreditReserve) {}

uint64_t ResultRelay::RecoverBatch(BatchSummary summary) {
  const uint64_t batch_id = InsertBatch({}, std::move(summary), {.is_spooled = true});
  PageOutIfDue(batch_id);
  return batch_id;
}

void ResultRelay::PageOutIfDue(uint64_t batch_id) {
  const auto held = held_batches_.find(batch_id);
  if (held_batches_.size() <= indexed_batch_count_ || !held->second.is_local ||
      batch_id < std::max(outbox_.next_batch_to_send(), next_batch_to_read_))
    return;
  const ResultOutbox::Entry entry = outbox_.Remove(batch_id).value();
  // Its sender is forgotten, and so gets no later acknowledgement.
  if (BatchAcknowledgement* acknowledgement = FindAcknowledgement(held->second, entry.size)) {
    acknowledgement->finished_batches.Insert(held->second.sender_batch_id);
    acknowledgement->incomplete_batches.Insert(held->second.sender_batch_id);
  }
  held_batches_.erase(held);
  paged_.batch_ids.Insert(batch_id);
  paged_.units.Insert(entry.units);
  paged_.type_ids.insert(entry.type_id);
  paged_.size += entry.size;
  outbox_.SetSendLimit(paged_.batch_ids.front());
}

void ResultRelay::PageInIfDue() {
  if (paged_.batch_ids.empty() || paged_.is_reading) return;
  const auto next = held_batches_.lower_bound(outbox_.next_batch_to_send());
  if (next != held_batches_.end() && next->first + kPageInCount < paged_.batch_ids.front()) return;
  paged_.is_reading = true;
  environment_.ReadSpoolSummaries(RangeSet(paged_.batch_ids).TakeFirst(kPageInCount));
}

void ResultRelay::HandleSpoolSummaries(const RangeSet& batch_ids,
                                       const std::map<uint64_t, BatchSummary>& summaries) {
  RangeSet damaged_ids = batch_ids;
  for (const auto& [batch_id, summary] : summaries) {
    outbox_.Restore(batch_id, {{}, summary.size, summary.type_id, summary.units, summary.generation});
    held_batches_.emplace(
        batch_id, HeldBatch{.is_local = true, .is_spooled = true, .is_fragment = summary.is_fragment});
    paged_.units.Erase(summary.units);
    paged_.size -= summary.size;
    damaged_ids.Erase(batch_id);
  }
  batches_to_release_.Insert(damaged_ids);
  paged_.batch_ids.Erase(batch_ids);
  paged_.is_reading = false;
  outbox_.SetSendLimit(paged_.batch_ids.empty() ? UINT64_MAX : paged_.batch_ids.front());
  if (!paged_.batch_ids.empty()) return;
  // What is left belongs to damaged batches.
  backlog_update_.removed_units.Insert(paged_.units);
  backlog_size_ -= paged_.size;
  is_backlog_changed_ = true;
  paged_ = {};
}

uint64_t ResultRelay::GetFreeSize() const {
  const double limit = static_cast<double>(spool_size_limit_) * spool_usage_.compression_ratio;
  return static_cast<uint64_t>(
      std::clamp(limit - static_cast<double>(outbox_.total_size() + paged_.size), 0.0, 1e17));
}

uint64_t ResultRelay::EstimateFreeSpoolSize() const {
  return static_cast<uint64_t>(
      std::min(static_cast<double>(GetFreeSize()),
               static_cast<double>(spool_usage_.free_size) * spool_usage_.compression_ratio));
}

ResultRelay::Sender& ResultRelay::GetSender(const Peer& peer) {
  Sender& sender = senders_[peer];
  if (sender.id == 0) sender.id = next_sender_id_++;
  return sender;
}

bool ResultRelay::HandleSenderMessage(const Peer& peer, const Message& message, TimePoint now) {
  if (const auto* results = std::get_if<Results>(&message)) {
    if (!HasValidChecksum(results->tail))
      throw Error(ErrorCode::kProtocol, "a result batch fails its checksum");
    Sender& sender = GetSender(peer);
    const uint64_t used_credit = std::min<uint64_t>(sender.credit, results->tail.size());
    sender.credit -= used_credit;
    worker_credit_ -= used_credit;
    recent_size_ += results->tail.size();
    const bool is_first_delayed = delayed_size_ == 0;
    const uint64_t batch_id = InsertBatch(results->tail, BatchSummary::Of(results->tail),
                                          {peer, sender.id, results->batch_id, now});
    if (is_first_delayed) first_delayed_batch_id_ = batch_id;
  } else if (const auto* request = std::get_if<CreditRequest>(&message)) {
    // Credit that the worker could not use is replaced by the new grant.
    worker_credit_ -= std::exchange(GetSender(peer).credit, 0);
    credit_requests_.emplace_back(peer, std::min(request->size, 4 * kCreditReserve));
  } else if (const auto* type = std::get_if<TypeDefinition>(&message)) {
    const uint64_t type_id = ComputeChecksum(type->description);
    std::deque<uint64_t>& type_ids = GetSender(peer).type_ids;
    type_ids.push_back(type_id);
    if (type_ids.size() > kMaxDefinedTypeCount) type_ids.pop_front();
    if (!state_.types.contains(type_id)) {
      state_.types[type_id] = SharedBytes::Copy(type->description);
      is_state_changed_ = true;
    }
  } else if (const auto* check = std::get_if<CommitCheck>(&message)) {
    const bool is_new =
        std::exchange(GetSender(peer).commit_point, check->commit_point) != check->commit_point;
    if (receiver_ && is_new) environment_.Send(*receiver_, TrafficClass::kBulk, message);
  } else {
    return false;
  }
  return true;
}

void ResultRelay::RemoveSender(const Peer& peer) {
  if (const auto node = senders_.extract(peer)) worker_credit_ -= node.mapped().credit;
  senders_to_acknowledge_.erase(peer);
  workers_to_acknowledge_.erase(peer);
}

uint64_t ResultRelay::InsertBatch(SharedBytes encoded, BatchSummary summary, HeldBatch held) {
  ResultOutbox::Entry entry{std::move(encoded), summary.size, summary.type_id, std::move(summary.units),
                            summary.generation};
  held.is_local = summary.site == site_;
  held.is_fragment = summary.is_fragment;
  if (held.is_local) {
    backlog_update_.added_units.Insert(entry.units);
    backlog_update_.removed_units.Erase(entry.units);
    backlog_size_ += entry.size;
    delayed_size_ += entry.size;
    is_backlog_changed_ = true;
  }
  const uint64_t batch_id = outbox_.Insert(std::move(entry));
  held_batches_.emplace_hint(held_batches_.end(), batch_id, held);
  return batch_id;
}

BatchAcknowledgement* ResultRelay::FindAcknowledgement(const HeldBatch& held, uint32_t size) {
  const auto sender = senders_.find(held.sender);
  if (sender == senders_.end() || sender->second.id != held.sender_id) return nullptr;
  sender->second.acknowledged_size += size;
  const bool may_wait = std::holds_alternative<uint64_t>(held.sender) &&
                        sender->second.acknowledged_size < kPromptAcknowledgementSize;
  (may_wait ? workers_to_acknowledge_ : senders_to_acknowledge_).insert(held.sender);
  return &sender->second.acknowledgement;
}

void ResultRelay::RemoveBatch(uint64_t batch_id, bool is_complete) {
  const auto node = held_batches_.extract(batch_id);
  if (!node) return;
  const HeldBatch& held = node.mapped();
  const ResultOutbox::Entry entry = outbox_.Remove(batch_id).value();
  if (held.is_spooled || batch_id < next_batch_to_spool_) batches_to_release_.Insert(batch_id);
  if (BatchAcknowledgement* acknowledgement = FindAcknowledgement(held, entry.size)) {
    acknowledgement->finished_batches.Insert(held.sender_batch_id);
    if (!is_complete) acknowledgement->incomplete_batches.Insert(held.sender_batch_id);
  }
  if (held.is_local) {
    backlog_update_.removed_units.Insert(entry.units);
    // The master's directive also releases the units that this drops.
    if (std::exchange(backlog_update_.generation, entry.generation) != entry.generation)
      backlog_update_.saved_units = {};
    if (is_complete) backlog_update_.saved_units.Insert(entry.units);
    backlog_update_.removed_size += entry.size;
    backlog_size_ -= entry.size;
    is_backlog_changed_ = true;
  }
}

void ResultRelay::RecordFinishedUnits(const RangeSet& units, uint64_t generation) {
  if (std::exchange(finished_generation_, generation) != generation) finished_units_ = {};
  finished_units_.Insert(units);
}

// After a gateway's restart, its spool and its sibling hold the same results, and a copy's result may have
// been saved.
void ResultRelay::DiscardDuplicates(TimePoint now) {
  if (now < next_discard_time_) return;
  const RangeSet finished_units = std::exchange(finished_units_, {});
  const auto& entries = outbox_.entries();
  next_discard_time_ = now + kDiscardIntervalPerBatch * entries.size();
  auto next = finished_units.empty() ? entries.end() : entries.lower_bound(outbox_.next_batch_to_send());
  while (next != entries.end()) {
    const auto& [batch_id, entry] = *next++;
    if (entry.units.empty() || !finished_units.Contains(entry.units.front()) ||
        entry.generation > finished_generation_ || held_batches_.at(batch_id).is_fragment ||
        finished_units.Intersect(entry.units) != entry.units) {
      continue;
    }
    backlog_update_.duplicate_count += entry.units.size();
    // The path has not carried it.
    const uint64_t removed_size = backlog_update_.removed_size;
    RemoveBatch(batch_id, false);
    backlog_update_.removed_size = removed_size;
  }
}

RangeSet ResultRelay::SelectRetained(const RangeSet& batch_ids) const {
  if (held_batches_.empty()) return {};
  return batch_ids.Intersect({held_batches_.begin()->first, held_batches_.rbegin()->first + 1});
}

void ResultRelay::SetReceiver(std::optional<Peer> receiver) {
  receiver_ = receiver;
  outbox_.Restart();
  next_batch_to_read_ = 0;
  if (!receiver_) return;
  if (state_.commit_point)
    environment_.Send(*receiver_, TrafficClass::kBulk, CommitCheck{*state_.commit_point});
  for (const auto& [peer, sender] : senders_) {
    if (sender.commit_point)
      environment_.Send(*receiver_, TrafficClass::kBulk, CommitCheck{*sender.commit_point});
  }
}

void ResultRelay::SetCommitPoint(const CommitPoint& point) {
  if (std::exchange(state_.commit_point, point) != point) is_state_changed_ = true;
}

bool ResultRelay::HandleReceiverMessage(const Peer& receiver, const Message& message) {
  if (const auto* notice = std::get_if<CommitNotice>(&message)) {
    SetCommitPoint(notice->commit_point);
    return true;
  }
  if (const auto* grant = std::get_if<CreditGrant>(&message)) {
    if (receiver != receiver_) return true;
    outbox_.AddCredit(grant->size);
    outbox_.SetCreditReserve(std::max(grant->size, kCreditReserve));
    return true;
  }
  const auto* acknowledgement = std::get_if<BatchAcknowledgement>(&message);
  if (acknowledgement == nullptr) return false;
  if (receiver == receiver_ && acknowledgement->commit_point) SetCommitPoint(*acknowledgement->commit_point);
  SelectRetained(acknowledgement->finished_batches).ForEach([&](uint64_t batch_id) {
    RemoveBatch(batch_id, !acknowledgement->incomplete_batches.Contains(batch_id));
  });
  if (acknowledgement->finished_batches.empty() && std::holds_alternative<uint64_t>(receiver)) {
    // The master accepted a log that lacks acknowledged results: its point replaces those of all gateways.
    for (const auto& [peer, sender] : senders_) {
      if (sender.commit_point) senders_to_acknowledge_.insert(peer);
    }
  }
  return true;
}

void ResultRelay::SpoolBatchesBefore(TimePoint time) {
  std::vector<std::pair<uint64_t, SharedBytes>> batches;
  for (auto next = held_batches_.lower_bound(next_batch_to_spool_);
       next != held_batches_.end() && next->second.arrival_time < time; ++next) {
    if (!next->second.is_spooled)
      batches.emplace_back(next->first, outbox_.entries().at(next->first).encoded);
    next_batch_to_spool_ = next->first + 1;
  }
  // The types of spooled batches must be stored first.
  if (std::exchange(is_state_changed_, false)) environment_.WriteState(state_);
  if (!batches.empty()) environment_.WriteSpool(std::move(batches));
}

void ResultRelay::HandleSpoolWritten(const RangeSet& batch_ids) {
  batch_ids.ForEach([&](uint64_t batch_id) {
    const auto entry = held_batches_.find(batch_id);
    if (entry == held_batches_.end()) {
      if (!paged_.batch_ids.Contains(batch_id)) batches_to_release_.Insert(batch_id);
      return;
    }
    HeldBatch& held = entry->second;
    held.is_spooled = true;
    const bool is_next_to_send = batch_id >= outbox_.next_batch_to_send() && batch_id < next_batch_to_read_;
    if (!is_next_to_send) outbox_.SetEncoded(batch_id, {});
    if (!std::holds_alternative<uint64_t>(held.sender)) return;
    if (BatchAcknowledgement* acknowledgement = FindAcknowledgement(held, kPromptAcknowledgementSize)) {
      acknowledgement->spooled_batches.Insert(held.sender_batch_id);
    }
    PageOutIfDue(batch_id);
  });
}

void ResultRelay::HandleSpoolWriteFailed(const RangeSet& batch_ids, TimePoint now) {
  next_batch_to_spool_ = std::min(next_batch_to_spool_, batch_ids.front());
  spool_retry_time_ = now + kSpoolDelay;
  is_state_changed_ = true;
}

void ResultRelay::HandleSpoolRead(uint64_t batch_id, SharedBytes encoded) {
  if (!held_batches_.contains(batch_id)) return;
  if (encoded.empty()) {
    RemoveBatch(batch_id, false);
  } else {
    outbox_.SetEncoded(batch_id, std::move(encoded));
  }
}

// Keeps the next batches to send in memory.
void ResultRelay::ReadAhead() {
  const auto& entries = outbox_.entries();
  auto next = entries.lower_bound(outbox_.next_batch_to_send());
  constexpr size_t kReadAheadCount = 1024;
  if (next == entries.end() || next_batch_to_read_ > next->first + kReadAheadCount / 2) return;
  uint64_t size = 0;
  for (size_t count = 0; next != entries.end() && next->first < outbox_.send_limit() &&
                         size < kReadAheadSize && count < kReadAheadCount;
       ++next, ++count) {
    size += next->second.size;
    if (next->first < next_batch_to_read_) continue;
    if (next->second.encoded.empty()) environment_.ReadSpool(next->first);
    next_batch_to_read_ = next->first + 1;
  }
}

uint32_t ResultRelay::ChooseGatewayCredit() const {
  if (outbox_.memory_size() > kMemoryBudget / 4 || spool_size_limit_ < kMemoryBudget) return kCreditReserve;
  const auto gateway_count = static_cast<uint64_t>(std::ranges::count_if(
      senders_, [](const auto& entry) { return std::holds_alternative<GatewayId>(entry.first); }));
  return std::clamp<uint64_t>(kGatewayCreditBudget / gateway_count, kCreditReserve, 4 * kCreditReserve);
}

void ResultRelay::GrantCredit() {
  // With an empty outbox a grant is always possible, so unused credit cannot block the site.
  for (size_t count = credit_requests_.size();
       count > 0 && (outbox_.memory_size() + worker_credit_ < kMemoryBudget || outbox_.entries().empty()) &&
       GetFreeSize() > 0;
       --count) {
    auto [peer, size] = credit_requests_.front();
    credit_requests_.pop_front();
    const auto sender = senders_.find(peer);
    if (sender == senders_.end()) continue;
    if (std::holds_alternative<uint64_t>(peer)) {
      const uint64_t advance_budget = std::min(kAdvanceCreditBudget, spool_size_limit_ / 4);
      if (worker_credit_ < advance_budget)
        size += std::min(kMaxAdvanceCredit, advance_budget / (senders_.size() + 64));
      sender->second.credit += size;
      worker_credit_ += size;
    } else if (held_batches_.size() >= kMaxForwardedBatchCount) {
      credit_requests_.emplace_back(peer, size);
      continue;
    } else {
      size = ChooseGatewayCredit();
    }
    environment_.Send(peer, TrafficClass::kControl, CreditGrant{size});
    if (outbox_.memory_size() + worker_credit_ >= kMemoryBudget) break;
  }
}

bool ResultRelay::IsDelaying(TimePoint now) const {
  const GatewayId* ingress = receiver_ ? std::get_if<GatewayId>(&*receiver_) : nullptr;
  // Batches that had to wait for the path leave as soon as it has room.
  const auto next = held_batches_.lower_bound(outbox_.next_batch_to_send());
  return ingress != nullptr && ingress->site != site_ && delayed_size_ > 0 &&
         delayed_size_ < kMaxDelayedSize && next != held_batches_.end() &&
         next->first == first_delayed_batch_id_ && now - next->second.arrival_time < kMaxResultDelay;
}

void ResultRelay::SendBatches() {
  if (std::exchange(delayed_size_, 0) > 0) is_backlog_changed_ = true;
  if (!receiver_ || !environment_.CanSendBulk(*receiver_)) return;
  outbox_.SendBatches(state_.types, [&](const Message& message, const ResultOutbox::Entry*) {
    // The spool has it for another receiver, and its acknowledgement may take as long as the master is down.
    const auto* results = std::get_if<Results>(&message);
    if (results != nullptr && held_batches_.at(results->batch_id).is_spooled)
      outbox_.SetEncoded(results->batch_id, {});
    const bool is_request = std::holds_alternative<CreditRequest>(message);
    environment_.Send(*receiver_, is_request ? TrafficClass::kControl : TrafficClass::kBulk, message);
    return environment_.CanSendBulk(*receiver_);
  });
  PageInIfDue();
  ReadAhead();
}

void ResultRelay::Flush(bool may_delay, TimePoint now) {
  for (const Peer& peer : std::exchange(senders_to_acknowledge_, {})) {
    Sender& sender = senders_.at(peer);
    sender.acknowledged_size = 0;
    workers_to_acknowledge_.erase(peer);
    if (std::holds_alternative<GatewayId>(peer)) {
      sender.acknowledgement.commit_point = sender.commit_point = state_.commit_point;
    }
    environment_.Send(peer, TrafficClass::kControl, std::exchange(sender.acknowledgement, {}));
  }
  if (!may_delay || !IsDelaying(now)) SendBatches();
  GrantCredit();
}

// Keeps the types that a held batch has, or that a sender will not define again.
void ResultRelay::PruneTypes() {
  if (state_.types.size() < 2 * std::max(pruned_type_count_, kMaxDefinedTypeCount)) return;
  std::set<uint64_t> type_ids = paged_.type_ids;
  for (const auto& [batch_id, entry] : outbox_.entries()) type_ids.insert(entry.type_id);
  for (const auto& [peer, sender] : senders_) type_ids.insert(sender.type_ids.begin(), sender.type_ids.end());
  std::erase_if(state_.types, [&](const auto& type) { return !type_ids.contains(type.first); });
  pruned_type_count_ = state_.types.size();
}

void ResultRelay::Tick(TimePoint now) {
  if (now >= next_acknowledgement_time_) {
    next_acknowledgement_time_ = now + kAcknowledgementInterval;
    senders_to_acknowledge_.merge(std::exchange(workers_to_acknowledge_, {}));
  }
  // Behind a batch that has waited for kSpoolDelay, a worker would wait as long for room in its buffer.
  const bool is_stalled =
      !held_batches_.empty() && held_batches_.begin()->second.arrival_time < now - kSpoolDelay;
  if (is_stalled && recent_size_ >= kPromptSpoolSize && now >= spool_retry_time_) {
    recent_size_ = 0;
    SpoolBatchesBefore(TimePoint::max());
  }
  if (now < std::max(next_spool_time_, spool_retry_time_)) return;
  next_spool_time_ = now + kSpoolInterval;
  if (!batches_to_release_.empty()) environment_.ReleaseSpool(std::exchange(batches_to_release_, {}));
  const auto oldest = held_batches_.lower_bound(next_batch_to_spool_);
  if (now >= next_state_write_ ||
      (oldest != held_batches_.end() && oldest->second.arrival_time < now - kSpoolDelay)) {
    next_state_write_ = now + kStateWriteInterval;
    DiscardDuplicates(now);
    PruneTypes();
    SpoolBatchesBefore(now - kSpoolDelay);
  }
}

std::optional<BacklogUpdate> ResultRelay::TakeBacklogUpdate() {
  if (!std::exchange(is_backlog_changed_, false)) return std::nullopt;
  backlog_update_.backlog_size = backlog_size_ - std::min(backlog_size_, delayed_size_);
  backlog_update_.free_size = EstimateFreeSpoolSize();
  return std::exchange(backlog_update_, {});
}

BacklogUpdate ResultRelay::GetBacklogSnapshot() const {
  BacklogUpdate snapshot{.is_snapshot = true,
                         .added_units = paged_.units,
                         .backlog_size = backlog_size_,
                         .free_size = EstimateFreeSpoolSize()};
  for (const auto& [batch_id, entry] : outbox_.entries()) {
    if (held_batches_.at(batch_id).is_local) snapshot.added_units.Insert(entry.units);
  }
  return snapshot;
}

}  // namespace metacomm
