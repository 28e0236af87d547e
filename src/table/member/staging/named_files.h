// Finds the files of this host that a member's command names (docs/tables.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "ensemble/identity/code_pin.h"
#include "table/input/table_job.h"

namespace metacomm {

// Files and directories for a scratch directory. Targets are relative to it.
struct FileSelection {
  std::map<std::string, std::string> source_paths;  // By target.
  std::set<std::string> directories;
  InputLinks links;
  std::set<std::string> oversized_directories;  // Around a named path. Their other files are left out.
};

// Returns the words that replace the first word of the command at a site.
std::vector<std::string> GetSiteProgram(const MemberDefinition& definition, const std::string& site_name);

// Digests what the words without placeholders name, apart from declared inputs and outputs. It reads the
// `command_files` of an earlier start from `definition`, and leaves out
// `directory_identity` and `installed`. Throws kSystem, and kInvalidArgument if that cannot be staged.
CommandFiles DescribeNamedFiles(const MemberDefinition& definition, const std::string& site_name,
                                const std::filesystem::path& working_directory);

// Whether a path in normal form leads to something inside the directory that it is relative to.
bool IsBelow(const std::filesystem::path& relative_path);
// Returns the word, and the value of "--option=value" or "key=value".
std::vector<std::string> ListPathCandidates(const std::string& word);

// Adds what one member's filled `argument` names.
void SelectMemberFiles(const std::string& argument, const std::filesystem::path& working_directory,
                       FileSelection& selection);

// Adds the file or the directory tree `source`, without the output and job directories in it. Returns false,
// and adds only a part, if the directory has more than `max_entry_count` entries. Throws filesystem_error.
// With `follows_cycles`, a link to a directory around it is listed up to the kernel's limit of links, as a
// run without TableJob::keeps_input_links has stored it.
bool SelectTree(const std::filesystem::path& source, const std::filesystem::path& target,
                size_t max_entry_count, FileSelection& selection, bool follows_cycles = false);

}  // namespace metacomm
