// The --study option of `metacomm run`.
#pragma once

#include "cli/command.h"
#include "launcher/supervisor/run.h"

namespace metacomm {

// Adds the option to `command`, which has the program and the table options. After the parse, the returned
// function turns `options` into those of the study, and returns whether --study was given.
std::function<bool(RunOptions& options)> AddStudyOption(CLI::App& command, bool is_trial);

}  // namespace metacomm
