// A whole job in one thread: the production scheduler, channel, log and spool code on a simulated clock,
// network and disks. Connection set-up, routing and death verdicts are modelled here.
#pragma once

#include "ensemble/master/master_node.h"
#include "ensemble/site/gateway_node.h"
#include "ensemble/site/gateway_storage.h"
#include "ensemble/worker/worker_node.h"
#include "gateway/routing/peer_channels.h"
#include "testing/simulated_log_cluster.h"
#include "workload.h"

namespace metacomm::simulation {

class World;
class RankProcess;
class GatewayProcess;

// A TCP connection from a rank to a gateway.
struct SiteConnection {
  uint64_t id = 0;
  RankProcess* rank = nullptr;
  GatewayProcess* gateway = nullptr;
  bool is_rank_open = true, is_gateway_open = true;
  bool is_broken = false;  // Nothing more arrives in either direction.
  TimePoint arrival_times[2];
};

class RankProcess : public Process {
 public:
  RankProcess(World& world, ProcessContext context);
  void Kill(bool closes_connections) override;
  // Breaks the connection to a gateway, losing what is in transit.
  void ResetConnection(size_t gateway_index);
  void CloseConnection(SiteConnection& connection);
  virtual void HandleMessage(uint16_t gateway_index, Message message) = 0;

  // The gateway that this rank cannot reach, although others can.
  std::optional<uint16_t> blocked_gateway;

 protected:
  // Dials and times out connections, from now on.
  void StartConnections();
  void SendToGateway(uint16_t gateway_index, const Message& message);
  virtual void HandleConnected(uint16_t /*gateway_index*/) {}
  virtual void HandleDisconnected(uint16_t gateway_index) = 0;

  World& world_;

 private:
  void MaintainConnections();

  std::vector<SiteConnection*> connections_;
};

class WorkerProcess : public RankProcess, private WorkerEnvironment {
 public:
  WorkerProcess(World& world, ProcessContext context);
  void HandleMessage(uint16_t gateway_index, Message message) override;
  void BeginDrain() {
    Post(0s, [this] { node_.BeginDrain(); });
  }

  std::optional<uint64_t> running_unit;
  RangeSet queued_units;    // Assigned to this worker, and neither started nor returned.
  RangeSet computed_units;  // Their results have not been acknowledged to this worker.

 private:
  void Send(uint16_t gateway_index, const Message& message) override;
  void HandleConnected(uint16_t gateway_index) override { node_.HandleConnected(gateway_index); }
  void HandleDisconnected(uint16_t gateway_index) override { node_.HandleDisconnected(gateway_index); }
  void Flush() override;
  void EndUnit(uint64_t unit_id, ByteView input, uint64_t execution_id);

  WorkerNode node_;
  std::map<uint64_t, SharedBytes> sent_batches_;
  bool is_tick_scheduled_ = false;
};

class MasterProcess : public RankProcess, private MasterEnvironment {
 public:
  MasterProcess(World& world, ProcessContext context);
  void Kill(bool closes_connections) override;
  void HandleMessage(uint16_t gateway_index, Message message) override;
  // Takes steps of the log and its replicas.
  void RunLog();
  bool HasEnded() const;

 private:
  void Send(uint16_t gateway_index, const Message& message) override;
  void MakeInputs(InputRequest request) override;
  void HandleSaved(const ResultBatch& batch, const RangeSet& units) override;
  void HandleFailed(const UnitFailure& failure) override;
  void HandleDisconnected(uint16_t gateway_index) override;
  void Flush() override;
  void StartNode(LogMaster& log);
  void RecordHandled(const RangeSet& units);

