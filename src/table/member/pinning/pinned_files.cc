#include "table/member/pinning/pinned_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/files/file_system.h"
#include "base/files/process_lock.h"
#include "base/system/executable.h"
#include "ensemble/identity/code_pin.h"
#include "table/member/pinning/code_search.h"
#include "table/member/staging/worker_directories.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr time_t kMaxClockSkewSeconds = 1;  // Between file servers.
constexpr const char* kUndisturbedSuffix = ".undisturbed";

struct PinRecord {
  CommandFiles files;
  std::vector<FileStamp> stamps;  // Of files.installed.
  METACOMM_FIELDS(files, stamps)
};

// A network file system shows the same inode number on every host.
std::string IdentifyDirectory(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {};
  return fmt::format("{}:{}", status.st_ino, fs::canonical(path).string());
}

CommandFiles DescribeNamedFiles(const MemberDefinition& definition, const std::string& site_name,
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
  return files;
}

}  // namespace

CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const fs::path& working_directory) {
  CommandFiles files = DescribeNamedFiles(definition, site_name, working_directory);
  files.installed = FindInstalledCode(definition, files, working_directory, &InputFile::source_path);
  return files;
}

std::map<std::string, std::string> ListDigests(const CommandFiles& files) {
  std::map<std::string, std::string> digests;
  for (const InputFile& file : files.staged) {
    const bool is_executable = file.target == fs::path(files.executable).lexically_normal();
    digests[is_executable ? kExecutableComponent : "file " + file.target] = file.sha256;
  }
  for (const InstalledFile& installed : files.installed) {
    if (!installed.name.empty())
      digests[installed.name] = installed.file.sha256.empty() ? "none" : installed.file.sha256;
  }
  return digests;
}

PinnedFiles::PinnedFiles(const MemberDefinition& definition, std::string site_name,
                         fs::path working_directory, const FileCache* cache, uint64_t key)
    : definition_(definition),
      site_name_(std::move(site_name)),
      working_directory_(std::move(working_directory)),
      cache_(cache),
      key_(key),
      installed_code_(cache) {}

// Hosts that share the cache's directory may have different installed executables.
std::string PinnedFiles::GetRecordPath() const {
  return fmt::format("{}/pinned/{:016x}-{}@{}", cache_->directory(), key_, site_name_, GetHostName());
}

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

std::vector<InstalledFile> PinnedFiles::FindCode(const ObservedCode* observed) const {
  const auto locate_file = [&](const InputFile& file) { return cache_->StoreFile(file).path; };
  return FindInstalledCode(definition_, files_, working_directory_, locate_file, observed);
}

// With a stamp, the other workers need not read the file. It is valid if the contents still match.
FileStamp PinnedFiles::StoreInstalledFile(const InputFile& file) const {
  const FileStamp stamp = ReadFileStamp(file.source_path);
  if (!file.sha256.empty()) cache_->StoreFile(file);
  return HasPinnedContents(file, file.source_path) ? stamp : FileStamp{};
}

void PinnedFiles::PinObservedFile(InstalledFile installed) {
  const InputFile& file = installed.file;
  installed_code_.AddFile(installed, StoreInstalledFile(file));
  // Workers observe different sets of files, so only the whole path is a unique name. The master of a
  // finished run computes the same digest from the location.
  const std::string name = "installed " + file.source_path;
  observed_components_[name] = file.sha256.empty() ? "none" : ComputeFileDigest(cache_->StoreFile(file).path);
  observed_components_[kLocationPrefix + name + '\n' + file.source_path] = "";
  installed.name.clear();
  files_.installed.push_back(std::move(installed));
}

bool PinnedFiles::IsCopyOfKnownFile(const InputFile& file) const {
  const auto has_digest = [&](const InputFile& known) { return known.sha256 == file.sha256; };
  return std::ranges::any_of(files_.staged, has_digest) ||
         std::ranges::any_of(definition_.shared_inputs, has_digest) ||
         std::ranges::any_of(files_.installed, has_digest, &InstalledFile::file);
}

