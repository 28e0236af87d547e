#pragma once

#include "launcher/config/host.h"

namespace metacomm {

// Formats the result of GetNetworkStatus in the Prometheus text format, version 0.0.4 (docs/running.md).
std::string FormatMetrics(const Json& status);

}  // namespace metacomm