  std::optional<MasterNode> node_;
  std::map<std::pair<uint16_t, uint64_t>, RangeSet> received_units_;  // By gateway and batch id.
  RangeSet handled_units_;
};

class GatewayProcess : public Process, private GatewayEnvironment {
 public:
  GatewayProcess(World& world, ProcessContext context, SimulatedFileSystem& disk);
  void Kill(bool closes_connections) override;
  void AcceptConnection(SiteConnection& connection);
  void CloseConnection(SiteConnection& connection);
  void HandleMessage(SiteConnection& connection, Message message) {
    node_.HandleClientMessage(connection.id, std::move(message), now());
  }
  void HandleDeath(const RankProcess& rank, const std::optional<ExitNotice>& notice);
  GatewayId GetId() const { return {context.site, static_cast<uint16_t>(context.rank)}; }

 private:
  struct Session {
    GatewayProcess* process;
    PeerChannels channels;
    bool is_reachable = true;
    TimePoint contact_time;
    std::array<uint64_t, kTrafficClassCount> sent_counts{}, received_counts{};
  };

  void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) override;
  bool CanSendBulk(const Peer& peer) override;
  bool IsReachable(GatewayId gateway) override;
  std::vector<LinkReport> GetLinkReports() override { return {}; }
  void WriteState(const PersistentGatewayState& state) override;
  void WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) override;
  void ReadSpool(uint64_t batch_id) override;
  void ReleaseSpool(const RangeSet& batch_ids) override;
  void Flush() override;
  void RunOnDisk(std::function<void()> operation);
  void UpdateSessions();
  void Transmit(Session& session);
  void HandlePacket(GatewayProcess& sender, const SharedBytes& packet);

  World& world_;
  std::optional<GatewayStorage> storage_;
  GatewayNode node_;
  std::map<uint64_t, SiteConnection*> connections_;
  SiteConnection* master_connection_ = nullptr;
  std::map<GatewayId, Session> sessions_;
  TimePoint disk_time_;
};

// One direction between two sites, or the inside of one.
struct Link {
  Duration delay = 50us;
  double bytes_per_second = 1e9;
  uint64_t loss_period = 0;  // One packet in this many is lost, and one duplicated; 0 for none.
  bool is_cut = false;
  TimePoint idle_time;
};

class World {
 public:
  World(uint64_t seed, JobDescription job, const Workload& workload);

  void StartAll();
  void StartWorker(Rank rank);
  void StartGateway(GatewayId id);
  void StartMaster();
  // Ends a worker, tells the gateways as its agent or its silence would, and restarts it after
  // `restart_delay`.
  void EndWorker(WorkerProcess& worker, std::optional<ExitNotice> notice, Duration restart_delay);
  // Declares the worker dead if it stays silent for two thirds of reissue_timeout.
  void WatchSilence(WorkerProcess& worker);
  void SendOnConnection(SiteConnection& connection, bool is_to_gateway, const Message& message);
  // Requires that the units have outcomes on the disks even if all power fails now.
  void CheckDurable(const RangeSet& units);
  void CheckSpooled(GatewayId gateway, ByteView batch);
  Link& GetLink(SiteIndex source, SiteIndex destination) { return links[{source, destination}]; }
  Duration GetSilenceTimeout() const { return std::min<Duration>(1s, job.reissue_timeout / 3); }

  EventQueue events;
  const JobDescription job;
  const Workload workload;
  History history{workload};
  SimulatedLogCluster log_cluster;
  std::map<std::pair<SiteIndex, SiteIndex>, Link> links;
  std::map<GatewayId, SimulatedFileSystem> gateway_disks;
  std::deque<SiteConnection> connections;
  std::map<Rank, WorkerProcess*> workers;
  std::map<GatewayId, GatewayProcess*> gateways;
  MasterProcess* master = nullptr;
  bool checks_disks = true;  // False once a fault may have destroyed synced data.
  uint32_t workers_per_host = 2;
  std::vector<std::unique_ptr<Process>> processes;

 private:
  ProcessContext MakeContext(SiteIndex site, Rank rank);
  void ReportDeath(const WorkerProcess& worker, const std::optional<ExitNotice>& notice);
};

}  // namespace metacomm::simulation
