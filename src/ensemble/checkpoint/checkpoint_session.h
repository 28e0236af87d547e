#pragma once

#include <condition_variable>
#include <set>

#include "base/system/event_loop.h"
#include "base/system/task_thread.h"
#include "ensemble/checkpoint/checkpoint_inputs.h"
#include "ensemble/checkpoint/checkpoint_schedule.h"
#include "ensemble/checkpoint/checkpoint_transfer.h"
#include "ensemble/protocol/messages.h"

namespace metacomm {

// The checkpoints of a worker's running attempt (docs/internals/checkpoints.md). A lost checkpoint costs only
// time, so no method reports a failure of a gateway or of the network.
class CheckpointSession {
 public:
  // These are called with the loop's mutex, and may use its connections.
  struct Callbacks {
    std::function<void(uint16_t gateway_index, const Message&)> send;
    std::function<void(const CheckpointReport&)> report;
    // The running attempt's state is stored, and its host is about to end: it need not go on.
    std::function<void()> abandon_attempt;
  };
  struct Attempt {
    uint64_t unit_id = 0;
    uint64_t min_generation = 0;                    // Of a valid checkpoint.
    const EnsembleDescription* ensemble = nullptr;  // The worker's, which the loop's mutex guards.
    uint32_t revision = 0;
    ByteView input;  // Must be valid until EndAttempt.
    TimePoint start_time;
  };

  // Returns the worker's session, or null in any other process, a forked child included.
  static CheckpointSession* Find();
  // It must live until the process ends.
  CheckpointSession(EventLoop& loop, const ProcessContext& context, Callbacks callbacks);

  // ---- The caller holds the loop's mutex. ----

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  // Returns false for a message that is not about checkpoints.
  bool HandleMessage(uint16_t gateway_index, const Message& message);
  void BeginAttempt(const Attempt& attempt) {
    attempt_ = attempt;
    ResetAttemptState();
  }
  // With `is_continued`, another attempt will need the latest checkpoint, and this waits until it is stored.
  void EndAttempt(std::unique_lock<std::mutex>& lock, bool is_continued);
  // Removes the checkpoints of the latest attempt's unit, which has failed by its own error.
  void DiscardCheckpoints();
  // Whether the latest attempt has continued a checkpoint, and then read a file that makes that outdated.
  // `files` are those of its report.
  bool HasLateInput(const std::vector<ObservedFile>& files) const;
  // Whether the latest attempt has stopped because its host is about to end.
  bool is_retired() const { return is_retired_; }
  // The number of checkpoints from which the latest attempt descends.
  uint32_t restart_count() const { return origin_.restart_count; }

  // ---- For the attempt's code, on any thread. Outside an attempt, nothing is due and nothing is found. ----

  // Checkpoints pass only between attempts with the same `format`. Call it before the other methods.
  void SetFormat(std::string_view format);
  // Not to be used during a load or a save.
  CheckpointInputs& inputs() { return inputs_; }
  // `compute_checksum` omits what may differ between two checkpoints of one state.
  void SetStateChecksum(uint64_t (*compute_checksum)(const SharedBytes&)) {
    compute_state_checksum_ = compute_checksum;
  }
  // Passes the unit's latest checkpoint to `accept`, and returns false if it has none. Unless `accept`
  // throws, the attempt counts as continued. One for which `is_usable` is false is discarded.
  bool LoadCheckpoint(const std::function<void(const SharedBytes&)>& accept,
                      bool (*is_usable)(const SharedBytes&) = nullptr);
  bool IsCheckpointDue();
  // Asks the gateways whether they would take a checkpoint now, so that no state is copied in vain. Before
  // the end of the host, the answer is always true.
  bool RequestUploadSlot();
  // Whether the site can store this many bytes at all. If not, `status` says so, and the next one is due
  // after an interval.
  bool AdmitSize(uint64_t size);
  // Returns at once. The checkpoint replaces one that has not left the host yet. If it `is_current_state` and
  // the host is about to end, the worker retires once it is stored.
  void SaveCheckpoint(SharedBytes contents, bool is_current_state = true);
  // Removes the unit's checkpoints, because the attempt may have used wrong data. It starts again.
  void RestartAttempt();
  // Whether the host is about to end, so that a checkpoint that takes `write_time` must be begun now.
  bool IsHostEnding(Duration write_time);
  // The attempt stops for that reason. It counts toward nothing, and the worker takes no further unit.
  void RetireWorker();
  // Shows `warning` in the status for a few minutes.
  void ReportWarning(const std::string& warning);
  Duration interval() const { return context_.job.checkpoint_interval; }

