// The master of a Python run: each stored call is a round.
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/files/process_lock.h"
#include "bindings/api_error.h"
#include "bindings/python/call_protocol.h"
#include "bindings/python/python_api.h"
#include "ensemble/ensemble.h"
#include "ensemble/master/run_stopped.h"
#include "wire/directory_layout.h"
#include "wire/job_description.h"
#include "wire/process_record.h"

namespace metacomm::python {
namespace {

class CallMaster {
 public:
  CallMaster(std::string output_directory, Duration idle_timeout)
      : output_directory_(std::move(output_directory)), idle_timeout_(idle_timeout) {
    const std::string path = GetCallPath(output_directory_, 0);
    std::optional<StoredCall> call = ReadCall(path);
    if (!call) throw Error(ErrorCode::kInvalidArgument, "the master's host cannot find " + path);
    first_call_ = std::move(*call);
    rows_.emplace(first_call_);
  }

  EnsembleDefinition MakeDefinition() {
    EnsembleDefinition ensemble;
    ensemble.unit_count = first_call_.row_count;
    ensemble.attributes = kJobAttributes;
    // The master of a launched job runs none of the user's code.
    ensemble.has_custom_fingerprint = idle_timeout_ > 0s;
    ensemble.shared_input_digest = ComputeDigest(first_call_.shared_inputs);
    ensemble.describe_code = [this] {
      Fingerprint fingerprint = {{"Python options", first_call_.definition.options}};
      for (const auto& [name, digest] : first_call_.code_digests) fingerprint["Python " + name] = digest;
      fingerprint["Python files"] = ComputeDigest(Serialize(first_call_.file_digests));
      return fingerprint;
    };
    ensemble.input_type = first_call_.is_table ? rows_->type() : MakeBlobType();
    ensemble.shared_input_type =
        Type::MakeRecord({{"definition", MakeBlobType()}, {"values", ParseType(first_call_.shared_type)}});
    ensemble.make_shared_input = [this](Bytes& output) {
      AppendBlob(Serialize(first_call_.definition), output);
      const ByteView values = first_call_.shared_inputs;
      output.insert(output.end(), values.begin(), values.end());
    };
    ensemble.make_input = std::bind_front(&CallMaster::MakeInput, this);
    ensemble.selects_result_type = first_call_.is_table;
    if (first_call_.is_table) return ensemble;
    ensemble.allows_file_changes_between_rounds = true;
    ensemble.plan_next_round = std::bind_front(&CallMaster::WaitForCall, this);
    ensemble.accept_master_poll = [this](std::function<void()> poll) { poll_master_ = std::move(poll); };
    return ensemble;
  }

 private:
  void MakeInput(uint64_t unit_id, Bytes& output) {
    if (first_call_.is_table) return rows_->AppendRow(unit_id, output);
    // A late request may name a unit of an earlier round.
    const uint64_t first_unit_id = *std::prev(std::ranges::upper_bound(first_unit_ids_, unit_id));
    if (first_unit_id != loaded_unit_id_) LoadCall(first_unit_id);
    AppendPoolInput(changed_definition_, *rows_, unit_id - first_unit_id, output);
  }

  // Returns the row count.
  uint64_t LoadCall(uint64_t first_unit_id) {
    const std::string path = GetCallPath(output_directory_, first_unit_id);
    std::optional<StoredCall> call = ReadCall(path);
    if (!call) throw Error(ErrorCode::kSystem, path + " was removed");
    rows_.emplace(*call);
    loaded_unit_id_ = first_unit_id;
    changed_definition_ = SerializeChangedDefinition(first_call_, *call);
    return call->row_count;
  }

  // Its `metacomm run` dies with it.
  bool IsScriptRunning() const {
    return ProcessRecord::Attach().HasOriginLauncher() ||
           FindLockHolder(output_directory_ + "/" + kLauncherLock);
  }

  uint64_t WaitForCall(uint64_t first_unit_id) {
    const std::string path = GetCallPath(output_directory_, first_unit_id);
    const TimePoint start_time = GetMonotonicTime();
    while (true) {
      poll_master_();
      const Duration idle_time = GetMonotonicTime() - start_time;
      const bool is_closed = access(GetClosedMarkerPath(output_directory_).c_str(), F_OK) == 0;
      if (access(path.c_str(), F_OK) == 0) break;
      if (is_closed) return 0;
      if (idle_timeout_ > 0s && idle_time > idle_timeout_) {
        if (IsScriptRunning()) return 0;
        throw RunStopped(JobState::kInterrupted, ErrorCode::kSystem,
                         "the script was killed, or its host is lost, and it has not closed its Pool; its "
                         "calls so far are saved, and repeating it resumes the job");
      }
      std::this_thread::sleep_for(std::clamp<Duration>(idle_time / 16, 200us, 100ms));
    }
    first_unit_ids_.push_back(first_unit_id);
    return LoadCall(first_unit_id);
  }

  const std::string output_directory_;
  const Duration idle_timeout_;
  std::function<void()> poll_master_;
  StoredCall first_call_;
  std::vector<uint64_t> first_unit_ids_ = {0};
  // Of the one call that is in memory.
  uint64_t loaded_unit_id_ = 0;
  std::optional<CallRows> rows_;
  SharedBytes changed_definition_;
};

}  // namespace
}  // namespace metacomm::python

using namespace metacomm;

int mc_python_run_master(double idle_seconds) {
  return GuardApiCall([&] {
    const auto idle_timeout =
        std::chrono::duration_cast<Duration>(std::chrono::duration<double>(idle_seconds));
    python::CallMaster master(LoadProcessContext().output_directory, idle_timeout);
    return RunEnsemble(master.MakeDefinition()) == 0 ? MC_SUCCESS : MC_ERR_UNIT_FAILED;
  });
}
