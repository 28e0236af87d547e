#include "ensemble/identity/process_code.h"

#include <fmt/format.h>
#include <link.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/clock.h"
#include "base/system/process_status.h"
#include "ensemble/observer/observer.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Precedes the name of an installed Python package in a path.
constexpr std::string_view kPackagesMarker = "-packages/";

Duration ConvertTime(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return ConvertTime(time);
}

struct LoadedLibrary {
  std::string name;
  uint64_t address = 0;  // Of its first segment.
};

std::vector<LoadedLibrary> ListLibraries() {
  std::vector<LoadedLibrary> libraries;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* result) {
        // The executable and the kernel's vDSO have no directory.
        if (std::string_view(object->dlpi_name).find('/') != std::string_view::npos)
          static_cast<std::vector<LoadedLibrary>*>(result)->push_back({object->dlpi_name, object->dlpi_addr});
        return 0;
      },
      &libraries);
  return libraries;
}

bool IsModelLibrary(const fs::path& path) {
  return !IsSystemPath(path) && !path.filename().native().starts_with("libmetacomm");
}

// Whether `path` is where just-in-time compilers keep their products.
bool IsCompilerCachePath(const fs::path& path) {
  std::error_code error;
  return path.native().starts_with((fs::temp_directory_path(error) / "").native()) ||
         path.native().find("/.cache/") != std::string::npos;
}

// Installed software is large, and nobody edits it in place.
bool IsUserFile(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && status.st_uid == geteuid() &&
         path.native().find(kPackagesMarker) == std::string::npos;
}

// Whether the process has mapped a file with the name of `path` that has since been replaced.
bool IsMappedFileDeleted(const fs::path& path) {
  std::error_code error;
  const std::string suffix = fmt::format(" {} (deleted)", fs::weakly_canonical(path, error).native());
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.ends_with(suffix)) return true;
  }
  return false;
}

// The loader has resolved a relative name against an earlier working directory.
fs::path ResolveLibraryPath(const LoadedLibrary& library) {
  const fs::path name = library.name;
  std::ifstream mappings;
  if (name.is_relative()) mappings.open("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (std::stoull(line.substr(line.find('-') + 1), nullptr, 16) <= library.address) continue;
    const fs::path mapped_path = line.substr(std::min(line.find('/'), line.size()));
    std::error_code error;
    if (!fs::exists(mapped_path, error) || fs::equivalent(name, mapped_path, error)) break;
    // The name, which may be that of a link, identifies the library in a fingerprint.
    const fs::path sibling_path = mapped_path.parent_path() / name.filename();
    return fs::equivalent(sibling_path, mapped_path, error) ? sibling_path : mapped_path;
  }
  return fs::absolute(name).lexically_normal();
}

}  // namespace

uint64_t GetLibraryLoadCount() {
  uint64_t count = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* result) {
        *static_cast<uint64_t*>(result) = object->dlpi_adds;
        return 1;
      },
      &count);
  return count;
}

bool WasWrittenSinceStart(const fs::path& path) {
  constexpr size_t kStartTimeField = 22;
  const int64_t start_ticks = ReadStatField(getpid(), kStartTimeField);
  struct stat status{};
  if (start_ticks == 0 || stat(path.c_str(), &status) != 0) return false;
  const Duration process_age =
      ReadClock(CLOCK_BOOTTIME) - Duration(1s) / sysconf(_SC_CLK_TCK) * (start_ticks + 1);
  const Duration file_age = ReadClock(CLOCK_REALTIME) - ConvertTime(status.st_mtim);
  return file_age >= 0s && file_age < process_age;
}

std::vector<std::string> ReadCommandLine() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> command;
  for (std::string word; std::getline(file, word, '\0');) command.push_back(word);
  if (command.empty()) throw Error(ErrorCode::kSystem, "cannot read /proc/self/cmdline");
  return command;
}

void RestartProcess(const std::string& reason) {
  LogMessage("restarting, because " + reason);
  std::fflush(nullptr);
  ProcessRecord::Attach().SetExitReason(ExitReason::kRestart);
  _exit(3);
}

