#include "ensemble/identity/code_pin.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <iomanip>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/files/file_system.h"
#include "base/system/file_descriptor.h"
#include "base/text.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/host_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCopiesDirectory = "files";
constexpr const char* kRevisionFile = "revision";
constexpr const char* kVersionsDirectory = "versions";
constexpr std::string_view kPartialSuffix = ".partial-copy", kRejectionSuffix = ".rejected",
                           kLinkSuffix = ".link";
// A member waits while the versions of one directory are recorded.
constexpr size_t kMaxListedEntryCount = 1000;
constexpr uint64_t kMaxDigestedCodeSize = 64 << 20;

fs::path ResolvePath(const fs::path& path, const fs::path& working_directory) {
  std::error_code error;
  // An agent ignores a working directory that does not exist.
  const fs::path base = fs::is_directory(working_directory, error) ? working_directory : fs::path(".");
  return (fs::canonical(base, error) / path).lexically_normal();
}

std::optional<ScriptArgument> FindScriptArgument(std::span<const std::string> command,
                                                 const fs::path& working_directory,
                                                 const std::function<bool(const fs::path&)>& is_file) {
  constexpr std::array<std::string_view, 15> kInterpreters = {"python", "pypy", "R",    "Rscript", "julia",
                                                              "octave", "perl", "ruby", "node",    "java",
                                                              "lua",    "sh",   "bash", "dash",    "zsh"};
  std::string name = fs::path(command.front()).filename();
  name.erase(name.find_last_not_of("0123456789.") + 1);
  if (std::ranges::find(kInterpreters, name) == kInterpreters.end()) return std::nullopt;
  for (size_t index = 1; index < command.size() && command[index] != "-c" && command[index] != "-m";
       ++index) {
    std::string_view word = command[index];
    if (constexpr std::string_view kFileOption = "--file="; word.starts_with(kFileOption))
      word.remove_prefix(kFileOption.size());
    const fs::path path = ResolvePath(word, working_directory);
    if (!word.starts_with('-') && is_file(path)) return ScriptArgument{index, path};
  }
  return std::nullopt;
}

bool HasPrefix(const fs::path& path, std::string_view prefix) {
  std::string start(prefix.size(), 0);
  return std::ifstream(path).read(start.data(), std::ssize(start)) && start == prefix;
}

// Returns the user's script or executable. It may follow a system command such as env, numactl or qemu-ppc.
// `select_file` maps a path to the file that is examined for it.
std::optional<ScriptArgument> FindCode(const std::vector<std::string>& command,
                                       const fs::path& working_directory,
                                       const std::function<fs::path(const fs::path&)>& select_file) {
  const auto is_file = [&](const fs::path& path) { return IsRegularFile(select_file(path)); };
  for (size_t index = 0; index < command.size(); ++index) {
    if (auto script = FindScriptArgument(std::span(command).subspan(index), working_directory, is_file))
      return ScriptArgument{index + script->index, script->path};
    const char* search_path = command[index].find('/') == std::string::npos ? std::getenv("PATH") : ".";
    std::istringstream directories(search_path != nullptr ? search_path : "");
    for (std::string directory; std::getline(directories, directory, ':');) {
      const fs::path path = ResolvePath(fs::path(directory) / command[index], working_directory);
      const fs::path file = select_file(path);
      if (!IsRegularFile(file) || access(file.c_str(), X_OK) != 0) continue;
      if (!IsSystemPath(path) && (index == 0 || IsElfFile(file))) return ScriptArgument{index, path};
      break;
    }
  }
  return std::nullopt;
}

// A copy has the time of its creation, since scratch file systems purge old files. Their clocks may differ.
bool HasSameContents(const fs::path& original, const fs::path& copy) {
  constexpr time_t kMaxClockSkewSeconds = 2;
  struct stat original_status{}, copy_status{};
  return stat(original.c_str(), &original_status) == 0 && stat(copy.c_str(), &copy_status) == 0 &&
         original_status.st_size == copy_status.st_size &&
         (original_status.st_ctime + kMaxClockSkewSeconds < copy_status.st_mtime ||
          ComputeFileDigest(original) == ComputeFileDigest(copy));
}

// Returns a line with the change time, the digest and the quoted name of each program, script and library.
std::string FormatCodeVersions(const fs::path& directory) {
  std::ostringstream lines;
  std::error_code error;
  uint64_t entry_count = 0, digested_size = 0;
  for (fs::directory_iterator entry(directory, error), end;
       entry != end && ++entry_count <= kMaxListedEntryCount; entry.increment(error)) {
    const std::string name = entry->path().filename();
    const FileState file = ReadFileState(entry->path(), true);
    if (file.type != FileState::Type::kRegular || digested_size + file.size > kMaxDigestedCodeSize ||
        (!HasScriptExtension(name) && name.find(".so") == std::string::npos &&
         access(file.path.c_str(), X_OK) != 0))
      continue;
    digested_size += file.size;
    const std::optional<uint64_t> digest = ComputeFileChecksum(file.path);
    if (digest && ReadFileState(file.path, true).stamp == file.stamp)
      lines << fmt::format("{} {} ", file.change_time.count(), *digest) << std::quoted(name) << '\n';
  }
  return lines.str();
}

