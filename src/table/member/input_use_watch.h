// Shows that a member's own files, its filled templates and inputs, reach the model. With a wrong target,
// each member would silently repeat the base run (docs/table-members.md).
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/system/file_descriptor.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {

// Watches one attempt with inotify. Where that fails, it finds no problem.
class InputUseWatch {
 public:
  // Call after staging. `arguments` are those of the command.
  InputUseWatch(const ScratchDirectory& scratch, std::span<const std::string> arguments);

  // Returns a message if the member has opened another file instead of one of its own. That is a file of the
  // same name or, unless `has_other_parameters`, any data file while it has opened none of its own.
  std::optional<std::string> FindProblem(bool has_other_parameters) const;

 private:
  using Watches = std::map<int, std::string>;  // Targets, by watch descriptor.

  bool WatchFile(const ScratchDirectory& scratch, const std::string& target, Watches& watches) const;
  std::set<int> ReadOpenedDescriptors() const;

  FileDescriptor inotify_;
  Watches own_files_, other_files_;
};

}  // namespace metacomm
