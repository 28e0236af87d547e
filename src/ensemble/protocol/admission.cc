#include "ensemble/protocol/admission.h"

#include "base/checksum.h"

namespace metacomm {

uint64_t AdmissionRequest::ComputeId() const {
  // A worker that runs the pinned copies has the same code at other locations.
  Fingerprint contents = fingerprint;
  std::erase_if(contents, [](const auto& component) { return component.first.starts_with(kLocationPrefix); });
  return ComputeChecksum(Serialize(contents), ensemble_hash);
}

}  // namespace metacomm
