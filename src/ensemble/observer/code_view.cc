#include "ensemble/observer/code_view.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <random>
#include <utility>

#include "base/error.h"
#include "base/text.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/host_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Kind = ObservedFile::Kind;
using Type = FileState::Type;

// Each member may have a program of its own.
constexpr size_t kMaxAddedFileCount = 1000;
constexpr int kMaxFollowedCodeLinkCount = 40;  // As in path_resolution(7).
constexpr size_t kMaxDataStampCount = 50'000;
constexpr const char* kSearchVariables[] = {"PATH", "LD_LIBRARY_PATH", "PYTHONPATH"};

std::string ReadFirstLine(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

std::vector<std::string> ParseSearchPath(std::string_view search_path) {
  std::vector<std::string> directories;
  for (const fs::path entry : SplitText(search_path, ':')) {
    if (entry.is_absolute()) directories.push_back((entry / "").lexically_normal().parent_path());
  }
  return directories;
}

std::vector<std::string> ListSearchDirectories() {
  std::vector<std::string> directories;
  for (const char* name : kSearchVariables)
    std::ranges::move(ParseSearchPath(GetEnvironmentVariable(name)), std::back_inserter(directories));
  return directories;
}

// Administrators and version managers install the others.
bool IsOwnDirectory(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && status.st_uid == geteuid() &&
         path.find("/.") == std::string::npos &&
         (status.st_uid != 0 || !(path.starts_with("/usr/") || path.starts_with("/opt/")));
}

}  // namespace

CodeView::CodeView(Options options, FileEnvironment& files, FileRules& rules)
    : options_(std::move(options)),
      files_(files),
      rules_(rules),
      search_directories_(ListSearchDirectories()) {
  // /proc/self/exe has no links.
  std::error_code error;
  base_ = fs::weakly_canonical(options_.snapshot_directory, error) / "";
}

CodeView::~CodeView() {
  AttemptReport report;
  FinishReport(report);
}

std::optional<CodeView::Access> CodeView::FindAccess(const SystemCallStop& stop, const FilteredCall& call) {
  switch (call.operation) {
    case Operation::kOpen: {
      const uint64_t flags = stop.arguments[call.argument_index + 1];
      if ((flags & O_ACCMODE) != O_RDONLY) return std::nullopt;
      return (flags & O_PATH) != 0 ? Access::kTest : Access::kRead;
    }
    case Operation::kExecute:
      return Access::kExecute;
    case Operation::kReadStatus:
    case Operation::kChangeDirectory:
      return Access::kTest;
    case Operation::kReadLink:
      return Access::kReadLink;
    default:
      return std::nullopt;
  }
}

bool CodeView::RedirectCall(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                            const std::string& path, bool is_rank, PathRedirection& redirection) {
  const std::optional<Access> access = FindAccess(stop, call);
  if (!access) return false;
  const bool follows_link = call.operation == Operation::kOpen
                                ? (stop.arguments[call.argument_index + 1] & O_NOFOLLOW) == 0
                                : FollowsLink(stop);
  const std::optional<std::string> new_path = SelectPath({*access, path, follows_link, is_rank});
  if (!new_path || !redirection.Begin(thread_id, call.argument_index, *new_path)) return false;
  // The unit reports the copy's digest, so the master still compares the versions.
  if (const std::optional<Copy> copy = std::exchange(selected_copy_, {}); copy && access != Access::kTest) {
    used_copies_.try_emplace(copy->name, *copy);
    rules_.ReadCopy(copy->name, copy->state,
                    access == Access::kExecute ? Kind::kProgram : ClassifyReadFile(copy->name));
  }
  return true;
}

void CodeView::SetRound(uint64_t round, CodeScope scope) {
  scope_ = scope;
  if (std::exchange(round_, round) == round) return;
  has_opened_snapshot_ = false;
  snapshot_.reset();
}

