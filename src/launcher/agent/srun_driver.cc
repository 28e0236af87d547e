#include "launcher/agent/srun_driver.h"

#include <algorithm>
#include <csignal>
#include <deque>

#include "launcher/agent/restart_policy.h"
#include "launcher/agent/task_messages.h"
#include "launcher/batch/allocation_release.h"
#include "launcher/batch/slurm_commands.h"
#include "launcher/process/background_command.h"
#include "launcher/process/output_pipe.h"

namespace metacomm {
namespace {

// Slurm is asked why a request is pending after half of its age, within these bounds.
constexpr Duration kMinQueryInterval = 2s, kMaxQueryInterval = 1min;
constexpr Duration kFinalReleaseTimeout = 3s;

class SrunDriver : public AllocationDriver {
 public:
  SrunDriver(EventLoop& loop, const std::vector<AllocationPlan>& plans, Callbacks callbacks)
      : loop_(loop), callbacks_(std::move(callbacks)), query_(loop) {
    for (const AllocationPlan& plan : plans) {
      shares_.emplace_back(loop, plan);
      // An srun that was killed with an earlier agent has left its job behind.
      ReleaseShare(shares_.size() - 1);
    }
    loop_.StartPeriodicTimer(100ms, [this] { QueryPendingReason(); });
  }

  ~SrunDriver() override {
    for (const Share& share : shares_) {
      const CommandLine& command = share.plan.release_command;
      try {
        if (RunCommand(command, "", kFinalReleaseTimeout).exit.IsSuccess()) continue;
      } catch (const Error& error) {
        LogMessage(error.what());
      }
      for (const std::string& job_id : share.final_job_ids) StartAllocationRelease(command, job_id);
    }
  }

  bool IsReady(size_t share_index) const override { return !shares_[share_index].release.is_running(); }

  pid_t Submit(const AllocationRequest& request, SpawnOptions options, const Directive& directive) override {
    Pipe input, output, errors;
    options.input = input.read_end.get();
    options.output = output.write_end.get();
    options.error = errors.write_end.get();
    options.variables.emplace_back(kNoStepKillAssignment);
    AppendWords(options.variables, ListRequestableVariables(shares_[request.share_index].plan));
    RequestResources(options.command, request.resources);
    AppendWords(options.variables, ListMemoryVariables(options.command));
    ExportTaskVariables(options.command, options.variables);
    ExcludeNodes(options.command, request.excluded_nodes, options.working_directory);
    const pid_t pid = SpawnProcess(options);
    Srun& srun = sruns_[request.id];
    srun.share_index = request.share_index;
    srun.pid = pid;
    srun.input = std::move(input.write_end);
    SetNonBlocking(srun.input.get());
    SendDirective(request.id, directive);
    srun.output.emplace(loop_, std::move(output.read_end),
                        [this, id = request.id](std::string_view text, bool) {
                          HandleOutput(id, text);
                          return true;
                        });
    srun.errors.emplace(loop_, std::move(errors.read_end), [this, &srun](std::string_view text, bool) {
      callbacks_.write_log(srun.share_index, text);
      return true;
    });
    return pid;
  }

  // A full pipe drops the whole line, which a heartbeat repeats.
  void SendDirective(RequestId id, const Directive& directive) override {
    const std::string line = FormatTaskMessage(0, AgentMessageType::kDirective, Serialize(directive));
    std::ignore = write(sruns_.at(id).input.get(), line.data(), line.size());
  }

  void Cancel(RequestId id, bool is_forced) override {
    kill(sruns_.at(id).pid, is_forced ? SIGKILL : SIGTERM);
    kill(sruns_.at(id).pid, SIGCONT);
  }