// Returns the change time of `original` in the lines at `list_path` if it had the contents of `copy`, and
// otherwise its current one.
Duration FindVersionTime(const fs::path& list_path, const fs::path& original, const fs::path& copy) {
  std::ifstream lines(list_path);
  Duration::rep time = 0;
  uint64_t digest = 0;
  for (std::string name; lines >> time >> digest >> std::quoted(name);) {
    if (name == original.filename() && digest == ComputeFileChecksum(copy)) return Duration(time);
  }
  return ReadFileState(original, true).change_time;
}

}  // namespace

bool IsRegularFile(const fs::path& path) {
  std::error_code error;
  return fs::is_regular_file(path, error);
}

bool IsScript(const fs::path& path) {
  return IsRegularFile(path) && access(path.c_str(), R_OK) == 0 &&
         (HasScriptExtension(path) || HasPrefix(path, "#!"));
}

bool IsElfFile(const fs::path& path) { return HasPrefix(path, "\177ELF"); }

fs::path GetCodeDirectory() { return GetEnvironmentVariable(kCodeDirectoryVariable); }

fs::path GetMemberCodeDirectory() { return GetCodeDirectory().empty() ? "" : GetCodeDirectory() / "members"; }

// Clusters mount their users' software at other paths below /usr, such as /usr/projects and /usr/workspace.
const std::vector<std::string>& ListSystemDirectories() {
  static const std::vector<std::string> directories = [] {
    std::vector<std::string> paths = {"/usr/libexec/", "/usr/share/", "/usr/include/"};
    for (const std::string name : {"/bin/", "/sbin/", "/lib/", "/lib32/", "/lib64/"})
      paths.insert(paths.end(), {name, "/usr" + name});
    // Cross compilers have directories such as /usr/aarch64-linux-gnu.
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator("/usr", error)) {
      if (entry.path().native().find("-linux-") != std::string::npos) paths.push_back(entry.path() / "");
    }
    return paths;
  }();
  return directories;
}

bool IsSystemPath(const fs::path& path) {
  return std::ranges::any_of(ListSystemDirectories(), [&](const std::string& directory) {
    return path.native().starts_with(directory);
  });
}

bool HasScriptExtension(const fs::path& path) {
  constexpr std::array<std::string_view, 13> kExtensions = {
      ".py", ".sh", ".bash", ".csh", ".r", ".R", ".pl", ".jl", ".m", ".rb", ".js", ".tcl", ".lua"};
  return std::ranges::count(kExtensions, path.extension().native()) > 0;
}

std::optional<ScriptArgument> FindScript(const std::vector<std::string>& command,
                                         const fs::path& working_directory) {
  return FindScriptArgument(command, working_directory, IsRegularFile);
}

fs::path GetMirrorPath(const fs::path& mirror_directory, const fs::path& path) {
  return mirror_directory / path.lexically_normal().relative_path();
}

void LinkOriginalTree(const fs::path& mirror_directory, const std::set<fs::path>& copied_paths) {
  std::set<fs::path> directories;
  for (fs::path path : copied_paths) {
    while (path.has_relative_path()) directories.insert(path = path.parent_path());
  }
  for (const fs::path& directory : directories) {
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
      // A new package would take precedence over the module that it has replaced.
      if (entry.path().filename() != "__pycache__" && !copied_paths.contains(entry.path().native() + ".py"))
        fs::create_symlink(entry.path(), GetMirrorPath(mirror_directory, entry.path()), error);
    }
  }
}

fs::path CodePin::GetCopyPath(const fs::path& path) const {
  if (directory_.empty()) return {};
  return directory_ / kCopiesDirectory / path.lexically_normal().relative_path();
}

fs::path CodePin::GetOriginalPath(const fs::path& path) const {
  const fs::path root = directory_ / kCopiesDirectory / "";
  return path.native().starts_with(root.native()) ? "/" / path.lexically_relative(root) : path;
}

void CodePin::PinFile(const fs::path& path) const {
  CopyOriginal(path, [](const fs::path&) {});
}

void CodePin::CopyOriginal(const fs::path& path,
                           const std::function<void(const fs::path&)>& on_copied) const {
  const fs::path copy = GetCopyPath(path);
  if (directory_.empty() || path.native().starts_with(directory_.native()) || IsRegularFile(copy)) return;
  const fs::path partial_copy = copy.native() + std::string(kPartialSuffix);
  try {
    fs::create_directories(copy.parent_path());
    // Of the processes that share the directory, the one that creates this file makes the copy.
    if (!FileDescriptor(open(partial_copy.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))) return;
    fs::copy_file(path, partial_copy, fs::copy_options::overwrite_existing);
    on_copied(partial_copy);
    fs::rename(partial_copy, copy);
  } catch (const fs::filesystem_error& error) {
    unlink(partial_copy.c_str());
    LogMessage("cannot keep a copy of " + path.string() + ": " + error.code().message());
  }
}

fs::path CodePin::GetVersionPath(const fs::path& path) const {
  return directory_ / kVersionsDirectory / fmt::format("{:016x}", ComputePathKey(path));
}

