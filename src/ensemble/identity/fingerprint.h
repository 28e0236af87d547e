// What a process computes with, as named components (docs/revisions.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace metacomm {

// From a component's name, such as "library libmodel.so", to its digest or text.
using Fingerprint = std::map<std::string, std::string>;

constexpr const char* kArgumentsComponent = "arguments";  // Each argument is followed by a zero byte.
constexpr const char* kExecutableComponent = "executable";
constexpr const char* kScriptComponent = "script";
constexpr const char* kLibraryPrefix = "library ";
constexpr const char* kModulePrefix = "module ";
// Only in a process whose types have opaque bytes. It must be the same at every site.
constexpr const char* kByteOriginComponent =
    "the ABI of MPI_BYTE fields, which may differ only with portable_bytes = true";
// A worker presents AttemptReport::conflict as this component, and the master then ends the run.
constexpr const char* kConflictComponent = "conflict";
// Precedes the ObservedFile::path of a file that an added worker stages. The log has no such component.
constexpr const char* kStagedPrefix = "staged ";
constexpr const char* kSiteProgramPrefix = "site's ";  // Of the files of a table run's site `program`.

std::string ComputeDigest(ByteView bytes);
// Returns nullopt if the file cannot be read. Calls `on_progress` after each MiB.
std::optional<uint64_t> ComputeFileChecksum(const std::string& path,
                                            const std::function<void()>& on_progress = {});
// Returns the digest of the file's contents, or "unreadable".
std::string ComputeFileDigest(const std::string& path);

// Returns one phrase for each component that both have with different values. Processes load different
// libraries and modules, so a component that only one has is no difference.
std::vector<std::string> ListDifferences(const Fingerprint& expected, const Fingerprint& actual);

// The message for a resume that has `differences` from `revision`.
std::string FormatRefusal(const std::vector<std::string>& differences, uint32_t revision,
                          bool is_study = false);
// Ends the names of the components that belong to one stage of a study.
inline std::string FormatStageSuffix(const std::string& stage_name) { return " of the stage " + stage_name; }

// Returns whether the values of kArgumentsComponent are equal once at most the given numbers of leading
// arguments are removed.
bool HaveSameTrailingArguments(std::string_view left, size_t left_leading_count, std::string_view right,
                               size_t right_leading_count);

}  // namespace metacomm
