#include "result_log/reader/log_location.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/checksum.h"
#include "base/files/process_lock.h"
#include "base/system/descriptor_pairs.h"
#include "base/text.h"
#include "result_log/reader/log_view.h"
#include "status/takeover_status.h"
#include "wire/directory_layout.h"
#include "wire/job_description.h"
#include "wire/run_identity.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Path = fs::path;

// In /tmp whatever TMPDIR is, because it must be local to the host and equal for all of the user's sessions.
// If another user has taken the name, it is in the home directory. Returns an empty path if there is none.
Path GetRegistryDirectory(const Path& output_directory, bool creates) {
  Path root = fmt::format("/tmp/metacomm-holders-{}", geteuid());
  if (creates) mkdir(root.c_str(), 0700);
  struct stat status{};
  if (lstat(root.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    const std::string home = GetEnvironmentVariable("HOME");
    if (home.empty()) return {};
    root = Path(home) / (".metacomm-holders-" + GetHostName());
    if (creates) mkdir(root.c_str(), 0700);
  }
  std::error_code ignored;
  const Path path = fs::weakly_canonical(fs::absolute(output_directory, ignored), ignored) / "";
  return root / fmt::format("{:016x}", ComputeChecksum(AsBytes(path.native())));
}

std::string GetLinkName(const Path& holder_directory) {
  return fmt::format("{:016x}", ComputeChecksum(AsBytes(holder_directory.native())));
}

CommitPoint ReadCommitPoint(const Path& directory) {
  return LogDirectory(GetPosixFileSystem(), directory / kResultLogDirectory).ReadCommitPoint();
}

// Whether the output directory `path` is a copy or a backup of the one that `holder` serves. Both keep the
// run id.
bool IsCopyOfOrigin(const Path& path, const Path& holder) {
  const LogDirectory log(GetPosixFileSystem(), path / kResultLogDirectory);
  const LogDirectory holder_log(GetPosixFileSystem(), holder / kResultLogDirectory);
  const auto read_job = [](const Path& directory) {
    return ParseJobDescription(ReadFile(directory / kJobDirectory / kJobFile));
  };
  try {
    if (log.ReadCommitPoint().epoch < holder_log.ReadCommitPoint().epoch &&
        ReadLogLineage(log).IsBackupOf(ReadLogLineage(holder_log), log.ListCommands()))
      return true;
    return read_job(path).directory_salt != read_job(holder).directory_salt;
  } catch (const Error&) {
    return false;  // `path` has lost files.
  }
}

constexpr Duration kCatchUpTimeout = 5s;
// An agent rewrites kTakeoverFile twice a second.
constexpr std::chrono::duration<double> kMaxStatusAge = 5s;

enum class CopyState : uint8_t { kCurrent, kBehind, kUnknown, kStoppedReplica };

bool IsReplicaDirectory(const Path& directory) {
  std::error_code is_missing;
  return fs::canonical(directory, is_missing).parent_path().filename() == kHoldersDirectory &&
         fs::is_symlink(directory / kResultLogDirectory);
}

CopyState ReadCopyState(const std::string& directory) {
  const Json stored =
      Json::parse(ReadFileIfExists(directory + "/" + kTakeoverFile).value_or(""), nullptr, false);
  // Without takeover, only the output directory has a master.
  if (!stored.contains("is_copy_current")) return CopyState::kCurrent;
  const auto status = stored.get<TakeoverStatus>();
  const auto age =
      std::chrono::system_clock::now().time_since_epoch() - std::chrono::duration<double>(status.updated_at);
  if (age < kMaxStatusAge && FindLockHolder(directory + "/" + kSupervisorLock)) {
    if (status.is_copy_current) return CopyState::kCurrent;
    if (status.has_serving_master) return CopyState::kBehind;
  }
  const LogDirectory log(GetPosixFileSystem(), directory + "/" + kResultLogDirectory);
  if (!log.IsKnownLatest()) return CopyState::kUnknown;
  // Every launch includes the origin, but none has to include this replica.
  return IsReplicaDirectory(directory) ? CopyState::kStoppedReplica : CopyState::kCurrent;
}

// The code for ssh is not part of the library.
CopyConfirmation RunCopyConfirmation(std::string metacomm_path, std::string holder_directory) {
  Pipe output;
  std::string subcommand = "confirm-copy", separator = "--";
  const std::array<char*, 5> arguments = {metacomm_path.data(), subcommand.data(), separator.data(),
                                          holder_directory.data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.write_end.get(), STDOUT_FILENO);
  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  output.write_end = {};
  auto answer = CopyConfirmation::kNoAnswer;
  while (read(output.read_end.get(), &answer, 1) < 0 && errno == EINTR) continue;
  while (error_number == 0 && waitpid(pid, nullptr, 0) < 0 && errno == EINTR) continue;
  return answer;
}

// An output directory is refused only on evidence: it may be a copy on another machine.
void CheckCopyIsNotOutdated(const std::string& holder_directory, const CopyCheck& check) {
  const bool is_replica = IsReplicaDirectory(holder_directory);
  if (check.allows_outdated || GetEnvironmentVariable("METACOMM_ALLOW_OUTDATED") == "1" ||
      (!is_replica && FindLockHolder(holder_directory + "/" + kSupervisorLock)))
    return;
  const CopyConfirmation answer = fs::exists(Path(holder_directory) / kRetiredHolderFile)
                                      ? CopyConfirmation::kOutdated
                                      : RunCopyConfirmation(check.metacomm_path, holder_directory);
  if (answer == CopyConfirmation::kConfirmed || (answer != CopyConfirmation::kOutdated && !is_replica))
    return;
  throw Error(ErrorCode::kSystem,
              fmt::format("{} {}. To read it anyway, add --allow-outdated, or set METACOMM_ALLOW_OUTDATED=1",
                          holder_directory,
                          answer == CopyConfirmation::kOutdated
                              ? "is outdated: the job went on elsewhere, and has discarded some of these "
                                "results; read them on its hosts, or repeat its `run` command"
                              : "is a replica's copy, and no other holder of the log has confirmed that its "
                                "results were not discarded"));
}

// Makes sure that a reader does not take an outdated copy of the log, in a holder's directory, for the
// current one. Waits a few seconds for a copy that is behind a serving master, and then throws kSystem.
// Any other copy that is not known to be current needs CheckCopyIsNotOutdated, and gets a warning.
void CheckCopyIsCurrent(const std::string& holder_directory, const CopyCheck& check) {
  const TimePoint deadline = GetMonotonicTime() + kCatchUpTimeout;
  CopyState state = ReadCopyState(holder_directory);
  for (; state == CopyState::kBehind; state = ReadCopyState(holder_directory)) {
    if (GetMonotonicTime() > deadline) {
      throw Error(
          ErrorCode::kSystem,
          fmt::format("{} has no current copy of the results; wait until it has caught up, or read them on "
                      "a host that `metacomm status` names as the master's or a voter's",
                      holder_directory));
    }
    std::this_thread::sleep_for(100ms);
  }
  if (state == CopyState::kCurrent) return;
  CheckCopyIsNotOutdated(holder_directory, check);
  if (state == CopyState::kStoppedReplica) {
    return fmt::print(stderr,
                      "metacomm: {} is a replica's copy from the job's last stop on this host; it is "
                      "outdated if the job was resumed without this host\n",
                      holder_directory);
  }
  fmt::print(
      stderr,
      "metacomm: warning: {} hears no master, and the job was not stopped there; if it went on elsewhere, "
      "this copy lacks results, or has some that were discarded\n",
      holder_directory);
}

}  // namespace

