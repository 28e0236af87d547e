#include "ensemble/master/master_callbacks.h"

#include "result_log/reader/position_reader.h"

namespace metacomm {
namespace {

// Up to the first size the queue holds the results themselves, and up to the second their positions.
constexpr size_t kMaxQueuedPayloadSize = size_t{8} << 20;
constexpr size_t kMaxQueuedSize = size_t{24} << 20;
constexpr size_t kQueueEntrySize = 256;

const TypePtr& GetType(std::map<uint64_t, TypePtr>& cache, const LogState& state, uint64_t type_id) {
  TypePtr& type = cache[type_id];
  if (!type) type = ParseType(state.types.at(type_id));
  return type;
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

MasterCallbacks::MasterCallbacks(const EnsembleDefinition& ensemble, std::string log_directory,
                                 const LogState& stored, InputHandler handle_inputs)
    : ensemble_(ensemble),
      log_directory_(std::move(log_directory)),
      handle_inputs_(std::move(handle_inputs)) {
  if (!ensemble.handle_result) return;
  logged_units_ = stored.saved_units;
  failed_units_ = stored.failed_units;
}

template <typename Function>
void MasterCallbacks::ModifyQueues(Function&& change) {
  {
    const std::lock_guard lock(mutex_);
    change();
    is_interrupted_ = !input_requests_.empty() || error_;
  }
  changed_.notify_one();
}

void MasterCallbacks::RequestInputs(InputRequest request) {
  ModifyQueues([&] { input_requests_.push_back(std::move(request)); });
}

void MasterCallbacks::AddResults(const ResultBatch& batch, const RangeSet& units,
                                 const std::vector<uint64_t>& positions, const LogState& state) {
  if (!ensemble_.handle_result) return;
  const TypePtr& type = GetType(live_types_, state, batch.type_id);
  ModifyQueues([&] {
    if (queued_size_ > kMaxQueuedSize || units.back() >= open_unit_count_) {
      logged_units_.Insert(units);
      is_reader_stale_ = true;
    } else if (batch.fragment || queued_size_ > kMaxQueuedPayloadSize) {
      queued_size_ += kQueueEntrySize + sizeof(uint64_t) * positions.size();
      queued_outcomes_.push_back({units, type, std::nullopt, positions});
    } else {
      queued_size_ += kQueueEntrySize + batch.payload.size();
      queued_outcomes_.push_back({units, type, batch});
    }
  });
}

void MasterCallbacks::AddFailure(const UnitFailure& failure) {
  if (!ensemble_.handle_result) return;
  ModifyQueues([&] {
    if (queued_size_ > kMaxQueuedSize || failure.unit_id >= open_unit_count_) {
      failed_units_.Insert(failure.unit_id);
      is_reader_stale_ = true;
    } else {
      queued_size_ += kQueueEntrySize + failure.message.size();
      queued_outcomes_.push_back(
          {.units = RangeSet::Of(failure.unit_id), .failure_message = failure.message});
    }
  });
}

void MasterCallbacks::AllowReplay() {
  ModifyQueues([&] { is_replay_allowed_ = true; });
}

void MasterCallbacks::SetRoundEnded(uint64_t unit_count) {
  ModifyQueues([&] { ended_unit_count_ = unit_count; });
}

void MasterCallbacks::Abort(std::exception_ptr error) {
  ModifyQueues([&] { error_ = std::move(error); });
}

void MasterCallbacks::ServeInputRequests() {
  while (is_interrupted_.load(std::memory_order_relaxed)) {
    std::unique_lock lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    InputRequest request = std::move(input_requests_.front());
    input_requests_.pop_front();
    is_interrupted_ = !input_requests_.empty();
    lock.unlock();
    const TimePoint start_time = GetMonotonicTime();
    std::vector<InputBlock> inputs = MakeInputBlocks(request.units, ensemble_.make_input, request.size_limit);
    if (ensemble_.get_withholding_reason) inputs = RemoveWithheldInputs(ensemble_, inputs, request);
    handle_inputs_(std::move(request), std::move(inputs), GetMonotonicTime() - start_time);
  }
}

void MasterCallbacks::HandleQueuedOutcomes(const std::deque<QueuedOutcomes>& outcomes) {
  std::optional<PositionReader> reader;
  for (const QueuedOutcomes& queued : outcomes) {
    if (!queued.type) {
      ensemble_.handle_failure(queued.units.front(), queued.failure_message);
      ServeInputRequests();
      continue;
    }
    const auto handle_result = [&](uint64_t unit_id, ByteView result) {
      ensemble_.handle_result(unit_id, queued.type, result);
      ServeInputRequests();
    };
    if (!queued.batch && !reader) reader.emplace(LogDirectory(GetPosixFileSystem(), log_directory_));
    if (queued.positions.size() > 1) {
      handle_result(queued.units.front(),
                    reader->ReadFragments(queued.units.front(), queued.positions).bytes);
      continue;
    }
    const ResultBatch batch =
        queued.batch
            ? *queued.batch
            : ParseResultBatch(reader->ReadRecord(queued.positions.front(), RecordType::kBatch).body);
    const bool is_whole = queued.units.size() == batch.units.size();
    batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
      if (is_whole || queued.units.Contains(unit_id)) handle_result(unit_id, result);
    });
  }
}

void MasterCallbacks::HandleLoggedOutcomes(const RangeSet& saved_units, const RangeSet& failed_units,
                                           bool is_reader_stale) {
  if (!reader_) {
    reader_.emplace(GetPosixFileSystem(), log_directory_);
  } else if (is_reader_stale) {
    reader_->Refresh();
  }
  const LogState& state = reader_->state();
  METACOMM_CHECK(saved_units.Subtract(state.saved_units).empty());
  if (!saved_units.empty()) {
    reader_->ScanResults(saved_units, [&](uint64_t unit_id, const StoredResult& result) {
      ensemble_.handle_result(unit_id, GetType(logged_types_, state, result.type_id), result.bytes);
      ServeInputRequests();
    });
  }
  // A unit that is no longer failed is being retried, and its new outcome is added separately.
  failed_units.Intersect(state.failed_units).ForEach([&](uint64_t unit_id) {
    ensemble_.handle_failure(unit_id, reader_->ReadFailure(unit_id).message);
    ServeInputRequests();
  });
}

void MasterCallbacks::RunRound(uint64_t unit_count, const std::function<bool()>& continue_audit) {
  ModifyQueues([&] { open_unit_count_ = unit_count; });
  for (bool is_auditing = true;;) {
    ServeInputRequests();
    is_auditing = is_auditing && continue_audit();
    std::unique_lock lock(mutex_);
    const auto has_logged_outcomes = [&] {
      return (!logged_units_.empty() && logged_units_.front() < unit_count) ||
             (!failed_units_.empty() && failed_units_.front() < unit_count);
    };
    const auto has_work = [&] {
      return is_auditing || is_interrupted_ || !queued_outcomes_.empty() ||
             (is_replay_allowed_ && has_logged_outcomes());
    };
    changed_.wait(lock, [&] { return has_work() || ended_unit_count_ == unit_count; });
    if (!has_work()) return;
    const std::deque<QueuedOutcomes> outcomes = std::exchange(queued_outcomes_, {});
    queued_size_ = 0;
    const RangeSet readable_units(0, is_replay_allowed_ ? unit_count : 0);
    const RangeSet saved_units = logged_units_.Intersect(readable_units);
    const RangeSet failed_units = failed_units_.Intersect(readable_units);
    logged_units_.Erase(readable_units);
    failed_units_.Erase(readable_units);
    const bool reads_log = !saved_units.empty() || !failed_units.empty();
    const bool is_reader_stale = reads_log && std::exchange(is_reader_stale_, false);
    lock.unlock();
    HandleQueuedOutcomes(outcomes);
    if (reads_log) HandleLoggedOutcomes(saved_units, failed_units, is_reader_stale);
  }
}

}  // namespace metacomm
