#include "ensemble/worker/retained_inputs.h"

#include <unistd.h>

#include <utility>

#include "base/system/process_status.h"
#include "ensemble/observer/host_files.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

constexpr size_t kMaxInputCount = 256;  // Files that stay open or mapped may exceed it.
constexpr size_t kMaxForgettableInputCount = 500'000;

}  // namespace

void RetainedInputs::AddFiles(const std::vector<ObservedFile>& files) {
  std::optional<std::set<std::string>> open_files;
  const auto is_open = [&](const std::string& path) {
    if (!open_files) open_files = ListOpenOrMappedFiles(getpid());
    std::error_code error;
    return open_files->contains(std::filesystem::canonical(path, error));
  };
  for (const ObservedFile& file : files) {
    if (file.kind == Kind::kOutput) {
      open_paths_.erase(file.path);
      // Otherwise ForgetChangedFiles must notice the process's own write.
      if (!can_forget_) inputs_.erase(file.path);
    }
    if (file.kind != Kind::kData || file.path.find("/lib/python") != std::string::npos) continue;
    // A version that ForgetChangedFiles has found replaces the entry.
    if (const auto input = inputs_.find(file.path);
        input != inputs_.end() &&
        (input->second.stamp == file.stamp || input->second.checked_stamp != file.stamp)) {
      if (input->second.digest == file.digest) input->second.stamp = input->second.checked_stamp = file.stamp;
    } else {
      if (is_open(file.path)) open_paths_.insert(file.path);
      if (inputs_.size() < (can_forget_ ? kMaxForgettableInputCount : kMaxInputCount) ||
          open_paths_.contains(file.path))
        inputs_[file.path] = {file.digest, file.stamp, ReadFileState(file.path, true).inode_number,
                              file.stamp, Observer::GetInstance().GetFunctionId()};
    }
  }
  if (open_files && !can_forget_ && inputs_.size() > kMaxInputCount)
    std::erase_if(open_paths_,
                  [&](const std::string& path) { return !is_open(path) && inputs_.erase(path) > 0; });
}

void RetainedInputs::AddOutputReads(const std::map<std::string, uint64_t>& stamps) {
  const uint32_t function_id = Observer::GetInstance().GetFunctionId();
  for (const auto& [path, stamp] : stamps) {
    if (stamp == 0) {
      // A function keeps its own state in the file. Another one may have cached the earlier contents.
      const auto input = inputs_.find(path);
      if (input != inputs_.end() && (!can_forget_ || input->second.function_id == function_id))
        inputs_.erase(input);
    } else if (can_forget_ && inputs_.size() < kMaxForgettableInputCount && !inputs_.contains(path)) {
      inputs_[path] = {.checked_stamp = stamp, .function_id = function_id};
    }
  }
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
  bool has_changed = false;
  for (auto& [path, input] : inputs_) {
    const uint64_t stamp = ReadFileState(path, true).stamp;
    has_changed |= stamp != 0 && std::exchange(input.checked_stamp, stamp) != stamp;
  }
  if (!has_changed) return false;
  // An installed package or a compiled library may still have a file open.
  std::erase_if(inputs_, [&](const auto& input) { return !open_paths_.contains(input.first); });
  return true;
}

}  // namespace metacomm