  void HandleChildExit(pid_t pid, ExitCode exit) override {
    query_.HandleChildExit(pid, exit);
    for (Share& share : shares_) share.release.HandleChildExit(pid, exit);
    const auto entry = std::ranges::find_if(sruns_, [&](const auto& item) { return item.second.pid == pid; });
    if (entry == sruns_.end()) return;
    auto& [id, srun] = *entry;
    kill(-pid, SIGKILL);  // Its descendants.
    for (OutputPipe* pipe : {&srun.output.value(), &srun.errors.value()}) {
      pipe->ReadRemainder();
      pipe->Flush(true);
    }
    std::string description = exit.Describe();
    if (const std::string line = GetLastLine(srun.errors->tail()); !line.empty())
      description += "; its last error output was: " + line;
    const bool has_failed = !WasKilled(exit) && !(srun.has_started && exit.IsSuccess());
    const bool has_share_ended = callbacks_.on_end(id, has_failed, description);
    const size_t index = srun.share_index;
    // srun gives up its own release while the controller is down.
    if (!srun.job_id.empty()) {
      has_share_ended ? shares_[index].final_job_ids.push_back(srun.job_id)
                      : StartAllocationRelease(shares_[index].plan.release_command, srun.job_id);
    }
    sruns_.erase(entry);
    // A killed srun leaves its job behind.
    if (!has_share_ended &&
        std::ranges::none_of(sruns_, [&](const auto& item) { return item.second.share_index == index; }))
      ReleaseShare(index);
  }

  void SetOutputPaused(bool is_paused) override {
    for (auto& [id, srun] : sruns_) srun.output.value().SetPaused(is_paused);
  }

 private:
  struct Share {
    Share(EventLoop& loop, AllocationPlan share_plan) : plan(std::move(share_plan)), release(loop) {}

    AllocationPlan plan;
    BackgroundCommand release;
    std::vector<std::string> final_job_ids;  // Of the allocations that have ended with the share.
  };
  struct Srun {
    size_t share_index = 0;
    pid_t pid = 0;
    TimePoint request_time = GetMonotonicTime();
    FileDescriptor input;
    std::optional<OutputPipe> output, errors;
    TaskMessageParser parser;
    bool has_started = false;
    std::string job_id;  // Empty until a task has reported.
  };

  void ReleaseShare(size_t index) {
    Share& share = shares_[index];
    share.release.StartCommand(share.plan.release_command, kBatchCommandTimeout,
                               [this, index](const auto& result) {
                                 if (!result.exit.IsSuccess()) callbacks_.on_outage(index);
                               });
  }

  void HandleOutput(RequestId id, std::string_view text) {
    Srun& srun = sruns_.at(id);
    srun.parser.Parse(text, [&](AgentMessageType type, const SharedBytes& body) {
      srun.has_started = true;
      if (type == AgentMessageType::kTaskReport) srun.job_id = Deserialize<TaskReport>(body).job_id;
      callbacks_.on_message(id, type, body);
    });
  }

  void QueryPendingReason() {
    const TimePoint now = GetMonotonicTime();
    for (const auto& [id, srun] : sruns_) {
      const Duration interval =
          std::clamp((now - srun.request_time) / 2, kMinQueryInterval, kMaxQueryInterval);
      if (srun.has_started || query_.is_running() ||
          now < std::max(query_time_, srun.request_time) + interval)
        continue;
      query_time_ = now;
      query_.StartCommand(shares_[srun.share_index].plan.query_command, kBatchCommandTimeout,
                          [this, id = id](const auto& result) { HandlePendingReason(id, result.output); });
    }
  }

  void HandlePendingReason(RequestId id, const std::string& output) {
    if (!sruns_.contains(id) || sruns_.at(id).has_started) return;
    const std::string reason = ParsePendingReason(output);
    const bool is_blocking = IsBlockingReason(reason);
    callbacks_.on_pending(id, reason, is_blocking, is_blocking && reason.find("Mem") != std::string::npos);
  }

  EventLoop& loop_;
  const Callbacks callbacks_;
  std::deque<Share> shares_;
  std::map<RequestId, Srun> sruns_;
  BackgroundCommand query_;
  TimePoint query_time_;
};

}  // namespace

std::unique_ptr<AllocationDriver> MakeSrunDriver(EventLoop& loop, const std::vector<AllocationPlan>& plans,
                                                 AllocationDriver::Callbacks callbacks) {
  return std::make_unique<SrunDriver>(loop, plans, std::move(callbacks));
}

}  // namespace metacomm
