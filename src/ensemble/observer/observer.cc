#include "ensemble/observer/observer.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
#include <utility>

#include "base/files/file_system.h"
#include "base/system/process_status.h"
#include "base/text.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/declared_files.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/observer/repetition_tracer.h"
#include "ensemble/observer/system_calls.h"
#include "ensemble/observer/tracer.h"
#include "ensemble/observer/tracer_process.h"
#include "ensemble/observer/wrapper_inputs.h"
#include "store/blob_directory.h"
#include "wire/command_tracing.h"
#include "wire/directory_layout.h"
#include "wire/job_description.h"
#include "wire/process_record.h"

// Null unless the program has LeakSanitizer, which traces it at its exit.
extern "C" [[gnu::weak]] void __lsan_do_leak_check();  // NOLINT(bugprone-reserved-identifier)

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Adds it as it is named, and without links.
void AddDirectory(const fs::path& path, std::vector<std::string>& directories) {
  if (!path.has_relative_path()) return;
  std::error_code error;
  for (const fs::path& name :
       {fs::absolute(path, error).lexically_normal(), fs::weakly_canonical(path, error)}) {
    if (name.has_relative_path()) directories.push_back(name / "");
  }
}

RuleDirectories ListRuleDirectories(const std::string& working_directory,
                                    const std::string& table_directory) {
  RuleDirectories directories;
  for (const char* path :
       {"/proc/", "/sys/", "/etc/", "/var/cache/", "/var/lib/sss/", "/var/log/", "/var/run/", "/var/spool/"})
    directories.exempt.emplace_back(path);
  // Desktops mount removable disks below /run/media.
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator("/run", error)) {
    if (entry.path() != "/run/media") directories.exempt.push_back(entry.path() / "");
  }
  directories.systems = ListSystemDirectories();
  std::ranges::copy(directories.systems, std::back_inserter(directories.exempt));
  AddDirectory(GetEnvironmentVariable("XDG_CACHE_HOME"), directories.caches);
  AddDirectory(GetEnvironmentVariable("HOME") + "/.cache", directories.caches);
  directories.shared_memory = {"/dev/shm/"};
  // A job may run in /dev/shm, for example.
  for (auto* list : {&directories.exempt, &directories.caches, &directories.shared_memory})
    std::erase_if(*list,
                  [&](const std::string& path) { return (working_directory + '/').starts_with(path); });
  for (const char* name : {"METACOMM_JOB_DIRECTORY", "METACOMM_DATA_DIRECTORY", "METACOMM_OUTPUT_DIRECTORY",
                           "METACOMM_ORIGIN_DIRECTORY"})
    AddDirectory(GetEnvironmentVariable(name), directories.exempt);
  AddDirectory(GetCodeDirectory(), directories.exempt);
  AddDirectory(table_directory, directories.exempt);
  // An upgrade of metacomm changes no input.
  if (Dl_info library{}; dladdr(reinterpret_cast<void*>(&GetFileTableDirectory), &library) != 0) {
    const std::string_view path = library.dli_fname;
    if (path.find("/libmetacomm") != std::string_view::npos)
      AddDirectory(path.substr(0, path.find("/_runtime/")), directories.exempt);
  }
  directories.temporary = fs::weakly_canonical(fs::temp_directory_path(error), error) / "";
  return directories;
}

