#include "ensemble/master/master_callbacks.h"

#include <fmt/format.h>

#include "ensemble/master/experiment_guard.h"
#include "ensemble/master/job_reconciliation.h"
#include "result_log/reader/verification.h"

namespace metacomm {
namespace {

// Once a master of the launch has checked all inputs, a restarted one checks inputs for this long during its
// replay, and again before it opens the last stored units. It checks the others meanwhile.
constexpr Duration kAuditSampleTime = 1s;
// A resume checks a sample before it leases a unit, so most changes are refused before any unit has run.
constexpr Duration kFirstAuditTime = 2s;
constexpr Duration kAuditStepTime = 10ms;

// Adds the features to `request` if it needs them.
std::vector<InputBlock> MakeInputs(const EnsembleDefinition& ensemble, InputRequest& request) {
  const auto make_input = [&](uint64_t unit_id, Bytes& output) {
    const size_t offset = output.size();
    if (!request.is_preview || request.needs_classes || !ensemble.list_features)
      ensemble.make_input(unit_id, output);
    if (!request.needs_features) return;
    Features& features = request.features.emplace_back(unit_id, Features()).second;
    if (ensemble.list_features) return ensemble.list_features(unit_id, features);
    if (output.size() > offset)
      AppendFeatures(*ensemble.input_type, ByteView(output).subspan(offset), features);
  };
  if (!request.is_preview) return MakeInputBlocks(request.units, make_input, request.size_limit);
  Bytes input;
  request.units.ForEach([&](uint64_t unit_id) {
    input.clear();
    make_input(unit_id, input);
  });
  return {};
}

// Returns the parts of `blocks` that are not withheld, and adds the other units to `request`.
std::vector<InputBlock> RemoveWithheldInputs(const EnsembleDefinition& ensemble,
                                             const std::vector<InputBlock>& blocks, InputRequest& request) {
  std::vector<InputBlock> remaining_blocks;
  for (const InputBlock& block : blocks) {
    RangeSet units(block.first_unit, block.GetEndUnit());
    for (uint64_t unit_id = block.first_unit; unit_id < block.GetEndUnit(); ++unit_id) {
      std::string reason = ensemble.get_withholding_reason(block.GetInput(unit_id));
      if (reason.empty()) continue;
      request.withholding_reasons[unit_id] = std::move(reason);
      units.Erase(unit_id);
    }
    for (const auto& [begin, end] : units.ranges()) remaining_blocks.push_back(block.Slice(begin, end));
  }
  return remaining_blocks;
}

}  // namespace

MasterCallbacks::MasterCallbacks(const EnsembleDefinition& ensemble, FileSystem& file_system,
                                 const std::string& log_directory, const LogState& stored, InputAudit audit,
                                 AuditOrder audit_order, Environment& environment)
    : ensemble_(ensemble),
      file_system_(file_system),
      environment_(environment),
      stored_job_(stored.job.value()),
      visitor_{[this](uint64_t unit_id, const TypePtr& type, ByteView result) {
                 HandleOutcome(unit_id, [&] {
                   const uint64_t added_count = ensemble_.handle_result(unit_id, type, result);
                   environment_.CheckHandledResult(unit_id, type, result);
                   return added_count;
                 });
               },
               [this](uint64_t unit_id, const std::string& message) {
                 HandleOutcome(unit_id, [&] { return ensemble_.handle_failure(unit_id, message); });
               }},
      audit_(std::move(audit)),
      audit_order_(audit_order),
      replay_audit_time_(kAuditSampleTime),
      audit_marker_path_(log_directory + "/audit_each_round"),
      audits_each_round_(ReadFileIfExists(audit_marker_path_, file_system).has_value()) {
  if (ensemble.handle_result) outcomes_.emplace(LogDirectory(file_system, log_directory), stored);
}

template <typename Function>
void MasterCallbacks::ModifyQueues(Function&& change) {
  {
    const std::lock_guard lock(mutex_);
    change();
    has_changed_ = true;
    is_interrupted_ = !input_requests_.empty() || error_;
  }
  changed_.notify_one();
}

void MasterCallbacks::RequestInputs(InputRequest request) {
  ModifyQueues([&] { input_requests_.push_back({std::move(request), environment_.GetCallbackTime()}); });
}

void MasterCallbacks::AddResults(const ResultBatch& batch, const RangeSet& units,
                                 const std::vector<uint64_t>& positions, const LogState& state) {
  if (outcomes_) ModifyQueues([&] { outcomes_->AddResults(batch, units, positions, state); });
}

void MasterCallbacks::AddFailure(const UnitFailure& failure, const LogState& state) {
  if (outcomes_) ModifyQueues([&] { outcomes_->AddFailure(failure, state); });
}

void MasterCallbacks::AllowReplay() {
  if (outcomes_) ModifyQueues([&] { outcomes_->AllowReplay(); });
}

void MasterCallbacks::SetUnitsEnded(uint64_t unit_count) {
  ModifyQueues([&] { ended_unit_count_ = unit_count; });
}

void MasterCallbacks::SetRowCount(uint64_t row_count) {
  ModifyQueues([&] { row_count_ = row_count; });
}

void MasterCallbacks::Abort(std::exception_ptr error) {
  ModifyQueues([&] { error_ = std::move(error); });
}

bool MasterCallbacks::ServeInputRequest(bool must_share_time) {
  if (!is_interrupted_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  const TimePoint start_time = environment_.GetCallbackTime();
  if (must_share_time && start_time < next_input_time_) return false;
  auto [request, arrival_time] = std::move(input_requests_.front());
  input_requests_.pop_front();
  is_interrupted_ = !input_requests_.empty();
  lock.unlock();
  std::vector<InputBlock> inputs = MakeInputs(ensemble_, request);
  if (ensemble_.take_input_classes) request.classes = ensemble_.take_input_classes();
  if (ensemble_.get_withholding_reason) inputs = RemoveWithheldInputs(ensemble_, inputs, request);
  const Duration production_time = environment_.GetCallbackTime() - start_time;
  // Inputs catch up on the time for which a slow handle_result has kept them waiting.
  next_input_time_ = std::min(std::max(next_input_time_, arrival_time), start_time) + 2 * production_time;
  environment_.HandleInputs(std::move(request), std::move(inputs), production_time);
  return true;
}

void MasterCallbacks::ServeDueInputRequests() {
  while (ServeInputRequest(true)) continue;
}

template <typename Function>
void MasterCallbacks::HandleOutcome(uint64_t unit_id, Function&& call_handler) {
  // In a replay, the first outcome of a round follows the last one of the round before.
  while (unit_id >= unit_count_) {
    if (handled_count_ < unit_count_ || !PlanRound()) {
      throw InputsChanged({unit_count_, INT64_MAX},
                          fmt::format("added units (unit {} is not added before its outcome)", unit_id));
    }
  }
  ++handled_count_;
  if (const uint64_t added_count = call_handler()) AddUnits(added_count, AdditionKind::kResponse);
  ServeDueInputRequests();
}

void MasterCallbacks::AddUnits(uint64_t count, AdditionKind kind) {
  CheckUnitCount(count);
  CheckUnitCount(unit_count_ + count);
  const AdditionRecord addition{kind, unit_count_, unit_count_ + count};
  audit_.OpenUnits(unit_count_ = addition.end_unit);
  if (audit_order_ == AuditOrder::kBeforeSaving && addition.first_unit == 0) {
    AuditInputs(kFirstAuditTime);
    while (audit_.HasPriorityEntry()) AuditInputs(kAuditStepTime);
  } else if (audit_order_ != AuditOrder::kConcurrent) {
    AuditInputs(Duration::max());
  } else if (unit_count_ < stored_job_.unit_count) {
    const TimePoint start_time = environment_.GetCallbackTime();
    AuditInputs(replay_audit_time_);
    replay_audit_time_ -= environment_.GetCallbackTime() - start_time;
  } else if (addition.first_unit < stored_job_.unit_count) {
    AuditInputs(kAuditSampleTime);
  }
  if (addition.first_unit == 0 || addition.first_unit < stored_job_.unit_count) ReportAuditEnd();
  environment_.OpenUnits(addition);
}

void MasterCallbacks::AddAppendedRows() {
  ExtendedTable table = ensemble_.load_extended_table();
  if (table.unit_count <= unit_count_) return;
  const uint64_t added_count = table.unit_count - unit_count_;
  environment_.RecordExtendedTable(std::move(table));
  has_planned_end_ = false;
  AddUnits(added_count, AdditionKind::kIndependent);
}

bool MasterCallbacks::PlanRound() {
  if (audits_each_round_) AuditInputs(Duration::max());
  const uint64_t added_count = ensemble_.plan_next_round ? ensemble_.plan_next_round(unit_count_) : 0;
  if (unit_count_ < stored_job_.unit_count) {
    const auto round_end = std::ranges::upper_bound(stored_job_.round_ends, unit_count_);
    const bool is_round = round_end != stored_job_.round_ends.end();
    if (!is_round || added_count != *round_end - unit_count_) {
      throw InputsChanged({unit_count_, INT64_MAX},
                          is_round ? fmt::format("round {} ({} units instead of {})",
                                                 round_end - stored_job_.round_ends.begin() + 1, added_count,
                                                 *round_end - unit_count_)
                                   : fmt::format("added units ({} in all instead of {})", unit_count_,
                                                 stored_job_.unit_count));
    }
  }
  if (added_count == 0) return false;
  round_begin_ = unit_count_;
  AddUnits(added_count, AdditionKind::kRound);
  return true;
}

void MasterCallbacks::AuditInputs(Duration duration) {
  if (!audit_.FindNextUnit()) return;
  const TimePoint start_time = environment_.GetCallbackTime();
  while (audit_.FindNextUnit() && environment_.GetCallbackTime() - start_time < duration) {
    ServeDueInputRequests();
    if (audit_.FindNextUnit() < round_begin_) {
      AuditEarlierRound();
    } else {
      audit_.CheckInput();
    }
  }
  if (const RangeSet& units = audit_.changed_units(); !units.empty())
    throw InputsChanged(units, "inputs (among units " + FormatUnitIds(units) + ")");
  ReportAuditEnd();
}

void MasterCallbacks::ReportAuditEnd() {
  if (!audit_.FindNextUnit() && unit_count_ >= stored_job_.unit_count) environment_.HandleAuditEnd();
}

// A program may keep only the state of its latest round, and then makes other inputs for an earlier one, or
// fails, or crashes. That shows no change, so the next master checks each round while it is the latest.
void MasterCallbacks::AuditEarlierRound() {
  const auto write_marker = [&] { ReplaceFile(audit_marker_path_, "", {.is_durable = false}, file_system_); };
  if (!has_audited_earlier_round_) write_marker();
  const uint64_t changed_count = audit_.changed_units().size();
  try {
    const bool has_ended_entry = audit_.CheckInput();
    if (audit_.changed_units().size() == changed_count) {
      if (has_ended_entry && !std::exchange(has_audited_earlier_round_, true))
        file_system_.RemoveFile(audit_marker_path_);
      return;
    }
  } catch (const Error& error) {
    LogMessage(error.what());
  }
  write_marker();
  throw RestartRequired(
      "make_input does not repeat an input of an earlier round, which is checked in order now");
}

bool MasterCallbacks::RunStep() {
  if (!std::exchange(has_started_, true))
    AddUnits(stored_job_.round_ends.front(), AdditionKind::kIndependent);
  ServeDueInputRequests();
  std::unique_lock lock(mutex_);
  const bool have_units_ended = ended_unit_count_ >= unit_count_;
  const bool has_appended_rows = std::exchange(row_count_, 0) > unit_count_;
  lock.unlock();
  if (has_appended_rows) {
    AddAppendedRows();
    return true;
  }
  // A handler would pair an earlier result with a changed input, or change what make_input reads.
  const bool awaits_audit = audit_order_ == AuditOrder::kBeforeSaving && audit_.FindNextUnit();
  if (outcomes_ && !awaits_audit && outcomes_->VisitNext(visitor_)) return true;
  if (have_units_ended && !has_planned_end_) {
    has_planned_end_ = ensemble_.make_unit_source || !PlanRound();
    return true;
  }
  if (audit_.FindNextUnit()) {
    AuditInputs(kAuditStepTime);
    return true;
  }
  has_ended_ = has_planned_end_;
  return ServeInputRequest(false);
}

void MasterCallbacks::Run() {
  while (!has_ended_) {
    if (RunStep() || has_ended_) continue;
    environment_.HandleIdleCallbacks();
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return has_changed_; });
    has_changed_ = false;
  }
}

}  // namespace metacomm
