#include "ensemble/protocol/admission.h"

#include "base/checksum.h"

namespace metacomm {

uint64_t AdmissionRequest::ComputeId() const {
  const uint64_t id = ComputeChecksum(
      Serialize(std::pair(fingerprint, std::pair(environment, launch_environment))), ensemble_hash);
  // An added worker may be turned away for the files of its directory.
  return is_added ? ComputeChecksum(Serialize(std::pair(host, working_directory)), id) : id;
}

}  // namespace metacomm