void ProcessCode::AddFile(const std::string& name, const fs::path& path) {
  if (fingerprint_.contains(name)) return;
  fingerprint_[name] = ComputeFileDigest(path);
  if (IsUserFile(path) && (interpreter_prefix_.empty() || !path.native().starts_with(interpreter_prefix_)))
    files_to_pin_.push_back(path);
}

void ProcessCode::AddCommand() {
  const std::vector<std::string> command = ReadCommandLine();
  // The program may have changed its directory, but the agent has resolved the script of its own command.
  std::optional<ScriptArgument> script = FindScript(command, ".");
  const char* launch_script = std::getenv(kLaunchScriptVariable);
  for (size_t index = 1; !script && launch_script != nullptr && index < command.size(); ++index) {
    if (fs::path(command[index]).filename() == fs::path(launch_script).filename())
      script = {index, launch_script};
  }
  std::string& arguments = fingerprint_[kArgumentsComponent];
  for (size_t index = script ? script->index + 1 : 1; index < command.size(); ++index)
    arguments += command[index] + '\0';

  std::error_code error;
  const fs::path executable = fs::read_symlink("/proc/self/exe", error);
  if (script) {
    if (WasWrittenSinceStart(script->path))
      RestartProcess(script->path.string() + " was edited during the start");
    interpreter_prefix_ = executable.parent_path().parent_path() / "";
    AddFile(kScriptComponent, script->path);
    if (!IsSystemPath(executable)) fingerprint_["interpreter"] = ComputeFileDigest("/proc/self/exe");
  } else {
    fingerprint_[kExecutableComponent] = ComputeFileDigest("/proc/self/exe");
  }
  if (launch_script != nullptr && !(script && fs::equivalent(script->path, launch_script, error)))
    AddFile("launch script", launch_script);
}

void ProcessCode::AddLibraries() {
  for (const LoadedLibrary& library : ListLibraries()) {
    const fs::path path = ResolveLibraryPath(library);
    if (!IsModelLibrary(path)) continue;
    const size_t marker = path.native().rfind(kPackagesMarker);
    const std::string name = kLibraryPrefix + (marker == std::string::npos
                                                   ? path.filename().string()
                                                   : path.string().substr(marker + kPackagesMarker.size()));
    if (fingerprint_.contains(name)) continue;
    const bool is_new_file = WasWrittenSinceStart(path);
    if (is_new_file && IsMappedFileDeleted(path))
      RestartProcess(path.string() + " was replaced after it was loaded");
    // The products of a just-in-time compiler have other names in each process.
    std::error_code error;
    if (fs::exists(path, error) && !(is_new_file && IsCompilerCachePath(path))) AddFile(name, path);
  }
}

bool ProcessCode::UpdateFingerprint() {
  const size_t previous_size = fingerprint_.size();
  library_load_count_ = GetLibraryLoadCount();
  if (!ensemble_.has_custom_fingerprint) {
    if (!fingerprint_.contains(kArgumentsComponent)) AddCommand();
    AddLibraries();
  }
  if (const std::string refusal = Observer::GetInstance().GetRefusal(); !refusal.empty()) {
    // A host that was added to the job must not end it.
    if (Observer::GetInstance().is_added_worker()) {
      ProcessRecord::Attach().SetExitReason(ExitReason::kRejected);
      throw Error(ErrorCode::kInvalidArgument, refusal);
    }
    fingerprint_[kConflictComponent] = refusal;
  }
  if (ensemble_.describe_code) {
    for (const auto& [name, value] : ensemble_.describe_code()) fingerprint_[name] = value;
  }
  return fingerprint_.size() > previous_size;
}

[[gnu::hot]] bool ProcessCode::HasLoadedLibrary() const {
  return GetLibraryLoadCount() != library_load_count_;
}

void ProcessCode::PinFiles(uint32_t revision) {
  for (const fs::path& path : std::exchange(files_to_pin_, {})) pin_.PinFile(path);
  pin_.WriteRevision(revision);
}

}  // namespace metacomm
