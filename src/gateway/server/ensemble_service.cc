#include "gateway/server/ensemble_service.h"

#include <algorithm>

#include "ensemble/site/gateway_node.h"
#include "ensemble/site/gateway_storage.h"
#include "gateway/compression/compressed_streams.h"
#include "gateway/holders/master_site_tracker.h"
#include "gateway/server/bandwidth_probe.h"
#include "gateway/server/host_service.h"
#include "gateway/server/link_totals.h"
#include "gateway/server/result_spool.h"
#include "gateway/server/store_service.h"
#include "liveness/running_clock.h"
#include "transport/timer.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

constexpr Duration kMaxTickInterval = 100ms;
constexpr Duration kMaxClockStep = 4 * kMaxTickInterval;

}  // namespace

class EnsembleService::Implementation : private GatewayEnvironment {
 public:
  Implementation(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                 RankServer& rank_server, Disk disk, MasterSiteTracker* master_site)
      : scheduler_(scheduler),
        context_(context),
        router_(router),
        rank_server_(rank_server),
        master_site_(master_site),
        clock_(kMaxClockStep, scheduler.GetTime()),
        link_totals_(scheduler, context, router),
        bandwidth_probe_(scheduler, context, router),
        file_system_(disk.file_system),
        hosts_(disk.checkpoints,
               [this](ClientId client, const Message& message) {
                 Send(client, TrafficClass::kControl, message);
               }),
        storage_(disk.file_system, context.data_directory, context.run.id),
        spool_(disk.file_system, context.data_directory + "/spool", context.run.id, context.job.compression),
        node_(context, *this, storage_.ReadState(), GetRunningTime()),
        streams_(scheduler, context, router,
                 {.deliver =
                      [this](GatewayId gateway, Message message) {
                        if (store_ && store_->HandleMessage(gateway, message)) return;
                        node_.HandleGatewayMessage(gateway, std::move(message), BeginEvent());
                      },
                  .on_progress = [this] { BeginEvent(); },
                  .on_results_compressed = std::bind_front(&LinkTotals::RecordCompression, &link_totals_)}),
        submit_storage_task_(std::move(disk.submit_task)) {
    if (disk.has_store) store_.emplace(scheduler, context, static_cast<GatewayEnvironment&>(*this));
    spool_.SetTypes(node_.relay().types());
    spool_.RecoverBatches(node_.relay());
    node_.relay().SetSpoolUsage(spool_.MeasureUsage());
    node_.RecoverWork(file_system_);
    rank_server.SetCallbacks({
        .on_connected =
            [this](ClientId client, const ClientIdentity& identity) {
              // Its answer moves the master's site here.
              if (identity.role == ClientRole::kMaster && context_.site != context_.job.master_site &&
                  master_site_ != nullptr)
                Send(client, TrafficClass::kControl, MasterCheck{});
              node_.HandleClientConnected(client, identity, BeginEvent());
              if (store_ && identity.role == ClientRole::kMaster)
                store_->server().HandleMasterConnected(client);
            },
        .on_frame = [this](ClientId client,
                           const SharedBytes& frame) { HandleClientMessage(client, DecodeMessage(frame)); },
        .on_disconnected =
            [this](ClientId client) {
              node_.HandleClientDisconnected(client, BeginEvent());
              if (store_) store_->server().HandlePeerReset(client);
            },
        .on_rank_died =
            [this](Rank rank, Incarnation incarnation, const std::optional<ExitNotice>& notice) {
              if (notice && notice->running_unit && notice->IsCrash())
                RemoveCheckpoints(RangeSet::Of(*notice->running_unit));
              node_.HandleRankDeath({rank, incarnation}, notice, BeginEvent());
            },
        .on_agent_connected = [this](ClientId agent) { hosts_.HandleAgentConnected(agent); },
        .on_agent_disconnected = [this](ClientId agent) { hosts_.HandleAgentDisconnected(agent); },
        .get_site_work = [this] { return node_.GetSiteWork(); },
    });
    router.SetHandlers(Service::kEnsemble,
                       {
                           .on_session =
                               [this](GatewayId gateway) {
                                 streams_.ResetStreams(gateway);
                                 node_.HandleGatewaySession(gateway, BeginEvent());
                                 if (store_) store_->server().HandlePeerReset(gateway);
                               },
                           .on_message =
                               [this](GatewayId gateway, TrafficClass, const SharedBytes& bytes) {
                                 streams_.HandleUncompressedMessage(gateway, DecodeMessage(bytes));
                               },
                           .on_reachability_changed =
                               [this](GatewayId gateway) {
                                 node_.HandleReachabilityChange(gateway, BeginEvent());
                                 if (store_) store_->server().HandleReachabilityChange(gateway);
                               },
                           .on_writable = [this](GatewayId) { BeginEvent(); },
                       });
    BeginEvent();
  }

