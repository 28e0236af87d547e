#include "ensemble/worker/worker_node.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.h"

namespace metacomm {
namespace {

// A worker takes about this much work at a time, and holds back results for no longer. A batch takes the
// processor time of about 10 units, so it grows to a share of the time since the worker's last long wait.
constexpr Duration kMinBatchDuration = 100ms, kMaxBatchDuration = 400ms;
constexpr int kBusyTimePerBatch = 25;
// A crash takes the open batch with it. A re-issued unit must not be repeated for each unit that crashes.
constexpr Duration kUrgentBatchDuration = 1ms;
// A longer unit is requested only when the worker is idle: the round trip inside a site is under 1% of it.
constexpr Duration kMaxPrefetchedUnitTime = 100ms;
constexpr size_t kMaxBatchUnitCount = 16384;
constexpr size_t kTargetBatchSize = size_t{256} << 10;
// The limit on retained results. With the open batch and prefetched inputs, the library stays under 8 MB.
constexpr size_t kResultBufferSize = size_t{1536} << 10;
// Spooled batches are only second copies, and fill this much for as long as a link is behind.
constexpr size_t kSpooledResultBufferSize = size_t{768} << 10;
// A result up to about this size stays in transit while the next unit runs, instead of delaying that by a
// round trip for each kResultBufferSize.
constexpr size_t kMaxLargeResultBufferSize = size_t{32} << 20;
// A worker remembers this many batches of saved units for a dispatcher whose mirror is old: 12 s or more.
constexpr size_t kMaxSavedRangeCount = 128;
// A socket takes this much at once, so it reaches the gateway even if the process exits.
constexpr size_t kSocketBufferSize = size_t{16} << 10;
// A gateway that has been restarted or paused may need this long to open its links and find their rates.
constexpr Duration kGatewayStartupTime = 5s;
// The master answers only those requests that it grants.
constexpr Duration kFenceRequestInterval = 1s;
// A blocked unit may hold a lock that others need. It waits for this long, or for as long as it has run.
constexpr Duration kMinBlockedTime = 30s;

// Returns the rank's own gateway, the spares, and then the other gateways.
std::vector<uint16_t> GetRelayOrder(const SiteDescription& site, Rank rank) {
  std::vector<uint16_t> order(site.gateways.size());
  std::iota(order.begin(), order.end(), 0);
  const auto spares = order.begin() + static_cast<ptrdiff_t>(site.GetRegularGatewayCount());
  std::rotate(order.begin(), order.begin() + rank % (spares - order.begin()), spares);
  std::rotate(order.begin() + 1, spares, order.end());
  return order;
}

}  // namespace

WorkerNode::WorkerNode(const ProcessContext& context, SharedBytes result_type, WorkerEnvironment& environment)
    : environment_(environment),
      unit_timeout_(context.job.unit_timeout),
      batch_prototype_{ComputeChecksum(result_type), context.site, context.rank, context.incarnation,
                       context.host},
      types_{{batch_prototype_.type_id, std::move(result_type)}},
      gateways_(context.job.sites.at(context.site).gateways.size()),
      relay_order_(GetRelayOrder(context.job.sites[context.site], context.rank)) {}

void WorkerNode::HandleConnected(uint16_t gateway_index) {
  HandleDisconnected(gateway_index);
  const TimePoint ready_time = has_lost_gateway_ ? environment_.GetTime() + kGatewayStartupTime : TimePoint();
  gateways_.at(gateway_index) = {.is_connected = true, .ready_time = ready_time};
}

void WorkerNode::HandleDisconnected(uint16_t gateway_index) {
  has_lost_gateway_ |= std::exchange(gateways_.at(gateway_index), {}).is_connected;
  if (relay_ == gateway_index) relay_.reset();
  SelectDispatcher();
  needs_flush_ = true;
}

void WorkerNode::SelectDispatcher() {
  std::optional<uint16_t> best;
  for (size_t index = 0; index < gateways_.size(); ++index) {
    const GatewayState& state = gateways_[index].state;
    if (state.is_dispatcher && (!best || state.term > gateways_[*best].state.term)) best = index;
  }
  const uint64_t term = best ? gateways_[*best].state.term : 0;
  if (best == dispatcher_ && term == dispatcher_term_) return;
  dispatcher_ = best;
  dispatcher_term_ = term;
  is_request_pending_ = false;
  progress_.delivered_units = {};
  progress_.is_draining = is_draining_;
  if (!dispatcher_) return;
  WorkerAttach attach{
      ensemble_.hash, undelivered_units_, {},
      saved_units_,   GetRunningTime(),   running_unit_ ? batch_prototype_.generation : ensemble_.generation};
  attach.host = environment_.DescribeHost();
  if (host_deadline_) attach.host_time = {*host_deadline_ - environment_.GetTime(), host_time_limit_};
  if (!attach.units.empty() || invitation_) attach.needs = needs_;
  for (const auto& [batch_id, entry] : outbox_.entries()) attach.delivered_units.Insert(entry.units);
  environment_.Send(*dispatcher_, attach);
}

// Workers spread over the gateways by rank, and a spare takes those of a lost gateway. A worker moves from a
// connected gateway only when it has nothing to send again.
void WorkerNode::SelectRelay() {
  if (relay_ == relay_order_.front() ||
      (relay_ && outbox_.entries().lower_bound(outbox_.next_batch_to_send()) != outbox_.entries().begin()))
    return;
  const auto best = std::ranges::find_if(relay_order_, [&](uint16_t index) {
    const Gateway& gateway = gateways_[index];
    return gateway.is_connected &&
           (!relay_ || relay_ == index || environment_.GetTime() >= gateway.ready_time);
  });
  if (best == relay_order_.end() || relay_ == *best) return;
  relay_ = *best;
  outbox_.Restart();
  // The previous gateway may not return, so its spool no longer counts.
  spooled_batches_ = {};
}

void WorkerNode::HandleMessage(uint16_t gateway_index, Message message) {
  needs_flush_ = true;
  std::visit(
      Overloaded{
          [&](const GatewayState& state) {
            gateways_.at(gateway_index).state = state;
            is_finished_ = is_finished_ || state.is_finished;
            is_aborted_ = is_aborted_ || (state.is_finished && state.is_aborted);
            SelectDispatcher();
          },
          [&](EnsembleDescription& ensemble) {
            if (dispatcher_ != gateway_index) return;
            ReturnQueuedUnits();
            ensemble_ = std::move(ensemble);
            if (running_unit_ &&
                !ensemble_.SelectDiscardedUnits(RangeSet::Of(*running_unit_), batch_prototype_.generation)
                     .empty())
              stop_tick_count_ = stop_tick_count_.value_or(0);
          },
          [&](Assignment& assignment) {
            if (dispatcher_ != gateway_index) return;
            is_request_pending_ = false;
            // Its next units may be of any length.
            if (std::exchange(needs_, assignment.needs) != assignment.needs) unit_seconds_ = 0;
            site_presumes_side_effects_ = assignment.presumes_side_effects;
            launch_epoch_ = std::max(launch_epoch_, assignment.launch_epoch);
            // The site had run out of units, as between rounds, which long batches would share
            // unevenly.
            if (was_assignment_short_ && queued_count_ == 0 && !running_unit_) end_time_ = {};
            const size_t earlier_count = queued_count_;
            must_report_ = must_report_ || assignment.is_urgent;
            if (assignment.earlier_attempt_count > 0 && !assignment.inputs.empty()) {
              retried_unit_ = assignment.inputs.front().first_unit;
              earlier_attempt_count_ = assignment.earlier_attempt_count;
            }
            auto position = assignment.is_urgent ? std::ranges::find(queue_, false, &QueuedBlock::is_urgent)
                                                 : queue_.end();
            for (InputBlock& block : assignment.inputs) {
              const uint64_t first_unit = block.first_unit;
              queued_count_ += block.unit_count;
              undelivered_units_.Insert(first_unit, block.GetEndUnit());
              position =
                  std::next(queue_.insert(position, {std::move(block), first_unit, assignment.is_urgent}));
            }
            was_assignment_short_ = queued_count_ - earlier_count < batch_unit_count_;
            if (!CanTakeUnits()) ReturnQueuedUnits();
          },
          [&](const WorkerStop& stop) {
            if (dispatcher_ != gateway_index) return;
            if (stop.idle_timeout > 0s) {
              if (running_unit_)
                hang_check_ = {stop.idle_timeout, environment_.MeasureProcessorTime(),
                               environment_.GetTime()};
              return;
            }
            is_released_ = is_released_ || stop.releases_host;
            // The report of a drain repeats the FenceRequest, which the dispatcher answers with a WorkerStop.
            if (is_draining_ && stop_tick_count_) return;
            BeginDrain();
            stop_tick_count_ = 0;
          },
          [&](const FenceGrant& grant) {
            if (fence_wait_ && fence_wait_->execution_id == grant.execution_id)
              fence_wait_->granted_epoch = std::max(fence_wait_->granted_epoch, grant.epoch);
          },
          [&](NodeInvitation& invitation) {
            if (dispatcher_ != gateway_index) return;
            is_request_pending_ = false;
            if (running_unit_ || checked_unit_ || invitation_ || is_draining_) return;
            needs_ = invitation.needs;
            invitation_ = std::move(invitation);
            SetBusy(true);
          },
          [&](const ProgressRequest&) { must_report_ = true; },
          [&](const CreditGrant& grant) {
            if (relay_ == gateway_index) outbox_.AddCredit(grant.size);
          },
          [&](const BatchAcknowledgement& acknowledgement) { HandleAcknowledgement(acknowledgement); },
          [&](const auto&) { ThrowUnexpectedMessage(message, "a gateway"); },
      },
      message);
}

void WorkerNode::HandleAcknowledgement(const BatchAcknowledgement& acknowledgement) {
  input_reporter_.HandleSavedBatches(
      acknowledgement.finished_batches.Subtract(acknowledgement.incomplete_batches));
  if (outbox_.entries().empty()) return;
  const RangeSet retained(outbox_.entries().begin()->first, outbox_.entries().rbegin()->first + 1);
  spooled_batches_.Insert(acknowledgement.spooled_batches.Intersect(retained));
  spooled_batches_.Erase(acknowledgement.finished_batches);
  acknowledgement.finished_batches.Intersect(retained).ForEach([&](uint64_t batch_id) {
    const std::optional<ResultOutbox::Entry> entry = outbox_.Remove(batch_id);
    if (entry && !acknowledgement.incomplete_batches.Contains(batch_id)) saved_units_.Insert(entry->units);
  });
  while (saved_units_.ranges().size() > kMaxSavedRangeCount)
    saved_units_.Erase(0, saved_units_.ranges().begin()->second);
  ReleaseSpooledBatches();
}

bool WorkerNode::HasFilledBuffer(size_t min_size) const {
  return outbox_.total_size() >=
         std::clamp(result_size_ + result_size_ / 8, min_size, kMaxLargeResultBufferSize);
}

bool WorkerNode::IsBufferFull() const { return HasFilledBuffer(kResultBufferSize); }

void WorkerNode::ReleaseSpooledBatches() {
  while (!spooled_batches_.empty() && (is_draining_ || HasFilledBuffer(kSpooledResultBufferSize))) {
    outbox_.Remove(spooled_batches_.TakeFirst(1).front());
  }
}

[[gnu::hot]] bool WorkerNode::CanStartUnit() const {
  return queued_count_ > 0 && !running_unit_ && !large_result_ && !IsBufferFull();
}

[[gnu::hot]] std::optional<WorkerNode::Unit> WorkerNode::StartUnit(TimePoint now) {
  if (!CanStartUnit()) return std::nullopt;
  if (batch_prototype_.generation != ensemble_.generation) {
    CloseBatch();
    batch_prototype_.generation = ensemble_.generation;
  }
  QueuedBlock& front = queue_.front();
  const uint64_t unit_id = front.next_unit;
  is_running_urgent_unit_ = front.is_urgent;
  const ByteView input = front.block.GetInput(unit_id);
  if (running_payload_.data() != front.block.payload.data()) running_payload_ = front.block.payload;
  if (++front.next_unit == front.block.GetEndUnit()) queue_.pop_front();
  --queued_count_;
  running_unit_ = unit_id;
  start_time_ = now;
  if (now - end_time_ > kMinBatchDuration) busy_since_ = now;
  input_size_ = input.size();
  if (GetRequestCount() > 0) needs_flush_ = true;
  return Unit{unit_id, {input.data(), input.size()}};
}

uint64_t WorkerNode::EndExecution() {
  is_stalled_ = false;
  running_time_ = wait_time_ = resumed_time_ = {};
  restart_count_ = 0;
  hang_check_.reset();
  fence_wait_.reset();
  delayed_return_.reset();
  are_timeouts_stopped_ = false;
  stop_tick_count_.reset();
  return *std::exchange(running_unit_, std::nullopt);
}

[[gnu::hot]] void WorkerNode::FinishUnit(Bytes& result, TimePoint now, uint64_t peak_memory_size) {
  if (!running_unit_) return;
  if (delayed_return_) return SendDelayedReturn();
  ++progress_.executed_count;
  end_time_ = now;
  const uint32_t earlier_count = running_unit_ == retried_unit_ ? earlier_attempt_count_ : 0;
  const ResultCost cost{resumed_time_ + (now - start_time_), peak_memory_size,
                        1 + std::max(earlier_count, restart_count_), restart_count_};
  progress_.execution_time += cost.duration;
  const uint64_t unit_id = progress_.latest_unit = EndExecution();
  const double seconds = std::max(ToSeconds(now - start_time_), 1e-8);
  const double weight = 1.0 / std::max<uint32_t>(batch_unit_count_, 4);
  unit_seconds_ = unit_seconds_ == 0 ? seconds : unit_seconds_ + weight * (seconds - unit_seconds_);
  result_size_ = result.size();
  if (!open_sizes_.empty() &&
      (unit_id < open_range_end_ || open_payload_.size() + result.size() > kMaxBatchPayloadSize ||
       !open_cost_.CanAdd(cost))) {
    CloseBatch();
  }
  open_cost_.AddCost(cost);
  input_reporter_.AcceptAttempt();
  if (result.size() > kMaxBatchPayloadSize) {
    large_result_ = LargeResult{
        unit_id, {++execution_count_, 0, result.size()}, std::move(result), open_cost_.TakeCost()};
    needs_flush_ = true;
    return;
  }
  if (open_sizes_.empty()) open_time_ = start_time_;
  if (unit_id != open_range_end_)
    open_units_.Insert(std::exchange(open_range_begin_, unit_id), open_range_end_);
  open_range_end_ = unit_id + 1;
  open_sizes_.push_back(result.size());
  open_payload_.insert(open_payload_.end(), result.begin(), result.end());
  if (queued_count_ == 0 || open_payload_.size() >= kTargetBatchSize ||
      open_sizes_.size() >= batch_unit_count_ ||
      now - open_time_ >= (is_running_urgent_unit_ ? kUrgentBatchDuration : 2 * GetBatchDuration())) {
    CloseBatch();
  }
}

void WorkerNode::FailUnit(ReturnReason reason, const std::string& message, uint64_t memory_size) {
  if (!running_unit_) return;
  const uint64_t unit_id = EndExecution();
  CloseBatch();
  undelivered_units_.Erase(unit_id);
  needs_flush_ = true;
  if (dispatcher_) {
    // The dispatcher must learn of successes and failures in their order.
    if (progress_.executed_count > 0 || !progress_.checkpoints.empty()) SendProgress();
    environment_.Send(*dispatcher_, UnitReturn{RangeSet::Of(unit_id), reason, message,
                                               batch_prototype_.generation, memory_size});
  }
  if (reason == ReturnReason::kRefusal) return;
  // If this worker is broken, it must not fail a whole batch.
  batch_unit_count_ = 1;
  ReturnQueuedUnits();
}

void WorkerNode::AbandonUnit(ReturnReason reason, const std::string& message, uint64_t memory_size) {
  CloseBatch();
  if (!running_unit_ || !PresumesSideEffects()) {
    FailUnit(reason, message, memory_size);
  } else {
    if (!delayed_return_)
      delayed_return_ = {.reason = reason, .message = message, .memory_size = memory_size};
    if (outbox_.entries().empty()) SendDelayedReturn();
  }
  BeginDrain();
}

void WorkerNode::SendDelayedReturn() {
  const std::optional<UnitReturn> unit_return = std::exchange(delayed_return_, std::nullopt);
  if (!unit_return) return;
  environment_.EndUnitProcesses();
  FailUnit(unit_return->reason, unit_return->message, unit_return->memory_size);
}

void WorkerNode::SetResultType(const Type& type) {
  if (type.id() == batch_prototype_.type_id) return;
  METACOMM_CHECK(!large_result_);
  CloseBatch();
  batch_prototype_.type_id = type.id();
  types_.try_emplace(type.id(), SerializeType(type));
}

void WorkerNode::CloseBatch() {
  if (open_sizes_.empty()) return;
  open_units_.Insert(std::exchange(open_range_begin_, open_range_end_), open_range_end_);
  ResultBatch batch = batch_prototype_;
  batch.units = std::move(open_units_);
  if (std::ranges::adjacent_find(open_sizes_, std::not_equal_to()) != open_sizes_.end())
    batch.result_sizes = open_sizes_;
  batch.payload = SharedBytes(nullptr, open_payload_);
  batch.cost = open_cost_.TakeCost();
  InsertBatch(batch);
  open_units_ = {};
  open_sizes_.clear();
  open_payload_.clear();
}

void WorkerNode::InsertBatch(ResultBatch& batch) {
  batch.observation = input_reporter_.TakeObservation(batch.generation);
  input_reporter_.SetBatchId(outbox_.Insert(ResultOutbox::MakeEntry(EncodeResultBatch(batch), batch)));
  ReleaseSpooledBatches();
  needs_flush_ = true;
}

void WorkerNode::CutFragments() {
  while (large_result_ && !IsBufferFull()) {
    Fragment& fragment = large_result_->next_fragment;
    ResultBatch batch = batch_prototype_;
    batch.units = RangeSet::Of(large_result_->unit_id);
    batch.fragment = fragment;
    batch.cost = large_result_->cost;
    batch.payload = large_result_->bytes.Slice(
        fragment.offset, std::min<uint64_t>(kMaxBatchPayloadSize, fragment.result_size - fragment.offset));
    fragment.offset += batch.payload.size();
    if (fragment.offset == fragment.result_size) large_result_.reset();
    InsertBatch(batch);
  }
}

void WorkerNode::ReturnQueuedUnits() {
  RangeSet units;
  for (const QueuedBlock& queued : queue_) units.Insert(queued.next_unit, queued.block.GetEndUnit());
  queue_.clear();
  queued_count_ = 0;
  undelivered_units_.Erase(units);
  if (dispatcher_ && !units.empty())
    environment_.Send(*dispatcher_,
                      UnitReturn{.units = std::move(units), .generation = ensemble_.generation});
}

void WorkerNode::BeginDrain() {
  is_draining_ = progress_.is_draining = needs_flush_ = true;
  ReturnQueuedUnits();
  CloseBatch();
  ReleaseSpooledBatches();
}

void WorkerNode::SetHostDeadline(TimePoint deadline) {
  host_deadline_ = deadline;
  host_time_limit_ = std::max(host_time_limit_, deadline - environment_.GetTime());
  must_report_ = needs_flush_ = true;
}

void WorkerNode::ReportCheckpoint(const CheckpointReport& checkpoint) {
  if (!running_unit_) return;
  if (checkpoint.kind == CheckpointReport::kLoaded) {
    resumed_time_ = checkpoint.progress;
    restart_count_ = checkpoint.restart_count;
  }
  progress_.checkpoints.emplace_back(checkpoint).unit_id = *running_unit_;
  must_report_ = needs_flush_ = true;
}

void WorkerNode::RecordSideEffects() {
  if (!std::exchange(has_side_effects_, true)) must_report_ = needs_flush_ = true;
}

void WorkerNode::RecordUnobserved() {
  if (!std::exchange(is_unobserved_, true)) must_report_ = needs_flush_ = true;
}

void WorkerNode::BeginCheck(const ContextTask& task, TimePoint now) {
  CloseBatch();
  batch_prototype_.generation = ensemble_.generation;
  checked_unit_ = task.unit_id;
  launch_epoch_ = std::max(launch_epoch_, task.launch_epoch);
  start_time_ = now;
}

void WorkerNode::SetFenceStatus(const FenceStatus& status, TimePoint now) {
  const bool had_request = fence_wait_ && fence_wait_->request;
  if (!GetFencedUnit() || !status.is_waiting) {
    fence_wait_.reset();
  } else {
    if (!fence_wait_) {
      fence_wait_ = {
          .execution_id = ComputeChecksum(Serialize(std::pair(batch_prototype_.rank, ++execution_count_)),
                                          batch_prototype_.incarnation),
          .deadline = now + std::max(kMinBlockedTime, now - start_time_)};
    }
    start_time_ += now - std::max(std::exchange(tick_time_, now), start_time_);
    if (hang_check_) hang_check_->time = now;
    RecordSideEffects();
    fence_wait_->request.reset();
    if (status.blocker_epoch >= std::max(fence_wait_->granted_epoch, 1U)) {
      fence_wait_->request = {*GetFencedUnit(),     batch_prototype_.generation, fence_wait_->execution_id,
                              status.blocker_epoch, status.blocker_site,         !running_unit_};
    }
  }
  if (fence_wait_ && fence_wait_->request) {
    if (now > fence_wait_->deadline) {
      BeginDrain();
      Flush();
      return AbandonUnit(ReturnReason::kUnstarted, "");
    }
    if (now < fence_wait_->request_time) return;
    fence_wait_->request_time = now + kFenceRequestInterval;
  } else if (!had_request) {
    return;
  }
  must_report_ = needs_flush_ = true;
}

bool WorkerNode::IsUnitHung(TimePoint now) {
  if (!hang_check_ || now < hang_check_->time + hang_check_->idle_timeout) return false;
  const HangCheck previous = *hang_check_;
  hang_check_ = {previous.idle_timeout, environment_.MeasureProcessorTime(), now};
  // The progress thread uses less than this share. The time of a process that has left the tree is lost.
  constexpr int kIdleDivisor = 200;
  return std::chrono::abs(hang_check_->processor_time - previous.processor_time) <
         previous.idle_timeout / kIdleDivisor;
}

[[gnu::hot]] bool WorkerNode::IsDrained() const {
  if (!is_draining_ || running_unit_ || large_result_ || invitation_) return false;
  return outbox_.entries().empty() ||
         (is_restarting_ && relay_ && outbox_.total_size() <= kSocketBufferSize &&
          outbox_.entries().rbegin()->first < outbox_.next_batch_to_send());
}

Duration WorkerNode::GetRunningTime() const {
  return running_time_ > 0s ? environment_.GetTime() - start_time_ : 0s;
}

Duration WorkerNode::GetMaxTickInterval() const {
  return std::clamp<Duration>(std::max(running_time_, FromSeconds(unit_seconds_)) / 2, kTickInterval, 10s);
}

[[gnu::hot]] Duration WorkerNode::GetTickInterval() const {
  if (queued_count_ > 0 || stop_tick_count_ || fence_wait_) return kTickInterval;
  return std::clamp(
      unit_timeout_.value_or(Duration::max()) - std::max<Duration>(running_time_ - wait_time_, 0s),
      kTickInterval, GetMaxTickInterval());
}

void WorkerNode::AddWaitTime(Duration time, TimePoint now) {
  if (!running_unit_ || time == 0s) return;
  // A part may be that of the previous unit.
  wait_time_ = std::min<Duration>(wait_time_ + time, now - start_time_);
  if (hang_check_) hang_check_->time += time;
}

void WorkerNode::Tick(TimePoint now) {
  if (!running_unit_) return;
  // A late tick is a suspension of the process, which does not count toward the attempt.
  constexpr Duration kMaxTickDelay = 750ms;
  const Duration delay = now - std::max(std::exchange(tick_time_, now), start_time_) - GetMaxTickInterval();
  if (delay > kMaxTickDelay) start_time_ += delay;
  running_time_ = now - start_time_;
  if (now - open_time_ >= 2 * GetBatchDuration()) CloseBatch();
  // Nothing but the end of the process can interrupt the program's code.
  if (stop_tick_count_ && ++*stop_tick_count_ > 1) {
    BeginDrain();
    return AbandonUnit(ReturnReason::kUnstarted, "");
  }
  if (!are_timeouts_stopped_ && unit_timeout_ && running_time_ - wait_time_ > *unit_timeout_) {
    return AbandonUnit(ReturnReason::kFailure,
                       fmt::format("the attempt exceeded unit_timeout ({:g} s)", ToSeconds(*unit_timeout_)));
  }
  if (!are_timeouts_stopped_ && IsUnitHung(now))
    return AbandonUnit(ReturnReason::kInterruption, "the attempt was late and used no processor time");
  // Prefetched units must not wait behind an unusually long one.
  if (running_time_ > std::max<Duration>(kMinBatchDuration, FromSeconds(3 * unit_seconds_))) {
    is_stalled_ = true;
    ReturnQueuedUnits();
  }
}

[[gnu::hot]] Duration WorkerNode::GetBatchDuration() const {
  return std::clamp((start_time_ - busy_since_) / kBusyTimePerBatch, kMinBatchDuration, kMaxBatchDuration);
}

// Returns how many units to request now.
[[gnu::hot]] uint32_t WorkerNode::GetRequestCount() const {
  if (is_request_pending_ || !CanTakeUnits() || queued_count_ > batch_unit_count_ / 2) return 0;
  if (large_result_ || IsBufferFull()) return 0;
  if (unit_seconds_ == 0 || unit_seconds_ > ToSeconds(kMaxPrefetchedUnitTime) ||
      (needs_ && needs_->node_count > 1)) {
    return running_unit_ || queued_count_ > 0 ? 0 : 1;
  }
  const size_t size_limit = 2 * kTargetBatchSize / std::max<size_t>({input_size_, result_size_, 1});
  const auto time_limit = static_cast<size_t>(ToSeconds(GetBatchDuration()) / unit_seconds_);
  return std::max<size_t>(
      1, std::min({size_limit, time_limit, size_t{4} * batch_unit_count_, kMaxBatchUnitCount}));
}

void WorkerNode::SendProgress() {
  progress_.running_time = GetRunningTime();
  progress_.has_side_effects = has_side_effects_;
  progress_.is_unobserved = is_unobserved_;
  if (fence_wait_) progress_.fence_request = fence_wait_->request;
  if (host_deadline_) progress_.host_time = {*host_deadline_ - environment_.GetTime(), host_time_limit_};
  environment_.Send(dispatcher_.value(), std::exchange(progress_, {}));
}

void WorkerNode::Flush() {
  if (!needs_flush_) return;
  if (outbox_.entries().empty() || is_finished_) SendDelayedReturn();
  CutFragments();
  SelectRelay();
  if (relay_) {
    outbox_.SendBatches(types_, [&](const Message& message, const ResultOutbox::Entry* entry) {
      if (entry != nullptr) {
        progress_.delivered_units.Insert(entry->units.Intersect(undelivered_units_));
        undelivered_units_.Erase(entry->units);
      }
      environment_.Send(*relay_, message);
      return true;
    });
  }
  progress_.requested_count = GetRequestCount();
  // While more work is queued, the next request also reports the delivered units.
  const bool has_progress = std::exchange(must_report_, false) || progress_.is_draining ||
                            (!progress_.delivered_units.empty() && queued_count_ == 0);
  if (dispatcher_ && (progress_.requested_count > 0 || has_progress)) {
    if (progress_.requested_count > 0) {
      is_request_pending_ = true;
      batch_unit_count_ = progress_.requested_count;
    }
    SendProgress();
  }
  progress_.requested_count = 0;
  needs_flush_ = false;
}

}  // namespace metacomm
