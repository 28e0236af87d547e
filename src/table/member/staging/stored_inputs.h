// The master's copies of a run's large input files, in the output directory.
#pragma once

#include "ensemble/ensemble.h"
#include "table/member/staging/file_cache.h"

namespace metacomm {

// Adds the large files of `definition` to `files`, which then stands for several jobs in the functions below.
void AddStoredFiles(const MemberDefinition& definition, MemberDefinition& files);

// Copies the large shared inputs and files of the command. Throws kSystem.
void StoreInputFiles(const MemberDefinition& definition, const std::string& output_directory,
                     const FileCache::Source& remote_source = {});
// Returns how many bytes that would copy.
uint64_t GetUnstoredSize(const MemberDefinition& definition, const std::string& output_directory);

// Removes the copies that `definition` does not name.
void RemoveOtherInputFiles(const MemberDefinition& definition, const std::string& output_directory);

// A copy that is missing is made again when it is needed, if the original is unchanged.
std::map<std::string, SharedFile> ListSharedFiles(const MemberDefinition& definition,
                                                  const std::string& output_directory);

// Makes the copies the source_path of the shared inputs. Throws kSystem.
void UseStoredInputFiles(MemberDefinition& definition, const std::string& output_directory);

}  // namespace metacomm
