#include "launcher/process/repeated_update_check.h"

#include "base/error.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {

void RepeatedUpdateCheck::RecordUse(const std::filesystem::path& path, Use use) {
  if (const auto copy = copies_.extract(path)) {
    if (use != Use::kWrite && ComputeFileChecksum(path) != ComputeFileChecksum(copy.mapped()))
      first_uses_.emplace(path, use);
    return;
  }
  const auto first_use = first_uses_.find(path);
  if (first_use == first_uses_.end()) return;
  if ((first_use->second == Use::kRead) != (use == Use::kRead)) {
    throw Error(ErrorCode::kSystem, "it reads and changes " + path.string() +
                                        ", which its dead process may have changed for the same task");
  }
  if (use == Use::kWrite) first_uses_.erase(first_use);
}

}  // namespace metacomm