bool IsOutputDirectory(const Path& path) {
  return ReadRunFile(path) || fs::exists(path / kResultLogDirectory);
}

std::vector<Path> ListLocalHolders(const Path& path) {
  std::vector<Path> directories;
  for (const Path& parent : {path / kHoldersDirectory, GetRegistryDirectory(path, false)}) {
    std::error_code is_missing;
    for (const fs::directory_entry& entry : fs::directory_iterator(parent, is_missing)) {
      // A replica removes its link at any time, so it is followed only once.
      const Path directory = fs::canonical(entry.path(), is_missing);
      if (parent != path / kHoldersDirectory && access((directory / kRetiredHolderFile).c_str(), F_OK) == 0)
        continue;
      const std::optional<RunFile> run_file = is_missing ? std::nullopt : ReadRunFile(directory);
      if (run_file &&
          (!IsOutputDirectory(path) || (ReadRunFile(path).value_or(RunFile()).run.id == run_file->run.id &&
                                        !IsCopyOfOrigin(path, directory))))
        directories.push_back(directory);
    }
  }
  return directories;
}

std::string FindResultDirectory(const std::string& path, const CopyCheck& check) {
  std::optional<std::pair<CommitPoint, Path>> best;
  for (const Path& directory : ListLocalHolders(path)) {
    const std::pair candidate(ReadCommitPoint(directory), directory);
    if (!best || candidate > *best) best = candidate;
  }
  // `path` is read last, so that it wins while its master commits.
  const std::string directory = best && (!IsOutputDirectory(path) || best->first > ReadCommitPoint(path))
                                    ? best->second.string()
                                    : path;
  CheckCopyIsCurrent(directory, check);
  return directory;
}

void RegisterHolderDirectory(const Path& output_directory, const Path& holder_directory) {
  const Path registry = GetRegistryDirectory(output_directory, true);
  if (registry.empty()) return;
  std::error_code ignored;
  fs::create_directory(registry, ignored);
  const auto get_run_id = [](const Path& directory) {
    try {
      return ReadRunFile(directory).value_or(RunFile()).run.id;
    } catch (const Error&) {
      return uint64_t{0};
    }
  };
  const Path link = registry / GetLinkName(holder_directory);
  for (const Path& other : fs::directory_iterator(registry, ignored)) {
    if (!fs::is_symlink(link, ignored) && get_run_id(other) != get_run_id(holder_directory))
      fs::remove(other, ignored);
  }
  fs::create_directory_symlink(holder_directory, link, ignored);
}

void UnregisterHolderDirectory(const Path& output_directory, const Path& holder_directory) {
  const Path registry = GetRegistryDirectory(output_directory, false);
  if (registry.empty()) return;
  std::error_code ignored;
  fs::remove(registry / GetLinkName(holder_directory), ignored);
  fs::remove(registry, ignored);
}

}  // namespace metacomm
