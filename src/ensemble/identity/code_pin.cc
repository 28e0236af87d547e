#include "ensemble/identity/code_pin.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/files/file_system.h"
#include "base/system/file_descriptor.h"
#include "base/text.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCopiesDirectory = "files";
constexpr const char* kRevisionFile = "revision";
constexpr std::string_view kPartialSuffix = ".partial-copy";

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
  constexpr std::string_view kExtensions[] = {".py",  ".sh",  ".bash", ".csh", ".ksh", ".zsh", ".r",
                                              ".R",   ".pl",  ".jl",   ".m",   ".rb",  ".js",  ".tcl",
                                              ".lua", ".awk", ".sed",  ".ncl", ".jar"};
  return std::ranges::count(kExtensions, path.extension().native()) > 0;
}

std::optional<ScriptArgument> FindScript(const std::vector<std::string>& command,
                                         const fs::path& working_directory) {
  return FindScriptArgument(command, working_directory, IsRegularFile);
}

fs::path GetMirrorPath(const fs::path& mirror_directory, const fs::path& path) {
  return mirror_directory / path.lexically_normal().relative_path();
}

bool CopyAndSyncFile(const fs::path& source, const fs::path& target, std::error_code& error) {
  if (!fs::copy_file(source, target, fs::copy_options::overwrite_existing, error)) return false;
  const FileDescriptor file(open(target.c_str(), O_RDONLY | O_CLOEXEC));
  // EINVAL means that the file system has no sync.
  if (!file || (fsync(file.get()) != 0 && errno != EINVAL)) error.assign(errno, std::generic_category());
  return !error;
}

fs::path MirrorExecutable(const fs::path& mirror_directory, const fs::path& path, const fs::path& copy_path) {
  fs::path executable = GetMirrorPath(mirror_directory, path);
  if (IsRegularFile(executable)) return executable;
  fs::create_directories(executable.parent_path());
  for (fs::path directory = path; directory.has_relative_path();) {
    std::error_code error;
    for (const fs::directory_entry& entry :
         fs::directory_iterator(directory = directory.parent_path(), error)) {
      if (entry.path() != path)
        fs::create_symlink(entry.path(), GetMirrorPath(mirror_directory, entry.path()), error);
    }
  }
  if (link(copy_path.c_str(), executable.c_str()) == 0 || errno == EEXIST) return executable;
  // Other processes, also of other hosts, run the file as soon as it exists.
  std::string partial_path = executable.native() + std::string(kPartialSuffix) + "XXXXXX";
  std::error_code error;
  if (!FileDescriptor(mkostemp(partial_path.data(), O_CLOEXEC))) error.assign(errno, std::generic_category());
  if (!error && CopyAndSyncFile(copy_path, partial_path, error) && !IsRegularFile(executable))
    fs::rename(partial_path, executable, error);
  unlink(partial_path.c_str());
  if (error) throw fs::filesystem_error("copy", copy_path, executable, error);
  return executable;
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
  const fs::path copy = GetCopyPath(path);
  if (directory_.empty() || path.native().starts_with(directory_.native()) || IsRegularFile(copy)) return;
  const fs::path partial_copy = copy.native() + std::string(kPartialSuffix);
  try {
    fs::create_directories(copy.parent_path());
    // Of the processes that share the directory, the one that creates this file makes the copy.
    if (!FileDescriptor(open(partial_copy.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))) return;
    if (std::error_code error; !CopyAndSyncFile(path, partial_copy, error))
      throw fs::filesystem_error("copy", error);
    fs::rename(partial_copy, copy);
  } catch (const fs::filesystem_error& error) {
    unlink(partial_copy.c_str());
    LogMessage("cannot keep a copy of " + path.string() + ": " + error.code().message());
  }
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
