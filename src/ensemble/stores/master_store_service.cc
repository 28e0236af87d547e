#include "ensemble/stores/master_store_service.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/quantity.h"
#include "ensemble/master/contexts/reference_units.h"
#include "ensemble/master/contexts/refused_sites.h"
#include "ensemble/master/leases/lease_scheduler.h"
#include "ensemble/master/run_stopped.h"
#include "result_log/reader/result_reader.h"

namespace metacomm {
namespace {

constexpr Duration kGatewaySilenceTimeout = 3s;
// A gateway that is silent for this long keeps its garbage until the next run, or `metacomm clean`. It sends
// no report while its disk deletes files.
constexpr Duration kFinalSilenceTimeout = 10s;
constexpr Duration kFinalCollectionTimeout = 30s;
// A resumed run may have nothing to compute, and end before its sites have started.
constexpr Duration kFirstReportTimeout = 10s;
// Longer than a worker waits for room, so that the units behind it have had their turn.
constexpr Duration kFullStoresTimeout = 10s;
constexpr Duration kScanRetryDelay = 1s;

}  // namespace

MasterStoreService::MasterStoreService(EventLoop& loop, const ProcessContext& context,
                                       const EnsembleDefinition& ensemble, const ResultLog& log,
                                       LeaseScheduler& scheduler, StoreConnection::SendFunction send)
    : loop_(loop),
      context_(context),
      log_(log),
      scheduler_(scheduler),
      sites_(scheduler.sites()),
      releases_temporary_fields_(!ensemble.accept_store),
      send_(std::move(send)),
      connection_(std::make_shared<StoreConnection>(loop, context, std::nullopt, send_)),
      collector_(context.job, state_, context.incarnation) {}

MasterStoreService::~MasterStoreService() {
  is_destroyed_ = true;
  connection_->CancelReads();
}

TypePtr MasterStoreService::FindStoringType(uint64_t type_id) const {
  const auto [entry, is_new] = storing_types_.try_emplace(type_id);
  if (!is_new) return entry->second;
  if (TypePtr type = ParseType(state_.types.at(type_id)); HasStoredFields(*type)) {
    has_site_field_ =
        has_site_field_ || std::ranges::count(type->fields(), StorePolicy::kSite, GetStorePolicy) != 0;
    entry->second = std::move(type);
    has_storing_type_ = true;
  }
  return entry->second;
}

bool MasterStoreService::ReadsPayloads() const {
  if (!has_site_field_ && storing_types_.size() < state_.types.size()) {
    for (const auto& [type_id, description] : state_.types) FindStoringType(type_id);
  }
  return has_storing_type_;
}

void MasterStoreService::HandleCommit(uint64_t position) {
  collector_.HandleCommit(position);
  if (releases_temporary_fields_ && position >= initial_position_ && !initial_units_.empty())
    ScanEarlierResults({});
}

void MasterStoreService::ScanEarlierResults(const RangeSet& skipped_units) {
  const RangeSet units = std::exchange(initial_units_, {}).Subtract(skipped_units);
  if (ReadsPayloads()) ScanSavedResults(units);
}

void MasterStoreService::HandleSaved(const ResultBatch& batch, const RangeSet& units) {
  const TypePtr type = FindStoringType(batch.type_id);
  if (!type) return;
  if (batch.fragment) return ScanSavedResults(units);
  batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
    if (units.Contains(unit_id)) RecordStoredFields(unit_id, ListStoredFields(*type, result));
  });
}

void MasterStoreService::RecordStoredFields(uint64_t unit_id, const std::vector<StoredField>& fields) {
  if (fields.empty()) return;
  std::vector<BlobReference> references, temporary_references;
  for (const StoredField& field : fields) {
    references.push_back(field.reference);
    storing_sites_.insert(field.reference.site);
    if (field.policy == StorePolicy::kTemporary) temporary_references.push_back(field.reference);
  }
  collector_.SetSavedBlobs(unit_id, fields.front().reference.id.generation, std::move(references));
  if (releases_temporary_fields_) collector_.ReleaseBlobs(temporary_references);
}

void MasterStoreService::ScanSavedResults(const RangeSet& units) {
  unscanned_units_.Insert(units);
  if (unscanned_units_.empty() || std::exchange(is_scanning_, true)) return;
  if (!scan_thread_) scan_thread_.emplace();
  scan_thread_->Submit([this, requested_units = std::exchange(unscanned_units_, {})] {
    RangeSet unread_units;
    try {
      ResultReader reader(GetPosixFileSystem(), context_.data_directory, UnitScope::kAll);
      // The master's disk may lag behind the replicas.
      unread_units = requested_units.Subtract(reader.state().saved_units);
      std::map<uint64_t, TypePtr> types;
      for (const auto& [type_id, description] : reader.state().types) types[type_id] = ParseType(description);
      reader.ScanResults(requested_units, [&](uint64_t unit_id, const StoredResult& result) {
        if (is_destroyed_) throw Error(ErrorCode::kSystem, "the master has ended its scan for stored fields");
        loop_.Post([this, unit_id, fields = ListStoredFields(*types.at(result.type_id), result.bytes)] {
          RecordStoredFields(unit_id, fields);
        });
      });
    } catch (const Error& error) {
      LogMessage(error.what());
      unread_units = requested_units;
    }
    loop_.Post([this, unread_units] {
      unscanned_units_.Insert(unread_units.Intersect(state_.saved_units));
      // Each scan opens the log anew, so the large results of an interval share one.
      loop_.StartTimer(unscanned_units_.empty() ? 0s : kScanRetryDelay, [this] {
        is_scanning_ = false;
        ScanSavedResults({});
      });
    });
  });
}

