// The --table options of `metacomm run`.
#pragma once

#include "cli/command.h"
#include "launcher/supervisor/run.h"

namespace metacomm {

// Adds the options to `command`. After the parse, the returned function turns `options` into those of a table
// run if --table was given: the ranks run metacomm itself, and the user's program becomes the members'
// command.
std::function<void(RunOptions& options)> AddTableOptions(CLI::App& command);

}  // namespace metacomm
