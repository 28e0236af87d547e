// Release 0.2.0 observed no reads. Its master's fingerprint has digests of the files that the command names.
#pragma once

#include <filesystem>

#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// Returns the components that 0.2.0 would compute now for the argument files in its record in
// `output_directory`, except for the files that its job has written. Is empty if there is no such record.
Fingerprint DigestLegacyArgumentFiles(const std::filesystem::path& output_directory,
                                      const std::filesystem::path& working_directory);

}  // namespace metacomm
