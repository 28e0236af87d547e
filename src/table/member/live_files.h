// The staged files in which a repeated command may differ from the job that is running.
#pragma once

#include "table/input/table_job.h"

namespace metacomm {

// Removes the staged files, directories and links that `running` lacks. Returns the targets of the files.
std::vector<std::string> RemoveAddedFiles(MemberDefinition& definition, const MemberDefinition& running);

// Removes the staged files that `running` lacks and that have the contents of its table, or the first rows of
// the table of `job`, as an editor's backups do.
void RemoveAddedTableBackups(TableJob& job, const TableJob& running);

// The table and its backup may lie in a staged directory. Returns the definition of `job` with the versions
// of `running` there.
MemberDefinition RestoreStagedTable(const TableJob& job, const TableJob& running);

// Returns the target of a staged file, other than the table, that is new or changed in `job`.
std::optional<std::string> FindChangedStagedFile(const TableJob& job, const TableJob& running);

// Whether the log in `output_directory` shows that a member has read a staged file in another version than
// `job` has.
bool HasReadOtherVersion(const TableJob& job, const std::string& output_directory);

// Whether it shows that a member at another site than the master's has read the table of `previous` in a
// staged directory, which now has the table of `job`.
bool HasOtherSiteReadTable(const TableJob& job, const TableJob& previous,
                           const std::string& output_directory);

}  // namespace metacomm
