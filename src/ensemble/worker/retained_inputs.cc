#include "ensemble/worker/retained_inputs.h"

#include <utility>

#include "ensemble/observer/host_files.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

constexpr size_t kMaxInputCount = 256;  // Files that stay open or mapped may exceed it.

bool IsRetainable(const ObservedFile& file) {
  return file.kind == Kind::kData && file.path.find("/lib/python") == std::string::npos;
}

}  // namespace

void RetainedInputs::AddFiles(const std::vector<ObservedFile>& files) {
  std::optional<std::set<std::string>> open_files;
  const auto is_open = [&](const std::string& path) {
    if (!open_files) {
      std::set<std::string> paths = open_paths_;
      for (const ObservedFile& file : files) {
        if (IsRetainable(file)) paths.insert(file.path);
      }
      open_files = Observer::GetInstance().SelectOpenPaths(std::move(paths));
    }
    return open_files->contains(path);
  };
  for (const ObservedFile& file : files) {
    if (file.kind == Kind::kOutput) {
      open_paths_.erase(file.path);
      inputs_.erase(file.path);
    }
    if (!IsRetainable(file)) continue;
    if (const auto input = inputs_.find(file.path); input != inputs_.end()) {
      if (input->second.digest == file.digest) input->second.stamp = file.stamp;
    } else {
      if (is_open(file.path)) open_paths_.insert(file.path);
      if (inputs_.size() < kMaxInputCount || open_paths_.contains(file.path))
        inputs_[file.path] = {file.digest, file.stamp, ReadFileState(file.path, true).inode_number};
    }
  }
  if (open_files && inputs_.size() > kMaxInputCount)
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

}  // namespace metacomm
