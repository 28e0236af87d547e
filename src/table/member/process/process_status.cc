#include "table/member/process/process_status.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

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

ProcessStatus::ProcessStatus(pid_t pid, std::string_view file) {
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", pid, file)), text_, '\0');
}

uint64_t ProcessStatus::GetNumber(std::string_view key, int base) const {
  const std::string prefix = fmt::format("\n{}:", key);
  const size_t offset = text_.find(prefix);
  return offset == std::string::npos ? 0 : std::strtoull(&text_[offset + prefix.size()], nullptr, base);
}

std::filesystem::path ReadProcessLink(pid_t pid, std::string_view name) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", pid, name), error);
}

std::vector<pid_t> ListDescendants() {
  std::vector<pid_t> descendants;
  AppendChildren(getpid(), descendants);
  for (size_t index = 0; index < descendants.size(); ++index) AppendChildren(descendants[index], descendants);
  return descendants;
}

}  // namespace metacomm
