#include "ensemble/master/master_callbacks.h"

namespace metacomm {
namespace {

constexpr size_t kMaxQueuedSize = size_t{8} << 20;
constexpr size_t kQueueEntrySize = 256;

const TypePtr& GetType(std::map<uint64_t, TypePtr>& cache, const LogState& state, uint64_t type_id) {
  TypePtr& type = cache[type_id];
  if (!type) type = ParseType(state.types.at(type_id));
  return type;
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
void MasterCallbacks::Modify(Function&& change) {
  {
    const std::lock_guard lock(mutex_);
    change();
    is_interrupted_ = !input_requests_.empty() || error_;
  }
  changed_.notify_one();
}

void MasterCallbacks::RequestInputs(InputRequest request) {
  Modify([&] { input_requests_.push_back(std::move(request)); });
}

void MasterCallbacks::AddResults(const ResultBatch& batch, const RangeSet& units, const LogState& state) {
  if (!ensemble_.handle_result) return;
  const TypePtr& type = GetType(live_types_, state, batch.type_id);
  Modify([&] {
    if (batch.fragment || queued_size_ > kMaxQueuedSize || units.back() >= open_unit_count_) {
      logged_units_.Insert(units);
    } else {
      queued_size_ += kQueueEntrySize + batch.payload.size();
      queued_results_.push_back({batch, units, type});
    }
  });
}

void MasterCallbacks::AddFailure(uint64_t unit_id) {
  if (ensemble_.handle_result) Modify([&] { failed_units_.Insert(unit_id); });
}

void MasterCallbacks::AllowReplay() {
  Modify([&] { is_replay_allowed_ = true; });
}

void MasterCallbacks::SetRoundEnded(uint64_t unit_count) {
  Modify([&] { ended_unit_count_ = unit_count; });
}

void MasterCallbacks::Abort(std::exception_ptr error) {
  Modify([&] { error_ = std::move(error); });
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
    handle_inputs_(std::move(request), std::move(inputs), GetMonotonicTime() - start_time);
  }
}

void MasterCallbacks::HandleQueuedResults(const std::deque<QueuedResults>& results) {
  for (const QueuedResults& queued : results) {
    const bool is_whole = queued.units.size() == queued.batch.units.size();
    queued.batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
      if (is_whole || queued.units.Contains(unit_id)) ensemble_.handle_result(unit_id, queued.type, result);
      ServeInputRequests();
    });
  }
}

void MasterCallbacks::HandleLoggedOutcomes(const RangeSet& saved_units, const RangeSet& failed_units) {
  if (reader_) {
    reader_->Refresh();
  } else {
    reader_.emplace(GetPosixFileSystem(), log_directory_);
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
  Modify([&] { open_unit_count_ = unit_count; });
  for (bool is_auditing = true;;) {
    ServeInputRequests();
    is_auditing = is_auditing && continue_audit();
    std::unique_lock lock(mutex_);
    const auto has_logged_outcomes = [&] {
      return (!logged_units_.empty() && logged_units_.front() < unit_count) ||
             (!failed_units_.empty() && failed_units_.front() < unit_count);
    };
    const auto has_work = [&] {
      return is_auditing || is_interrupted_ || !queued_results_.empty() ||
             (is_replay_allowed_ && has_logged_outcomes());
    };
    changed_.wait(lock, [&] { return has_work() || ended_unit_count_ == unit_count; });
    if (!has_work()) return;
    const std::deque<QueuedResults> results = std::exchange(queued_results_, {});
    queued_size_ = 0;
    const RangeSet readable_units(0, is_replay_allowed_ ? unit_count : 0);
    const RangeSet saved_units = logged_units_.Intersect(readable_units);
    const RangeSet failed_units = failed_units_.Intersect(readable_units);
    logged_units_.Erase(readable_units);
    failed_units_.Erase(readable_units);
    lock.unlock();
    HandleQueuedResults(results);
    if (!saved_units.empty() || !failed_units.empty()) HandleLoggedOutcomes(saved_units, failed_units);
  }
}

}  // namespace metacomm
