#pragma once

#include <string>
#include <vector>

#include "study/definition/stored_study.h"

namespace metacomm {

class StudyPlanner;

// Brings `output_directory`/summaries up to date with the log: it writes NAME.nc for each summary that counts
// all its members, and removes the files that it has written for any other. Has no effect unless the run is a
// study. If the members of a summary cannot be combined, it throws kInvalidArgument after the other
// summaries. Returns a warning for each final summary that omits rows or has no member.
std::vector<std::string> WriteStudySummaries(const std::string& output_directory);
// The same for a master, whose `planner` has finished with the log's records before `log_position`.
void WriteStudySummaries(const std::string& output_directory, const StudyPlanner& planner,
                         uint64_t log_position);

// Throws kInvalidArgument if this host lacks the library with which WriteStudySummaries writes.
void RequireNetcdfForSummaries();

// Throws kInvalidArgument if a summary of `study` would replace a file that no study has written.
void RefuseForeignSummaries(const StudyDefinition& study, const std::string& output_directory);

// Removes the files that WriteStudySummaries has written. It can write them again from the log.
void RemoveStudySummaries(const std::string& output_directory);

}  // namespace metacomm
