#pragma once

#include "ensemble/master/contexts/context_registry.h"

namespace metacomm {

// Sends the executions of one unit to contexts, one at a time, repeats lost messages, and times them out.
class CheckTask {
 public:
  // How long the check can wait for the current execution.
  struct Needs {
    bool is_required = false;           // The context fails without a result.
    bool has_doubtful_results = false;  // Saved ones are in doubt once a difference has been seen.
    bool can_use_peer = false;          // A peer could take over the check.
  };

  // An exclusive unit must not run twice at once.
  CheckTask(ContextRegistry& registry, const CheckedUnit& unit, uint32_t executor_id, bool is_exclusive)
      : registry_(registry),
        message_{.context_id = executor_id, .unit_id = unit.unit_id, .tail = unit.input} {
    message_.is_exclusive = is_exclusive;
  }

  uint64_t unit_id() const { return message_.unit_id; }
  uint32_t executor_id() const { return message_.context_id; }
  bool IsAwaitingResult() const { return message_.id != 0; }
  // Whether the site has another dispatcher than the one that got the execution.
  bool HasLostDispatcher() const;
  Duration GetStageDuration() const { return registry_.progress().now - stage_start_time_; }

  // These define the next execution, while no result is awaited.
  void SetExecutor(uint32_t context_id) { message_.context_id = context_id; }
  void SetStage(ReproductionStage stage, double scale_factor);
  void RaiseMemory(uint64_t memory_size) { message_.needs = {.memory_size = memory_size}; }

  // Sends the execution if that is due. Returns false once it has timed out.
  bool Advance(const Needs& needs);
  // Returns whether `result` is the awaited one.
  bool TakeResult(const ContextResult& result);
  void HandleActivity(const ContextActivity& activity);
  void Cancel();

 private:
  void SendIfDue(SiteIndex site, const CheckEnvironment::SiteView& view);
  bool IsExecutorGone(const Needs& needs, bool is_cut_off);

  ContextRegistry& registry_;
  ContextTask message_;
  std::optional<SessionId> session_;       // To which it was sent.
  std::optional<TimePoint> absence_time_;  // Since which the executor has had no worker.
  TimePoint stage_start_time_, resend_time_;
  Duration resend_interval_{};
  std::optional<TimePoint> deadline_;  // Until which a held unit or the end of a round waits for this stage.
};

}  // namespace metacomm
