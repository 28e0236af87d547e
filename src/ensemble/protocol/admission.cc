#include "ensemble/protocol/admission.h"

#include "base/checksum.h"

namespace metacomm {

uint64_t AdmissionRequest::ComputeId() const {
  return ComputeChecksum(Serialize(std::pair(fingerprint, environment)), ensemble_hash);
}

}  // namespace metacomm
