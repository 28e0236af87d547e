#pragma once

#include "launcher/takeover/election.h"
#include "status/takeover_status.h"
#include "wire/job_description.h"

namespace metacomm {

// Says whether the job would survive the loss of the master's host, by what `election` has heard.
TakeoverStatus DescribeTakeover(const JobDescription& job, const Election& election);

}  // namespace metacomm
