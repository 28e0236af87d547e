#pragma once

#include "base/system/task_thread.h"
#include "ensemble/ensemble.h"
#include "ensemble/master/leases/site_record.h"
#include "ensemble/stores/store_connection.h"
#include "result_log/replication/result_log.h"
#include "store/store_collector.h"
#include "store/stored_field.h"

namespace metacomm {

class LeaseScheduler;

// Connects a StoreCollector to the master's log and gateways. Used on the progress thread.
class MasterStoreService : public MasterStore {
 public:
  // The records of `log` need not be committed yet.
  MasterStoreService(EventLoop& loop, const ProcessContext& context, const EnsembleDefinition& ensemble,
                     const ResultLog& log, LeaseScheduler& scheduler, StoreConnection::SendFunction send);
  // Call it without the loop's mutex.
  ~MasterStoreService() override;

  // For other threads. It throws once this object is destroyed.
  std::shared_ptr<BlobReader> GetReader() const { return connection_; }
  StoreClient& client() { return connection_->client(); }
  // Returns false for a message that is not about the store. Throws RunStopped if every store is full.
  bool HandleMessage(uint16_t gateway_index, const Message& message);
  // The log is committed up to `position`.
  void HandleCommit(uint64_t position);
  // As in MasterEnvironment, which must keep payloads while ReadsPayloads.
  void HandleSaved(const ResultBatch& batch, const RangeSet& units);
  bool ReadsPayloads() const;
  // After the last unit. Returns true once the connected stores have deleted their garbage, or have had a few
  // seconds for that.
  bool FinishCollection();

  void ReleaseBlobs(const std::vector<BlobReference>& references) override {
    collector_.ReleaseBlobs(references);
  }
  void ReleaseUnits(const RangeSet& units, std::optional<uint32_t> field_index) override {
    collector_.ReleaseUnits(units, field_index);
  }
  void ScanEarlierResults(const RangeSet& skipped_units) override;
  void FetchBlob(const BlobReference& reference,
                 std::function<void(std::optional<SharedBytes>)> handle_contents) override {
    client().FetchBlob(reference, std::move(handle_contents));
  }
  StoreUsage GetUsage(SiteIndex site) const override { return collector_.GetUsage(site); }
  void SetLossHandler(LossHandler handle_loss) override { collector_.SetLossHandler(std::move(handle_loss)); }

 private:
  // Returns null for a type without stored fields.
  TypePtr FindStoringType(uint64_t type_id) const;
  void RecordStoredFields(uint64_t unit_id, const std::vector<StoredField>& fields);
  // Reads the results of `units` from the log in the background.
  void ScanSavedResults(const RangeSet& units);
  // It changes if any unit gets or loses an outcome, or is added.
  using JobExtent = std::array<uint64_t, 3>;
  JobExtent DescribeJobExtent() const {
    return {state_.CountNeededUnits(), state_.saved_units.size(), state_.generations.GetGeneration()};
  }
  void PinReferenceUnit();
  void UpdateFullStores(TimePoint now);
  void StopIfStoresAreFull(TimePoint now);

  EventLoop& loop_;
  const ProcessContext& context_;
  const ResultLog& log_;
  const LogState& state_ = log_.state();
  LeaseScheduler& scheduler_;
  const std::vector<SiteRecord>& sites_;
  const bool releases_temporary_fields_;
  const StoreConnection::SendFunction send_;
  const std::shared_ptr<StoreConnection> connection_;
  StoreCollector collector_;
  mutable std::map<uint64_t, TypePtr> storing_types_;  // By id; null for the other types.
  mutable bool has_storing_type_ = false, has_site_field_ = false;
  const uint64_t initial_position_ = state_.end_position;
  RangeSet initial_units_ = state_.saved_units;  // Until their scan begins.
  RangeSet unscanned_units_;
  bool is_scanning_ = false;
  std::set<SiteIndex> storing_sites_;  // Of the saved results.
  std::optional<TimePoint> finish_time_, settled_time_, full_time_;
  std::optional<JobExtent> finished_job_;         // At the latest FinishCollection.
  std::map<SiteIndex, TimePoint> refusal_times_;  // Since which a store is full, without garbage.
  uint64_t full_saved_count_ = 0;
  std::atomic<bool> is_destroyed_ = false;
  std::optional<TaskThread> scan_thread_;
};

}  // namespace metacomm
