#include "gateway/ensemble_service.h"

#include "base/task_thread.h"
#include "scheduler/gateway_node.h"
#include "scheduler/gateway_storage.h"

namespace metacomm {
namespace {

// The router's queue of results is refilled up to this size.
constexpr size_t kBulkQueueSize = size_t{256} << 10;

}  // namespace

class EnsembleService::Implementation : private GatewayEnvironment {
 public:
  Implementation(EventLoop& loop, const ProcessContext& context, Router& router, RankServer& rank_server)
      : loop_(loop),
        context_(context),
        router_(router),
        rank_server_(rank_server),
        storage_(GetPosixFileSystem(), context.data_directory, context.job.job_id),
        node_(context, *this, storage_.ReadState(), GetMonotonicTime()) {
    storage_.RecoverBatches(node_.relay());
    rank_server.SetCallbacks({
        .on_connected =
            [this](ClientId client, const ClientIdentity& identity) {
              node_.HandleClientConnected(client, identity, BeginEvent());
            },
        .on_frame =
            [this](ClientId client, const SharedBytes& frame) {
              node_.HandleClientMessage(client, DecodeMessage(frame), BeginEvent());
            },
        .on_disconnected = [this](ClientId client) { node_.HandleClientDisconnected(client, BeginEvent()); },
        .on_rank_died =
            [this](Rank rank, Incarnation incarnation, const std::optional<ExitNotice>& notice) {
              node_.HandleRankDeath({rank, incarnation}, notice, BeginEvent());
            },
    });
    router.SetHandlers(
        Service::kEnsemble,
        {
            .on_session = [this](GatewayId gateway) { node_.HandleGatewaySession(gateway, BeginEvent()); },
            .on_message =
                [this](GatewayId gateway, TrafficClass, const SharedBytes& bytes) {
                  node_.HandleGatewayMessage(gateway, DecodeMessage(bytes), BeginEvent());
                },
            .on_reachability_changed =
                [this](GatewayId gateway) { node_.HandleReachabilityChange(gateway, BeginEvent()); },
            .on_writable = [this](GatewayId) { BeginEvent(); },
        });
    loop.StartPeriodicTimer(GatewayNode::kTickInterval, [this] { node_.Tick(BeginEvent()); });
  }

  ~Implementation() override { node_.relay().SpoolBatchesBefore(TimePoint::max()); }

 private:
  // Schedules a flush after the current round of events, and returns the time.
  TimePoint BeginEvent() {
    if (!std::exchange(is_flush_scheduled_, true)) {
      loop_.Defer([this] {
        is_flush_scheduled_ = false;
        node_.Flush(GetMonotonicTime());
      });
    }
    return GetMonotonicTime();
  }

  void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) override {
    EncodedMessage encoded = EncodeMessage(message);
    if (const auto* gateway = std::get_if<GatewayId>(&peer)) {
      router_.SendMessage(*gateway, Service::kEnsemble, traffic_class, encoded.header,
                          std::move(encoded.tail));
    } else {
      rank_server_.Send(std::get<ClientId>(peer), FrameType::kEnsemble, encoded.header,
                        std::move(encoded.tail));
    }
  }

  // The master's credit alone bounds the queue of its connection.
  bool CanSendBulk(const Peer& peer) override {
    const auto* gateway = std::get_if<GatewayId>(&peer);
    return gateway == nullptr || router_.GetQueuedSize(*gateway, TrafficClass::kBulk) < kBulkQueueSize;
  }

  bool IsReachable(GatewayId gateway) override { return router_.IsReachable(gateway); }

  std::vector<LinkReport> GetLinkReports() override {
    std::vector<LinkReport> reports;
    for (size_t index = 0; index < context_.job.sites.size(); ++index) {
      const auto site = static_cast<SiteIndex>(index);
      if (site == context_.site) continue;
      const LinkStatistics link = router_.GetLinkStatistics(site);
      reports.push_back(
          {site, link.is_up, link.is_detoured, link.round_trip_time, link.sent_bytes, link.received_bytes});
    }
    return reports;
  }

  void WriteState(const PersistentGatewayState& state) override {
    storage_thread_.Submit([this, state] { storage_.WriteState(state); });
  }

  void WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) override {
    storage_thread_.Submit([this, batches = std::move(batches)] {
      RangeSet batch_ids;
      for (const auto& [batch_id, encoded] : batches) batch_ids.Insert(batch_id);
      loop_.Post([this, batch_ids, is_durable = storage_.WriteBatches(batches)] {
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
    storage_thread_.Submit([this, batch_id] {
      loop_.Post([this, batch_id, encoded = storage_.ReadBatch(batch_id)] {
        BeginEvent();
        node_.relay().HandleSpoolRead(batch_id, encoded);
      });
    });
  }

  void ReleaseSpool(const RangeSet& batch_ids) override {
    storage_thread_.Submit([this, batch_ids] { storage_.ReleaseBatches(batch_ids); });
  }

  EventLoop& loop_;
  const ProcessContext& context_;
  Router& router_;
  RankServer& rank_server_;
  GatewayStorage storage_;  // After construction, used only on storage_thread_.
  GatewayNode node_;
  bool is_flush_scheduled_ = false;
  TaskThread storage_thread_;
};

EnsembleService::EnsembleService(EventLoop& loop, const ProcessContext& context, Router& router,
                                 RankServer& rank_server)
    : implementation_(std::make_unique<Implementation>(loop, context, router, rank_server)) {}

EnsembleService::~EnsembleService() = default;

}  // namespace metacomm
