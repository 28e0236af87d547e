// Releases 0.1.0 and 0.2.0 stored steering commands in control.json instead of the log's command queue.
#pragma once

#include <functional>

#include "result_log/state/steering.h"

namespace metacomm::upgrade {

// Returns commands with the effect of the directory's control.json, or none if that is missing or a user's
// file. Their ids are 0. Throws kInvalidArgument if the file is malformed.
std::vector<SteeringCommand> ReadControlFile(const std::string& output_directory);

// Passes those commands to `queue_command`, which must store them durably, and then removes the file.
void ConvertControlFile(const std::string& output_directory,
                        const std::function<void(const SteeringCommand&)>& queue_command);

}  // namespace metacomm::upgrade
