#include "ensemble/identity/argument_input_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "ensemble/identity/process_code.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCheckInterval = 200ms;
constexpr Duration kFirstOutcomeCheckInterval = 20ms;
// Replacing or removing a file changes its link count, which is an attribute.
constexpr uint32_t kWriteEvents = IN_MODIFY | IN_ATTRIB | IN_MOVE_SELF;
constexpr uint32_t kUseEvents = IN_ACCESS | IN_CLOSE;
// Watches are limited per user.
constexpr size_t kMaxFileCount = 256;

// Unlike stat, open makes NFS ask the server for the attributes.
FileStamp ReadCurrentStamp(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return ReadFileStamp(path);
}

}  // namespace

ArgumentInputWatch::StartupWatch& ArgumentInputWatch::GetStartupWatch() {
  static StartupWatch watch;
  return watch;
}

// Programs read their files before they call the library, so this runs before main.
[[gnu::constructor]] void WatchArgumentFiles() {
  const char* rank = std::getenv("METACOMM_RANK");
  if (rank == nullptr || std::string_view(rank) != "0") return;
  ArgumentInputWatch::StartupWatch& watch = ArgumentInputWatch::GetStartupWatch();
  try {
    const std::vector<std::string> command = ReadCommandLine();
    const size_t code_index = FindScript(command, ".").value_or(ScriptArgument()).index;
    std::set<std::string> names;
    for (const std::string& argument : std::span(command).subspan(code_index + 1))
      names.insert({argument, argument.substr(argument.find('=') + 1)});
    // IsElfFile reads the file, so no watch may exist yet.
    std::erase_if(names, [](const std::string& name) {
      std::error_code error;
      return !fs::is_regular_file(name, error) || IsElfFile(name);
    });
    if (names.empty() || names.size() > kMaxFileCount) return;
    watch.inotify = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    for (const std::string& name : names) {
      const int descriptor = inotify_add_watch(watch.inotify.get(), name.c_str(), kUseEvents);
      if (descriptor >= 0) watch.files[descriptor] = {name, fs::absolute(name), ReadFileStamp(name)};
    }
  } catch (const std::runtime_error&) {
    watch = {};  // Such as without /proc, which the master reports later.
  }
}

ArgumentInputWatch::ArgumentInputWatch(fs::path output_directory, std::function<RangeSet()> get_ended_units)
    : output_directory_(std::move(output_directory)),
      get_ended_units_(std::move(get_ended_units)),
      inotify_(std::move(GetStartupWatch().inotify)),
      candidates_(std::move(GetStartupWatch().files)),
      inputs_(ReadArgumentInputs(output_directory_)),
      earlier_units_(get_ended_units_()) {
  const std::set<std::string> excluded_names = ListExcludedArgumentFiles(output_directory_);
  std::erase_if(candidates_, [&](const auto& entry) {
    const File& file = entry.second;
    if (file.stamp.size > 0 && !excluded_names.contains(file.name) && !inputs_.contains(file.name))
      return false;
    inotify_rm_watch(inotify_.get(), entry.first);
    return true;
  });
  // A database is opened for writing too, and may first be written by a unit.
  SelectInputs([](uint32_t events) { return (events & IN_CLOSE) == IN_CLOSE_NOWRITE; });
}

bool ArgumentInputWatch::ReadEvents() {
  bool has_events = false;
  // The events of a file have no name.
  std::array<char, 64 * sizeof(inotify_event)> buffer;
  for (ssize_t size = 0; (size = read(inotify_.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size; offset += sizeof(inotify_event)) {
      inotify_event event;
      std::memcpy(&event, &buffer[offset], sizeof event);
      has_events = has_events || (event.mask & (kWriteEvents | IN_Q_OVERFLOW)) != 0;
      if (const auto file = candidates_.find(event.wd); file != candidates_.end())
        file->second.events |= event.mask;
    }
  }
  return has_events;
}

void ArgumentInputWatch::WatchWrites(const std::string& path) const {
  inotify_add_watch(inotify_.get(), path.c_str(), kWriteEvents);
}

void ArgumentInputWatch::SelectInputs(const std::function<bool(uint32_t events)>& is_read) {
  ReadEvents();
  const size_t previous_count = inputs_.size();
  for (auto entry = candidates_.begin(); entry != candidates_.end();) {
    if (!is_read(entry->second.events)) {
      ++entry;
      continue;
    }
    const File file = candidates_.extract(entry++).mapped();
    WatchWrites(file.path);
    ArgumentInput input{file.path, static_cast<uint64_t>(file.stamp.size), DescribeArgumentFile(file.path)};
    if (ReadCurrentStamp(file.path) != file.stamp) continue;
    inputs_[file.name] = std::move(input);
    stamps_[file.name] = file.stamp;
  }
  if (inputs_.size() > previous_count) StoreInputs();
}

void ArgumentInputWatch::StoreInputs() const {
  try {
    WriteArgumentInputs(output_directory_, inputs_);
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

Duration ArgumentInputWatch::GetCheckInterval() const {
  return candidates_.empty() ? kCheckInterval : kFirstOutcomeCheckInterval;
}

void ArgumentInputWatch::BeginIdle() {
  if (!ReadEvents()) return;
  const auto is_written = [&](const auto& entry) {
    return ReadFileStamp(entry.second.path) != stamps_[entry.first];
  };
  if (std::erase_if(inputs_, is_written) > 0) StoreInputs();
}

void ArgumentInputWatch::CheckForEdits(bool is_forced) {
  const TimePoint now = GetMonotonicTime();
  const bool has_write = ReadEvents();
  if (!has_write && !is_forced && now < next_check_time_ && candidates_.empty()) return;
  RangeSet ended_units = get_ended_units_();
  if (!candidates_.empty() && ended_units.size() > earlier_units_.size()) {
    SelectInputs([](uint32_t events) { return (events & (IN_ACCESS | IN_CLOSE_NOWRITE)) != 0; });
    for (const auto& [descriptor, file] : std::exchange(candidates_, {}))
      inotify_rm_watch(inotify_.get(), descriptor);
  } else if (!has_write && !is_forced && now < next_check_time_) {
    return;
  }
  next_check_time_ = now + kCheckInterval;
  const size_t previous_count = inputs_.size();
  std::erase_if(inputs_, [&](const auto& entry) {
    const auto& [name, input] = entry;
    const FileStamp stamp = ReadCurrentStamp(input.path);
    // Its file server may be away.
    if (!stamp.exists() || std::exchange(stamps_[name], stamp) == stamp) return false;
    WatchWrites(input.path);
    if (DescribeArgumentFile(input.path) == input.digest) return false;
    if (HasOnlyGrown(input)) return true;
    stamps_.erase(name);
    is_edited_ = true;
    throw ArgumentInputEdited(name, earlier_units_);
  });
  if (inputs_.size() < previous_count) StoreInputs();
  earlier_units_ = std::move(ended_units);
}

ArgumentInputWatch::~ArgumentInputWatch() {
  // The last callback may have written one.
  if (!is_edited_) BeginIdle();
  const auto is_unchanged = [&](const auto& entry) {
    return ReadCurrentStamp(entry.second.path) == stamps_[entry.first];
  };
  if (std::erase_if(inputs_, is_unchanged) > 0) StoreInputs();
}

}  // namespace metacomm
