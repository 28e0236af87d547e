// Adds sites and workers to a running ensemble, or removes workers (docs/clusters.md). The launcher stores a
// larger job description and launch plan, and the supervisor, which watches the plan, does the rest.
#pragma once

#include <functional>

#include "launcher/config/port_reservation.h"
#include "launcher/plan/launch_plan.h"

namespace metacomm {

// `request` has the program of `plan`, which is live in request.output_directory on this host. `prepare`, if
// set, is called once the request is known to be valid. Returns the change for the user, as "added ... to".
// Throws kInvalidArgument, having changed nothing, if the configuration differs in another way or a new site
// cannot be reached.
std::string ExtendRun(LaunchRequest request, LaunchPlan& plan, PortReservation& reservation,
                      const std::function<void(const Path& output_directory)>& prepare);

// Returns nullopt if the stored plan has an extension that the log has not committed. Another master may give
// that extension's site indices to other sites, so nothing may act on it.
std::optional<LaunchPlan> ReadCommittedPlan(const Path& output_directory);

// Stores the job description and the configuration of `plan` if it has been extended.
void WriteExtendedJobFiles(const Path& output_directory, const LaunchPlan& plan);

}  // namespace metacomm
