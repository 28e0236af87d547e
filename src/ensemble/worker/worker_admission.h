#pragma once

#include <set>

#include "ensemble/observer/observed_files.h"
#include "ensemble/worker/worker_node.h"

namespace metacomm {

// A worker's side of its admission and of its context's check. It presents the fingerprint to every gateway
// of the site, so that each can admit the site's next workers by itself.
class WorkerAdmission {
 public:
  // Reads the process's environment and working directory.
  WorkerAdmission(WorkerEnvironment& environment, const ProcessContext& context, uint32_t pinned_revision,
                  const std::string& thread_setting = "");

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index) { gateways_.erase(gateway_index); }
  // Returns false unless `message` is a verdict or a ContextTask.
  bool HandleMessage(uint16_t gateway_index, const Message& message);

  void PresentFingerprint(uint64_t ensemble_hash, Fingerprint fingerprint,
                          std::optional<std::vector<ObservedFile>> changed_files);
  // Makes the gateways fetch the verdict that the worker will need after its running unit, while they can.
  void PrefetchVerdict(uint64_t ensemble_hash);
  // For the latest fingerprint.
  const std::optional<AdmissionVerdict>& verdict() const { return verdict_; }
  // Whether the worker must present its fingerprint before it runs a unit of this description.
  bool IsRequiredFor(uint64_t ensemble_hash) const {
    return ensemble_hash != 0 && (ensemble_hash != request_.ensemble_hash || !request_.is_admitted);
  }
  uint32_t pinned_revision() const { return request_.pinned_revision; }
  uint64_t min_generation() const { return request_.min_generation; }

  uint32_t context_id() const { return context_id_; }
  const std::optional<ContextTask>& task() const { return task_; }
  // A failed execution of the task has AttemptReport::has_erased_file.
  void ReportErasedFile();
  // Adds the context and the `files` to `result`.
  void AnswerTask(ContextResult result, std::vector<ObservedFile> files = {});

 private:
  WorkerEnvironment& environment_;
  std::set<uint16_t> gateways_;
  AdmissionRequest request_;
  std::optional<AdmissionVerdict> verdict_;
  uint64_t prefetched_hash_ = 0;
  std::string site_name_;
  uint32_t context_id_ = 0;
  std::optional<ContextTask> task_;
  uint16_t task_gateway_index_ = 0;
};

}  // namespace metacomm
