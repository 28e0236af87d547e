#include "launcher/takeover/holder_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "launcher/config/job_files.h"
#include "launcher/takeover/command_queue.h"
#include "launcher/takeover/master_inputs.h"
#include "result_log/storage/log_directory.h"
#include "status/takeover_status.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// An agent rewrites kTakeoverFile twice a second.
constexpr double kMaxLiveAgeSeconds = 3;

template <typename T>
std::optional<T> ReadSerializedFile(const Path& path) {
  try {
    // StoreStatusFile may have padded it. A missing last field reads as empty.
    const SharedBytes contents = SharedBytes::Copy(AsBytes(ReadFile(path) + '\0'));
    ByteReader reader(contents);
    T value;
    ReadValue(reader, contents, value);
    return value;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void ReplaceSymbolicLink(const Path& target, const Path& link) {
  const Path relative_target = fs::relative(target, link.parent_path());
  if (fs::is_symlink(link) && fs::read_symlink(link) == relative_target) return;
  fs::remove(link);
  fs::create_directory_symlink(relative_target, link);
}

struct Candidate {
  Path directory;
  bool is_live = false;
  bool is_local = false;  // Its supervisor runs on this host.
  CommitPoint commit;
};

Candidate InspectDirectory(const Path& directory) {
  Candidate candidate{directory};
  const double update_time = ReadJsonFile(directory / kTakeoverFile).value("updated_at", 0.0);
  const std::optional<LockHolder> supervisor = FindLockHolder(directory / kSupervisorLock);
  candidate.is_live =
      supervisor && static_cast<double>(GetUnixMicroseconds()) * 1e-6 - update_time < kMaxLiveAgeSeconds;
  candidate.is_local = candidate.is_live && supervisor->is_local;
  candidate.commit = LogDirectory(GetPosixFileSystem(), directory / kResultLogDirectory).ReadCommitPoint();
  return candidate;
}

// Returns the best directory of a replica of the run in `path`, or of any run if `path` has none.
std::optional<Candidate> FindHolder(const Path& path) {
  const auto get_rank = [](const Candidate& candidate) {
    return std::tuple(candidate.is_live, candidate.is_local, candidate.commit);
  };
  std::optional<Candidate> best;
  for (const Path& directory : ListLocalHolders(path)) {
    const Candidate candidate = InspectDirectory(directory);
    if (!best || get_rank(candidate) > get_rank(*best)) best = candidate;
  }
  return best;
}

}  // namespace

bool IsHolderLive(const Path& holder_directory) { return InspectDirectory(holder_directory).is_live; }

std::optional<MasterCommand> ReadMasterCommand(const Path& holder_directory) {
  return ReadSerializedFile<MasterCommand>(holder_directory / kMasterCommandFile);
}

Path ReadOriginDirectory(const Path& holder_directory) {
  const std::string directory = ReadJobDescription(holder_directory / kJobDirectory).origin_directory;
  // Before release 0.4.0, only the master's command had it.
  return directory.empty() ? ReadMasterCommand(holder_directory).value_or(MasterCommand()).output_directory
                           : directory;
}

bool IsRelocated(const Path& output_directory) {
  const std::optional<MasterCommand> origin = ReadMasterCommand(output_directory);
  std::error_code is_missing;
  return origin && !FindLockHolder(output_directory / kSupervisorLock) &&
         (origin->origin_host != GetHostName() ||
          !fs::equivalent(origin->output_directory, output_directory, is_missing));
}

bool MayBeCopy(const Path& output_directory) {
  return IsRelocated(output_directory) &&
         ReadJobDescription(output_directory / kJobDirectory).origin_inode != ReadInode(output_directory);
}

uint64_t ReadInode(const Path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

HolderState ReadHolderState(const Path& holder_directory, const HolderState& fallback) {
  return ReadSerializedFile<HolderState>(holder_directory / kHolderStateFile).value_or(fallback);
}

void WriteHolderState(const Path& holder_directory, const HolderState& state) {
  ReplaceFile(holder_directory / kHolderStateFile, AsText(Serialize(state)), {.is_durable = false});
}

Path PrepareHolderDirectory(const Path& agent_directory, HolderIndex index, const Path& job_directory,
                            const Path& log_directory, const RunFile& run_file, uint64_t kept_session) {
  const Path directory =
      ClaimDataDirectory(agent_directory / kHoldersDirectory / std::to_string(index - 1), run_file);
  fs::create_directories(directory / kLogsDirectory);
  CreatePrivateDirectory(directory / kRunDirectory);
  ReplaceSymbolicLink(job_directory, directory / kJobDirectory);
  ReplaceSymbolicLink(log_directory, directory / kResultLogDirectory);
  fs::remove(directory / kRetiredHolderFile);
  const HolderState state = ReadHolderState(directory);
  if (kept_session == 0 || state.session != kept_session || !state.has_seen_master || state.outcome) {
    for (const char* name : {kMasterCommandFile, kRunStatusFile}) fs::remove(directory / name);
    RemoveMasterInputs(directory);
  }
  ReplaceFile(directory / kTakeoverFile, FormatJson(TakeoverStatus()), {.is_durable = false});
  RemoveCancellations(directory);
  ImportReplicaControlFile(directory);
  return directory;
}

Path ResolveOutputDirectory(const Path& path, bool prefers_latest_log) {
  const std::optional<Candidate> holder = FindHolder(path);
  if (!holder || !IsOutputDirectory(path)) return holder ? holder->directory : path;
  // The holders now stand for another output directory.
  const std::optional<JobOutcome> outcome = ReadHolderState(path).outcome;
  if (outcome && outcome->message == kSupersededMessage) return path;
  const Candidate origin = InspectDirectory(path);
  if (origin.is_live || holder->is_live)
    return origin.is_live && (origin.is_local || !holder->is_local) ? path : holder->directory;
  return prefers_latest_log && holder->commit > origin.commit && !FindLockHolder(path / kSupervisorLock)
             ? holder->directory
             : path;
}

std::optional<Path> FindLiveHolderDirectory(const Path& path) {
  const std::optional<Candidate> holder = FindHolder(path);
  return holder && holder->is_local ? std::optional(holder->directory) : std::nullopt;
}

Path ResolveRunDirectory(const Path& path) {
  const std::optional<Path> directory = FindLiveHolderDirectory(path);
  const std::optional<MasterCommand> origin = directory ? ReadMasterCommand(*directory) : std::nullopt;
  if (!origin) return path;
  const bool is_origin = origin->origin_host == GetHostName() &&
                         fs::weakly_canonical(fs::absolute(path)) / "" == Path(origin->output_directory) / "";
  return is_origin ? path : *directory;
}

}  // namespace metacomm
