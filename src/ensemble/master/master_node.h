#pragma once

#include <deque>

#include "ensemble/master/leases/lease_scheduler.h"
#include "ensemble/master/slow_host_detector.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// What the master does with a batch of results.
enum class BatchDecision : uint8_t {
  kAppend,
  kHold,     // It is neither appended nor acknowledged until the same check decides otherwise.
  kDiscard,  // Its site computes the units again.
};

class MasterEnvironment {
 public:
  virtual ~MasterEnvironment() = default;
  virtual void Send(uint16_t gateway_index, const Message& message) = 0;
  // Ends in MasterNode::HandleInputs. Requests are answered in order.
  virtual void MakeInputs(InputRequest request) = 0;
  // Whether HandleSaved reads the payload of a batch that is no fragment. Otherwise the payload is empty.
  virtual bool ReadsPayloads() const { return true; }
  // The bytes of batches that have been received, and not yet passed to the node.
  virtual size_t GetQueuedResultSize() const { return 0; }
  // `units` of `batch` are now durable. For a fragment, the whole result is. `positions` are those of
  // ResultLog::AppendOutcome.
  virtual void HandleSaved(const ResultBatch& batch, const RangeSet& units,
                           const std::vector<uint64_t>& positions) = 0;
  // These precede the append of a batch, in this order.
  virtual BatchDecision CheckContext(const ResultBatch& /*batch*/) { return BatchDecision::kAppend; }
  // Only for a batch that has an observation and a needed result. It may begin a generation, or throw.
  virtual BatchDecision CheckObservation(const ResultBatch& /*batch*/) { return BatchDecision::kAppend; }
  // It holds only this batch, and not the later ones of its context.
  virtual BatchDecision CheckHeldUnit(const ResultBatch& /*batch*/) { return BatchDecision::kAppend; }
  // Returns the message with which the batch's units fail, if they do.
  virtual std::optional<std::string> CheckResultType(const ResultBatch& /*batch*/) { return std::nullopt; }
  // Returns a copy of a held batch on disk, if there is room.
  virtual std::optional<SharedBytes> SpillBatch(ByteView /*encoded*/) { return std::nullopt; }
  // The failure is now durable.
  virtual void HandleFailed(const UnitFailure& failure) = 0;
};

// The master's protocol, without I/O: it appends results to the log, acknowledges them once they are durable,
// and drives the LeaseScheduler. Call Flush after each group of other calls, and about every kTickInterval.
// Times are on the process's RunningClock.
class MasterNode : private LeaseScheduler::Environment {
 public:
  static constexpr Duration kTickInterval = 10ms;

  // With `accepts_loss`, a log that lacks acknowledged results is used, and those units are computed again.
  MasterNode(const JobDescription& job, ResultLog& log, EnsembleDescription ensemble,
             MasterEnvironment& environment, bool accepts_loss, TimePoint now);

  void HandleDisconnected(uint16_t gateway_index);
  // Throws kProtocol for a malformed message, kFenced if a later master has run, and kCorruption if the log
  // lacks what a gateway saw acknowledged.
  void HandleMessage(uint16_t gateway_index, const Message& message, TimePoint now);
  void HandleInputs(const InputRequest& request, std::vector<InputBlock> inputs, Duration production_time,
                    TimePoint now);
  void HandleCommit(uint64_t sequence, const CommitPoint& point);
  // Begins a generation, and runs its discarded units again. Returns the sequence number at which that is
  // durable.
  uint64_t BeginGeneration(const GenerationRecord& generation);
  // The job no longer needs `units`, or needs them again. They keep their outcomes.
  void WithdrawUnits(const RangeSet& units);
  void RestoreUnits(const RangeSet& units);
  // Does that for the latest `metacomm limit`. Returns whether it has restored units.
  bool ApplyUnitLimit();

  // Returns when the scheduler needs the next call.
  TimePoint Flush(TimePoint now);