  ~Implementation() override { node_.relay().SpoolBatchesBefore(TimePoint::max()); }

 private:
  TimePoint GetRunningTime() const { return clock_.GetTime(scheduler_.GetTime()); }

  void HandleClientMessage(ClientId client, Message message) {
    if (store_ && store_->HandleMessage(client, message)) return;
    if (hosts_.HandleMessage(client, message)) return;
    if (const auto* master = std::get_if<MasterEpoch>(&message);
        master != nullptr && master_site_ != nullptr &&
        !master_site_->AdmitMaster(master->takeover_count, master->epoch)) {
      // Otherwise the services are about to start again for this master.
      if (const MasterLocation& latest = master_site_->location();
          std::pair(master->takeover_count, master->epoch) < std::pair(latest.takeover_count, latest.epoch))
        Send(client, TrafficClass::kControl, MasterCheck{latest.epoch, {}, latest.takeover_count});
    } else {
      node_.HandleClientMessage(client, std::move(message), BeginEvent());
    }
  }

  void RemoveCheckpoints(const RangeSet& units) override { hosts_.RemoveCheckpoints(units); }

  void StartTickTimer(Duration interval) {
    tick_interval_ = interval;
    tick_timer_.Start(interval, [this] { Tick(); });
  }

  void FlushNode(TimePoint now) {
    if (!store_) return node_.Flush(now);
    store_->ShareLinks([&] { node_.Flush(now); });
  }

  // While nothing happens, the ticks become rarer.
  void Tick() {
    const bool is_active = std::exchange(has_had_event_, false) || streams_.IsEncoding();
    StartTickTimer(is_active ? GatewayNode::kTickInterval : std::min(4 * tick_interval_, kMaxTickInterval));
    const Duration pause = clock_.Update(scheduler_.GetTime());
    const TimePoint now = clock_.GetTime();
    if (pause > 0s) node_.HandlePause(pause, now);
    node_.Tick(now);
    FlushNode(now);
    if (store_) store_->server().Tick();
    streams_.AdjustEncoders(now);
    rank_server_.SetRunState({node_.has_master(), node_.is_finished(), node_.is_aborted()});
    if (rank_server_.HasMpiJobEnded()) ProcessRecord::Attach().SetFinished();
    if (!node_.is_finished()) return;
    RemoveCheckpoints({0, UINT64_MAX});
    if (node_.is_aborted()) ProcessRecord::Attach().SetAborted();
    ProcessRecord::Attach().SetFinished();
  }

  // Schedules a flush after the current round of events, and returns the time.
  TimePoint BeginEvent() {
    if (tick_interval_ > GatewayNode::kTickInterval) {
      StartTickTimer(GatewayNode::kTickInterval);
    } else {
      has_had_event_ = true;
    }
    if (!std::exchange(is_flush_scheduled_, true)) {
      scheduler_.Defer([this] {
        is_flush_scheduled_ = false;
        StoreCommitPoint();
        FlushNode(GetRunningTime());
      });
    }
    return GetRunningTime();
  }

