// Finds the code that a member's command uses where it is installed (docs/table-members.md).
#pragma once

#include <filesystem>
#include <functional>

#include "table/input/table_job.h"
#include "table/member/pinning/code_observer.h"

namespace metacomm {

// Returns a path at which this host has the contents of a file that is not inline.
using FileLocator = std::function<std::string(const InputFile& file)>;

// Returns the executable of `files` unless it is staged; the programs that the command and its scripts name,
// or that were `observed`; their libraries; and the Python modules that they import. The system's files are
// left out, apart from the executable. Throws kSystem.
std::vector<InstalledFile> FindInstalledCode(const MemberDefinition& definition, const CommandFiles& files,
                                             const FileLocator& locate_file,
                                             const ObservedCode& observed = {});

}  // namespace metacomm
