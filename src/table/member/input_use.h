// Which of its files a member has read (docs/table-members.md).
#pragma once

#include <optional>

#include "ensemble/observer/observed_files.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {

class InputUse {
 public:
  // Both must outlive this object. `scratch_prefix` is the directory's path without links, and a slash.
  InputUse(const ScratchDirectory& scratch, std::string scratch_prefix, const AttemptReport& report)
      : scratch_(scratch), scratch_prefix_(std::move(scratch_prefix)), report_(report) {}

  // Also if the member has moved the file, or a directory around it.
  bool WasRead(const std::string& target) const;

  // With a wrong target, each member would silently repeat the base run. Returns a message if the member has
  // read another file instead of a filled template or an input. That is a file of the same name or, unless
  // `has_other_parameters`, any data file while it has read none of its own.
  std::optional<std::string> FindWrongTarget(std::span<const std::string> arguments,
                                             bool has_other_parameters) const;

 private:
  const ScratchDirectory& scratch_;
  const std::string scratch_prefix_;
  const AttemptReport& report_;
};

}  // namespace metacomm
