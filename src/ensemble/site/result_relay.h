#pragma once

#include <deque>

#include "ensemble/protocol/result_outbox.h"
#include "ensemble/site/gateway_environment.h"

namespace metacomm {

// A gateway's part of the result path. It accepts batches from workers and, in the master's site, from other
// gateways; forwards them; spools those that stay unacknowledged; and passes acknowledgements back.
class ResultRelay {
 public:
  // Each takes about 300 bytes.
  static constexpr size_t kDefaultIndexedBatchCount = 100'000;

  // Beyond `indexed_batch_count`, it *pages out* the site's spooled batches: it keeps only their ids and
  // units in memory, until they are next to be sent.
  ResultRelay(const ProcessContext& context, GatewayEnvironment& environment, PersistentGatewayState state,
              size_t indexed_batch_count = kDefaultIndexedBatchCount);

  // Adds a batch that an earlier incarnation spooled, and returns its batch id. The ids are consecutive.
  uint64_t RecoverBatch(BatchSummary summary);

  // Handles TypeDefinition, Results, CreditRequest and CommitCheck. Returns false for another message.
  bool HandleSenderMessage(const Peer& sender, const Message& message, TimePoint now);
  // Forgets a sender. Its batches are still forwarded.
  void RemoveSender(const Peer& sender);

  // Starts again with `receiver`: the master's connection or an ingress gateway.
  void SetReceiver(std::optional<Peer> receiver);
  // Handles CreditGrant and BatchAcknowledgement. Returns false for another message.
  bool HandleReceiverMessage(const Peer& receiver, const Message& message);

  // `units` have outcomes in `generation`, so unsent batches of only such units are discarded within a
  // second.
  void RecordFinishedUnits(const RangeSet& units, uint64_t generation);

  bool HasUnsentBatches() const {
    return held_batches_.lower_bound(outbox_.next_batch_to_send()) != held_batches_.end() ||
           !paged_.batch_ids.empty();
  }

  void HandleSpoolWritten(const RangeSet& batch_ids);
  // The write failed, for example on a full disk. The batches stay in memory.
  void HandleSpoolWriteFailed(const RangeSet& batch_ids, TimePoint now);
  // `encoded` is empty if the spool's copy is damaged; the results are then computed again.
  void HandleSpoolRead(uint64_t batch_id, SharedBytes encoded);
  // `summaries` lacks those of `batch_ids` that are damaged, whose results are then computed again.
  void HandleSpoolSummaries(const RangeSet& batch_ids, const std::map<uint64_t, BatchSummary>& summaries);
  void SetSpoolUsage(const SpoolUsage& usage) { spool_usage_ = usage; }
  // Spools the batches that arrived before `time`.
  void SpoolBatchesBefore(TimePoint time);

  const TypeRegistry& types() const { return state_.types; }
  // Of the latest acknowledgement.
  const std::optional<CommitPoint>& commit_point() const { return state_.commit_point; }

  // With `may_delay`, small results wait briefly for others, with which they share the packets of a link.
  void Flush(bool may_delay, TimePoint now);
  void Tick(TimePoint now);

  // Return the changes in this site's held results since the previous call, or all of them.
  std::optional<BacklogUpdate> TakeBacklogUpdate();
  BacklogUpdate GetBacklogSnapshot() const;

 private:
  struct Sender {
    uint64_t id = 0;                // Differs after a reconnection.
    uint64_t credit = 0;            // Granted to a worker and not yet used.
    std::deque<uint64_t> type_ids;  // Of its latest definitions.
    std::optional<CommitPoint> commit_point;
    BatchAcknowledgement acknowledgement;
    uint64_t acknowledged_size = 0;  // Of the batches in `acknowledgement`.
  };
  struct HeldBatch {
    Peer sender;
    uint64_t sender_id = 0, sender_batch_id = 0;
    TimePoint arrival_time;
    bool is_local = false;  // Computed at this site.
    bool is_spooled = false;
    bool is_fragment = false;
  };
  struct PagedBatches {
    RangeSet batch_ids, units;
    std::set<uint64_t> type_ids;
    uint64_t size = 0;
    bool is_reading = false;
  };

  Sender& GetSender(const Peer& peer);
  uint64_t InsertBatch(SharedBytes encoded, BatchSummary summary, HeldBatch held);
  // `batch_id` has just been spooled.
  void PageOutIfDue(uint64_t batch_id);
  void PageInIfDue();
  // Returns the further bytes of results that spool_size allows.
  uint64_t GetFreeSize() const;
  uint64_t EstimateFreeSpoolSize() const;
  void RemoveBatch(uint64_t batch_id, bool is_complete);
  void DiscardDuplicates(TimePoint now);
  BatchAcknowledgement* FindAcknowledgement(const HeldBatch& held, uint32_t size);
  RangeSet SelectRetained(const RangeSet& batch_ids) const;
  uint32_t ChooseGatewayCredit() const;
  void SetCommitPoint(const CommitPoint& point);
  void GrantCredit();
  bool IsDelaying(TimePoint now) const;
  void SendBatches();
  void ReadAhead();
  void PruneTypes();

  const SiteIndex site_;
  const uint64_t spool_size_limit_;
  const size_t indexed_batch_count_;
  GatewayEnvironment& environment_;
  PersistentGatewayState state_;
  size_t pruned_type_count_ = 0;
  bool is_state_changed_ = false;
  TimePoint next_state_write_;

  std::map<Peer, Sender> senders_;
  uint64_t next_sender_id_ = 1;
  std::set<Peer> senders_to_acknowledge_;  // In the next Flush.
  std::set<Peer> workers_to_acknowledge_;  // At next_acknowledgement_time_.
  TimePoint next_acknowledgement_time_;
  std::deque<std::pair<Peer, uint32_t>> credit_requests_;
  uint64_t worker_credit_ = 0;

  std::optional<Peer> receiver_;
  ResultOutbox outbox_;
  std::map<uint64_t, HeldBatch> held_batches_;
  PagedBatches paged_;
  SpoolUsage spool_usage_;
  uint64_t next_batch_to_spool_ = 0;
  TimePoint next_spool_time_, spool_retry_time_;
  uint64_t recent_size_ = 0;  // Of the batches that have arrived since all were last spooled.
  uint64_t next_batch_to_read_ = 0;
  RangeSet batches_to_release_;
  TimePoint next_discard_time_;
  RangeSet finished_units_;  // Since the latest DiscardDuplicates.
  uint64_t finished_generation_ = 0;

  BacklogUpdate backlog_update_;
  bool is_backlog_changed_ = false;
  uint64_t backlog_size_ = 0;
  // Of the local batches that have arrived since the path was last offered any. The dispatcher measures the
  // path by its backlog, so they do not count there yet.
  uint64_t delayed_size_ = 0;
  uint64_t first_delayed_batch_id_ = 0;
};

}  // namespace metacomm
