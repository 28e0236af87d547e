// The copy of a log whose last saved records `metacomm takeover` has given up (docs/site-outages.md).
#pragma once

#include <filesystem>

namespace metacomm {

// Beside the log's directory. It has one directory for each copy, with that log and kGivenUpUnitsFile.
constexpr const char* kGivenUpDirectory = "given-up";
constexpr const char* kGivenUpUnitsFile = "units.txt";
constexpr const char* kGivenUpCommandsFile = "commands.txt";

// Keeps the log in `log_directory` durably, and lists the units that have an outcome after `position`, and
// the commands there. A retry is queued again instead, so that no discarded result returns. Throws kDiskFull
// or kSystem.
void KeepGivenUpLog(const std::filesystem::path& log_directory, uint64_t position);

}  // namespace metacomm
