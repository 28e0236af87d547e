#include "launcher/preflight/mpi_preflight.h"

#include <fmt/format.h>

#include "launcher/preflight/mpi_trace.h"
#include "launcher/slurm/slurm_commands.h"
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

bool HasLine(const std::string& trace, const std::string& line) {
  return trace.find('\n' + line + '\n') != std::string::npos;
}

// Returns why the program does not fit `rules`, or nothing. With `must_finish`, rank 0 also checks the last
// answers.
std::string CompareAnswers(const RunOptions& options, const MpiReissueRules& rules, bool must_finish,
                           Duration timeout) {
  const MpiTrial trial = RunMpiTrial(options, rules, timeout, [&](const std::string& trace) {
    return (HasLine(trace, "same") && !must_finish) || HasLine(trace, "different") ? Duration() : timeout;
  });
  if (HasLine(trial.trace, "same") && trial.failure.empty()) return "";
  if (HasLine(trial.trace, "different")) {
    return "a fresh process answers a task differently from one that has run other tasks: the worker keeps "
           "state, or its answers hold times, random numbers or uninitialized bytes";
  }
  return trial.failure.empty() ? "the run was too short to repeat a task in a fresh process; see --wait"
                               : "the run with a restarted worker failed: " + trial.failure;
}

}  // namespace

int RunMpiPreflight(RunOptions options, Duration timeout) {
  for (SiteConfig& site : options.config.sites) {
    site.worker_count =
        site.launcher == LauncherKind::kManual ? 0 : std::min(site.worker_count, kWorkersPerSite);
    site.slurm.node_count = 1;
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
  const std::string problem =
      !analysis.problem.empty()
          ? analysis.problem
          : CompareAnswers(options, declared_rules.is_enabled() ? declared_rules : analysis.rules,
                           trial.has_ended && analysis.ends_with_answer, timeout);
  if (!problem.empty()) {
    fmt::print("re-issue: the program does not fit\n  reason: {}\n", problem);
    return declared_rules.is_enabled() ? kExitFailure : kExitSuccess;
  }
  const bool fits = !analysis.has_later_contributions || declared_rules.has_stateless_collectives;
  if (!fits) {
    fmt::print(
        "re-issue: the program does not fit as it stands\n  reason: after its first task, a worker "
        "contributes to a reduction, gather or similar operation. Set stateless_collectives only if those "
        "values do not depend on its tasks, or do not matter, as with timings.\n");
  }
  fmt::print(
      "re-issue: a used and a fresh process give the same answer. This table fits the messages seen:\n\n{}",
      FormatMpiReissueTable(analysis));
  return fits || !declared_rules.is_enabled() ? kExitSuccess : kExitFailure;
}

}  // namespace metacomm
