#pragma once

#include "launcher/takeover/leadership.h"
#include "status/takeover_status.h"
#include "wire/job_description.h"

namespace metacomm {

// Says whether the job would survive the loss of the master's host, by what `leadership` has heard.
TakeoverStatus DescribeTakeover(const JobDescription& job, const Leadership& leadership);

}  // namespace metacomm
