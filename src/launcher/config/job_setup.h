// `metacomm init`.
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

// A valid configuration with one local site, whose comments show the other keys.
std::string FormatConfigTemplate(uint32_t worker_count);

// Writes the template to `config_path` unless that file exists, and creates or updates `job_directory` from
// it. Returns a report for the user.
std::string InitializeJob(const Path& config_path, const Path& job_directory);

}  // namespace metacomm
