// The TLS credentials of a job: a certificate authority of its own, and a certificate and key for its
// gateways.
#pragma once

#include <string>

namespace metacomm {

// File names in the job directory.
constexpr const char* kAuthorityCertificateFile = "ca.pem";
constexpr const char* kGatewayCertificateFile = "gateway.pem";
constexpr const char* kGatewayKeyFile = "gateway.key";

// Writes the three files, with mode 0600, into the existing `directory`. The authority's key is discarded, so
// no further certificate can be issued. Has no effect if all three files exist. Throws kSystem.
void GenerateCredentials(const std::string& directory);

}  // namespace metacomm