bool PinnedFiles::PinObservedCode(ObservedCode observed, const Observation& observation,
                                  Duration start_time) {
  std::set<fs::path> known_paths;
  std::error_code error;
  for (const InstalledFile& installed : files_.installed)
    known_paths.insert(fs::weakly_canonical(installed.file.source_path, error));
  const auto is_ignored = [&](const std::string& path) {
    const fs::path real_path = fs::weakly_canonical(path, error);
    return IsSystemPath(real_path) || known_paths.contains(real_path) || observation.IsPrivate(path) ||
           observation.IsPrivate(real_path) || build_stamps_.contains(path);
  };
  std::erase_if(observed.programs, is_ignored);
  std::erase_if(observed.libraries, is_ignored);
  if (observed.programs.empty() && observed.libraries.empty() && observed.python_processes.empty())
    return true;
  for (InstalledFile& installed : FindCode(&observed)) {
    const std::string path = installed.file.source_path;
    if (is_ignored(path)) continue;
    const FileStamp stamp = ReadFileStamp(path);
    // A just-in-time compiler's products are libraries.
    const bool is_compiler_product = !installed.name.starts_with("program ") && IsCompilerCachePath(path);
    if (stamp.change_time < start_time && !IsModified(path)) {
      PinObservedFile(std::move(installed));
    } else if (!is_compiler_product && !IsCopyOfKnownFile(installed.file)) {
      observation.writers.RecordWriter(path);
      written_files_.emplace_back(std::move(installed), stamp);
    }
  }
  return written_files_.empty();
}

std::optional<std::string> PinnedFiles::CheckMemberBuilds(const WriterRegistry& writers) {
  for (; !written_files_.empty(); written_files_.pop_back()) {
    auto& [installed, stamp] = written_files_.back();
    const std::string path = installed.file.source_path;
    installed.file = DescribeInstalledFile(path);
    if (ReadFileStamp(path) == stamp) {
      PinObservedFile(installed);
    } else {
      build_stamps_[path] = stamp;
    }
  }
  for (auto& [path, known_stamp] : build_stamps_) {
    const FileStamp stamp = ReadFileStamp(path);
    // A later member may remove the files of an earlier one.
    if (std::exchange(known_stamp, stamp) == stamp || !stamp.exists()) continue;
    writers.RecordWriter(path);
    if (writers.HasOtherWriter(path, false)) return path;
  }
  return std::nullopt;
}

void PinnedFiles::RecordUndisturbedAttempt() {
  if (cache_ == nullptr || has_undisturbed_attempt_) return;
  fs::create_directories(GetRecordPath() + kUndisturbedSuffix);
  has_undisturbed_attempt_ = true;
}

bool PinnedFiles::HasUndisturbedAttempt() const {
  return cache_ != nullptr && fs::exists(GetRecordPath() + kUndisturbedSuffix);
}

void PinnedFiles::PinFiles() {
  if (is_pinned_) return;
  if (cache_ == nullptr) {
    files_ = DescribeCommandFiles(definition_, site_name_, working_directory_);
    return;
  }
  const std::string path = GetRecordPath();
  const FileDescriptor lock = LockDirectory(fs::path(path).parent_path());
  std::vector<FileStamp> stamps;
  if (const std::optional<std::string> contents = ReadFileIfExists(path)) {
    auto record = Deserialize<PinRecord>(SharedBytes::Copy(AsBytes(*contents)));
    files_ = std::move(record.files);
    stamps = std::move(record.stamps);
  } else {
    DescribeStagedFiles();
    if (!files_.is_executable_found) return;
    files_.installed = FindCode(nullptr);
    for (const InputFile& file : files_.staged) {
      if (!file.is_inline()) cache_->StoreFile(file);
    }
    for (const InstalledFile& installed : files_.installed)
      stamps.push_back(StoreInstalledFile(installed.file));
    ReplaceFile(path, AsText(Serialize(PinRecord{files_, stamps})));
  }
  for (size_t index = 0; index < stamps.size(); ++index)
    installed_code_.AddFile(files_.installed[index], stamps[index]);
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) ThrowSystemError("read " + path);
  pin_time_ = status.st_mtime;
  is_pinned_ = true;
}

}  // namespace metacomm
