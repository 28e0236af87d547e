// Finds the code that a member's command uses where it is installed (docs/table-members.md).
#pragma once

#include <filesystem>
#include <functional>

#include "table/input/table_job.h"

namespace metacomm {

// Below it, in a scratch directory, are the copies of installed files that have changed.
constexpr std::string_view kInstalledCopyDirectory = ".metacomm-installed";
// Its subdirectories that members search first, by the variable that names them.
constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kSearchedSubdirectories = {
    {{"PATH", "bin"}, {"LD_LIBRARY_PATH", "lib"}, {"PYTHONPATH", "python"}}};

// Returns a path at which this host has the contents of a file that is not inline.
using FileLocator = std::function<std::string(const InputFile& file)>;

// Returns the executable of `files` unless it is staged; the programs that the command and its scripts name;
// their libraries; and the Python modules that they import. The system's files are left out, apart from the
// executable. Throws kSystem.
std::vector<InstalledFile> FindInstalledCode(const MemberDefinition& definition, const CommandFiles& files,
                                             const FileLocator& locate_file);

}  // namespace metacomm
