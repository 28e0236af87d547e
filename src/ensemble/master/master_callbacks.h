#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>

#include "ensemble/ensemble.h"
#include "ensemble/master/leases/lease_scheduler.h"
#include "result_log/reader/result_reader.h"

namespace metacomm {

// Runs the master's user callbacks on one thread, while the progress thread adds work. Inputs come first, so
// that slow result handling or a long replay never holds up dispatch. Results that are large or do not fit a
// bounded queue are read from their positions in the log. Outcomes beyond a second bound, and those of
// earlier masters, are found through the log's index.
class MasterCallbacks {
 public:
  using InputHandler = std::function<void(InputRequest, std::vector<InputBlock>, Duration production_time)>;

  // `stored` is the state of the log at the start. `handle_inputs` is called on the callback thread.
  MasterCallbacks(const EnsembleDefinition& ensemble, std::string log_directory, const LogState& stored,
                  InputHandler handle_inputs);

  // ---- On the progress thread. ----
  void RequestInputs(InputRequest request);
  void AddResults(const ResultBatch& batch, const RangeSet& units, const std::vector<uint64_t>& positions,
                  const LogState& state);
  void AddFailure(const UnitFailure& failure);
  // The log has been verified, so earlier outcomes may be read.
  void AllowReplay();
  // Each unit below `unit_count` has a durable outcome, and it has been added.
  void SetRoundEnded(uint64_t unit_count);
  // Makes RunRound throw.
  void Abort(std::exception_ptr error);

  // ---- On the callback thread. ----
  // Returns when each unit below `unit_count` has an outcome that has been handled. Meanwhile, it calls
  // `continue_audit` until that returns false.
  void RunRound(uint64_t unit_count, const std::function<bool()>& continue_audit);
  // Makes the inputs that are waiting, and throws after Abort.
  void ServeInputRequests();

 private:
  struct QueuedOutcomes {
    RangeSet units;
    TypePtr type;                      // Null for a failure.
    std::optional<ResultBatch> batch;  // If it is empty, the results are read from `positions`.
    std::vector<uint64_t> positions;
    std::string failure_message;
  };

  template <typename Function>
  void ModifyQueues(Function&& change);
  void HandleQueuedOutcomes(const std::deque<QueuedOutcomes>& outcomes);
  void HandleLoggedOutcomes(const RangeSet& saved_units, const RangeSet& failed_units, bool is_reader_stale);

  const EnsembleDefinition& ensemble_;
  const std::string log_directory_;
  InputHandler handle_inputs_;
  std::map<uint64_t, TypePtr> live_types_;    // Progress thread.
  std::map<uint64_t, TypePtr> logged_types_;  // Callback thread.
  std::optional<ResultReader> reader_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<bool> is_interrupted_ = false;  // An input request or an error is waiting.
  std::deque<InputRequest> input_requests_;
  std::deque<QueuedOutcomes> queued_outcomes_;
  size_t queued_size_ = 0;
  RangeSet logged_units_, failed_units_;  // Saved and failed units to read from the log.
  bool is_reader_stale_ = true;           // Some of them were added after reader_ was refreshed.
  bool is_replay_allowed_ = false;
  uint64_t open_unit_count_ = 0;
  std::optional<uint64_t> ended_unit_count_;
  std::exception_ptr error_;
};

}  // namespace metacomm
