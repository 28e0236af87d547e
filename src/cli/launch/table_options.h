// The --table options of `metacomm run`.
#pragma once

#include "cli/command.h"
#include "launcher/supervisor/run.h"
#include "table/input/table_job.h"

namespace metacomm {

// Adds the options to `command`. After the parse, the returned function turns `options` into those of a table
// run if --table was given: the ranks run metacomm itself, and the user's program becomes the members'
// command.
std::function<void(RunOptions& options)> AddTableOptions(CLI::App& command);

// Both throw kInvalidArgument if the job cannot run at a site of `config`.
void CheckOutputAbis(const MemberDefinition& definition, const Config& config);
void CheckLocalExecutables(const TableJob& job, const Config& config);

// Writes the ranks' command into the output directory, for workers that are started by hand.
void StoreRankProgram(const CommandLine& program, const Path& output_directory);

}  // namespace metacomm
