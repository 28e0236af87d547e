// Release 0.2.0 observed no reads. Its Python calls have digests of the files that they name, and
// calls/files.json lists those that changed during a call, which are not compared.
#pragma once

#include <map>
#include <set>
#include <string>

namespace metacomm::upgrade {

// Excludes the files that the job of a killed script has written. Call this before the job resumes, since it
// takes the job's end time from the status files.
void ExcludeNamedOutputs(const std::string& output_directory);

// Describes each of a call's `file_digests` that differs now. Names are relative to the current directory.
std::set<std::string> ListChangedNamedFiles(const std::string& output_directory,
                                            const std::map<std::string, std::string>& file_digests);

}  // namespace metacomm::upgrade
