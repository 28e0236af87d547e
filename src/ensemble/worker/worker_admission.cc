#include "ensemble/worker/worker_admission.h"

namespace metacomm {

void WorkerAdmission::HandleConnected(uint16_t gateway_index) {
  gateways_.insert(gateway_index);
  if (request_.ensemble_hash != 0) environment_.Send(gateway_index, request_);
}

bool WorkerAdmission::HandleMessage(const Message& message) {
  const auto* verdict = std::get_if<AdmissionVerdict>(&message);
  if (verdict == nullptr) return false;
  if (verdict_ || verdict->request_id != request_.ComputeId()) return true;
  verdict_ = *verdict;
  request_.is_admitted = verdict->kind == AdmissionVerdict::Kind::kAdmitted;
  if (request_.is_admitted) request_.pinned_revision = verdict->revision;
  return true;
}

void WorkerAdmission::PresentFingerprint(uint64_t ensemble_hash, Fingerprint fingerprint) {
  request_.ensemble_hash = ensemble_hash;
  request_.fingerprint = std::move(fingerprint);
  request_.is_admitted = false;
  verdict_.reset();
  for (const uint16_t gateway_index : gateways_) environment_.Send(gateway_index, request_);
}

}  // namespace metacomm
