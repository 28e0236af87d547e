#include "table/member/staging/pinned_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/file_system.h"
#include "table/member/staging/worker_directories.h"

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

std::optional<InputFile> DescribeInstalledExecutable(const fs::path& path) {
  if (path.is_relative() || access(path.c_str(), R_OK) != 0) return std::nullopt;
  return InputFileDescriber().DescribeFile(path, ".metacomm-executable" / path.filename());
}

}  // namespace

CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const fs::path& working_directory) {
  NamedFiles named = FindNamedFiles(definition, site_name, working_directory);
  CommandFiles files{.directory_identity = IdentifyDirectory(working_directory),
                     .program = GetSiteProgram(definition, site_name),
                     .directories = std::move(named.staged.directories),
                     .replaced_words = std::move(named.replaced_words),
                     .executable = std::move(named.executable),
                     .is_executable_found = named.is_executable_found};
  InputFileDescriber describer;
  for (const auto& [target, source_path] : named.staged.source_paths) {
    if (access(source_path.c_str(), R_OK) == 0)
      files.staged.push_back(describer.DescribeFile(source_path, target));
  }
  files.installed_executable = DescribeInstalledExecutable(files.executable);
  return files;
}

std::map<std::string, std::string> ListDigests(const CommandFiles& files) {
  std::map<std::string, std::string> digests;
  for (const InputFile& file : files.staged) {
    const bool is_executable = file.target == fs::path(files.executable).lexically_normal();
    digests[is_executable ? "executable" : "file " + file.target] = file.sha256;
  }
  if (files.installed_executable) digests["executable"] = files.installed_executable->sha256;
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
void PinnedFiles::DescribeFiles() {
  const CommandFiles& initial = definition_.command_files;
  const bool is_same_directory =
      cache_ != nullptr && initial.directory_identity == IdentifyDirectory(working_directory_);
  if (is_same_directory && initial.is_executable_found &&
      initial.program == GetSiteProgram(definition_, site_name_)) {
    files_ = initial;
    if (fs::path(initial.executable).is_relative()) return;
    // What is installed may differ between hosts.
    const std::string& word = initial.program[0];
    const std::optional<std::string> path = FindExecutable(word, working_directory_);
    files_.is_executable_found = path.has_value();
    files_.executable = path.value_or(initial.executable);
    files_.installed_executable = DescribeInstalledExecutable(files_.executable);
    return;
  }
  files_ = DescribeCommandFiles(definition_, site_name_, working_directory_);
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
  if (cache_ == nullptr) return DescribeFiles();
  const std::string directory = cache_->directory() + "/pinned";
  const FileDescriptor lock = LockDirectory(directory);
  // Hosts that share this directory may have different installed executables.
  const std::string path = fmt::format("{}/{:016x}-{}@{}", directory, key_, site_name_, GetLocalHostName());
  if (const std::optional<std::string> contents = ReadFileIfExists(path)) {
    files_ = Deserialize<CommandFiles>(SharedBytes::Copy(AsBytes(*contents)));
  } else {
    DescribeFiles();
    if (!files_.is_executable_found) return;
    for (const InputFile& file : files_.staged) {
      if (!file.is_inline()) cache_->StoreFile(file);
    }
    if (files_.installed_executable) cache_->StoreFile(*files_.installed_executable);
    ReplaceFile(path, AsText(Serialize(files_)));
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) ThrowSystemError("read " + path);
  pin_time_ = status.st_mtime;
  is_pinned_ = true;
}

}  // namespace metacomm