  void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) override {
    if (const auto* client = std::get_if<ClientId>(&peer)) {
      EncodedMessage encoded = EncodeMessage(message);
      return rank_server_.Send(*client, FrameType::kEnsemble, encoded.header, std::move(encoded.tail));
    }
    if (store_ && traffic_class == TrafficClass::kBulk) store_->RecordBulkMessage(std::get<GatewayId>(peer));
    streams_.Send(std::get<GatewayId>(peer), traffic_class, message);
  }

  // The master's credit alone bounds the queue of its connection.
  bool CanSendBulk(const Peer& peer) override {
    const auto* gateway = std::get_if<GatewayId>(&peer);
    return gateway == nullptr || (streams_.CanSendBulk(*gateway) && !bandwidth_probe_.IsMeasuring());
  }

  bool IsReachable(GatewayId gateway) override { return router_.IsReachable(gateway); }

  std::vector<LinkReport> GetLinkReports() override {
    std::vector<LinkReport> reports = link_totals_.GetReports();
    bandwidth_probe_.AddBandwidth(reports);
    return reports;
  }

  void RunStorageTask(StorageTask task) override {
    submit_storage_task_([this, task = std::move(task)] {
      if (std::function<void()> complete = task(file_system_)) {
        scheduler_.Post([this, complete = std::move(complete)] {
          BeginEvent();
          complete();
        });
      }
    });
  }

  void WriteState(const PersistentGatewayState& state) override {
    submit_storage_task_([this, state] {
      storage_.WriteState(state);
      spool_.SetTypes(state.types);
      ReportSpoolUsage();
    });
  }

  // From a storage task.
  void ReportSpoolUsage() {
    scheduler_.Post([this, usage = spool_.MeasureUsage()] { node_.relay().SetSpoolUsage(usage); });
  }

  // Without replicas, only this point shows that the master's disk has lost results.
  void StoreCommitPoint() {
    const std::optional<CommitPoint>& point = node_.relay().commit_point();
    if (!context_.job.replicas.empty() || !point || point == stored_commit_point_ ||
        std::exchange(is_storing_commit_point_, true))
      return;
    stored_commit_point_ = point;
    submit_storage_task_([this, new_point = *point] {
      storage_.WriteCommitPoint(new_point);
      scheduler_.Post([this] {
        is_storing_commit_point_ = false;
        StoreCommitPoint();
      });
    });
  }

  void WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) override {
    submit_storage_task_([this, batches = std::move(batches)] {
      RangeSet batch_ids;
      for (const auto& [batch_id, encoded] : batches) batch_ids.Insert(batch_id);
      const bool is_durable = !storage_.is_state_stale() && spool_.WriteBatches(batches);
      ReportSpoolUsage();
      scheduler_.Post([this, batch_ids, is_durable] {
        const TimePoint now = BeginEvent();
        if (is_durable) {
          node_.relay().HandleSpoolWritten(batch_ids);
        } else {
          node_.relay().HandleSpoolWriteFailed(batch_ids, now);
        }
      });
    });
  }

  void ReadSpool(uint64_t batch_id) override {
    submit_storage_task_([this, batch_id] {
      scheduler_.Post([this, batch_id, encoded = spool_.ReadBatch(batch_id)] {
        BeginEvent();
        node_.relay().HandleSpoolRead(batch_id, encoded);
      });
    });
  }

  void ReadSpoolSummaries(const RangeSet& batch_ids) override {
    submit_storage_task_([this, batch_ids] {
      scheduler_.Post([this, batch_ids, summaries = spool_.ReadSummaries(batch_ids)] {
        BeginEvent();
        node_.relay().HandleSpoolSummaries(batch_ids, summaries);
      });
    });
  }

  void ReleaseSpool(const RangeSet& batch_ids) override {
    submit_storage_task_([this, batch_ids] { spool_.ReleaseBatches(batch_ids); });
  }

  EventScheduler& scheduler_;
  const ProcessContext& context_;
  Router& router_;
  RankServer& rank_server_;
  MasterSiteTracker* const master_site_;
  RunningClock clock_;
  LinkTotals link_totals_;
  BandwidthProbe bandwidth_probe_;
  FileSystem& file_system_;
  HostService hosts_;
  // After construction, only storage tasks use these two.
  GatewayStorage storage_;
  ResultSpool spool_;
  GatewayNode node_;
  std::optional<CommitPoint> stored_commit_point_;
  bool is_storing_commit_point_ = false;
  bool is_flush_scheduled_ = false;
  Timer tick_timer_{scheduler_};
  Duration tick_interval_ = kMaxTickInterval;
  bool has_had_event_ = false;  // Since the tick timer started.
  CompressedStreams streams_;
  std::optional<StoreService> store_;
  std::function<void(std::function<void()>)> submit_storage_task_;
};

EnsembleService::EnsembleService(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                                 RankServer& rank_server, Disk disk, MasterSiteTracker* master_site)
    : implementation_(std::make_unique<Implementation>(scheduler, context, router, rank_server,
                                                       std::move(disk), master_site)) {}

EnsembleService::~EnsembleService() = default;

}  // namespace metacomm