void CodePin::PinInstalledFile(const fs::path& path) const {
  const fs::path list_path = GetVersionPath(path.parent_path());
  bool is_copied = false;
  CopyOriginal(path, [&](const fs::path& copy) {
    fs::create_directory(list_path.parent_path());
    std::ofstream(GetVersionPath(path)) << FindVersionTime(list_path, path, copy).count() << '\n';
    is_copied = true;
  });
  if (is_copied && FileDescriptor(open(list_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)))
    std::ofstream(list_path) << FormatCodeVersions(path.parent_path());
}

bool CodePin::IsLaterVersion(const fs::path& path, const fs::path& other_path) const {
  const Duration other_time = ReadFileState(GetCopyPath(other_path), true).modification_time;
  if (other_time == Duration::zero()) return false;
  // Another process is still making the copy.
  if (IsRegularFile(GetCopyPath(path).concat(kPartialSuffix)) && !IsRegularFile(GetCopyPath(path)))
    return FindVersionTime(GetVersionPath(path.parent_path()), path, path) > other_time;
  if (ReadFileState(GetCopyPath(path), true).modification_time <= other_time) return false;
  Duration::rep change_time = 0;
  return !(std::ifstream(GetVersionPath(path)) >> change_time) || Duration(change_time) > other_time;
}

void CodePin::RejectCopy(const fs::path& path) const {
  const std::ofstream marker(GetVersionPath(path) += kRejectionSuffix);
}

bool CodePin::IsCopyRejected(const fs::path& path) const {
  return IsRegularFile(GetVersionPath(path) += kRejectionSuffix);
}

void CodePin::RecordLink(const fs::path& path, const fs::path& resolved_path) const {
  std::error_code error;
  fs::create_symlink(resolved_path, GetVersionPath(path) += kLinkSuffix, error);
}

fs::path CodePin::FindLinkDestination(const fs::path& path) const {
  std::error_code error;
  return fs::read_symlink(GetVersionPath(path) += kLinkSuffix, error);
}

void CodePin::PinCommand(const std::vector<std::string>& command, const fs::path& working_directory) const {
  const auto code = FindCode(command, working_directory, std::identity());
  if (code && !IsSystemPath(code->path)) PinFile(code->path);
}

std::vector<std::string> CodePin::PrepareCommand(std::vector<std::string>& command,
                                                 const fs::path& working_directory) const {
  std::vector<std::string> variables = {std::string(kCodeDirectoryVariable) + "=" + directory_.string()};
  bool has_changed_file = false;
  std::set<std::string> library_directories;
  for (const fs::path& original : ListOriginals()) {
    const fs::path copy = GetCopyPath(original);
    has_changed_file = has_changed_file || !HasSameContents(original, copy);
    if (copy.filename().native().find(".so") != std::string::npos)
      library_directories.insert(copy.parent_path());
  }
  auto code = FindCode(command, working_directory, [&](const fs::path& path) {
    return IsRegularFile(GetCopyPath(path)) ? GetCopyPath(path) : path;
  });
  if (has_changed_file && code && IsRegularFile(GetCopyPath(code->path))) {
    code->path = GetCopyPath(code->path);
    command[code->index] = code->path;
  }
  if (code && !IsElfFile(code->path))
    variables.push_back(std::string(kLaunchScriptVariable) + "=" + code->path.string());
  if (!has_changed_file || library_directories.empty()) return variables;
  std::string search_path;
  for (const std::string& directory : library_directories) search_path += ":" + directory;
  if (const char* inherited_path = std::getenv("LD_LIBRARY_PATH"))
    search_path.append(":").append(inherited_path);
  variables.push_back("LD_LIBRARY_PATH=" + search_path.substr(1));
  return variables;
}

std::vector<fs::path> CodePin::ListOriginals() const {
  std::vector<fs::path> originals;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(GetCopyPath("/"), error), end; entry != end;
       entry.increment(error)) {
    if (entry->is_regular_file(error) && !entry->path().native().ends_with(kPartialSuffix))
      originals.push_back(GetOriginalPath(entry->path()));
  }
  return originals;
}

std::vector<fs::path> CodePin::ListChangedOriginals() const {
  std::vector<fs::path> originals = ListOriginals();
  std::erase_if(originals, [&](const fs::path& path) {
    return !IsRegularFile(path) || HasSameContents(path, GetCopyPath(path));
  });
  return originals;
}

uint32_t CodePin::ReadRevision() const {
  uint32_t revision = 0;
  if (!directory_.empty()) std::ifstream(directory_ / kRevisionFile) >> revision;
  return revision;
}

void CodePin::WriteRevision(uint32_t revision) const {
  if (directory_.empty() || ReadRevision() >= revision) return;
  try {
    std::error_code error;
    fs::create_directories(directory_, error);
    ReplaceFile(directory_ / kRevisionFile, std::to_string(revision), {.is_durable = false});
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

void CodePin::RemoveCopies(uint32_t revision) const {
  std::error_code error;
  if (!directory_.empty() && ReadRevision() == revision) fs::remove_all(directory_, error);
}

}  // namespace metacomm
