#include "launcher/takeover/holder_query.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <future>
#include <iostream>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/config/replica_sites.h"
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
  QueryRound(const SiteConfig& site, const HolderQuery& query, Duration timeout, size_t sufficient_count)
      : site_(site), query_(Serialize(query)), timeout_(timeout), sufficient_count_(sufficient_count) {}

  void QueryHost(const std::string& host) {
    std::unique_lock lock(mutex_);
    const CommandLine command =
        ssh_wrapper_.WrapCommand(MakeHostCommand(site_, host, {"query-holders", GetSiteDirectory(site_)}));
    const CommandLine version_command = ssh_wrapper_.WrapCommand(MakeHostCommand(site_, host, {"--version"}));
    lock.unlock();
    const TimePoint start_time = GetMonotonicTime();
    const auto is_abandoned = [&] {
      const std::lock_guard answer_lock(mutex_);
      return answer_.host_count >= sufficient_count_ &&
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
    answer_.Merge(std::move(answer));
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
  const size_t sufficient_count_;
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

// Returns nullopt unless the holder has committed records of the query's run, and they are readable.
std::optional<LogState> ReadQueriedLog(const Path& holder, const HolderQuery& query) {
  try {
    const RunFile file = ReadRunFile(holder).value_or(RunFile());
    if (file.job_id != query.job_id || file.run.id != query.run_id) return std::nullopt;
    LogState state = LogView(GetLogDirectory(holder), false).state();
    return state.end_position > 0 ? std::optional(std::move(state)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void AddOutline(const Path& holder, HolderIndex index, const HolderQuery& query, HolderAnswer& answer) {
  if (!query.reads_outlines || holder.empty()) return;
  if (const std::optional<LogState> state = ReadQueriedLog(holder, query))
    answer.outlines.push_back({index, GetLogOutline(*state)});
}

void RetireIfOutdated(const Path& holder, const HolderQuery& query) {
  const HolderState holder_state = ReadHolderState(holder);
  if (!query.retired_holders.contains(holder_state.index) || holder_state.session > query.max_retired_session)
    return;
  if (const std::optional<LogState> state = ReadQueriedLog(holder, query);
      state && query.outline.Outdates(*state))
    ReplaceFile(holder / kRetiredHolderFile, "");
}

// `directory` is that of an agent.
void AnswerForDirectory(const Path& directory, const HolderQuery& query, HolderAnswer& answer) {
  const JobDescription job = ReadJobDescription(directory / kJobDirectory);
  HeldRun run{.job_id = job.job_id, .origin_directory = job.origin_directory};
  std::error_code is_missing;
  bool has_active_holder = false, has_log = false;
  for (const Path& holder : fs::directory_iterator(directory / kHoldersDirectory, is_missing)) {
    RetireIfOutdated(holder, query);
    const bool is_retired = fs::exists(holder / kRetiredHolderFile);
    has_active_holder |= !is_retired;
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
    if (!is_retired && state.IsReplica()) AddOutline(holder, state.index, query, answer);
    const bool is_live = FindLockHolder(holder / kSupervisorLock) && !state.outcome;
    run.is_live |= is_live;
    if (is_live && state.has_seen_master && job.job_id == query.job_id && run.live_plan.empty()) {
      run.live_plan = ReadFileIfExists(holder / kLaunchPlanFile).value_or("");
      run.master_index = state.master_index.value_or(kOriginHolder);
    }
    run.awaits_origin |=
        fs::exists(holder / kAwaitsOriginFile) && !(is_live && state.IsReachable(kOriginHolder));
    if (job.job_id != query.job_id || ReadRunFile(holder).value_or(RunFile()).run.id != query.run_id ||
        is_live || !query.origin_locations.contains(job.GetOriginLocation()))
      continue;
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

void HolderAnswer::Merge(HolderAnswer other) {
  std::ranges::move(other.runs, std::back_inserter(runs));
  std::ranges::move(other.outlines, std::back_inserter(outlines));
  has_queued_commands |= other.has_queued_commands;
  replica_hosts.merge(other.replica_hosts);
  origin_locations.merge(other.origin_locations);
  host_count += other.host_count;
  silent_site_count += other.silent_site_count;
  is_rejected |= other.is_rejected;
  if (error.empty()) error = std::move(other.error);
}

HolderAnswer QueryReplicaSites(const Config& config, const HolderQuery& query, Duration timeout) {
  std::vector<std::future<HolderAnswer>> site_answers;
  for (const SiteConfig& site : config.sites) {
    if (std::vector<std::string> hosts = ListRemoteReplicaHosts(config, site); !hosts.empty()) {
      site_answers.push_back(std::async(std::launch::async, QueryHolderHosts, std::cref(site),
                                        std::move(hosts), std::cref(query), timeout, 1));
    }
  }
  HolderAnswer answer;
  for (std::future<HolderAnswer>& future : site_answers) {
    HolderAnswer site_answer = future.get();
    site_answer.silent_site_count = site_answer.host_count == 0 ? 1 : 0;
    answer.Merge(std::move(site_answer));
  }
  return answer;
}

HolderAnswer QueryLiveReplicaSites(const Path& holder_directory) {
  constexpr Duration kTimeout = 20s;
  const RunFile file = ReadRunFile(holder_directory).value_or(RunFile());
  HolderAnswer answer = QueryReplicaSites(LoadStoredConfig(holder_directory / kJobDirectory),
                                          {.job_id = file.job_id}, kTimeout);
  std::erase_if(answer.runs, [&](const HeldRun& run) {
    return run.stored.run.id != file.run.id || run.live_plan.empty();
  });
  return answer;
}

HolderAnswer QueryAllHolders(const Config& config, std::vector<std::string> hosts, const HolderQuery& query,
                             Duration timeout, size_t sufficient_count) {
  auto remote_answer =
      std::async(std::launch::async, QueryReplicaSites, std::cref(config), std::cref(query), timeout);
  HolderAnswer answer =
      QueryHolderHosts(config.sites[config.master_site], std::move(hosts), query, timeout, sufficient_count);
  answer.Merge(remote_answer.get());
  return answer;
}

HolderAnswer QueryHolderHosts(const SiteConfig& site, std::vector<std::string> hosts,
                              const HolderQuery& query, Duration timeout, size_t sufficient_count) {
  std::set<std::string> seen_hosts = {""};
  std::erase_if(hosts, [&](const std::string& host) { return !seen_hosts.insert(host).second; });
  QueryRound round(site, query, timeout, sufficient_count);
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

HolderAnswer QueryLocalOutlines(const Path& agent_directory, const HolderQuery& query) {
  HolderAnswer answer;
  AddOutline(query.outlined_origin, kOriginHolder, query, answer);
  std::error_code is_missing;
  for (const Path& holder : fs::directory_iterator(agent_directory / kHoldersDirectory, is_missing)) {
    if (const HolderState state = ReadHolderState(holder);
        state.IsReplica() && !fs::exists(holder / kRetiredHolderFile))
      AddOutline(holder, state.index, query, answer);
  }
  return answer;
}

void AnswerHolderQuery(const Path& site_directory) {
  const auto query = Deserialize<HolderQuery>(Bytes(std::istreambuf_iterator<char>(std::cin), {}));
  HolderAnswer answer;
  AddOutline(query.outlined_origin, kOriginHolder, query, answer);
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
