// Keeps the members of a worker without the observer on the executable that the run started with.
#pragma once

#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/host_files.h"
#include "table/member/process/reaper_process.h"

namespace metacomm {

class PinnedExecutable {
 public:
  // Copies the file at the absolute `path`, unless another worker has. See HostFiles for `table_directory`.
  // `sha256` is its digest at the start of the run.
  PinnedExecutable(std::string path, std::string sha256, const std::string& table_directory);

  // If the original has changed, makes `process` run the copy from below the new `mirror_directory`. Throws
  // filesystem_error.
  void BeginAttempt(const std::filesystem::path& mirror_directory, SpawnRequest& process);
  // Whether the attempt has run the original, and that has changed meanwhile.
  bool HasChangedDuringAttempt() { return !uses_copy_ && IsChanged(); }
  bool HasCopy() const;

 private:
  bool IsChanged();

  const std::string path_, sha256_;
  const CodePin pin_{GetMemberCodeDirectory() / "unobserved"};
  HostFiles files_;
  uint64_t checked_stamp_ = 0;
  bool is_changed_ = true, uses_copy_ = false;
};

}  // namespace metacomm
