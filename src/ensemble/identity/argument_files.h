// The files that a program's arguments name. Nothing shows which of them the program reads and which it
// writes, but a change while no launch runs is not the program's (docs/revisions.md). So each launch records
// them, and the master compares those that no launch has seen change.
#pragma once

#include <filesystem>

#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// Before the first process of a launch starts. `previous_activity_file` is one that the previous launch has
// written periodically; it dates the end of a launch that was killed.
void RecordArgumentFiles(const std::filesystem::path& output_directory,
                         const std::vector<std::string>& command,
                         const std::filesystem::path& working_directory,
                         const std::filesystem::path& previous_activity_file);

// After the last process of a launch has ended: excludes the files that have changed from all later
// comparisons. Returns a warning for each of them that had contents before the launch. Does not throw.
std::vector<std::string> ExcludeChangedArgumentFiles(const std::filesystem::path& output_directory);

// Returns a component for each compared file, as it was when the launch began.
Fingerprint ReadArgumentFileDigests(const std::filesystem::path& output_directory);

}  // namespace metacomm
