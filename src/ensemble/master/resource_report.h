#pragma once

#include "ensemble/master/leases/lease_scheduler.h"
#include "status/job_status.h"

namespace metacomm {

// Sets the site's resources and waiting classes, which only a job with classes has.
void DescribeSiteResources(const LeaseScheduler& scheduler, SiteIndex index, SiteStatus& status);

}  // namespace metacomm
