// Finds the code that a member's command uses where it is installed (docs/table-members.md).
#pragma once

#include <filesystem>
#include <functional>

#include "table/input/table_job.h"
#include "table/member/process/code_observer.h"

namespace metacomm {

// Returns a path at which this host has the contents of a file that is not inline.
using FileLocator = std::function<std::string(const InputFile& file)>;

// Digests the file at `path`, if there is one. Throws kSystem.
InputFile DescribeInstalledFile(const std::filesystem::path& path);

// Returns the executable of `files` unless it is staged; the programs that the command and its scripts name,
// or that were `observed`; their libraries; and the Python modules that they import. The system's files are
// left out, apart from the executable, and so are those that `files` has as installed. Throws kSystem.
std::vector<InstalledFile> FindInstalledCode(const MemberDefinition& definition, const CommandFiles& files,
                                             const std::filesystem::path& working_directory,
                                             const FileLocator& locate_file,
                                             const ObservedCode* observed = nullptr);

}  // namespace metacomm