void CodeView::RunWithProgress(const std::function<void()>& task) const {
  try {
    std::future<void> result = std::async(std::launch::async | std::launch::deferred, task);
    while (result.wait_for(5ms) == std::future_status::timeout) options_.on_progress();
    result.get();
  } catch (const fs::filesystem_error& error) {
    LogMessage(error.what());
  }
}

const CodeSnapshot* CodeView::OpenSnapshot() {
  if (std::exchange(has_opened_snapshot_, true)) return snapshot_ ? &*snapshot_ : nullptr;
  CodeSnapshot::Sources sources{
      .is_exempt = [this](const std::string& path) { return rules_.IsExempt(path) || IsPrivate(path + '/'); },
      .is_displaced =
          [this](const CodeSnapshot& snapshot) {
            return std::ranges::any_of(search_directories_, [&](const std::string& directory) {
              return ReadFileState(directory, true).type == Type::kDirectory && !rules_.IsExempt(directory) &&
                     std::ranges::any_of(snapshot.ListOriginals(), [&](const fs::path& path) {
                       return IsDisplacing(snapshot, directory / path.filename());
                     });
            });
          }};
  sources.directories = {options_.working_directory};
  if (const fs::path script = GetEnvironmentVariable(kLaunchScriptVariable); script.is_absolute())
    sources.directories.push_back(script.parent_path());
  std::vector<std::string> own_directories;
  std::ranges::copy_if(search_directories_, std::back_inserter(own_directories), IsOwnDirectory);
  std::ranges::copy(own_directories, std::back_inserter(sources.directories));
  // A program finds its libraries and helpers in its prefix.
  for (const fs::path directory : own_directories) {
    for (const char* name : {"lib", "lib64", "libexec"}) {
      if (directory.filename() == "bin") sources.directories.push_back(directory.parent_path() / name);
    }
  }
  RunWithProgress([&] { snapshot_ = CodeSnapshot::OpenRound(options_.snapshot_directory, round_, sources); });
  return snapshot_ ? &*snapshot_ : nullptr;
}

bool CodeView::IsPrivate(const std::string& path) const {
  return std::ranges::any_of(private_directories_,
                             [&](const std::string& prefix) { return path.starts_with(prefix); });
}

bool CodeView::IsLinkOfJob(const std::string& path) {
  return IsPrivate(path) || rules_.IsWrittenByJob(files_.ReadState(files_.ResolvePath(path, false)));
}

fs::path CodeView::ResolveAtInstant(const fs::path& path, int& link_count, bool& has_link_of_job) {
  fs::path prefix;
  for (const fs::path& name : path) {
    prefix = name == ".." ? prefix.parent_path() : name == "." || name.empty() ? prefix : prefix / name;
    const std::string current_target = files_.ReadLink(prefix);
    std::string target = snapshot_.value().ReadOriginalLink(prefix);
    if (target != current_target && IsLinkOfJob(prefix)) {
      has_link_of_job = true;
      target = current_target;
    } else if (target.empty() && access(snapshot_.value().GetTreePath(prefix).c_str(), F_OK) != 0) {
      target = current_target;
    }
    if (!target.empty() && ++link_count <= kMaxFollowedCodeLinkCount)
      prefix = ResolveAtInstant(prefix.parent_path() / target, link_count, has_link_of_job);
  }
  return prefix;
}

std::optional<CodeView::Copy> CodeView::FindCopy(const std::string& path) {
  const CodeSnapshot& snapshot = snapshot_.value();
  const std::string current_path = files_.ResolvePath(path, true);
  // Most paths are of data, and have no links.
  if (current_path == path && access(snapshot.GetTreePath(path).c_str(), F_OK) != 0) return std::nullopt;
  int link_count = 0;
  bool has_link_of_job = false;
  const std::string pinned_path = ResolveAtInstant(path, link_count, has_link_of_job);
  FileState state = files_.ReadState(snapshot.GetTreePath(pinned_path));
  if (state.type != Type::kRegular && state.type != Type::kDirectory) return std::nullopt;
  return Copy{path, has_link_of_job ? pinned_path : path, std::move(state)};
}

