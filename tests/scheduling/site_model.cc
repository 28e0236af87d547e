#include "site_model.h"

#include <csignal>
#include <ranges>

namespace metacomm::scheduling {
namespace {

constexpr Duration kSiteDelay = 20us;
// From the start of an allocation until its workers ask for units.
constexpr double kAllocationStartSeconds = 0.4;
// Packet and frame headers, and the acknowledgement.
constexpr uint64_t kMessageOverheadSize = 100;
// WorkerNode requests no more units than have results of this size. The model's own results are empty.
constexpr uint64_t kMaxRequestedResultSize = 512 << 10;

uint64_t GetEncodedSize(const Message& message) {
  if (const auto* lease = std::get_if<Lease>(&message)) return lease->GetSize();
  const EncodedMessage encoded = EncodeMessage(message);
  return encoded.header.size() + encoded.tail.size();
}

}  // namespace

void LinkModel::Send(TrafficClass traffic_class, uint64_t size, std::function<void()> deliver) {
  size += kMessageOverheadSize;
  bulk_end_ = GetTransferEnd(site_, std::max(bulk_end_, model_.GetTime()), static_cast<double>(size));
  double end = bulk_end_;
  if (traffic_class == TrafficClass::kControl) {
    end = control_end_ =
        GetTransferEnd(site_, std::max(control_end_, model_.GetTime()), static_cast<double>(size));
    control_size_ += size;
  }
  if (end < 4e9) model_.events.ScheduleAt(model_.ToTimePoint(end + site_.delay), std::move(deliver));
}

void LinkModel::SendReport(uint64_t size, std::function<void()> deliver) {
  if (site_.report_jitter == 0) return Send(TrafficClass::kControl, size, std::move(deliver));
  const double fraction = static_cast<double>(random_()) / std::minstd_rand::max();
  report_end_ = std::max(report_end_ + 1e-6, model_.GetTime() + fraction * site_.report_jitter);
  model_.events.ScheduleAt(model_.ToTimePoint(report_end_), [this, size, deliver = std::move(deliver)] {
    Send(TrafficClass::kControl, size, deliver);
  });
}

class SiteModel::Worker : private WorkerEnvironment {
 public:
  Worker(SiteModel& site, uint32_t worker_index, uint32_t restart_count)
      : execution{.site = site.context_.site, .worker_index = worker_index, .restart_count = restart_count},
        connection(site.processes_.size()),
        identity{ClientRole::kWorker, execution.site,
                 site.model_.job.sites[execution.site].first_rank + worker_index, restart_count + 1,
                 "host" + std::to_string(site.GetHostIndex(worker_index))},
        site_(site),
        model_(site.model_),
        node_({.job = model_.job, .site = execution.site, .rank = identity.rank, .host = identity.host},
              SharedBytes::Copy(AsBytes("type")), *this) {
    node_.HandleConnected(0);
    Deliver(GatewayState{.is_dispatcher = true, .term = site.term_});
    if (site.shape_.allocation_seconds == kNever) return;
    Duration limit = FromSeconds(site.shape_.allocation_seconds);
    if (site.shape_.hosts_per_allocation > 0) {
      limit = site.allocations_[site.GetAllocationIndex(worker_index)].deadline - GetTime();
    } else if (site.shape_.host_size.core_count > 0) {
      TimePoint& deadline = site.host_deadlines_[site.GetHostIndex(worker_index)];
      if (deadline <= GetTime()) deadline = GetTime() + limit;
      limit = (deadline_ = deadline) - GetTime();
    }
    if (site.shape_.is_time_limit_known) node_.SetHostDeadline(GetTime() + limit);
    Post(limit, [this] {
      node_.FailUnit(ReturnReason::kPreemption, "");
      if (node_.invitation()) node_.EndInvitation();
      node_.BeginDrain();
    });
  }

