#pragma once

#include <set>

#include "ensemble/worker/worker_node.h"

namespace metacomm {

// A worker's side of its admission, without I/O. It presents the fingerprint to every gateway of the site, so
// that each can admit the site's next workers by itself.
class WorkerAdmission {
 public:
  WorkerAdmission(WorkerEnvironment& environment, std::string host, uint32_t pinned_revision)
      : environment_(environment), request_{.pinned_revision = pinned_revision, .host = std::move(host)} {}

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index) { gateways_.erase(gateway_index); }
  // Returns false unless `message` is a verdict.
  bool HandleMessage(const Message& message);

  void PresentFingerprint(uint64_t ensemble_hash, Fingerprint fingerprint);
  // For the latest fingerprint.
  const std::optional<AdmissionVerdict>& verdict() const { return verdict_; }
  // Whether the worker must present its fingerprint before it runs a unit of this description.
  bool IsRequiredFor(uint64_t ensemble_hash) const {
    return ensemble_hash != 0 && (ensemble_hash != request_.ensemble_hash || !request_.is_admitted);
  }
  uint32_t pinned_revision() const { return request_.pinned_revision; }

 private:
  WorkerEnvironment& environment_;
  std::set<uint16_t> gateways_;
  AdmissionRequest request_;
  std::optional<AdmissionVerdict> verdict_;
};

}  // namespace metacomm
