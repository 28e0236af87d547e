// A gateway or replica that was started with only a job directory serves the first run that reaches it.
#pragma once

#include <functional>
#include <memory>

#include "base/system/event_loop.h"
#include "wire/job_description.h"

namespace metacomm {

// Starts a further source of run identities on `loop`, which lasts as long as the returned object.
using RunSource = std::function<std::shared_ptr<void>(EventLoop& loop, const ProcessContext& context,
                                                      std::function<void(const RunIdentity&)> on_run_found)>;

// Returns `context` with a run, and with the pinned data directory of that run, or nullopt after SIGTERM. If
// `context` has no run, listens at the address of the gateway or replica until a process of a run connects. A
// replica also takes the run of a gateway of the master's site. One that has the logs of other runs waits for
// a RunOffer.
std::optional<ProcessContext> BindToRun(ProcessContext context, bool is_gateway, const RunSource& source);

}  // namespace metacomm
