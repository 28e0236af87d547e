// A whole job in one thread: the production gateway, site client, scheduler, log and spool code on a
// simulated clock, network and disks.
#pragma once

#include "ensemble/ensemble_roles.h"
#include "ensemble/worker/worker_node.h"
#include "gateway/server/ensemble_service.h"
#include "shared_files.h"
#include "site_connection.h"
#include "testing/simulated_log_cluster.h"
#include "testing/simulated_network.h"
#include "transport/host_proxy.h"
#include "workload.h"

namespace metacomm::simulation {

class World;

// A process that connects to the gateways of its site.
class ClientProcess : public Process {
 public:
  ClientProcess(World& world, ProcessContext context);
  void Kill(bool closes_connections) override;
  // Breaks the connection to a gateway, perhaps losing what is in transit.
  void ResetConnection(size_t gateway_index);
  // Sets the gateway that this process cannot reach, although others can.
  void BlockGateway(std::optional<uint16_t> gateway_index);

 protected:
  SiteClient::Dialer MakeDialer();

  World& world_;
  std::weak_ptr<SiteConnection> agent_connection_;

 private:
  std::vector<std::weak_ptr<SiteConnection>> connections_;  // By gateway index.
  std::optional<uint16_t> blocked_gateway_;
};

// One per site. The workers with even ranks begin with its tunnels, and the others with direct connections.
class AgentProcess : public ClientProcess {
 public:
  AgentProcess(World& world, ProcessContext context);
  void ReportExit(const ExitNotice& notice);
  void AcceptWorker(const std::shared_ptr<SiteConnection>& connection);

 private:
  std::optional<HostProxy> proxy_;
};

class RankProcess : public ClientProcess {
 public:
  using ClientProcess::ClientProcess;
  virtual void HandleMessage(uint16_t gateway_index, Message message) = 0;

 protected:
  void StartConnections();
  void SendToGateway(uint16_t gateway_index, const Message& message);
  virtual void HandleConnected(uint16_t /*gateway_index*/) {}
  virtual void HandleDisconnected(uint16_t gateway_index) = 0;

  std::optional<SiteClient> client_;
};

class WorkerProcess : public RankProcess, private WorkerEnvironment {
 public:
  WorkerProcess(World& world, ProcessContext context);
  void Kill(bool closes_connections) override;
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
  TimePoint GetTime() const override { return now(); }
  void EndUnit(uint64_t unit_id, ByteView input, uint64_t execution_id);
  // Continues a unit with side effects, as its observer would let it.
  void StepWriter();

  struct Writer {
    WorkerNode::Unit unit;
    uint64_t execution_id;
    UnitFence fence;
    std::vector<std::string> directories;
    Duration remaining_time;
    Duration write_time;  // The remaining time at which it truncates its files.
    size_t open_count = 0;
    TimePoint poll_time;
    FenceStatus status;
  };

  WorkerNode node_;
  std::optional<Writer> writer_;
  std::map<uint64_t, SharedBytes> sent_batches_;
  bool is_tick_scheduled_ = false;
};

class MasterProcess;

// What RunGateway assembles, without sockets and threads.
class GatewayProcess : public Process {
 public:
  GatewayProcess(World& world, ProcessContext context, SimulatedFileSystem& disk);
  void Kill(bool closes_connections) override;
  void AcceptConnection(const std::shared_ptr<SiteConnection>& connection);

 private:
  World& world_;
  TimePoint disk_time_;
  std::vector<std::weak_ptr<SiteConnection>> connections_;
  std::optional<Router> router_;
  std::optional<RankServer> rank_server_;
  std::optional<EnsembleService> service_;
};

// Whether the origin's disk was rolled back, and how far the user has got with its recovery.
enum class OriginRollback : uint8_t { kNone, kUnnoticed, kRefused, kAdopting };

class World {
 public:
  World(uint64_t seed, JobDescription job, const Workload& workload);
  ~World();

  void StartAll();
  void StartWorker(Rank rank);
  void StartGateway(GatewayId id);
  // With takeover, the holders start masters.
  void StartMaster(size_t log_node = SimulatedLogCluster::kMasterNode);
  // Returns the command's id.
  uint64_t QueueCommand(size_t log_node, SteeringCommand command);
  // Ends a worker, and restarts it after `restart_delay`. Without a `notice` from its agent, it only falls
  // silent.
  void EndWorker(WorkerProcess& worker, std::optional<ExitNotice> notice, Duration restart_delay);
  // Requires that the units have outcomes on the disks even if all power fails now.
  void CheckDurable(const RangeSet& units);
  void CheckSpooled(GatewayId gateway, ByteView batch);
  Link& GetLink(SiteIndex source, SiteIndex destination) { return network.GetLink(source, destination); }

  EventQueue events;
  const JobDescription job;
  const Workload workload;
  History history{workload};
  SharedFiles files{workload};
  SimulatedLogCluster log_cluster;
  SimulatedNetwork network{events, 3};
  std::map<GatewayId, SimulatedFileSystem> gateway_disks;
  std::map<Rank, WorkerProcess*> workers;
  std::map<GatewayId, GatewayProcess*> gateways;
  std::vector<AgentProcess*> agents;  // By site.
  MasterProcess* master = nullptr;    // The latest one.
  bool has_takeover = false;
  bool is_end_held = false;      // No master exits after the ensemble.
  uint32_t program_version = 1;  // Of the masters that start from now on.
  bool checks_disks = true;      // False once a fault may have destroyed synced data.
  // By holder: the latest process that had started when its log files were removed.
  std::map<size_t, Incarnation> removal_incarnations;
  OriginRollback origin_rollback = OriginRollback::kNone;
  uint32_t workers_per_host = 2;
  std::vector<std::unique_ptr<Process>> processes;

 private:
  ProcessContext MakeContext(SiteIndex site, Rank rank);

  uint64_t command_count_ = 0;
};

}  // namespace metacomm::simulation
