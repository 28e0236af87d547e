#include "launcher/takeover/holder_query.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <future>
#include <iostream>

#include "ensemble/master/requested_steering.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/process/child_process.h"
#include "launcher/process/output_pipe.h"
#include "launcher/ssh/site_access.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/takeover/holder_directory.h"
#include "result_log/reader/log_view.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A jump host drops some handshakes beyond ten.
constexpr size_t kMaximumParallelQueryCount = 8;
// The output of a login script precedes it.
constexpr std::string_view kAnswerMarker = "metacomm-holder-answer ";

// Collects the answers of several threads.
class QueryRound {
 public:
  QueryRound(const SiteConfig& site, const HolderQuery& query, Duration timeout)
      : site_(site), query_(Serialize(query)), timeout_(timeout) {}

  void QueryHost(const std::string& host) {
    std::unique_lock lock(mutex_);
    const CommandLine command =
        ssh_wrapper_.WrapCommand(MakeHostCommand(site_, host, {"query-holders", GetSiteDirectory(site_)}));
    const CommandLine version_command = ssh_wrapper_.WrapCommand(MakeHostCommand(site_, host, {"--version"}));
    lock.unlock();
    const TimePoint start_time = GetMonotonicTime();
    const auto is_abandoned = [&] {
      const std::lock_guard answer_lock(mutex_);
      return answer_.host_count >= 2 &&
             GetMonotonicTime() > std::max(start_time, answer_time_) + SiteAccess::kHandshakeDuration;
    };
    const CommandResult result = RunCommand(command, AsText(query_), timeout_, is_abandoned);
    const std::string& output = result.output;
    const size_t marker = output.find(kAnswerMarker);
    bool has_other_version = false;
    // ssh exits with status 255 if it has not reached the host.
    if (marker == std::string::npos && result.exit.signal == 0 && result.exit.status != 255) {
      const CommandResult version = RunCommand(version_command, "", timeout_, is_abandoned);
      has_other_version =
          version.exit.IsSuccess() && version.output.find(METACOMM_VERSION) == std::string::npos;
    }
    lock.lock();
    if (marker == std::string::npos) {
      const std::string rejection = FindAuthenticationFailure(output);
      answer_.is_rejected |= !rejection.empty() || IsSilentSshFailure(result.exit.status, output);
      answer_.error = fmt::format("host {}: {}", host,
                                  !rejection.empty()  ? rejection
                                  : has_other_version ? "the host has another version of metacomm"
                                  : output.empty()    ? "no answer"
                                                      : GetLastLine(output));
      return;
    }
    auto answer =
        Deserialize<HolderAnswer>(SharedBytes::Copy(AsBytes(output).subspan(marker + kAnswerMarker.size())));
    std::ranges::move(answer.runs, std::back_inserter(answer_.runs));
    answer_.has_queued_commands |= answer.has_queued_commands;
    answer_.replica_hosts.merge(answer.replica_hosts);
    answer_.origin_locations.merge(answer.origin_locations);
    ++answer_.host_count;
    answer_time_ = GetMonotonicTime();
  }

  HolderAnswer GetAnswer() {
    const std::lock_guard lock(mutex_);
    return answer_;
  }

 private:
  const SiteConfig& site_;
  const Bytes query_;
  const Duration timeout_;
  std::mutex mutex_;
  SshWrapper ssh_wrapper_;
  HolderAnswer answer_;
  TimePoint answer_time_;
};

std::map<std::string, std::string> ReadCallFiles(const Path& holder) {
  std::map<std::string, std::string> files;
  std::error_code is_missing;
  for (const Path& path : fs::directory_iterator((holder / kFirstCallFile).parent_path(), is_missing)) {
    if (!IsTemporaryPath(path)) files[path.filename()] = ReadFile(path);
  }
  return files;
}

