#pragma once

#include "status/job_status.h"

namespace metacomm {

// The Prometheus text format, version 0.0.4 (docs/status.md).
std::string FormatMetrics(const JobStatus& status);

}  // namespace metacomm