// A wrapper script may have opened files for the program, as in `model < settings`.
void ReopenInheritedInputs() {
  const std::set<std::string> written_paths = ListFilesOpenForWriting(getpid());
  std::error_code error;
  for (const fs::directory_entry& link : fs::directory_iterator("/proc/self/fd", error)) {
    const fs::path path = fs::read_symlink(link, error);
    // The target of a pipe is no path. A test for it would be logged as an input, once for each worker.
    if (path.is_absolute() && fs::is_regular_file(path, error) && !written_paths.contains(path))
      close(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
}

// Returns once the observer has read or written page.chunk.
void RaiseRequestSignal(ObserverPage& page) {
  sigset_t signals, previous_signals;
  sigemptyset(&signals);
  sigaddset(&signals, kRequestSignal);
  page.has_request = true;
  pthread_sigmask(SIG_UNBLOCK, &signals, &previous_signals);
  std::raise(kRequestSignal);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  // A thread that is older than the observer is not traced.
  if (page.has_request.exchange(false))
    throw Error(ErrorCode::kSystem, "the ensemble's thread is not observed");
}

}  // namespace

std::string GetFileTableDirectory(const std::string& data_directory, bool is_master) {
  const fs::path parent = fs::absolute(data_directory).parent_path();
  return is_master ? parent / "workers" : parent;
}

void RedirectRepeatedAppends(const std::string& table_directory, uint64_t run_id, bool has_other_sites) {
  RuleDirectories directories = ListRuleDirectories(fs::current_path(), table_directory);
  directories.has_other_sites = has_other_sites;
  StartRepetitionTracer(table_directory, run_id, directories);
}

std::string DescribeOutsideSignal(int signal_number) {
  return fmt::format("interrupted by signal {} ({}) from outside", signal_number, strsignal(signal_number));
}

Observer::Observer() {
  std::error_code error;
  working_directory_ = fs::current_path(error);
}

Observer& Observer::GetInstance() {
  // Never destroyed: other threads may use it while the process exits.
  static auto* const observer = new Observer();
  return *observer;
}

void Observer::Start(Scope scope) {
  if (std::exchange(is_started_, true)) return;
  // This may precede main, and so does not use LoadProcessContext.
  const std::string job_directory = GetEnvironmentVariable("METACOMM_JOB_DIRECTORY");
  if (job_directory.empty()) return;
  try {
    const JobDescription job = ParseJobDescription(ReadFile(job_directory + "/" + kJobFile));
    StartInJob(scope, job);
    is_added_worker_ = ParseNumber<Rank>(GetEnvironmentVariable("METACOMM_RANK")) >= job.GetWorldSize();
  } catch (const std::exception& error) {
    LogMessage(error.what());
    _exit(2);
  }
}

void Observer::StartInJob(Scope scope, const JobDescription& job) {
  site_name_ = GetEnvironmentVariable("METACOMM_SITE");
  const UnobservedFiles& declaration = job.sites[job.GetSiteIndex(site_name_)].unobserved;
  const std::string data_directory = GetEnvironmentVariable("METACOMM_DATA_DIRECTORY"),
                    run = GetEnvironmentVariable("METACOMM_RUN");
  const fs::path launch_directory =
      GetCodeDirectory().empty() ? fs::path(data_directory) : GetCodeDirectory();
  TracerOptions options{.process_id = getpid(),
                        .thread_id = static_cast<pid_t>(syscall(SYS_gettid)),
                        .table_directory = GetFileTableDirectory(
                            data_directory, GetEnvironmentVariable("METACOMM_RANK") == "0"),
                        .run_id = run.empty() ? 0 : ParseRunIdentity(run).id,
                        .unobservable_path = fs::absolute(launch_directory / "unobservable"),
                        .working_directory = working_directory_,
                        .pin_directory = GetMemberCodeDirectory(),
                        .has_declared_files = declaration.is_declared,
                        .is_rank_filtered = scope == Scope::kRank};
  std::error_code error;
  for (const fs::path& directory : {fs::path(options.table_directory), launch_directory})
    fs::create_directories(directory, error);
  options.directories = ListRuleDirectories(working_directory_, options.table_directory);
  AddDirectory(GetStoreDirectory(job, job.GetSiteIndex(site_name_), options.run_id,
                                 fs::path(data_directory).parent_path().parent_path()),
               options.directories.exempt);
  options.directories.ignored_paths = {job.ignored_paths, working_directory_};
  options.directories.has_other_sites = job.sites.size() > 1;
  options.directories.site_files = {job.site_files, working_directory_};
  if (options.directories.has_other_sites)
    directories_ = std::make_unique<RuleDirectories>(options.directories);
  has_declared_side_effects_ = declaration.has_side_effects;
  host_files_ = std::make_unique<HostFiles>(options.table_directory, options.run_id);
  if (declaration.is_declared) {
    std::vector<std::string> paths = declaration.inputs;
    for (std::string& path : paths)
      path = (fs::path(working_directory_) / path / "").lexically_normal().parent_path();
    declared_inputs_ =
        std::make_unique<DeclaredInputs>(*host_files_, std::move(paths), options.directories.exempt);
  }
  inactive_reason_ = job.observes_units ? StartTracer(options) : "the configuration has observe = false";
  if (scope != Scope::kRank || !is_active()) return;
  InstallFilter();
  ReopenInheritedInputs();
  if (const char* log_path = std::getenv(kWrapperLogVariable))
    wrapper_inputs_ = std::make_unique<WrapperInputs>(log_path);
  ReportWrapperInputs();
}

std::string Observer::StartTracer(const TracerOptions& options) {
  if (&__lsan_do_leak_check != nullptr &&
      GetEnvironmentVariable("ASAN_OPTIONS").find("detect_leaks=0") == std::string::npos)
    return "the program uses a sanitizer";
  if (const std::optional<std::string> reason = ReadFileIfExists(options.unobservable_path))
    return reason->empty() ? "a program cannot be traced" : *reason;
  LeaveCommandTracer();
  // A unit may start a linked program, such as its own. The unit's observer would refuse a call of ptrace.
  if (ProcessFile(options.thread_id, "status").GetNumber("TracerPid", 10) != 0)
    return "another process traces the rank";
  void* memory =
      mmap(nullptr, sizeof(ObserverPage), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ThrowSystemError("mmap");
  // Without parentheses, so that the unused part of the chunk takes no memory.
  auto* page = new (memory) ObserverPage;
  ProcessRecord::Attach();
  std::string failure = StartTracerProcess([&](int socket) { RunTracer(options, *page, socket); });
  if (failure.empty()) page_ = page;
  return failure;
}

void Observer::InstallFilter() const {
  if (is_active() && IsFilterSupported() && !InstallSystemCallFilter(page_->architecture))
    ThrowSystemError("install a seccomp filter");
}

std::string Observer::GetRefusal() const {
  const std::string& reason = is_active() ? wrapper_failure_ : inactive_reason_;
  return declared_inputs_ || reason.empty() ? "" : DescribeMissingDeclaration(site_name_, reason);
}

std::vector<ObservedFile> Observer::TakeNewDeclaredInputs() {
  if (!declared_inputs_) return {};
  std::vector<ObservedFile> files = declared_inputs_->TakeNewVersions();
  AppendFullDigests(files);
  return files;
}

void Observer::AppendFullDigests(std::vector<ObservedFile>& files, size_t first_index) {
  if (!directories_) return;
  for (size_t index = first_index, count = files.size(); index < count; ++index) {
    const ObservedFile& file = files[index];
    if (file.kind != ObservedFile::Kind::kData) continue;
    const FileState state =
        host_files_->ReadState(host_files_->ResolvePath(fs::path(working_directory_) / file.path, true));
    if (state.stamp == file.stamp && directories_->NeedsFullDigest(file.path, state))
      files.push_back(file.MakeFullDigestListing(host_files_->ComputeFullDigest(state)));
  }
}

// The wrapper's other processes may still run, as those of a pipeline do.
void Observer::ReportWrapperInputs() {
  if (!wrapper_inputs_) return;
  WrapperInputs::Paths paths = wrapper_inputs_->TakeNewPaths();
  if (!paths.untraced_reason.empty()) wrapper_failure_ = std::move(paths.untraced_reason);
  if (!paths.read_paths.empty())
    SendRequest(Serialize(ObserverRequest{true, paths.read_paths, paths.program_paths}));
}

Bytes Observer::SendRequest(ByteView request) {
  do {
    page_->chunk.WriteFrom(request);
    RaiseRequestSignal(*page_);
  } while (!request.empty());
  Bytes reply;
  while (!page_->chunk.AppendTo(reply)) RaiseRequestSignal(*page_);
  return reply;
}

std::vector<std::string> Observer::SetPrivateDirectories(std::vector<std::string> directories) {
  if (is_active()) SendRequest(Serialize(ObserverRequest{.paths = directories}));
  return std::exchange(private_directories_, std::move(directories));
}

void Observer::SetSharedInodes(SharedInodes inodes) {
  if (is_active()) SendRequest(Serialize(ObserverRequest{.shared_inodes = std::move(inodes)}));
}

void Observer::WatchOldOutputs(std::vector<std::string> paths) {
  if (is_active() && !paths.empty()) SendRequest(Serialize(ObserverRequest{.old_outputs = std::move(paths)}));
}

void Observer::SetRevision(uint32_t revision, bool allows_changes) {
  if (!is_active()) return;
  page_->revision.store(revision, std::memory_order_relaxed);
  page_->allows_changes.store(allows_changes, std::memory_order_relaxed);
}

void Observer::SetCodeRound(uint64_t round) {
  if (!is_active()) return;
  page_->code_round_low.store(static_cast<uint32_t>(round), std::memory_order_relaxed);
  page_->code_round_high.store(static_cast<uint32_t>(round >> 32), std::memory_order_relaxed);
}

uint64_t Observer::GetCodeRound() const {
  if (!is_active()) return 0;
  return uint64_t{page_->code_round_high.load(std::memory_order_relaxed)} << 32 |
         page_->code_round_low.load(std::memory_order_relaxed);
}

void Observer::SetCodeScope(CodeScope scope) {
  if (is_active()) page_->code_scope.store(scope, std::memory_order_relaxed);
}

void Observer::SetFunction(uint64_t digest) {
  if (is_active()) page_->function_id = digest % kMaxFunctionId + 1;
}

void Observer::RecordSeenFiles() {
  if (is_active()) page_->records_seen_files = true;
}

bool Observer::HasChangedSeenFile() {
  return is_active() && page_->has_seen_files &&
         Deserialize<bool>(SendRequest(Serialize(ObserverRequest{.checks_seen_files = true})));
}

// A traced rank would stop twice for each of its descriptors.
std::set<std::string> Observer::SelectOpenPaths(std::set<std::string> paths) {
  if (!is_active()) return host_files_->SelectOpenPaths(getpid(), std::move(paths));
  return Deserialize<std::set<std::string>>(
      SendRequest(Serialize(ObserverRequest{.candidate_paths = std::move(paths)})));
}

bool Observer::BeginModuleSearch() {
  const auto thread_id = static_cast<pid_t>(syscall(SYS_gettid));
  return is_active() && page_->searching_thread_id.exchange(thread_id) != thread_id;
}

void Observer::EndModuleSearch() {
  if (is_active()) page_->searching_thread_id = 0;
}

[[gnu::hot]] void Observer::BeginAttempt(uint64_t unit_id) {
  if (declared_inputs_ && !std::exchange(is_in_declared_attempt_, true)) declared_inputs_->BeginAttempt();
  if (!is_active()) return;
  constexpr auto kOrder = std::memory_order_relaxed;
  page_->unit_id_low.store(static_cast<uint32_t>(unit_id), kOrder);
  page_->unit_id_high.store(static_cast<uint32_t>(unit_id >> 32), kOrder);
  page_->outside_signal.store(0, kOrder);
  page_->is_in_attempt.store(true, kOrder);
}

[[gnu::hot]] bool Observer::EndEmptyAttempt() {
  if (is_in_declared_attempt_) return false;
  if (!is_active()) return true;
  ReportWrapperInputs();
  if (page_->has_report) return false;
  page_->is_in_attempt.store(false, std::memory_order_relaxed);
  return page_->outside_signal == 0;
}

AttemptReport Observer::TakeReport() {
  AttemptReport report;
  if (is_active()) {
    ReportWrapperInputs();
    if (page_->has_report) report = Deserialize<AttemptReport>(SendRequest({}));
    page_->is_in_attempt.store(false, std::memory_order_relaxed);
    if (wrapper_inputs_) wrapper_inputs_->AddEarlierVersions(report.files);
  }
  if (std::exchange(is_in_declared_attempt_, false)) {
    const size_t observed_count = report.files.size();
    declared_inputs_->EndAttempt(report);
    AppendFullDigests(report.files, observed_count);
  }
  return report;
}

AttemptSnapshot Observer::TakeSnapshot(const std::vector<std::string>& read_paths,
                                       const std::vector<std::string>& program_paths) {
  AttemptSnapshot snapshot;
  if (is_active() && (page_->has_report || page_->fence.is_used || !read_paths.empty()))
    snapshot = Deserialize<AttemptSnapshot>(
        SendRequest(Serialize(ObserverRequest{true, read_paths, program_paths})));
  if (is_in_declared_attempt_) declared_inputs_->AddToSnapshot(snapshot);
  return snapshot;
}

void Observer::RecordAbandonedFiles() {
  if (is_active()) page_->records_abandoned_files = true;
}

CommitStatus Observer::ExchangeCommitStatus(const CommitRequest& request) {
  if (!is_active()) return {};
  return Deserialize<CommitStatus>(SendRequest(Serialize(ObserverRequest{.commit = request})));
}

bool Observer::DefersTermination() const { return is_active() && page_->defers_termination; }

bool Observer::InheritTokens(std::map<std::string, uint32_t> indices) {
  return !is_active() || indices.empty() ||
         Deserialize<bool>(SendRequest(Serialize(ObserverRequest{.inherited_tokens = std::move(indices)})));
}

void Observer::PrepareForLog(std::vector<ObservedFile>& files) const {
  for (ObservedFile& file : files) {
    const size_t size = working_directory_.size();
    if (file.path.starts_with(working_directory_) && file.path[size] == '/') file.path.erase(0, size + 1);
  }
}

std::vector<ObservedFile> Observer::TakeLoggedFiles() {
  std::vector<ObservedFile> files = TakeReport().files;
  std::ranges::move(TakeNewDeclaredInputs(), std::back_inserter(files));
  PrepareForLog(files);
  return files;
}

[[gnu::hot]] void Observer::BeginFence(const FenceExecution& execution) {
  if (!is_active()) return;
  page_->fence.execution = execution;
  page_->fence.granted_epoch.store(0, std::memory_order_relaxed);
  page_->fence.is_enabled.store(true, std::memory_order_release);
}

FenceStatus Observer::UpdateFence(uint32_t granted_epoch) const {
  if (!is_active()) return {};
  FencePage& fence = page_->fence;
  fence.granted_epoch = granted_epoch;
  return {fence.is_waiting, fence.blocker_epoch, static_cast<uint16_t>(fence.blocker_site), fence.epoch};
}

[[gnu::hot]] std::optional<uint32_t> Observer::EndFence(FenceEnding ending) {
  if (!is_active()) return 0;
  page_->fence.is_enabled.store(false, std::memory_order_relaxed);
  if (!page_->fence.is_used) return 0;
  return Deserialize<std::optional<uint32_t>>(
      SendRequest(Serialize(ObserverRequest{.fence_ending = ending})));
}

bool Observer::HasFixedOutputPath() const { return is_active() && page_->has_fixed_output_path; }

int Observer::GetOutsideSignal() const { return is_active() ? page_->outside_signal.load() : 0; }

[[gnu::hot]] bool Observer::WasRankTerminated() const { return is_active() && page_->was_rank_terminated; }

}  // namespace metacomm
