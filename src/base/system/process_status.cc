#include "base/system/process_status.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <fstream>

#include "base/text.h"

namespace metacomm {
namespace {

void AppendChildren(pid_t pid, std::vector<pid_t>& processes) {
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end; task != end;
       task.increment(error)) {
    std::ifstream children(task->path() / "children");
    for (pid_t child = 0; children >> child;) processes.push_back(child);
  }
}

}  // namespace

ProcessFile::ProcessFile(pid_t pid, std::string_view name) {
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", pid, name)), text_, '\0');
}

uint64_t ProcessFile::GetNumber(std::string_view key, int base) const {
  const std::string prefix = fmt::format("{}:", key);
  const size_t offset = text_.starts_with(prefix) ? 0 : text_.find('\n' + prefix);
  return offset == std::string::npos ? 0 : std::strtoull(&text_[text_.find(':', offset) + 1], nullptr, base);
}

int64_t ReadStatField(pid_t thread_id, size_t number) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread_id)), text, '\0');
  // The command's name, field 2, may have any character.
  const std::vector<std::string_view> fields =
      SplitText(std::string_view(text).substr(text.rfind(')') + 1), ' ');
  return number - 2 < fields.size() ? ParseNumber<int64_t>(fields[number - 2]).value_or(0) : 0;
}

std::string ReadProcessName(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", pid)), name);
  return name;
}

std::string ReadLinkTarget(const std::string& path) {
  std::array<char, PATH_MAX> target;
  const ssize_t size = readlink(path.c_str(), target.data(), target.size());
  return {target.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

std::filesystem::path ReadProcessLink(pid_t pid, std::string_view name) {
  return ReadLinkTarget(fmt::format("/proc/{}/{}", pid, name));
}

std::set<std::string> ListFilesOpenForWriting(pid_t pid) {
  namespace fs = std::filesystem;
  std::set<std::string> paths;
  std::error_code error;
  for (fs::directory_iterator link(fmt::format("/proc/{}/fd", pid), error), end; link != end;
       link.increment(error)) {
    // The permissions of the link are the descriptor's access mode.
    if ((link->symlink_status(error).permissions() & fs::perms::owner_write) == fs::perms::none) continue;
    if (const fs::path path = fs::read_symlink(*link, error); path.is_absolute()) paths.insert(path);
  }
  return paths;
}

std::set<std::string> ListOpenOrMappedFiles(pid_t pid) {
  std::set<std::string> paths;
  std::error_code error;
  for (const auto& link : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid), error))
    paths.insert(ReadLinkTarget(link.path()));
  std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(mappings, line);) {
    if (const size_t offset = line.find('/'); offset != std::string::npos) paths.insert(line.substr(offset));
  }
  return paths;
}

std::vector<pid_t> ListDescendants(pid_t pid) {
  std::vector<pid_t> descendants;
  AppendChildren(pid, descendants);
  for (size_t index = 0; index < descendants.size(); ++index) AppendChildren(descendants[index], descendants);
  return descendants;
}

std::optional<uint64_t> ReadBlockedActivity(pid_t pid) {
  std::vector<pid_t> processes = ListDescendants(pid);
  processes.push_back(pid);
  std::optional<uint64_t> activity;
  for (const pid_t process : processes) {
    const ProcessFile status(process, "status");
    // A traced process that is stopped has the state t.
    if (status.HasState('T') || status.HasState('t') || status.HasState('D'))
      activity = activity.value_or(0) + process + status.GetNumber("voluntary_ctxt_switches", 10);
  }
  return activity;
}

bool HasSignalHandler(pid_t process_id, int signal_number) {
  return (ProcessFile(process_id, "status").GetNumber("SigCgt", 16) >> (signal_number - 1) & 1) != 0;
}

std::vector<pid_t> ListDescendantsWithHandler(int signal_number) {
  std::vector<pid_t> pids = ListDescendants();
  std::erase_if(pids, [&](pid_t pid) { return !HasSignalHandler(pid, signal_number); });
  return pids;
}

}  // namespace metacomm
