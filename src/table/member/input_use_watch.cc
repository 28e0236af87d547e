#include "table/member/input_use_watch.h"

#include <fmt/format.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <algorithm>

#include "ensemble/identity/argument_files.h"
#include "table/member/staging/named_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Of each kind. A user may have as few as 8192 watches, for all workers of a host.
constexpr size_t kMaxWatchCount = 100;

// "p.tpl" fills "p" by default, although it may be meant for "p.txt".
bool HasSameName(const fs::path& own_target, const fs::path& other_target) {
  return own_target.filename() == other_target.filename() || own_target.filename() == other_target.stem();
}

}  // namespace

InputUseWatch::InputUseWatch(const ScratchDirectory& scratch, std::span<const std::string> arguments) {
  const std::set<std::string>& own_targets = scratch.own_files();
  if (own_targets.empty() || own_targets.size() > kMaxWatchCount) return;
  inotify_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  for (const std::string& target : own_targets) {
    if (!WatchFile(scratch, target, own_files_)) {
      own_files_.clear();
      return;
    }
  }
  std::vector<std::string> other_targets;
  std::ranges::set_difference(scratch.files(), own_targets, std::back_inserter(other_targets));
  std::ranges::copy_if(arguments, std::back_inserter(other_targets), [&](const std::string& word) {
    return word.starts_with('/') && !word.starts_with(scratch.path());
  });
  std::ranges::stable_partition(other_targets, [&](const std::string& other) {
    return std::ranges::any_of(own_targets, [&](const std::string& own) { return HasSameName(own, other); });
  });
  std::vector<std::string> data_targets;
  for (const std::string& target : other_targets) {
    if (data_targets.size() == kMaxWatchCount) break;
    const fs::path path = fs::path(scratch.path()) / target;
    std::error_code error;
    if (fs::is_regular_file(path, error) && !HasScriptExtension(target) && !IsElfFile(path) &&
        !IsScript(path))
      data_targets.push_back(target);
  }
  // Only now, because those checks open the files.
  for (const std::string& target : data_targets) WatchFile(scratch, target, other_files_);
}

bool InputUseWatch::WatchFile(const ScratchDirectory& scratch, const std::string& target,
                              Watches& watches) const {
  const int descriptor =
      inotify_add_watch(inotify_.get(), (fs::path(scratch.path()) / target).c_str(), IN_OPEN | IN_ONESHOT);
  if (descriptor >= 0) watches[descriptor] = target;
  return descriptor >= 0;
}

std::set<int> InputUseWatch::ReadOpenedDescriptors() const {
  std::set<int> descriptors;
  // The events of a file have no name, and so one size.
  for (inotify_event event{}; read(inotify_.get(), &event, sizeof event) > 0;) {
    if ((event.mask & IN_OPEN) != 0) descriptors.insert(event.wd);
  }
  return descriptors;
}

std::optional<std::string> InputUseWatch::FindProblem(bool has_other_parameters) const {
  const std::set<int> opened = ReadOpenedDescriptors();
  const auto is_opened = [&](const auto& watch) { return opened.contains(watch.first); };
  const auto describe = [](const std::string& own, const std::string& other) {
    return fmt::format(
        "the model read {} but not this member's {}; give --template or --input the TARGET that the model "
        "reads",
        other, own);
  };
  for (const auto& own : own_files_) {
    for (const auto& other : other_files_) {
      if (!is_opened(own) && is_opened(other) && HasSameName(own.second, other.second))
        return describe(own.second, other.second);
    }
  }
  const auto other = std::ranges::find_if(other_files_, is_opened);
  if (has_other_parameters || other == other_files_.end() || std::ranges::any_of(own_files_, is_opened))
    return std::nullopt;
  return describe(own_files_.begin()->second, other->second);
}

}  // namespace metacomm
