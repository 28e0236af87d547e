#include "ensemble/master/master_core.h"

#include <fmt/format.h>

#include "ensemble/master/contexts/failed_contexts.h"
#include "ensemble/master/loss_recovery.h"
#include "result_log/storage/log_directory.h"

namespace metacomm {
namespace {

// A new command is applied at once. This covers a full disk, and retries that have waited for a round.
constexpr Duration kSteeringInterval = 200ms;
// Each row of a table can have its own class. This many take the event loop about 50 ms.
constexpr size_t kClassesPerCallback = 4096;

}  // namespace

MasterCore::MasterCore(const ProcessContext& context, const EnsembleDefinition& ensemble, MasterHost host,
                       ProcessRecord& record)
    : context_(context), ensemble_(ensemble), record_(record), host_(std::move(host)) {}

void MasterCore::ThrowCancellation() {
  throw RunStopped(JobState::kCancelled, ErrorCode::kSystem, "the run was cancelled");
}

void MasterCore::Start(ResultLog& log, EnsembleDescription description,
                       std::filesystem::file_time_type start_time) {
  log_ = &log;
  committed_position_ = log.state().end_position;
  const SteeringState& steering = log.state().steering;
  guard_.emplace(context_, ensemble_, description, log, host_, start_time);
  DiscardDependentOutcomes(log, {host_.file_system, context_.data_directory}, steering.accepts_loss,
                           ensemble_.plan_next_round || !log.state().dependent_units.empty());
  guard_->ApplyRetries();
  guard_->ResolveSavedResults();
  node_.emplace(context_.job, log, std::move(description), static_cast<MasterEnvironment&>(*this),
                steering.accepts_loss, GetRunningTime());
  guard_->Start(*node_, *this);
  ApplySteering();
  callbacks_.emplace(ensemble_, host_.file_system, context_.data_directory, log.state(),
                     guard_->MakeInputAudit(), guard_->audit_order(),
                     static_cast<MasterCallbacks::Environment&>(*this));
  if (ensemble_.selects_result_type) type_selector_.emplace(log, context_.data_directory);
  scheduler_.StartPeriodicTimer(MasterNode::kTickInterval,
                                [this] { Update([&](TimePoint) { clock_.Update(scheduler_.GetTime()); }); });
  scheduler_.StartPeriodicTimer(kSteeringInterval, [this] { Update([&](TimePoint) { ApplySteering(); }); });
  record_.CountHeartbeat();
}

void MasterCore::HandleCommit(uint64_t sequence, const CommitPoint& point) {
  if (!node_) return;
  record_.CountHeartbeat();
  committed_position_ = point.position;
  guard_->HandleCommit(sequence);
  Update([&](TimePoint) { node_->HandleCommit(sequence, point); });
  if (source_) source_->HandleCommit();
}

void MasterCore::HandleMessage(uint16_t gateway_index, const Message& message) {
  Update([&](TimePoint now) {
    if (!guard_->HandleMessage(gateway_index, message)) node_->HandleMessage(gateway_index, message, now);
  });
}

void MasterCore::HandleDisconnected(uint16_t gateway_index) {
  Update([&](TimePoint) { node_->HandleDisconnected(gateway_index); });
}

void MasterCore::HandleSaved(const ResultBatch& batch, const RangeSet& units,
                             const std::vector<uint64_t>& positions) {
  callbacks_->AddResults(batch, units, positions, log_->state());
}

void MasterCore::HandleInputs(InputRequest request, std::vector<InputBlock> inputs,
                              Duration production_time) {
  scheduler_.Post([this, request = std::move(request), inputs = std::move(inputs),
                   production_time]() mutable {
    if (guard_->contexts().HandleInputs(request, inputs)) return;
    guard_->RecordInputs(inputs);
    guard_->RunWhenDurable([this, request = std::move(request), inputs = std::move(inputs),
                            production_time]() mutable {
      Update([&](TimePoint now) { node_->HandleInputs(request, std::move(inputs), production_time, now); });
    });
  });
}

void MasterCore::OpenUnits(const AdditionRecord& addition) {
  UnitClasses classes =
      ensemble_.list_classes ? ensemble_.list_classes(addition.first_unit, addition.end_unit) : UnitClasses();
  while (!classes.empty()) {
    UnitClasses part;
    while (!classes.empty() && part.size() < kClassesPerCallback)
      part.insert(part.end(), classes.extract(classes.begin()));
    scheduler_.Post([this, part = std::move(part)] {
      for (const auto& [unit_class, units] : part) node_->scheduler().SetUnitClass(units, unit_class);
    });
  }
  scheduler_.Post([this, addition] {
    guard_->RecordAddition(addition);
    is_round_open_ = true;
    OpenUnitsBelow(addition.end_unit);
  });
}

void MasterCore::RecordExtendedTable(ExtendedTable table) {
  scheduler_.Post([this, table = std::move(table)] { guard_->RecordExtendedTable(table); });
}

void MasterCore::OpenUnitsBelow(uint64_t unit_count) {
  Update([&](TimePoint) {
    if (unit_count > open_unit_count_) node_->scheduler().OpenUnits(open_unit_count_ = unit_count);
  });
}

void MasterCore::HandleAuditEnd() {
  scheduler_.Post([this] { guard_->RecordAuditEnd(); });
}

void MasterCore::Flush() {
  is_flush_scheduled_ = false;
  if (log_->state().steering.command_ids.size() != applied_command_count_) ApplySteering();
  const TimePoint now = GetRunningTime();
  if (const Duration delay = node_->Flush(now) - now;
      delay < MasterNode::kTickInterval && !std::exchange(is_plan_timer_running_, true)) {
    scheduler_.StartTimer(delay, [this] { Update([&](TimePoint) { is_plan_timer_running_ = false; }); });
  }
  if (node_->scheduler().HasStallTimedOut()) {
    throw RunStopped(
        JobState::kError, ErrorCode::kSystem,
        fmt::format("the job was stalled for stall_timeout ({:g} s): {}",
                    ToSeconds(context_.job.stall_timeout), node_->scheduler().GetStallCause().value_or("")));
  }
  if (!is_verified_ && log_->IsVerified()) {
    is_verified_ = true;
    callbacks_->AllowReplay();
  }
  if (!is_round_open_ || !is_verified_) return;
  // A context check would blame a worker for a changed input.
  if (guard_->is_audit_pending() && guard_->audit_order() == AuditOrder::kBeforeSaving) return;
  const bool has_all_outcomes = (!source_ || source_->IsClosed()) && node_->HasAllOutcomes(open_unit_count_);
  const bool awaits_check =
      guard_->contexts().checker().Update(open_unit_count_, has_all_outcomes, GetRunningTime());
  is_awaiting_context_check_ = has_all_outcomes && awaits_check;
  site_wait_ = has_all_outcomes ? guard_->DescribeAwaitedSite() : "";
  if (has_all_outcomes && !awaits_check && site_wait_.empty()) {
    is_round_open_ = false;
    callbacks_->SetUnitsEnded(open_unit_count_);
  }
}

void MasterCore::ApplySteering() {
  if (log_->IsCancelRequested()) ThrowCancellation();
  const SteeringState& steering = log_->state().steering;
  applied_command_count_ = steering.command_ids.size();
  node_->scheduler().SetControl(steering.is_paused || log_->IsDiskFull(), steering.excluded_hosts);
  if (steering.priorities.contains("")) node_->scheduler().SetPriorities(steering.priorities.at(""));
  if (is_round_open_) guard_->ApplyRetries();
  if (const LogState& state = log_->state(); callbacks_ && ensemble_.handle_result) {
    const RangeSet hidden_units =
        RangeSet(steering.GetUnitLimit(), INT64_MAX).Subtract(state.withdrawn_units);
    if (!hidden_units.Intersect(state.saved_units).empty() ||
        !hidden_units.Intersect(state.failed_units).empty())
      throw RestartRequired("`metacomm limit` hides outcomes that the program has handled");
  }
  if (node_->ApplyUnitLimit() && callbacks_ && (ensemble_.handle_result || !is_round_open_))
    throw RestartRequired("`metacomm limit` has restored units");
  if (callbacks_ && ensemble_.load_extended_table &&
      steering.appended_row_count > log_->state().job->unit_count)
    callbacks_->SetRowCount(steering.appended_row_count);
}

std::optional<JobState> MasterCore::CheckEnd() {
  // Without a result to save, nothing else waits for the records of this master's revision and job.
  if (!final_position_) {
    final_position_ = log_->state().end_position;
    log_->PrepareSnapshot();
  }
  if (committed_position_ < *final_position_ || !log_->IsWrittenBack(*final_position_)) return std::nullopt;
  if (!log_->state().steering.pending_retries.empty())
    throw RestartRequired("`metacomm retry` was requested as the last unit ended");
  if (!log_->ScrubRecords(*final_position_)) return std::nullopt;
  RefuseDisputedResults(log_->state().contexts, !ensemble_.stages.empty());
  RefuseUncheckedResults(log_->state().contexts);
  return node_->GetFailedCount() == 0 || (source_ && source_->AllowsFailures()) ? JobState::kComplete
                                                                                : JobState::kFailed;
}

void MasterCore::AnnounceEnd(const EnsembleEnd& end) {
  const SiteDescription& site = context_.job.sites.at(context_.job.master_site);
  for (size_t index = 0; index < site.gateways.size(); ++index) Send(index, end);
}

bool MasterCore::HasLostLogFiles() const {
  try {
    const LogDirectory directory(host_.file_system, context_.data_directory);
    return !directory.OpenCommitFile(OpenMode::kRead) ||
           directory.OpenSegments().GetSize() < committed_position_;
  } catch (const Error&) {
    return true;
  }
}

std::optional<JobState> MasterCore::ClassifyFailure(const std::exception& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  const bool is_unopened = log_ == nullptr && error != nullptr;
  if (error != nullptr && error->code() == ErrorCode::kFenced) record_.SetMasterFault(MasterFault::kFenced);
  // The log's own check for removed files is periodic, so a reader may have noticed the removal first.
  if (error != nullptr && error->code() == ErrorCode::kCorruption && log_ != nullptr && HasLostLogFiles())
    record_.SetMasterFault(MasterFault::kDiskError);
  // The status file belongs to the master that has the log, or to the one that takes over.
  if (record_.GetMasterFault() == MasterFault::kFenced && is_unopened) return std::nullopt;
  if (record_.GetMasterFault() != MasterFault::kNone && record_.GetMasterIndex()) return std::nullopt;
  if (const auto* stop = dynamic_cast<const RunStopped*>(&exception)) return stop->run_state;
  return is_unopened && error->code() == ErrorCode::kInvalidArgument ? JobState::kRefused : JobState::kError;
}

}  // namespace metacomm