// The check of a new context compares with the stored fields of a reference unit. A full store goes first.
void MasterStoreService::PinReferenceUnit() {
  bool may_pin = !finish_time_;
  for (size_t site = 0; site < context_.job.sites.size(); ++site)
    may_pin = may_pin && collector_.GetUsage(site).refused_field.empty();
  collector_.SetPinnedUnits(may_pin ? SelectReferenceUnits(state_).TakeFirst(1) : RangeSet());
}

bool MasterStoreService::HandleMessage(uint16_t gateway_index, const Message& message) {
  const auto* packet = std::get_if<StorePacket>(&message);
  if (packet == nullptr) return false;
  const StoreMessage store_message = DecodeStoreMessage(*packet);
  if (const auto* report = std::get_if<StoreReport>(&store_message)) {
    const TimePoint now = loop_.GetTime();
    PinReferenceUnit();
    // A run with only temporary fields needs the room, and its given-up results have no stored field.
    if (ReadsPayloads() && has_site_field_) collector_.KeepGivenUpBlobs();
    collector_.SetFollowingSiteProgress(log_.GetFollowingSiteProgress());
    StoreDirective directive = collector_.HandleReport(*report, now);
    directive.holds_writes = finished_job_ == DescribeJobExtent();
    send_(gateway_index, EncodeStoreMessage(directive));
    UpdateFullStores(now);
    StopIfStoresAreFull(now);
  } else {
    client().HandleMessage(gateway_index, store_message);
  }
  return true;
}

// A study's planner instead restricts each stage, since its readers and folds make room.
void MasterStoreService::UpdateFullStores(TimePoint now) {
  for (size_t site = 0; releases_temporary_fields_ && site < context_.job.sites.size(); ++site) {
    if (collector_.GetUsage(site).refused_field.empty() || collector_.HasPendingDeletions(site))
      refusal_times_.erase(site);
    else
      refusal_times_.try_emplace(site, now);
    scheduler_.SetStoreFull(site,
                            refusal_times_.contains(site) && now >= refusal_times_[site] + kFullStoreTimeout);
  }
}

void MasterStoreService::StopIfStoresAreFull(TimePoint now) {
  std::vector<std::string> descriptions;
  std::string field_name;
  uint64_t refused_size = UINT64_MAX;  // The smallest.
  for (size_t site = 0; site < context_.job.sites.size(); ++site) {
    if (const StoreUsage usage = collector_.GetUsage(site); !usage.refused_field.empty())
      refused_size = std::min(refused_size, usage.refused_size);
  }
  bool is_full = !finish_time_ && !state_.steering.is_paused;
  for (size_t site = 0; is_full && site < context_.job.sites.size(); ++site) {
    const StoreUsage usage = collector_.GetUsage(site);
    if (usage.refused_field.empty()) {
      // A study starts no member at a site that lacks the room, so that site refuses nothing.
      const SiteLoad& load = sites_[site].load;
      const bool is_idle_without_room =
          sites_[site].IsActive() && load.running_count + load.backlog_count == 0 &&
          !collector_.HasPendingDeletions(site) &&
          usage.capacity - std::min(usage.capacity, usage.used_size - usage.copy_size) < refused_size;
      is_full =
          is_idle_without_room || sites_[site].is_retired || sites_[site].is_draining ||
          (context_.job.sites[site].worker_count == 0 && sites_[site].load.worker_count == 0) ||
          (sites_[site].load.usable_count == 0 && HasFailedInLaunch(state_, context_.job.sites[site].name));
      continue;
    }
    is_full = !collector_.HasPendingDeletions(site) &&
              collector_.HasReportedSince(site, now - kGatewaySilenceTimeout);
    field_name = usage.refused_field;
    descriptions.push_back(fmt::format("site {} uses {} of {}", context_.job.sites[site].name,
                                       FormatSize(usage.used_size), FormatSize(usage.capacity)));
  }
  // A partial leaves its store once it has crossed its link, however long that takes.
  is_full = is_full && std::ranges::none_of(scheduler_.classes().open_classes().classes(),
                                            [](const auto& entry) { return entry.first.is_transfer; });
  const uint64_t saved_count = state_.saved_units.size();
  if (!is_full || descriptions.empty() || std::exchange(full_saved_count_, saved_count) != saved_count)
    return full_time_.reset();
  if (!full_time_) full_time_ = now;
  if (now < *full_time_ + kFullStoresTimeout) return;
  throw RunStopped(
      JobState::kFailed, ErrorCode::kDiskFull,
      fmt::format("no store has room for the field {}: {}. Raise store_size or free the disk, and "
                  "repeat the command to continue",
                  field_name, fmt::join(descriptions, ", ")));
}

bool MasterStoreService::FinishCollection() {
  const TimePoint now = loop_.GetTime();
  if (!finish_time_) finish_time_ = now;
  finished_job_ = DescribeJobExtent();
  if (!ReadsPayloads() || now >= *finish_time_ + kFinalCollectionTimeout) return true;
  if (is_scanning_ || !initial_units_.empty()) {
    settled_time_.reset();
    return false;
  }
  if (!settled_time_) {
    settled_time_ = now;
    collector_.RequestFinalListings();
  }
  for (const SiteIndex site : storing_sites_) {
    const bool is_report_expected = collector_.HasReportedSince(site, TimePoint())
                                        ? sites_.at(site).IsActive()
                                        : now < *finish_time_ + kFirstReportTimeout &&
                                              !sites_.at(site).is_retired &&
                                              !state_.steering.IsSiteAbandoned(site);
    if (is_report_expected && !collector_.HasReportedSince(site, *settled_time_)) return false;
  }
  return collector_.IsSettled(now - kFinalSilenceTimeout, *settled_time_);
}

}  // namespace metacomm