  // The attempt ends on all of its nodes.
  void ReleaseResources() {
    claim_.reset();
    if (Worker* leader = std::exchange(leader_, nullptr);
        leader != nullptr && leader->is_computing && leader->attempt_count_ == leader_attempt_count_) {
      leader->Post(kSiteDelay, [leader, count = leader_attempt_count_] {
        if (leader->is_computing && leader->attempt_count_ == count) leader->EndUnit(Ending::kPreemption);
      });
    }
    for (Worker* helper : std::exchange(helpers_, {})) {
      if (helper->leader_ != this) continue;
      helper->leader_ = nullptr;
      helper->claim_.reset();
      helper->Post(kSiteDelay, [helper] { helper->node_.EndInvitation(); });
    }
  }

  void Deliver(const Message& message) {
    Post(kSiteDelay, [this, message] {
      node_.HandleMessage(0, message);
      if (std::holds_alternative<NodeInvitation>(message)) JoinAttempt(std::get<NodeInvitation>(message));
      const auto* stop = std::get_if<WorkerStop>(&message);
      if (stop != nullptr) ScheduleTicks();
      if (stop != nullptr && stop->idle_timeout > 0s)
        Post(stop->idle_timeout, [this] { node_.Tick(GetTime()); });
    });
  }

  Execution execution;
  const uint64_t connection;
  const ClientIdentity identity;
  bool is_alive = true, is_computing = false;
  size_t execution_index = 0;

 private:
  void Send(uint16_t, const Message& message) override {
    model_.events.Schedule(kSiteDelay, [this, message] { site_.HandleWorkerMessage(*this, message); });
  }

  HostDescription DescribeHost() const override {
    const ResourceAmounts& size = site_.shape_.host_size;
    const uint32_t index = execution.worker_index;
    return {.id = size.core_count > 0 ? 1 + site_.GetHostIndex(index) : 0,
            .size = size,
            .allocation_id = site_.shape_.hosts_per_allocation > 0 ? 1 + site_.GetAllocationIndex(index) : 0};
  }

  // As a ResourceLedger does. Aborts if the host is then oversubscribed.
  bool AcquireResources() {
    const ResourceAmounts& size = site_.shape_.host_size;
    if (size.core_count == 0) return true;
    std::vector<ResourceClaim> claims;
    for (const Worker* other :
         std::span(site_.workers_)
             .subspan(site_.GetHostIndex(execution.worker_index) * size.core_count, size.core_count)) {
      if (other != nullptr && other->claim_) claims.push_back(*other->claim_);
    }
    const ResourceNeeds needs = node_.needs().value_or(ResourceNeeds());
    ResourceClaim claim{needs.GetAmounts(1), 0, needs.core_count > 0};
    const std::optional<uint64_t> gpu_mask = FitClaim(claim, 0, claims, size);
    site_.host_refusal_count_ += !gpu_mask;
    if (!gpu_mask) return false;
    claim.gpu_mask = *gpu_mask;
    ResourceAmounts used = claim_.emplace(claim).amounts;
    for (const ResourceClaim& other : claims) {
      METACOMM_CHECK((other.gpu_mask & claim.gpu_mask) == 0);
      used.Add(other.amounts);
    }
    METACOMM_CHECK(size.Covers(used));
    return true;
  }

  // The token is the connection of the first worker.
  void JoinAttempt(const NodeInvitation& invitation) {
    if (!node_.invitation()) return;
    Worker& leader = *site_.processes_[std::stoul(invitation.token)];
    if (!leader.is_alive || !leader.is_computing || !AcquireResources()) return node_.EndInvitation();
    leader_ = &leader;
    leader_attempt_count_ = leader.attempt_count_;
    leader.helpers_.push_back(this);
  }

  TimePoint GetTime() const override { return model_.events.now(); }
  Duration MeasureProcessorTime() const override { return is_hung_ ? 0s : GetTime().time_since_epoch(); }

  void Post(Duration delay, std::function<void()> action) {
    model_.events.Schedule(delay, [this, action = std::move(action)] {
      if (is_alive) action();
      if (is_alive && !is_computing) StartUnit();
      if (is_alive) node_.Flush();
      if (!is_alive || !node_.IsDrained()) return;
      if (node_.is_released() && site_.shape_.hosts_per_allocation > 0)
        site_.allocations_[site_.GetAllocationIndex(execution.worker_index)].is_released = true;
      // A released host gets its next allocation at once.
      if (const auto deadline = site_.host_deadlines_.find(site_.GetHostIndex(execution.worker_index));
          node_.is_released() && deadline != site_.host_deadlines_.end() && deadline->second == deadline_)
        site_.host_deadlines_.erase(deadline);
      site_.EndWorker(execution.worker_index, ExitNotice{.is_requested = true});
    });
  }

