#pragma once

#include <functional>

#include "ensemble/site/gateway_environment.h"

namespace metacomm {

// Asks the master once for each fingerprint that the site's workers present, and remembers those that are
// admitted, so that workers can also start while the site is cut off.
class AdmissionRelay {
 public:
  // `send_to_master` drops the request if there is no path.
  AdmissionRelay(const ProcessContext& context, GatewayEnvironment& environment,
                 std::function<void(const AdmissionRequest&)> send_to_master);

  // Blocks. Reads the admissions of this gateway's earlier incarnations.
  void RecoverAdmissions(FileSystem& file_system);
  void HandleRequest(uint64_t connection, const AdmissionRequest& request);
  void HandleVerdict(const AdmissionVerdict& verdict);
  void RemoveWorker(uint64_t connection);
  // The path to the master has changed.
  void ResendRequests();

 private:
  struct PendingRequest {
    AdmissionRequest request;
    std::set<uint64_t> connections;
    std::optional<uint64_t> comparing_connection;  // It has got the latest kFilesRequested.
  };

  const std::string path_;
  const uint64_t record_key_;  // A file of another run or protocol version is ignored.
  GatewayEnvironment& environment_;
  std::function<void(const AdmissionRequest&)> send_to_master_;
  // By request id.
  std::map<uint64_t, PendingRequest> pending_requests_;
  std::map<uint64_t, AdmissionVerdict> admissions_;
};

}  // namespace metacomm
