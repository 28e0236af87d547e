#pragma once

#include "ensemble/identity/fingerprint.h"

namespace metacomm {

constexpr const char* kOperatingSystemComponent = "the operating system";

// Maps the names of the variables with which this process was started, and kOperatingSystemComponent, to
// digests. It omits the variables that metacomm, a batch system, ssh or a login session set, and those whose
// value is `host` or a path with the batch job's id.
Fingerprint DescribeEnvironment(const std::string& host);
// `entries` has "NAME=VALUE" entries, each followed by a zero byte.
Fingerprint DescribeVariables(std::string_view entries, const std::string& host);

// Identifies the context of a site's workers that have `environment`. Not zero.
uint32_t ComputeContextId(const std::string& site_name, const Fingerprint& environment);

}  // namespace metacomm
