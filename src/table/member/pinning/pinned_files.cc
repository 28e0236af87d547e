#include "table/member/pinning/pinned_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/files/file_system.h"
#include "base/files/process_lock.h"
#include "base/system/executable.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr time_t kMaxClockSkewSeconds = 1;  // Between file servers.

// A network file system shows the same inode number on every host.
std::string IdentifyDirectory(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {};
  return fmt::format("{}:{}", status.st_ino, fs::canonical(path).string());
}

void DescribeInstalledExecutable(CommandFiles& files) {
  if (fs::path(files.executable).is_relative() || access(files.executable.c_str(), R_OK) != 0) return;
  InputFile file = InputFileDescriber().DescribeFile(files.executable, fs::path(files.executable).filename());
  file.contents = {};
  file.source_path = files.executable;
  files.installed = {{kExecutableComponent, std::move(file)}};
}

}  // namespace

CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const fs::path& working_directory) {
  CommandFiles files = DescribeNamedFiles(definition, site_name, working_directory);
  files.directory_identity = IdentifyDirectory(working_directory);
  DescribeInstalledExecutable(files);
  return files;
}

Fingerprint DescribeCommandCode(const CommandFiles& files, const std::vector<std::string>& command,
                                bool is_site_program) {
  std::set<fs::path> words;
  for (const auto* list : {&command, &files.program}) {
    for (const std::string& word : *list) {
      const auto replacement = files.replaced_words.find(word);
      words.insert(fs::path(replacement != files.replaced_words.end() ? replacement->second : word)
                       .lexically_normal());
    }
  }
  Fingerprint digests;
  const std::string executable_name =
      (is_site_program ? kSiteProgramPrefix : "") + std::string(kExecutableComponent);
  for (const InputFile& file : files.staged) {
    if (file.target == fs::path(files.executable).lexically_normal()) {
      digests[executable_name] = file.sha256.substr(0, 16);
    } else if (words.contains(file.target) && HasScriptExtension(file.target)) {
      digests[(is_site_program ? kSiteProgramPrefix : kModulePrefix) + ("file " + file.target)] =
          file.sha256.substr(0, 16);
    }
  }
  if (!files.installed.empty() && files.installed[0].name == kExecutableComponent)
    digests[executable_name] = files.installed[0].file.sha256.substr(0, 16);
  return digests;
}

PinnedFiles::PinnedFiles(const MemberDefinition& definition, std::string site_name,
                         fs::path working_directory, const FileCache* cache, uint64_t key)
    : definition_(definition),
      site_name_(std::move(site_name)),
      working_directory_(std::move(working_directory)),
      cache_(cache),
      key_(key) {}

// A host that sees the working directory of `metacomm run` takes the versions that were there at the start,
// however much later its workers start.
void PinnedFiles::DescribeStagedFiles() {
  const CommandFiles& initial = definition_.command_files;
  const bool is_same_directory = initial.directory_identity == IdentifyDirectory(working_directory_);
  if (is_same_directory && initial.is_executable_found &&
      initial.program == GetSiteProgram(definition_, site_name_)) {
    files_ = initial;
    files_.installed.clear();
    if (fs::path(initial.executable).is_relative()) return;
    // What is installed may differ between hosts.
    const std::string& word = initial.program[0];
    const std::optional<std::string> path = FindExecutable(word, working_directory_);
    files_.is_executable_found = path.has_value();
    files_.executable = path.value_or(initial.executable);
    return;
  }
  files_ = DescribeNamedFiles(definition_, site_name_, working_directory_);
  if (!is_same_directory) return;
  std::map<std::string, InputFile> staged;
  for (const auto* files : {&initial.staged, &std::as_const(files_.staged)}) {
    for (const InputFile& file : *files) staged.emplace(file.target, file);
  }
  files_.staged.clear();
  for (auto& [target, file] : staged) files_.staged.push_back(std::move(file));
}

// A file that was copied from a host with a fast clock has a late modification time, but not a late change
// time.
bool PinnedFiles::IsModified(const std::string& path) const {
  struct stat status{};
  return is_pinned_ && stat(path.c_str(), &status) == 0 &&
         std::min(status.st_mtime, status.st_ctime) > pin_time_ + kMaxClockSkewSeconds;
}

void PinnedFiles::PinFiles() {
  if (is_pinned_) return;
  if (cache_ == nullptr) {
    files_ = DescribeCommandFiles(definition_, site_name_, working_directory_);
    return;
  }
  // Hosts that share the cache's directory may have different installed executables.
  const std::string path =
      fmt::format("{}/pinned/{:016x}-{}@{}", cache_->directory(), key_, site_name_, GetHostName());
  const FileDescriptor lock = LockDirectory(fs::path(path).parent_path());
  if (const std::optional<std::string> contents = ReadFileIfExists(path)) {
    files_ = DeserializeWithMetadata<CommandFiles>(SharedBytes::Copy(AsBytes(*contents)));
  } else {
    DescribeStagedFiles();
    if (!files_.is_executable_found) return;
    DescribeInstalledExecutable(files_);
    for (const InputFile& file : files_.staged) {
      if (!file.is_inline()) cache_->StoreFile(file);
    }
    ReplaceFile(path, AsText(SerializeWithMetadata(files_)), {.is_private = true});
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) ThrowSystemError("read " + path);
  pin_time_ = status.st_mtime;
  is_pinned_ = true;
}

}  // namespace metacomm