  // Only the first ticks after a change have any effect, unless there is a timeout.
  void ScheduleTicks() {
    if (std::exchange(remaining_tick_count_, 3) == 0) Post(WorkerNode::kTickInterval, [this] { Tick(); });
  }

  void Tick() {
    node_.Tick(model_.events.now());
    if (!model_.job.unit_timeout) --remaining_tick_count_;
    if (remaining_tick_count_ > 0) Post(WorkerNode::kTickInterval, [this] { Tick(); });
  }

  void StartUnit() {
    const std::optional<WorkerNode::Unit> unit = node_.StartUnit(model_.events.now());
    if (!unit) return;
    is_computing = true;
    const uint64_t attempt_count = ++attempt_count_;
    const auto return_unit = [this, attempt_count] {
      if (is_computing && attempt_count == attempt_count_) EndUnit(Ending::kUnstarted);
    };
    if (!AcquireResources()) return Post(1s, return_unit);
    if (const uint32_t node_count = node_.needs().value_or(ResourceNeeds()).node_count; node_count > 1) {
      node_.SendInvitation({.needs = *node_.needs(), .token = std::to_string(connection)});
      Post(10 * kSiteDelay, [=, this] {
        if (helpers_.size() + 1 < node_count) Post(1s, return_unit);
      });
    }
    execution.unit_id = unit->id;
    ScheduleTicks();
    execution_index = model_.executions.size();
    const Behaviour behaviour = model_.StartExecution(execution);
    is_hung_ = behaviour.ending == Ending::kHang;
    if (model_.options.has_side_effects) node_.RecordSideEffects();
    const double progress = model_.options.checkpoint_seconds ? site_.checkpoint_seconds_[unit->id] : 0;
    if (progress > 0) node_.ReportCheckpoint({CheckpointReport::kLoaded, FromSeconds(progress)});
    if (is_hung_) return;
    if (model_.options.checkpoint_seconds) ScheduleCheckpoint(progress, *behaviour.seconds);
    Post(FromSeconds(std::max(*behaviour.seconds - progress, 0.0)), [this, behaviour, attempt_count] {
      if (!is_computing || attempt_count != attempt_count_) return;
      if (behaviour.ending == Ending::kSuccess && !model_.computed_units.Contains(execution.unit_id)) {
        model_.computed_units.Insert(execution.unit_id);
        model_.saved_seconds += *behaviour.seconds;
      }
      EndUnit(behaviour.ending);
    });
  }

  void ScheduleCheckpoint(double progress, double unit_seconds) {
    progress += *model_.options.checkpoint_seconds;
    if (progress >= unit_seconds) return;
    Post(FromSeconds(*model_.options.checkpoint_seconds), [this, progress, unit_seconds] {
      site_.checkpoint_seconds_[execution.unit_id] = progress;
      node_.ReportCheckpoint({CheckpointReport::kStored, FromSeconds(progress)});
      ScheduleCheckpoint(progress, unit_seconds);
    });
  }

  void EndUnit(Ending ending) {
    if (ending == Ending::kFreeze) return site_.EndWorker(execution.worker_index, std::nullopt);
    if (ending == Ending::kCrash || ending == Ending::kKill)
      return site_.EndWorker(execution.worker_index,
                             ExitNotice{.signal = ending == Ending::kCrash ? SIGSEGV : SIGKILL});
    is_computing = false;
    if (claim_ || site_.shape_.host_size.core_count == 0)
      model_.executions[execution_index].end_time = model_.GetTime();
    model_.executions[execution_index].has_succeeded = ending == Ending::kSuccess;
    ReleaseResources();
    if (ending == Ending::kUnstarted || ending == Ending::kPreemption)
      return node_.FailUnit(
          ending == Ending::kUnstarted ? ReturnReason::kUnstarted : ReturnReason::kPreemption, "");
    Bytes result(1);
    if (ending == Ending::kSuccess) return node_.FinishUnit(result, model_.events.now());
    node_.FailUnit(ending == Ending::kFailure   ? ReturnReason::kFailure
                   : ending == Ending::kRefusal ? ReturnReason::kRefusal
                                                : ReturnReason::kHostFault,
                   "the scripted cause\nand its details");
  }

