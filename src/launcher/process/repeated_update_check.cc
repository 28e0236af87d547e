#include "launcher/process/repeated_update_check.h"

#include "base/error.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/host_files.h"

namespace metacomm {

void RepeatedUpdateCheck::RecordUse(const std::filesystem::path& path, Use use) {
  if (const auto copy = copies_.extract(path)) {
    has_read_change_[path] = false;
    if (use < Use::kWrite && ComputeFileChecksum(path) != ComputeFileChecksum(copy.mapped()))
      first_uses_.emplace(path, use);
    return;
  }
  const auto [entry, is_first_use] = has_read_change_.try_emplace(path);
  if (is_first_use && use == Use::kRead) {
    const FileState file = ReadFileState(path, true);
    entry->second = file.type == FileState::Type::kRegular && file.change_time > launch_time_ &&
                    file.change_time <= restart_time_;
  }
  const auto first_use = first_uses_.find(path);
  if (first_use == first_uses_.end() ? entry->second && use == Use::kReplace
                                     : (first_use->second == Use::kRead) != (use == Use::kRead)) {
    throw Error(ErrorCode::kSystem, "it reads and changes " + path.string() +
                                        ", which its dead process may have changed for the same task");
  }
  if (use >= Use::kWrite) first_uses_.erase(path);
}

}  // namespace metacomm
