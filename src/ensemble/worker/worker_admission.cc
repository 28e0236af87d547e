#include "ensemble/worker/worker_admission.h"

#include <filesystem>

#include "base/files/process_lock.h"
#include "ensemble/context/environment.h"

namespace metacomm {

WorkerAdmission::WorkerAdmission(WorkerEnvironment& environment, const ProcessContext& context,
                                 uint32_t pinned_revision, const std::string& thread_setting)
    : environment_(environment),
      request_{.pinned_revision = pinned_revision,
               .host = context.host,
               .environment = DescribeWorkerEnvironment(context.host),
               .is_added = context.rank >= context.job.GetWorldSize()},
      site_name_(context.job.sites.at(context.site).name) {
  if (!thread_setting.empty())
    request_.environment["$OMP_NUM_THREADS"] = ComputeVariableDigest("OMP_NUM_THREADS", thread_setting);
  context_id_ = ComputeContextId(site_name_, request_.environment);
  request_.launch_environment = ReadLaunchEnvironment();
  request_.checkpoint_environment_id = ReadCheckpointEnvironment(context.data_directory, site_name_);
  std::error_code is_removed;
  request_.working_directory = std::filesystem::current_path(is_removed);
}

void WorkerAdmission::HandleConnected(uint16_t gateway_index) {
  gateways_.insert(gateway_index);
  environment_.Send(gateway_index, ContextAnnouncement{context_id_});
  if (request_.ensemble_hash != 0) environment_.Send(gateway_index, request_);
}

bool WorkerAdmission::HandleMessage(uint16_t gateway_index, const Message& message) {
  if (const auto* task = std::get_if<ContextTask>(&message)) {
    task_ = task->stage != ReproductionStage::kEnded ? std::optional(*task) : std::nullopt;
    task_gateway_index_ = gateway_index;
    return true;
  }
  const auto* verdict = std::get_if<AdmissionVerdict>(&message);
  if (verdict == nullptr) return false;
  if (verdict_ || verdict->request_id != request_.ComputeId()) return true;
  verdict_ = *verdict;
  request_.changed_files.reset();
  request_.is_admitted = verdict->kind == AdmissionVerdict::Kind::kAdmitted;
  if (request_.is_admitted) request_.pinned_revision = verdict->revision;
  request_.min_generation = verdict->min_generation;
  return true;
}

void WorkerAdmission::AnswerTask(ContextResult result, std::vector<ObservedFile> files) {
  if (!task_ || task_->id != result.task_id) return;
  task_.reset();
  if (result.sample) MaskName(*result.sample, site_name_ + ' ' + request_.host + ' ' + GetHostName());
  result.context_id = context_id_;
  for (ObservedFile& file : files) {
    if (file.kind == ObservedFile::Kind::kOutput) {
      result.output_paths.push_back(file.path);
    } else {
      result.input_files.push_back(std::move(file));
    }
  }
  environment_.Send(task_gateway_index_, result);
}

void WorkerAdmission::ReportErasedFile() {
  if (task_)
    environment_.Send(task_gateway_index_, ContextResult{.context_id = context_id_, .has_erased_file = true});
}

void WorkerAdmission::PrefetchVerdict(uint64_t ensemble_hash) {
  if (!request_.is_admitted || ensemble_hash == request_.ensemble_hash ||
      std::exchange(prefetched_hash_, ensemble_hash) == ensemble_hash)
    return;
  AdmissionRequest request = request_;
  request.ensemble_hash = ensemble_hash;
  request.is_admitted = false;
  for (const uint16_t gateway_index : gateways_) environment_.Send(gateway_index, request);
}

void WorkerAdmission::PresentFingerprint(uint64_t ensemble_hash, Fingerprint fingerprint,
                                         std::optional<std::vector<ObservedFile>> changed_files) {
  request_.changed_files = std::move(changed_files);
  request_.ensemble_hash = ensemble_hash;
  request_.fingerprint = std::move(fingerprint);
  request_.is_admitted = false;
  verdict_.reset();
  for (const uint16_t gateway_index : gateways_) environment_.Send(gateway_index, request_);
}

}  // namespace metacomm