  // Whether each needed unit below `unit_count` has a durable outcome that has been reported to the
  // environment.
  bool HasAllOutcomes(uint64_t unit_count) const;
  LeaseScheduler& scheduler() { return scheduler_; }
  const LeaseScheduler& scheduler() const { return scheduler_; }
  // Returns the number of the site's results that await a context check.
  uint64_t CountHeldUnits(SiteIndex site) const;
  // Returns LogState::site_saved_counts without the results that are not yet durable.
  std::map<SiteIndex, uint64_t> CountDurableSiteResults() const;
  // Durable outcomes of needed units.
  uint64_t GetSavedCount() const { return CountNeeded(log_.state().saved_units, uncommitted_saved_count_); }
  uint64_t GetFailedCount() const {
    return CountNeeded(log_.state().failed_units, uncommitted_failed_count_);
  }
  const SlowHostDetector& slow_hosts() const { return slow_hosts_; }
  uint64_t duplicate_count() const { return duplicate_count_; }

 private:
  struct Gateway {
    uint64_t connection_count = 0;
    uint32_t requested_credit = 0;
    bool is_admitted = false;
    BatchAcknowledgement acknowledgement;
    CommitPoint known_point;
    std::set<CommitPoint> unchecked_points;  // See HandleCommitCheck.
  };
  // Something that was appended to the log and takes effect when it is durable.
  struct PendingRecord {
    uint64_t sequence = 0;
    uint16_t gateway_index = 0;
    uint64_t connection_count = 0, batch_id = 0;
    bool is_complete = true;
    ResultBatch batch;
    RangeSet new_units;
    std::vector<uint64_t> positions;
    std::unique_ptr<UnitFailure> failure;  // If set, the record is this failure and not a batch.
  };

  struct HeldBatch {
    uint16_t gateway_index = 0;
    Results results;
    ResultBatch batch;
  };

  void SendToSite(uint16_t gateway_index, const SessionId& session, const Message& message) override;
  void MakeInputs(InputRequest request) override { environment_.MakeInputs(std::move(request)); }
  void AppendAttempts(uint64_t unit_id, AttemptCounts counts) override {
    log_.AppendAttempts(unit_id, counts);
  }
  void AppendFenceEpoch(const FenceEpochRecord& record, std::function<void()> on_durable) override {
    pending_grants_.emplace_back(log_.AppendFenceEpoch(record), std::move(on_durable));
  }
  void AppendFailure(const UnitFailure& failure) override;
  uint64_t CountNeeded(const RangeSet& units, uint64_t uncommitted_count) const;
  void HandleResults(uint16_t gateway_index, const Results& results);
  void DiscardBatch(uint16_t gateway_index, uint64_t batch_id);
  static HeldBatch MakeHeldBatch(uint16_t gateway_index, Results results, const SharedBytes& copy);
  void ReleaseHeldBatches();
  void HandleMasterCheck(uint16_t gateway_index, const MasterCheck& check);
  void HandleCommitCheck(uint16_t gateway_index, const CommitPoint& point);
  void CheckCommitPoint(uint16_t gateway_index, const CommitPoint& point);

  const JobDescription& job_;
  ResultLog& log_;
  MasterEnvironment& environment_;
  const bool accepts_loss_;
  std::vector<Gateway> gateways_;
  std::deque<PendingRecord> pending_records_;
  std::deque<std::pair<uint64_t, std::function<void()>>> pending_grants_;  // With their sequence numbers.
  size_t pending_payload_size_ = 0;
  std::map<uint32_t, std::vector<HeldBatch>> held_batches_;  // By context id. No list is empty.
  size_t held_size_ = 0;
  std::vector<HeldBatch> compared_batches_;  // Those that CheckHeldUnit holds.
  CommitPoint acknowledged_point_;
  uint64_t uncommitted_saved_count_ = 0, uncommitted_failed_count_ = 0;
  uint64_t duplicate_count_ = 0;
  SlowHostDetector slow_hosts_;
  LeaseScheduler scheduler_;
};

}  // namespace metacomm
