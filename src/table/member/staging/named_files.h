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
};

struct NamedFiles {
  FileSelection staged;
  // The words of the command that name a staged script or executable by another path than its target.
  std::map<std::string, std::string> replaced_words;
  // The path of the executable, relative to the scratch directory if it is staged.
  std::string executable;
  bool is_executable_found = false;
};

// Returns the words that replace the first word of the command at a site.
std::vector<std::string> GetSiteProgram(const MemberDefinition& definition, const std::string& site_name);

// Returns what the words without placeholders name, apart from declared inputs and outputs. Throws
// kInvalidArgument if that cannot be staged.
NamedFiles FindNamedFiles(const MemberDefinition& definition, const std::string& site_name,
                          const std::filesystem::path& working_directory);

// Whether the file is readable, and has a script's extension or first line.
bool IsScript(const std::filesystem::path& path);
// Returns the identifiers on the lines of Python `source` that have an import.
std::set<std::string> ListImportedNames(std::string_view source);

// Whether a path in normal form leads to something inside the directory that it is relative to.
bool IsBelow(const std::filesystem::path& relative_path);
// Returns the word, and the value of "--option=value" or "key=value".
std::vector<std::string> ListPathCandidates(const std::string& word);

// Adds what one member's filled `argument` names.
void SelectMemberFiles(const std::string& argument, const std::filesystem::path& working_directory,
                       FileSelection& selection);

// Adds the file or the directory tree `source`, without the output directories of runs in it. Returns false,
// and adds only a part, if it has more than `max_entry_count` entries. Throws filesystem_error.
bool SelectTree(const std::filesystem::path& source, const std::filesystem::path& target,
                size_t max_entry_count, FileSelection& selection);

}  // namespace metacomm