  SiteModel& site_;
  JobModel& model_;
  WorkerNode node_;
  int remaining_tick_count_ = 0;
  bool is_hung_ = false;
  TimePoint deadline_;
  std::optional<ResourceClaim> claim_;
  uint64_t attempt_count_ = 0, leader_attempt_count_ = 0;
  Worker* leader_ = nullptr;
  std::vector<Worker*> helpers_;
};

SiteModel::SiteModel(JobModel& model, SiteIndex index)
    : model_(model),
      shape_(model.shape.sites[index]),
      context_{.job = model.job, .site = index, .incarnation = 1},
      downlink_(model, shape_),
      uplink_(model, shape_),
      alarm_(model.events, [this] { DispatchUnits(); }),
      workers_(shape_.worker_count) {
  ReplaceDispatcher({});
  for (uint32_t worker_index = 0; worker_index < shape_.worker_count; ++worker_index) {
    if (shape_.hosts_per_allocation == 0) {
      StartWorker(worker_index, 0);
      continue;
    }
    RenewAllocation(GetAllocationIndex(worker_index));
    for (const SiteShape::HostLoss& loss : shape_.host_losses) {
      if (loss.host_index != GetHostIndex(worker_index)) continue;
      model.events.ScheduleAt(model.ToTimePoint(loss.start_time), [this, worker_index] {
        if (workers_[worker_index] != nullptr) EndWorker(worker_index, std::nullopt);
      });
      model.events.ScheduleAt(model.ToTimePoint(std::min(loss.end_time, 1e8) + kRestartSeconds),
                              [this, worker_index] { StartAllocatedWorker(worker_index); });
    }
  }
  for (const SiteShape::Kill& kill : shape_.kills) {
    model.events.ScheduleAt(model.ToTimePoint(kill.time),
                            [this, kill] { EndWorker(kill.worker_index, ExitNotice{.signal = SIGKILL}); });
  }
}

SiteModel::~SiteModel() = default;

void SiteModel::ReplaceDispatcher(const std::vector<LeaseMirror>& snapshot) {
  rival_.reset();
  for (const LeaseMirror& mirror : snapshot) state_.ApplyMirror(mirror);
  const auto send_to_master = [this](const SessionId& session, const Message& message) {
    uplink_.SendReport(GetEncodedSize(message),
                       [this, session, message] { model_.HandleSiteMessage(session, message); });
  };
  dispatcher_.emplace(context_, ++term_, state_, static_cast<DispatcherEnvironment&>(*this), send_to_master,
                      model_.events.now(), model_.timings);
  for (const auto& worker : processes_) worker->Deliver(GatewayState{.is_dispatcher = true, .term = term_});
  ResetSession();
}

void SiteModel::AddRivalDispatcher() {
  rival_state_ = state_;
  rival_.emplace(
      context_, ++term_, rival_state_, static_cast<DispatcherEnvironment&>(*this),
      [](const SessionId&, const Message&) {}, model_.events.now(), model_.timings);
  for (Worker* worker : workers_) {
    if (&GetDispatcher(*worker) != &*rival_) continue;
    dispatcher_->HandleWorkerDisconnected(worker->connection, model_.events.now());
    worker->Deliver(GatewayState{.is_dispatcher = true, .term = term_});
  }
}

SiteDispatcher& SiteModel::GetDispatcher(const Worker& worker) {
  return rival_ && worker.execution.worker_index % 2 == 1 ? *rival_ : *dispatcher_;
}

void SiteModel::RestartGateway() {
  const BacklogUpdate backlog{
      .is_snapshot = true, .added_units = state_.GetHeldUnits(), .backlog_size = backlog_size_};
  state_ = {};
  state_.ApplyBacklogUpdate(0, backlog);
  for (const auto& worker : processes_) worker->Deliver(GatewayState{});
  ++context_.incarnation;
  term_ = 0;
  ReplaceDispatcher({});
  dispatcher_->SetFirstAfterRestart();
}

void SiteModel::ResetSession() {
  dispatcher_->ResetSession(true, model_.events.now());
  alarm_.RequestAt(model_.events.now() + 4 * kSiteDelay);
}

void SiteModel::StartWorker(uint32_t worker_index, uint32_t restart_count) {
  auto worker = std::make_unique<Worker>(*this, worker_index, restart_count);
  workers_[worker_index] = processes_.emplace_back(std::move(worker)).get();
}

bool SiteModel::IsHostDown(uint32_t host_index) const {
  return std::ranges::any_of(shape_.host_losses, [&](const SiteShape::HostLoss& loss) {
    return loss.host_index == host_index && loss.start_time <= model_.GetTime() &&
           model_.GetTime() < loss.end_time;
  });
}

void SiteModel::RenewAllocation(uint32_t allocation_index) {
  Allocation& allocation = allocations_[allocation_index];
  std::vector<uint32_t> worker_indices;
  const auto all_indices = std::views::iota(uint32_t{0}, shape_.worker_count);
  for (const uint32_t index : std::ranges::equal_range(
           all_indices, allocation_index, {}, [&](uint32_t other) { return GetAllocationIndex(other); })) {
    if (allocation.is_pending || IsHostDown(GetHostIndex(index)) ||
        (workers_[index] != nullptr && workers_[index]->is_alive))
      return;
    worker_indices.push_back(index);
  }
  double seconds = shape_.allocation_seconds;
  if (shape_.staggers_allocations && model_.GetTime() == 0)
    seconds *= 0.3 + 0.7 * (allocation_index + 1.0) / (GetAllocationIndex(shape_.worker_count - 1) + 1);
  allocation = {model_.ToTimePoint(std::min(model_.GetTime() + shape_.queue_seconds + seconds, 1e8)), true};
  model_.events.Schedule(FromSeconds(shape_.queue_seconds + kAllocationStartSeconds), [=, this, &allocation] {
    allocation.is_pending = false;
    for (const uint32_t index : worker_indices) StartAllocatedWorker(index);
  });
}

void SiteModel::StartAllocatedWorker(uint32_t worker_index) {
  const Allocation& allocation = allocations_[GetAllocationIndex(worker_index)];
  const Worker* previous = workers_[worker_index];
  if (allocation.is_pending || IsHostDown(GetHostIndex(worker_index)) ||
      (previous != nullptr && previous->is_alive))
    return;
  if (allocation.is_released || allocation.deadline <= model_.events.now())
    return RenewAllocation(GetAllocationIndex(worker_index));
  StartWorker(worker_index, previous != nullptr ? previous->execution.restart_count + 1 : 0);
}

void SiteModel::EndWorker(uint32_t worker_index, std::optional<ExitNotice> notice) {
  Worker& worker = *workers_[worker_index];
  if (!std::exchange(worker.is_alive, false)) return;
  if (worker.is_computing) model_.executions[worker.execution_index].end_time = model_.GetTime();
  worker.ReleaseResources();
  if (notice && !notice->is_requested && worker.is_computing) notice->running_unit = worker.execution.unit_id;
  model_.events.Schedule(notice ? 1ms : model_.job.reissue_timeout * 2 / 3, [this, &worker, notice] {
    GetDispatcher(worker).HandleWorkerDisconnected(worker.connection, model_.events.now());
    GetDispatcher(worker).HandleWorkerDeath({worker.identity.rank, worker.identity.incarnation}, notice,
                                            model_.events.now());
    DispatchUnits();
  });
  if (!notice) return;
  model_.events.Schedule(FromSeconds(kRestartSeconds), [this, &worker] {
    if (shape_.hosts_per_allocation > 0) return StartAllocatedWorker(worker.execution.worker_index);
    StartWorker(worker.execution.worker_index, worker.execution.restart_count + 1);
  });
}

void SiteModel::SendFromMaster(const SessionId& session, const Message& message) {
  const bool is_bulk =
      std::holds_alternative<Lease>(message) || std::holds_alternative<EnsembleDescription>(message);
  const uint64_t size = GetEncodedSize(message);
  downlink_.Send(is_bulk ? TrafficClass::kBulk : TrafficClass::kControl, size, [this, session, message] {
    dispatcher_->HandleMasterMessage(session, message, model_.events.now());
    DispatchUnits();
  });
}

void SiteModel::HandleWorkerMessage(Worker& worker, const Message& message) {
  if (const auto* results = std::get_if<Results>(&message)) return RelayResults(worker, *results);
  if (std::holds_alternative<CreditRequest>(message)) return worker.Deliver(CreditGrant{1 << 30});
  if (std::holds_alternative<TypeDefinition>(message)) return;
  Message limited = message;
  if (auto* progress = std::get_if<WorkerProgress>(&limited)) {
    const uint64_t result_size = model_.shape.units[worker.execution.unit_id].result_size;
    progress->requested_count = std::min<uint64_t>(
        progress->requested_count, std::max<uint64_t>(kMaxRequestedResultSize / result_size, 1));
  }
  GetDispatcher(worker).HandleWorkerMessage(worker.connection, worker.identity, limited, model_.events.now());
  DispatchUnits();
}

void SiteModel::RelayResults(Worker& worker, const Results& results) {
  const RangeSet units = ParseResultBatch(results.tail).units;
  uint64_t total_size = 0;
  units.ForEach([&](uint64_t unit_id) { total_size += model_.shape.units[unit_id].result_size; });
  backlog_size_ += total_size;
  UpdateBacklog({.added_units = units});
  for (uint64_t offset = 0; offset < total_size; offset += kMaxBatchPayloadSize) {
    const uint64_t size = std::min<uint64_t>(total_size - offset, kMaxBatchPayloadSize);
    const RangeSet ended_units = offset + size == total_size ? units : RangeSet();
    const auto acknowledge = [this, &worker, batch_id = results.batch_id, ended_units, size] {
      if (!ended_units.empty()) worker.Deliver(BatchAcknowledgement{RangeSet::Of(batch_id)});
      UpdateBacklog({.removed_units = ended_units, .saved_units = ended_units, .removed_size = size});
    };
    uplink_.Send(TrafficClass::kBulk, size, [=, this, count = units.size()] {
      if (offset == 0) model_.scheduler().RecordResults(count, total_size);
      model_.SaveResults(context_.site, ended_units);
      model_.events.Schedule(FromSeconds(kCommitSeconds),
                             [=, this] { downlink_.Send(TrafficClass::kControl, 0, acknowledge); });
    });
  }
}

void SiteModel::UpdateBacklog(BacklogUpdate update) {
  update.backlog_size = backlog_size_ -= update.removed_size;
  max_backlog_size_ = std::max(max_backlog_size_, backlog_size_);
  state_.ApplyBacklogUpdate(0, update);
  dispatcher_->HandleBacklogUpdate(update);
  DispatchUnits();
}

void SiteModel::DispatchUnits() {
  const TimePoint now = model_.events.now();
  alarm_.RequestAt(dispatcher_->DispatchUnits(now));
  if (rival_) alarm_.RequestAt(rival_->DispatchUnits(now));
  if (now < prune_time_) return;
  prune_time_ = now + model_.timings.heartbeat_interval;
  state_.TakeMirrorUpdate();
  state_.Prune();
}

void SiteModel::Send(const Peer& peer, TrafficClass, const Message& message) {
  Worker& worker = *processes_[std::get<uint64_t>(peer)];
  // The model's workers fetch no shared input, so they get a large one with the description too.
  if (std::holds_alternative<EnsembleDescription>(message)) return worker.Deliver(state_.ensemble());
  worker.Deliver(message);
}

std::vector<LinkReport> SiteModel::GetLinkReports() {
  return {{.peer = 0, .is_up = true, .round_trip_time = FromSeconds(2 * shape_.delay)}};
}

}  // namespace metacomm::scheduling