bool CodeView::IsChanged(const Copy& copy) {
  const FileState original = files_.ReadState(files_.ResolvePath(copy.path, true));
  const std::string pinned_path = snapshot_.value().GetOriginalPath(copy.state.path);
  if (copy.state.type == Type::kRegular)
    return original.path != pinned_path ? !rules_.IsWrittenByJob(original)
                                        : rules_.IsChangedInput(original, copy.state);
  if (original.path != pinned_path) return true;
  // A directory counts only for its code.
  return original.type == Type::kMissing && !rules_.IsWrittenByJob(original) &&
         std::ranges::any_of(snapshot_.value().ListOriginals(pinned_path), [&](const std::string& path) {
           return !rules_.IsWrittenByJob(files_.ReadState(path));
         });
}

std::string CodeView::GetUseMarkerPath(const Copy& copy) const {
  return fmt::format("{}used-{:016x}", base_, ComputePathKey(copy.state.path));
}

bool CodeView::IsDisplacing(const CodeSnapshot& snapshot, const std::string& path) {
  const size_t name_offset = path.rfind('/');
  return std::ranges::count(search_directories_, std::string_view(path).substr(0, name_offset)) > 0 &&
         IsRegularFile(path) && !IsRegularFile(snapshot.GetTreePath(path)) &&
         std::ranges::any_of(
             search_directories_,
             [&](const std::string& directory) {
               return IsRegularFile(snapshot.GetTreePath(directory + path.substr(name_offset)));
             }) &&
         snapshot.IsLater(path);
}

std::optional<std::string> CodeView::SelectPath(const Request& request) {
  selected_copy_.reset();
  // Python does not open a module whose bytecode is valid, which may be that of the new version.
  const std::string path = FindBytecodeSource(request.path).value_or(request.path);
  if (rules_.IsExempt(path) && !IsPrivate(path)) return std::nullopt;
  // Units that use no other code than their worker's need no snapshot.
  if (request.is_rank && (ClassifyReadFile(path) == Kind::kModule ||
                          (!snapshot_ && !CodeSnapshot::HasRound(options_.snapshot_directory, round_))))
    return std::nullopt;
  if (OpenSnapshot() == nullptr) return std::nullopt;
  try {
    if (request.access == Access::kReadLink) return SelectLink(path);
    if (!request.follows_link && !files_.ReadLink(path).empty()) return std::nullopt;
    const std::optional<Copy> copy = FindCopy(path);
    if (!copy) {
      const bool is_hidden = IsDisplacing(snapshot_.value(), path) &&
                             !rules_.IsWrittenByJob(files_.ReadState(files_.ResolvePath(path, false)));
      return is_hidden ? std::optional(snapshot_.value().GetTreePath(path)) : std::nullopt;
    }
    if (copy->state.type == Type::kDirectory)
      return request.is_rank ? std::nullopt : SelectDirectory(request, *copy);
    if (!IsChanged(*copy) ||
        (scope_ == CodeScope::kUsed && IsRegularFile(path) && !IsRegularFile(GetUseMarkerPath(*copy))))
      return std::nullopt;
    selected_copy_ = copy;
    if (request.access == Access::kExecute) return PrepareExecutable(*copy);
    return path == request.path ? copy->state.path : copy->state.path + 'c';
  } catch (const fs::filesystem_error& error) {
    LogMessage(error.what());
    return std::nullopt;
  }
}

fs::path CodeView::CreateAttemptDirectory() {
  const fs::path directory = fmt::format("{}views/{}-{:x}", base_, getpid(), std::random_device()());
  fs::create_directories(directory);
  return attempt_directories_.emplace_back(directory);
}

