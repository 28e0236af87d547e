// Release 0.2.0 observed no reads. Its calls have digests of the files that they name, and calls/files.json
// lists those that changed during a call, which are not compared.
#pragma once

#include <set>

#include "bindings/python/stored_call.h"

namespace metacomm::python {

// Excludes the files that the job of a killed script has written. Call this before the job resumes, since it
// takes the job's end time from the status files.
void ExcludeLegacyOutputs(const std::string& output_directory);

// Describes each of `call.file_digests` that differs now. Names are relative to the current directory.
std::set<std::string> ListChangedLegacyFiles(const std::string& output_directory, const StoredCall& call);

}  // namespace metacomm::python
