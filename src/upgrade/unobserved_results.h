// Release 0.2.0 observed no reads. Its master's fingerprint has digests of a table's installed code. Up to
// release 0.4.0, it also has those of the files that the command names, which stood for unobserved inputs.
#pragma once

#include <filesystem>
#include <functional>

#include "result_log/state/log_state.h"

namespace metacomm::upgrade {

// Those of a fingerprint, by name.
using Components = std::map<std::string, std::string>;
using FileDigestFunction = std::function<std::string(const std::string& path)>;

// The first resume logs this as the reason why the results of such a release were not observed.
constexpr const char* kUnobservedReason = "an earlier release has computed them";

// Whether the log has saved results, but no observation record.
bool HasOnlyUnobservedResults(const LogState& state);
// Whether the first observation record must have kUnobservedReason.
bool NeedsUnobservedRecord(const LogState& state);
// Whether such a release has computed results of the current revision. `unobserved_sites` has the logged
// reasons by site name.
bool HasUnobservedResults(const LogState& state, const std::map<std::string, std::string>& unobserved_sites);

// Stores the current digests of the programs, libraries and modules that 0.2.0 has listed in table.bin, for
// the master. `added_paths`, by component name, are kept for later calls, since a resume replaces table.bin.
void UpdateInstalledCode(const std::filesystem::path& output_directory,
                         const std::map<std::string, std::string>& added_paths,
                         const FileDigestFunction& compute_digest);
// Returns those digests, or none.
Components ReadInstalledCodeDigests(const std::filesystem::path& output_directory);

// Returns the current values of the components of `stored` for the files that the command names, other than
// those that an earlier launch has taken for outputs.
Components DigestArgumentFiles(const std::filesystem::path& output_directory, const Components& stored,
                               const FileDigestFunction& compute_digest);

}  // namespace metacomm::upgrade
