#include "launcher/preflight/mpi_preflight.h"

#include <fmt/format.h>

#include <utility>

#include "launcher/batch/slurm_commands.h"
#include "launcher/config/mpi_reissue_table.h"
#include "launcher/preflight/mpi_trace.h"
#include "launcher/supervisor/job_monitor.h"
#include "launcher/supervisor/status_reader.h"
#include "mpi/reissue/trial_recorder.h"

namespace metacomm {
namespace {

constexpr uint32_t kWorkersPerSite = 2;
// Once the tasks are recognized, the program gets this long to show how it ends.
constexpr Duration kObservationDuration = 10s;
constexpr size_t kMaxTraceSize = 16 << 20;
constexpr int kUnusedTag = -2;

struct MpiTrial {
  std::string trace;
  std::string failure;
  bool has_ended = false;  // By itself.
};

// `get_remaining_time` says how much longer to run, given the trace so far.
MpiTrial RunMpiTrial(RunOptions options, MpiReissueRules rules, Duration timeout,
                     const std::function<Duration(const std::string&)>& get_remaining_time) {
  const TemporaryDirectory directory(SelectTemporaryRunParent(options.config, options.output_directory));
  options.output_directory = directory.path();
  options.is_temporary = rules.is_trial = true;
  options.config.settings.mpi_reissue = std::move(rules);
  const Path trace_path = directory.path() / mpi::kTrialTraceFile;
  const auto read_trace = [&] { return std::filesystem::exists(trace_path) ? ReadFile(trace_path) : ""; };
  TimePoint deadline = GetMonotonicTime() + timeout;
  bool has_stopped = false;
  options.should_stop = [&](const JobStatus&) {
    const std::string trace = read_trace();
    const TimePoint now = GetMonotonicTime();
    deadline = std::min(deadline, now + get_remaining_time(trace));
    return has_stopped = now >= deadline || trace.size() > kMaxTraceSize;
  };
  const bool has_failed = RunJob(options) != kExitSuccess && !has_stopped;
  return {read_trace(), has_failed ? ReadRunStatus(directory.path()).message : "", !has_stopped};
}

// Returns why a restarted worker does not continue under `rules`, or nothing. With `must_finish`, the job
// must also reach its end, which shows the loops and reports that depend on omitted tasks.
std::string TryRestart(const RunOptions& options, const MpiReissueRules& rules, bool must_finish,
                       Duration timeout) {
  const auto has_survived = [](const std::string& trace) {
    return trace.find("\nsurvived\n") != std::string::npos;
  };
  const MpiTrial trial = RunMpiTrial(options, rules, timeout, [&](const std::string& trace) {
    return has_survived(trace) && !must_finish ? Duration() : timeout;
  });
  if (!trial.failure.empty()) return "the run with a restarted worker failed: " + trial.failure;
  if (!has_survived(trial.trace)) return "no restarted worker has continued in time; see --wait";
  return must_finish && !trial.has_ended ? "the run with a restarted worker has not ended in time; see --wait"
                                         : "";
}

void PrintVerdict(bool is_stateless, const std::string& problem) {
  fmt::print("re-issue with stateless_workers = {} (a restarted worker repeats {}): {}\n", is_stateless,
             is_stateless ? "two tasks" : "all its tasks",
             problem.empty() ? "passed" : "does not fit\n  reason: " + problem);
}

}  // namespace

int RunMpiPreflight(RunOptions options, Duration timeout) {
  for (SiteConfig& site : options.config.sites) {
    site.worker_count =
        site.launcher == LauncherKind::kManual ? 0 : std::min(site.worker_count, kWorkersPerSite);
    site.batch.node_count = 1;
  }
  const MpiTrial trial =
      RunMpiTrial(options, {.task_tags = {kUnusedTag}}, timeout, [&](const std::string& trace) {
        return AnalyzeMpiTrace(trace).rules.is_enabled() ? kObservationDuration : timeout;
      });
  if (trial.failure == kInterruptionMessage) return kExitInterrupted;
  if (!trial.failure.empty()) {
    fmt::print("MPI program: FAILED\n  problem: {}\n", trial.failure);
    return kExitFailure;
  }
  fmt::print("MPI program: {}\n", trial.has_ended ? "ran to its end" : "ran, and was stopped before its end");
  const MpiReissueRules& declared_rules = options.config.settings.mpi_reissue;
  const MpiTraceAnalysis analysis = AnalyzeMpiTrace(trial.trace);
  const bool has_tasks = analysis.rules.is_enabled();
  MpiReissueRules rules = declared_rules.is_enabled() ? declared_rules
                          : has_tasks                 ? analysis.rules
                                      : MpiReissueRules{.task_tags = {kAnyTag}, .result_tags = {kAnyTag}};
  rules.has_stateless_workers = false;
  const std::string complete_problem = TryRestart(options, rules, false, timeout);
  PrintVerdict(false, complete_problem);

  rules.has_stateless_workers = true;
  const bool needs_key =
      analysis.has_later_contributions && !std::exchange(rules.has_stateless_collectives, true);
  const std::string stateless_problem =
      analysis.problem.empty() ? TryRestart(options, rules, trial.has_ended, timeout) : analysis.problem;
  const std::string missing_key =
      "after its first task, a worker contributes to a reduction, gather or similar operation. Set "
      "stateless_collectives if those values do not depend on its tasks, or do not matter, as with timings";
  const std::string verdict = stateless_problem.empty() && needs_key ? missing_key : stateless_problem;
  PrintVerdict(true, verdict);

  if (complete_problem.empty() || stateless_problem.empty()) {
    fmt::print("\nThis table fits the messages seen:\n\n{}",
               FormatMpiReissueTable(analysis, declared_rules, stateless_problem.empty()));
  }
  const std::string& problem = declared_rules.has_stateless_workers ? verdict : complete_problem;
  return problem.empty() || !declared_rules.is_enabled() ? kExitSuccess : kExitFailure;
}

}  // namespace metacomm
