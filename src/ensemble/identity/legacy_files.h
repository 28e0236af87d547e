// Release 0.2.0 observed no reads. Its master's fingerprint has digests of the files that the command names.
#pragma once

#include <filesystem>

#include "base/serialization.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// Returns the components that 0.2.0 would compute now for the argument files in its record in
// `output_directory`, except for the files that its job has written. Is empty if there is no such record.
Fingerprint DigestLegacyArgumentFiles(const std::filesystem::path& output_directory,
                                      const std::filesystem::path& working_directory);

// The installed programs, libraries and modules that 0.2.0 has listed in a table run's table.bin. Each
// `metacomm run` digests them for the master. Both maps are by component name.
struct LegacyCode {
  std::map<std::string, std::string> paths;
  Fingerprint digests;
  METACOMM_FIELDS(paths, digests)
};

// Is empty if `output_directory` has none.
LegacyCode ReadLegacyCode(const std::filesystem::path& output_directory);
void WriteLegacyCode(const std::filesystem::path& output_directory, const LegacyCode& code);

}  // namespace metacomm