// Programs find their other code through the resolved path of a script.
std::optional<std::string> CodeView::SelectLink(const std::string& path) {
  const std::string target = IsPrivate(path) ? "" : snapshot_.value().ReadOriginalLink(path);
  if (target.empty() || target == files_.ReadLink(path) || IsLinkOfJob(path)) return std::nullopt;
  std::string link = CreateAttemptDirectory() / "link";
  fs::create_symlink(target, link);
  return link;
}

std::optional<std::string> CodeView::SelectDirectory(const Request& request, const Copy& copy) {
  if (request.access == Access::kRead) {
    if (std::optional<std::string> listing = PrepareListing(copy)) return listing;
  }
  if (!IsChanged(copy)) return std::nullopt;
  const std::string pinned_path = snapshot_.value().GetOriginalPath(copy.state.path);
  return files_.ReadState(pinned_path).type == Type::kDirectory ? pinned_path : copy.state.path;
}

// Its entries are only names with types, since every use of one leads back to the original.
std::optional<std::string> CodeView::PrepareListing(const Copy& copy) {
  const CodeSnapshot& snapshot = snapshot_.value();
  const fs::path directory = snapshot.GetOriginalPath(copy.state.path);
  std::map<fs::path, fs::file_type> entries;
  for (const fs::directory_entry& entry : fs::directory_iterator(copy.state.path)) {
    const fs::path name = entry.path().filename();
    if (files_.ReadState(directory / name).type != Type::kMissing) continue;
    if (const std::optional<Copy> removed = FindCopy(directory / name); removed && IsChanged(*removed))
      entries[name] = entry.is_directory() ? fs::file_type::directory : fs::file_type::regular;
  }
  if (entries.empty()) return std::nullopt;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const fs::path& path = entry.path();
    const bool is_new_code =
        !fs::exists(snapshot.GetTreePath(path), error) &&
        // A new package would take precedence over the module that it has replaced.
        (entry.is_directory(error) ? IsRegularFile(snapshot.GetTreePath(path) + ".py")
                                   : entry.is_regular_file(error) && snapshot.IsLater(path) &&
                                         IsCodeFile(path) && !rules_.IsWrittenByJob(files_.ReadState(path)));
    if (!is_new_code) entries[path.filename()] = entry.symlink_status(error).type();
  }
  const fs::path listing = GetMirrorPath(CreateAttemptDirectory(), directory);
  fs::create_directories(listing);
  for (const auto& [name, type] : entries) {
    if (type == fs::file_type::directory) {
      fs::create_directory(listing / name);
    } else if (type == fs::file_type::symlink) {
      fs::create_symlink(directory / name, listing / name);
    } else {
      const std::ofstream file(listing / name);
    }
  }
  return listing.string();
}

std::string CodeView::PrepareExecutable(const Copy& copy) const {
  // The kernel reads only a script's first line, so the script can keep its $0.
  if (!IsElfFile(copy.state.path) && access(copy.path.c_str(), X_OK) == 0 &&
      ReadFirstLine(copy.state.path) == ReadFirstLine(copy.path))
    return copy.path;
  return MirrorExecutable(fmt::format("{}views/{:016x}", base_, ComputePathKey(copy.state.path)),
                          snapshot_.value().GetOriginalPath(copy.state.path), copy.state.path);
}

// Below the base, both "NUMBER/files" and "views/NAME" stand for the root directory.
std::string CodeView::GetOriginalPath(const std::string& path) const {
  const size_t offset = path.starts_with(base_) ? path.find('/', base_.size()) : std::string::npos;
  if (offset == std::string::npos) return path;
  const size_t root_offset = path.find('/', offset + 1);
  return root_offset != std::string::npos ? path.substr(root_offset) : "/";
}

