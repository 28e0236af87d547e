#include "ensemble/worker/retained_inputs.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/system/process_status.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

constexpr size_t kMaxInputCount = 256;  // Files that stay open or mapped may exceed it.
// A client that has waited for this worker's results finds it idle. Busy workers check less often.
constexpr Duration kBusyCheckInterval = 10ms;

}  // namespace

void RetainedInputs::AddFiles(const std::vector<ObservedFile>& files) {
  size_t data_count = 0;
  std::optional<std::set<std::string>> open_files;
  const auto is_open = [&](const std::string& path) {
    if (!open_files) open_files = ListOpenOrMappedFiles(getpid());
    std::error_code error;
    return open_files->contains(std::filesystem::canonical(path, error));
  };
  for (const ObservedFile& file : files) {
    if (file.kind == Kind::kOutput && inputs_.erase(file.path) > 0) open_paths_.erase(file.path);
    if (file.kind != Kind::kData || file.path.find("/lib/python") != std::string::npos) continue;
    max_report_size_ = std::max(max_report_size_, ++data_count);
    if (const auto input = inputs_.find(file.path); input != inputs_.end()) {
      if (input->second.digest == file.digest) input->second.stamp = file.stamp;
    } else {
      if (is_open(file.path)) open_paths_.insert(file.path);
      if (can_forget_ || inputs_.size() < kMaxInputCount || open_paths_.contains(file.path))
        inputs_[file.path] = {file.digest, file.stamp, ReadFileState(file.path, true).inode_number};
    }
  }
  if (open_files && !can_forget_ && inputs_.size() > kMaxInputCount)
    std::erase_if(open_paths_,
                  [&](const std::string& path) { return !is_open(path) && inputs_.erase(path) > 0; });
}

// Closing a second descriptor would release the process's locks on the file.
void RetainedInputs::ReopenEditedFiles() const {
  for (const std::string& path : open_paths_) {
    const Input& input = inputs_.at(path);
    const FileState file = ReadFileState(path, true);
    if (file.stamp != input.stamp && file.inode_number == input.inode_number)
      Observer::GetInstance().TakeSnapshot({path});
  }
}

bool RetainedInputs::ForgetChangedFiles() {
  if (inputs_.empty()) return false;
  const TimePoint now = GetMonotonicTime();
  if (!std::exchange(was_idle_, false) && now - check_time_ < kBusyCheckInterval) return false;
  check_time_ = now;
  const bool has_changed = inputs_.size() > kMaxInputCount + max_report_size_ ||
                           std::ranges::any_of(inputs_, [](const auto& input) {
                             const uint64_t stamp = ReadFileState(input.first, true).stamp;
                             return stamp != 0 && stamp != input.second.stamp;
                           });
  if (has_changed) *this = RetainedInputs(can_forget_);
  return has_changed;
}

}  // namespace metacomm