 private:
  struct Checkpoint {
    CheckpointHeader header;
    CheckpointParts parts;
    TimePoint due_time, save_time;
    bool is_final = false;
  };

  struct Location {
    uint16_t gateway_index = 0;
    std::optional<NeighborAddress> neighbor;  // If set, the gateway only has named it.
  };

  static CheckpointSchedule::HostState GetHostState();
  void ResetAttemptState();
  CheckpointKey GetKey();
  // Collects the answers in offers_.
  void QueryGateways(std::unique_lock<std::mutex>& lock, const std::set<uint16_t>& gateways, bool is_upload);
  // The connected ones, in the order in which they get the unit's uploads.
  std::vector<uint16_t> ListUploadGateways() const;
  Duration TakeRetryDelay();
  // A checkpoint is late once it has waited this long.
  Duration GetMaxDelay() const;
  // Returns the offered checkpoints that the attempt may continue, the latest first.
  std::vector<std::pair<Location, CheckpointHeader>> SelectOffers();
  std::optional<Checkpoint> FetchCheckpoint(std::unique_lock<std::mutex>& lock);
  // The transfer is cancelled when the attempt ends, its gateway is lost, or `deadline` passes.
  CheckpointTransfer DescribeTransfer(const Location& location, const CheckpointHeader& header,
                                      TimePoint deadline);
  void UploadCheckpoints();
  TransferOutcome UploadToSite(std::unique_lock<std::mutex>& lock, Checkpoint& checkpoint);
  void ReportUpload(const Checkpoint& checkpoint, TransferOutcome outcome);

  EventLoop& loop_;
  const ProcessContext& context_;
  const Callbacks callbacks_;
  const uint32_t context_id_;
  std::mutex call_mutex_;  // Serializes loads and saves. It precedes the loop's mutex, which guards the
                           // members below.
  std::condition_variable state_changed_;
  std::set<uint16_t> connected_gateways_;
  TimePoint connection_time_;  // Of the first of those. The others are likely to follow.
  CheckpointSchedule schedule_;

  Attempt attempt_;
  uint64_t attempt_serial_ = 0;  // Changes when an attempt's transfers must stop.
  bool is_running_ = false, is_retired_ = false;
  uint64_t format_checksum_ = 0;
  std::optional<CheckpointKey> key_;         // Set once the attempt has used checkpoints.
  CheckpointHeader origin_;                  // What the attempt continues, with its own restart_count.
  std::optional<uint64_t> loaded_checksum_;  // Of that state, until the attempt has saved another.
  uint64_t (*compute_state_checksum_)(const SharedBytes&) = [](const SharedBytes& contents) {
    return ComputeChecksum(contents);
  };
  CheckpointInputs inputs_;
  TimePoint stored_time_;  // Of its latest stored checkpoint, or its start.

  uint64_t query_id_ = 0;
  std::set<uint16_t> awaited_gateways_;
  std::vector<std::pair<uint16_t, CheckpointOffer>> offers_;  // With the gateway's index.
  bool has_upload_slot_ = false;
  std::vector<NeighborAddress> upload_neighbors_;  // From the attempt's latest offer of a slot.
  std::optional<TimePoint> slot_request_time_;     // Of the first request since the latest save.
  TimePoint next_request_time_;
  Duration retry_delay_{};

  std::optional<Checkpoint> pending_;
  bool is_uploading_ = false;
  std::once_flag environment_flag_;  // For RecordCheckpointEnvironment.
  std::optional<TaskThread> upload_thread_;
};

}  // namespace metacomm
