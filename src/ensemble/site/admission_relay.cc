#include "ensemble/site/admission_relay.h"

namespace metacomm {

void AdmissionRelay::HandleRequest(uint64_t connection, const AdmissionRequest& request) {
  const uint64_t id = request.ComputeId();
  if (request.is_admitted) return HandleVerdict({.request_id = id, .revision = request.pinned_revision});
  if (const auto admission = admissions_.find(id); admission != admissions_.end())
    return environment_.Send(connection, TrafficClass::kControl, admission->second);
  const auto [pending, is_new] = pending_requests_.try_emplace(id, PendingRequest{request});
  pending->second.connections.insert(connection);
  if (is_new) send_to_master_(request);
}

void AdmissionRelay::HandleVerdict(const AdmissionVerdict& verdict) {
  if (verdict.kind == AdmissionVerdict::Kind::kAdmitted) admissions_[verdict.request_id] = verdict;
  const auto pending = pending_requests_.extract(verdict.request_id);
  if (!pending) return;
  for (const uint64_t connection : pending.mapped().connections)
    environment_.Send(connection, TrafficClass::kControl, verdict);
}

void AdmissionRelay::RemoveWorker(uint64_t connection) {
  for (auto& [id, pending] : pending_requests_) pending.connections.erase(connection);
  std::erase_if(pending_requests_, [](const auto& entry) { return entry.second.connections.empty(); });
}

void AdmissionRelay::ResendRequests() {
  for (const auto& [id, pending] : pending_requests_) send_to_master_(pending.request);
}

}  // namespace metacomm