// `directory` is that of an agent.
void AnswerForDirectory(const Path& directory, const HolderQuery& query, HolderAnswer& answer) {
  const JobDescription job = ReadJobDescription(directory / kJobDirectory);
  HeldRun run{.job_id = job.job_id, .origin_directory = job.origin_directory};
  std::error_code is_missing;
  bool has_active_holder = false, has_log = false;
  for (const Path& holder : fs::directory_iterator(directory / kHoldersDirectory, is_missing)) {
    has_active_holder |= !fs::exists(holder / kRetiredHolderFile);
    run.is_retired = !has_active_holder;
    has_log |= !GetLogDirectory(holder).OpenSegments().segments().empty();
    run.is_empty = !has_log;
    if (run.origin_directory.empty()) run.origin_directory = ReadOriginDirectory(holder);
    if (const std::optional<MasterCommand> master = ReadMasterCommand(holder))
      run.master_command = master->command;
    if (query.reads_call_files && job.job_id == query.job_id) run.call_files.merge(ReadCallFiles(holder));
    if (job.job_id == query.job_id)
      run.lineage =
          std::ranges::max(run.lineage, ReadLogLineage(GetLogDirectory(holder)), {}, &LogLineage::last_epoch);
    const HolderState state = ReadHolderState(holder);
    const bool is_live = FindLockHolder(holder / kSupervisorLock) && !state.outcome;
    run.is_live |= is_live;
    run.awaits_origin |=
        fs::exists(holder / kAwaitsOriginFile) && !(is_live && state.IsReachable(kOriginHolder));
    if (job.job_id != query.job_id || ReadRunFile(holder).value_or(RunFile()).run.id != query.run_id ||
        is_live || !query.origin_locations.contains(job.GetOriginLocation()))
      continue;
    if (query.retired_holders.contains(state.index) && state.session <= query.max_retired_session)
      ReplaceFile(holder / kRetiredHolderFile, "");
    if (query.releases_run) fs::remove(holder / kAwaitsOriginFile);
    for (const SteeringCommand& command : query.commands) GetLogDirectory(holder).QueueCommand(command);
    answer.has_queued_commands = true;
  }
  if (job.job_id != query.job_id && (query.output_directory.empty() ||
                                     Path(run.origin_directory) / "" != Path(query.output_directory) / ""))
    return;
  if (directory.native().ends_with(fmt::format("-{:016x}", query.run_id ^ job.directory_salt)))
    answer.origin_locations.insert(job.GetOriginLocation());
  answer.replica_hosts.insert(job.replica_hosts.begin(), job.replica_hosts.end());
  if (!fs::exists(directory / kReplicasDirectory)) return;
  for (const StoredRun& stored : ListStoredRuns(directory / kReplicasDirectory, job.job_id)) {
    run.stored = stored;
    run.job_files = ReadJobFiles(directory / kJobDirectory, true);
    answer.runs.push_back(run);
  }
}

}  // namespace

HolderAnswer QueryHolderHosts(const SiteConfig& site, std::vector<std::string> hosts,
                              const HolderQuery& query, Duration timeout) {
  std::set<std::string> seen_hosts = {""};
  std::erase_if(hosts, [&](const std::string& host) { return !seen_hosts.insert(host).second; });
  QueryRound round(site, query, timeout);
  std::deque<std::future<void>> completions;
  for (const std::string& host : hosts) {
    if (completions.size() == kMaximumParallelQueryCount) {
      completions.front().get();
      completions.pop_front();
    }
    completions.push_back(std::async(std::launch::async, [&round, &host] { round.QueryHost(host); }));
    // Repeated authentication failures lock accounts.
    if (round.GetAnswer().host_count == 0) completions.back().wait_for(SiteAccess::kHandshakeDuration);
    if (const HolderAnswer answer = round.GetAnswer(); answer.is_rejected && answer.host_count == 0) break;
  }
  for (std::future<void>& completion : completions) completion.get();
  return round.GetAnswer();
}

void AnswerHolderQuery(const Path& site_directory) {
  const auto query = Deserialize<HolderQuery>(Bytes(std::istreambuf_iterator<char>(std::cin), {}));
  HolderAnswer answer;
  std::error_code is_missing;
  for (const Path& directory : fs::directory_iterator(site_directory, is_missing)) {
    try {
      // Another user's directory must not supply a job.
      struct stat status{};
      if (lstat(directory.c_str(), &status) != 0 ||
          (status.st_uid != geteuid() && status.st_mode != (S_IFDIR | 0700)))
        continue;
      if (access((directory / kJobDirectory / kJobFile).c_str(), R_OK) == 0)
        AnswerForDirectory(directory, query, answer);
    } catch (const std::exception& error) {
      LogMessage(error.what());  // The directory may be a damaged one of another run.
    }
  }
  WriteAll(STDOUT_FILENO, std::string(kAnswerMarker).append(AsText(Serialize(answer))));
}

}  // namespace metacomm