void CodeView::AddInput(const ObservedFile& file, bool is_rank) {
  if (file.digest == kMissingFileDigest || (is_rank && file.kind == Kind::kModule) ||
      used_copies_.contains(file.path))
    return;
  if (file.change_time >= newest_input_.change_time) newest_input_ = file;
  if (const auto stamp = data_stamps_.find(file.path);
      stamp != data_stamps_.end() && stamp->second == file.stamp)
    return;
  std::optional<Copy> copy = snapshot_ ? FindCopy(file.path) : std::nullopt;
  if (!copy && !IsCodeFile(file.path)) {
    if (data_stamps_.size() >= kMaxDataStampCount) data_stamps_.clear();
    data_stamps_[file.path] = file.stamp;
    return;
  }
  const CodeSnapshot* snapshot = OpenSnapshot();
  if (snapshot == nullptr) return;
  if (!copy && added_file_count_ < kMaxAddedFileCount && !snapshot->IsLater(file.path)) {
    ++added_file_count_;
    RunWithProgress([&] { snapshot->AddFile(file.path); });
  }
  if (!copy) copy = FindCopy(file.path);
  if (copy && !IsChanged(*copy)) {
    used_copies_.try_emplace(file.path, *copy);
    if (scope_ == CodeScope::kUsed && !IsRegularFile(GetUseMarkerPath(*copy)))
      std::ofstream(GetUseMarkerPath(*copy)).flush();
  } else if (copy || snapshot->IsLater(file.path)) {
    later_path_ = file.path;
  }
}

void CodeView::RecordTestedPath(pid_t thread_id, const std::string& path) {
  if (unit_search_directories_.size() >= kMaxDataStampCount) return;
  std::ifstream variables(fmt::format("/proc/{}/environ", thread_id));
  for (std::string variable; std::getline(variables, variable, '\0');) {
    const size_t name_size = variable.find('=');
    if (std::ranges::count(kSearchVariables, std::string_view(variable).substr(0, name_size)) > 0 &&
        std::ranges::count(ParseSearchPath(variable.substr(name_size + 1)), path) > 0)
      unit_search_directories_.insert(path);
  }
}

bool CodeView::IsCodeSearch(const ObservedFile& file) {
  if (file.kind != Kind::kTestedPath) return false;
  const std::string path = (fs::path(file.GetFilePath()) / "").lexically_normal().parent_path();
  if (std::ranges::count(search_directories_, path) > 0 || unit_search_directories_.contains(path) ||
      path.ends_with("/site-packages"))
    return true;
  if (!snapshot_) return false;
  // The rules read a polled path again at the attempt's end, when a rebuild may have added or removed it.
  try {
    if (file.digest != 0) return IsDisplacing(*snapshot_, path);
    const std::optional<Copy> copy = FindCopy(path);
    return copy && IsChanged(*copy);
  } catch (const fs::filesystem_error& error) {
    LogMessage(error.what());
    return false;
  }
}

void CodeView::FinishReport(AttemptReport& report) {
  std::erase_if(report.files, [&](const ObservedFile& file) { return IsCodeSearch(file); });
  const std::map<std::string, Copy> used_copies = std::exchange(used_copies_, {});
  std::string later_path = std::exchange(later_path_, {});
  // Any file may be the script of some interpreter.
  if (const ObservedFile newest = std::exchange(newest_input_, {}); later_path.empty() && snapshot_ &&
                                                                    newest.change_time >= snapshot_->time() &&
                                                                    !used_copies.contains(newest.path))
    later_path = newest.path;
  for (const auto& [path, copy] : used_copies) {
    if (later_path.empty() || !report.conflict.empty() || !snapshot_ || !IsChanged(copy)) continue;
    report.conflict = fmt::format(
        "a unit has used {} as it was at the start of the run, and {}, which is newer and has no copy. They "
        "may "
        "be of different builds. Restore the old build and repeat the command, or add --accept-changes",
        path, later_path);
  }
  std::error_code error;
  for (const fs::path& directory : std::exchange(attempt_directories_, {})) fs::remove_all(directory, error);
}

}  // namespace metacomm
