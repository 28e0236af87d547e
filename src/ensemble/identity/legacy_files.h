// Release 0.2.0 observed no reads. Its master's fingerprint has digests of a table's installed code. Up to
// release 0.4.0, it also has those of the files that the command names, which stood for unobserved inputs.
#pragma once

#include <filesystem>

#include "base/serialization.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {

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

// Returns the current values of the components of `stored` for such named files, other than those that an
// earlier launch has taken for outputs.
Fingerprint DigestLegacyArgumentFiles(const std::filesystem::path& output_directory,
                                      const Fingerprint& stored);

}  // namespace metacomm
