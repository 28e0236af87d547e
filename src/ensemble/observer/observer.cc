#include "ensemble/observer/observer.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <utility>

#include "base/files/file_system.h"
#include "base/system/descriptor_pairs.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "base/system/old_kernel.h"
#include "base/system/process_status.h"
#include "base/text.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/system_calls.h"
#include "ensemble/observer/tracer.h"
#include "wire/directory_layout.h"
#include "wire/job_description.h"
#include "wire/process_record.h"

// Null unless the program has LeakSanitizer, which traces it at its exit.
extern "C" [[gnu::weak]] void __lsan_do_leak_check();  // NOLINT(bugprone-reserved-identifier)

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr int kSocketDescriptor = 3;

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
  for (const char* name : {"METACOMM_JOB_DIRECTORY", "METACOMM_DATA_DIRECTORY", "METACOMM_OUTPUT_DIRECTORY"})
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
    if (fs::is_regular_file(path, error) && !written_paths.contains(path))
      close(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
}

// The observer is no child of the rank, whose program may wait for all of its children.
void ForkTracer(const TracerOptions& options, ObserverPage& page, int socket) {
  const pid_t child = ForkWithBlockedSignals();
  if (child == 0) {
    if (fork() != 0) _exit(0);
    // The agent kills the process group of a rank that has exited, whose reaper may still be cleaning up.
    setpgid(0, 0);
    prctl(PR_SET_NAME, "metacomm-tracer");
    dup2(socket, kSocketDescriptor);
    CloseDescriptorsFrom(kSocketDescriptor + 1);
    try {
      SendMessage(kSocketDescriptor, Serialize(getpid()));
      if (ReceiveMessage(kSocketDescriptor)) RunTracer(options, page, kSocketDescriptor);
    } catch (const std::exception& error) {
      LogMessage(error.what());
    }
    _exit(0);
  }
  while (child > 0 && waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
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
  try {
    inactive_reason_ = StartTracer(scope);
    if (scope != Scope::kRank) return;
    InstallFilter();
    if (is_active()) ReopenInheritedInputs();
  } catch (const std::exception& error) {
    inactive_reason_ = error.what();
    page_ = nullptr;
  }
}

std::string Observer::StartTracer(Scope scope) {
  // This may precede main, and so does not use LoadProcessContext.
  const std::string job_directory = GetEnvironmentVariable("METACOMM_JOB_DIRECTORY");
  if (job_directory.empty()) return "the process belongs to no job";
  if (!ParseJobDescription(ReadFile(job_directory + "/" + kJobFile)).observes_units)
    return "the configuration has observe = false";
  if (&__lsan_do_leak_check != nullptr &&
      GetEnvironmentVariable("ASAN_OPTIONS").find("detect_leaks=0") == std::string::npos)
    return "the program uses a sanitizer";
  if (!IsFilterSupported()) return "the kernel or the emulator has no seccomp filters";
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
                        .pin_directory = GetMemberCodeDirectory(),
                        .is_rank_filtered = scope == Scope::kRank};
  if (const std::optional<std::string> reason = ReadFileIfExists(options.unobservable_path))
    return reason->empty() ? "a program cannot be traced" : *reason;
  std::error_code error;
  for (const fs::path& directory : {fs::path(options.table_directory), launch_directory})
    fs::create_directories(directory, error);
  options.directories = ListRuleDirectories(working_directory_, options.table_directory);

  void* memory =
      mmap(nullptr, sizeof(ObserverPage), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ThrowSystemError("mmap");
  // Without parentheses, so that the unused part of the chunk takes no memory.
  auto* page = new (memory) ObserverPage;
  ProcessRecord::Attach();
  SocketPair sockets;
  ForkTracer(options, *page, sockets.child_end.get());
  sockets.child_end = {};
  const int socket = sockets.parent_end.get();
  std::optional<Bytes> message = ReceiveMessage(socket);
  if (!message) return "the observer's process could not be created; see `ulimit -u`";
  // With Yama's ptrace_scope 1, only an ancestor or this process may attach.
  prctl(PR_SET_PTRACER, Deserialize<pid_t>(std::move(*message)));
  SendMessage(socket, {});
  message = ReceiveMessage(socket);
  if (!message || !message->empty())
    return message ? std::string(AsText(*message)) : "the observer has exited";
  page_ = page;
  return "";
}

void Observer::InstallFilter() const {
  if (is_active() && !InstallSystemCallFilter(page_->architecture))
    ThrowSystemError("install a seccomp filter");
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

void Observer::SetPrivateDirectories(const std::vector<std::string>& directories) {
  if (is_active()) SendRequest(Serialize(ObserverRequest{.paths = directories}));
}

void Observer::SetSharedInodes(SharedInodes inodes) {
  if (is_active()) SendRequest(Serialize(ObserverRequest{.shared_inodes = std::move(inodes)}));
}

void Observer::RedirectPaths(std::map<std::string, std::string> copy_paths) {
  if (is_active()) SendRequest(Serialize(ObserverRequest{.copy_paths = std::move(copy_paths)}));
}

void Observer::WatchOldOutputs(std::vector<std::string> paths) {
  if (is_active() && !paths.empty()) SendRequest(Serialize(ObserverRequest{.old_outputs = std::move(paths)}));
}

void Observer::SetRevision(uint32_t revision, bool allows_changes) {
  if (!is_active()) return;
  page_->revision.store(revision, std::memory_order_relaxed);
  page_->allows_changes.store(allows_changes, std::memory_order_relaxed);
}

void Observer::SetChildCodePinning(bool is_enabled) {
  if (is_active()) page_->pins_child_code.store(is_enabled, std::memory_order_relaxed);
}

void Observer::SetFunction(uint64_t digest) {
  if (is_active()) page_->function_id = digest % kMaxFunctionId + 1;
}

uint32_t Observer::GetFunctionId() const { return is_active() ? page_->function_id.load() : 0; }

[[gnu::hot]] void Observer::BeginAttempt(uint64_t unit_id) {
  if (!is_active()) return;
  constexpr auto kOrder = std::memory_order_relaxed;
  page_->unit_id_low.store(static_cast<uint32_t>(unit_id), kOrder);
  page_->unit_id_high.store(static_cast<uint32_t>(unit_id >> 32), kOrder);
  page_->outside_signal.store(0, kOrder);
  page_->is_in_attempt.store(true, kOrder);
}

[[gnu::hot]] bool Observer::EndEmptyAttempt() {
  if (!is_active()) return true;
  if (page_->has_report) return false;
  page_->is_in_attempt.store(false, std::memory_order_relaxed);
  return page_->outside_signal == 0;
}

AttemptReport Observer::TakeReport() {
  AttemptReport report;
  if (!is_active()) return report;
  if (page_->has_report) report = Deserialize<AttemptReport>(SendRequest({}));
  page_->is_in_attempt.store(false, std::memory_order_relaxed);
  return report;
}

AttemptSnapshot Observer::TakeSnapshot(const std::vector<std::string>& read_paths,
                                       const std::vector<std::string>& program_paths) {
  if (!is_active() || (!page_->has_report && read_paths.empty())) return {};
  return Deserialize<AttemptSnapshot>(
      SendRequest(Serialize(ObserverRequest{true, read_paths, program_paths})));
}

void Observer::RecordAbandonedFiles() {
  if (is_active()) page_->records_abandoned_files = true;
}

CommitStatus Observer::ExchangeCommitStatus(const CommitRequest& request) {
  if (!is_active()) return {};
  return Deserialize<CommitStatus>(SendRequest(Serialize(ObserverRequest{.commit = request})));
}

void Observer::PrepareForLog(std::vector<ObservedFile>& files) const {
  for (ObservedFile& file : files) {
    const size_t size = working_directory_.size();
    if (file.path.starts_with(working_directory_) && file.path[size] == '/') file.path.erase(0, size + 1);
  }
}

std::vector<ObservedFile> Observer::TakeLoggedFiles() {
  std::vector<ObservedFile> files = TakeReport().files;
  PrepareForLog(files);
  return files;
}

bool Observer::MayHaveOutputs() const { return !is_active() || page_->has_outputs; }

bool Observer::HasFixedOutputPath() const { return is_active() && page_->has_fixed_output_path; }

int Observer::GetOutsideSignal() const { return is_active() ? page_->outside_signal.load() : 0; }

[[gnu::hot]] bool Observer::WasRankTerminated() const { return is_active() && page_->was_rank_terminated; }

}  // namespace metacomm
