#include "ensemble/protocol/admission.h"

#include "base/checksum.h"

namespace metacomm {

uint64_t AdmissionRequest::ComputeId() const {
  return ComputeChecksum(Serialize(fingerprint), ensemble_hash);
}

}  // namespace metacomm
