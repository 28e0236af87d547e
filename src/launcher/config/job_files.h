// Finding, reading and copying job directories.
#pragma once

#include <map>

#include "launcher/config/host.h"
#include "wire/job_description.h"

namespace metacomm {

// Returns `path` if it is a job directory, or the job directory of the output directory `path`, as an
// absolute path. Throws kInvalidArgument if it is neither.
Path FindJobDirectory(const Path& path);
JobDescription ReadJobDescription(const Path& job_directory);

// Maps file names to contents.
using JobFiles = std::map<std::string, std::string>;
// Includes the TLS credentials and the configuration only if `is_complete`.
JobFiles ReadJobFiles(const Path& job_directory, bool is_complete);
// Throws kInvalidArgument if `job_directory` has the files of a job with another id.
void WriteJobFiles(const Path& job_directory, const JobFiles& files);
// The same for the files of `source`, except that `job_directory` keeps a description and a configuration
// that it has.
void ImportJobFiles(const Path& source, const Path& job_directory);

}  // namespace metacomm
