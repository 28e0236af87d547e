#pragma once

#include <map>
#include <string>

#include "base/serialization.h"

namespace metacomm {

// The variables with which a site's workers start in one revision (docs/internals/environment.md).
struct EnvironmentRecord {
  std::string site;  // Its name.
  uint32_t revision = 0;
  std::map<std::string, std::string> digests;  // From ComputeVariableDigests. The log has no value.
  uint32_t context_id = 0;                     // Of the first worker.
  uint64_t first_epoch = 0;                    // In which that was admitted.
  uint64_t launch_epoch = 0;                   // Of the latest launch that has admitted a worker.
  METACOMM_FIELDS(site, revision, digests, context_id, first_epoch, launch_epoch)
  bool operator==(const EnvironmentRecord&) const = default;
};

}  // namespace metacomm
