// The files that a program's arguments name. Nothing shows which of them the program reads and which it
// writes, but a change while no launch runs is not the program's (docs/revisions.md). So each launch records
// them, and the master compares those that no launch has seen change.
#pragma once

#include <filesystem>

#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// Before the first process of a launch starts.
void RecordArgumentFiles(const std::filesystem::path& output_directory,
                         const std::vector<std::string>& command,
                         const std::filesystem::path& working_directory);

// Call periodically during a launch, and with `has_ended` after its last process has ended. Excludes the
// files that have changed from the comparisons of all later launches. Returns a warning for each of them that
// had contents before the launch. Does not throw.
std::vector<std::string> ExcludeChangedArgumentFiles(const std::filesystem::path& output_directory,
                                                     bool has_ended);

// Such a file is code, which a running job keeps.
bool IsElfFile(const std::filesystem::path& path);

// Returns a component for each compared file, as it was when the launch began.
Fingerprint ReadArgumentFileDigests(const std::filesystem::path& output_directory);

}  // namespace metacomm
