#pragma once

#include "base/system/variables.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {

constexpr const char* kOperatingSystemComponent = "the operating system";

// Whether one of the shell `patterns` matches `name`.
bool MatchesVariable(const std::vector<std::string>& patterns, const std::string& name);

// Omits the variables that metacomm, a batch system, ssh or a login session set, and those whose value is
// `host` or a path with the batch job's id.
Variables SelectSettings(Variables variables, const std::string& host);
// The log must not reveal a value, which may be a credential. With 32 bits, this confirms no long one.
std::string ComputeVariableDigest(const std::string& name, const std::string& value);

// Maps "$NAME" to a digest for the SelectSettings of `entries`, which are as for ParseVariables.
Fingerprint DescribeVariables(std::string_view entries, const std::string& host);
// Describes the variables with which this process was started, and kOperatingSystemComponent.
Fingerprint DescribeEnvironment(const std::string& host);
// Also has the thread counts other than 1, since a model may order or sum its values by thread.
Fingerprint DescribeWorkerEnvironment(const std::string& host);

// Identifies the context of a site's workers that have `environment`. Not zero.
uint32_t ComputeContextId(const std::string& site_name, const Fingerprint& environment);

}  // namespace metacomm
