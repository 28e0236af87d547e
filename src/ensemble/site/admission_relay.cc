#include "ensemble/site/admission_relay.h"

#include "ensemble/input/checked_record.h"
#include "wire/frame_type.h"

namespace metacomm {
namespace {

// Changes with the fields of AdmissionVerdict, so that a file with other fields fails its checksum.
constexpr uint64_t kAdmissionLayoutKey = uint64_t{2} << 16;

}  // namespace

AdmissionRelay::AdmissionRelay(const ProcessContext& context, GatewayEnvironment& environment,
                               std::function<void(const AdmissionRequest&)> send_to_master)
    : path_(context.data_directory + "/admissions"),
      record_key_(context.run.id + kProtocolVersion + kAdmissionLayoutKey),
      environment_(environment),
      send_to_master_(std::move(send_to_master)) {}

void AdmissionRelay::RecoverAdmissions(FileSystem& file_system) {
  if (const std::optional<SharedBytes> body = ReadCheckedRecord(file_system, path_, 0, record_key_))
    admissions_ = Deserialize<decltype(admissions_)>(*body);
}

void AdmissionRelay::HandleRequest(uint64_t connection, const AdmissionRequest& request) {
  const uint64_t id = request.ComputeId();
  if (request.is_admitted)
    return HandleVerdict(
        {.request_id = id, .revision = request.pinned_revision, .min_generation = request.min_generation});
  if (const auto admission = admissions_.find(id); admission != admissions_.end())
    return environment_.Send(connection, TrafficClass::kControl, admission->second);
  const auto [pending, is_new] = pending_requests_.try_emplace(id, PendingRequest{request});
  pending->second.connections.insert(connection);
  if (is_new || request.changed_files) send_to_master_(request);
}

void AdmissionRelay::HandleVerdict(const AdmissionVerdict& verdict) {
  if (verdict.kind == AdmissionVerdict::Kind::kAdmitted &&
      admissions_.insert_or_assign(verdict.request_id, verdict).second) {
    environment_.RunStorageTask([this, body = Serialize(admissions_)](FileSystem& file_system) {
      ReplaceCheckedRecord(file_system, path_, record_key_, body);
      return std::function<void()>();
    });
  }
  if (verdict.kind == AdmissionVerdict::Kind::kFilesRequested) {
    if (const auto entry = pending_requests_.find(verdict.request_id); entry != pending_requests_.end()) {
      PendingRequest& pending = entry->second;
      pending.comparing_connection = *pending.connections.begin();
      environment_.Send(*pending.connections.begin(), TrafficClass::kControl, verdict);
    }
    return;
  }
  const auto pending = pending_requests_.extract(verdict.request_id);
  if (!pending) return;
  for (const uint64_t connection : pending.mapped().connections)
    environment_.Send(connection, TrafficClass::kControl, verdict);
}

void AdmissionRelay::RemoveWorker(uint64_t connection) {
  for (auto& [id, pending] : pending_requests_) {
    pending.connections.erase(connection);
    if (pending.comparing_connection == connection) send_to_master_(pending.request);
  }
  std::erase_if(pending_requests_, [](const auto& entry) { return entry.second.connections.empty(); });
}

void AdmissionRelay::ResendRequests() {
  for (const auto& [id, pending] : pending_requests_) send_to_master_(pending.request);
}

}  // namespace metacomm
