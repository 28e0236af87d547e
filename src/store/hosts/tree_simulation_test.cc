// Runs the relays of a site's hosts, their workers' sources and the gateways' trees on a seeded clock.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/range_set.h"
#include "store/hosts/chunk_relay.h"
#include "store/hosts/host_tree.h"
#include "testing/simulated_file_system.h"
#include "testing/simulated_process.h"

namespace metacomm {
namespace {

using simulation::EventQueue;

constexpr uint16_t kTreeGatewayCount = 2;
constexpr double kInterfaceBytesPerSecond = 125e6;
constexpr uint64_t kReaderWindowChunkCount = 8;

// A machine, whose frames leave one after the other.
struct Machine : simulation::Process {
  explicit Machine(EventQueue& event_queue) : Process(event_queue, {}), events(event_queue) {}

  void Transmit(Machine& receiver, size_t size, Callback deliver) {
    if (&receiver == this) return Post(10us, std::move(deliver));
    sent_size += size;
    busy_time = std::max(busy_time, events.now()) +
                FromSeconds(static_cast<double>(size + 60) / kInterfaceBytesPerSecond);
    receiver.PostAt(busy_time + 100us, std::move(deliver));
  }

  EventQueue& events;
  TimePoint busy_time;
  uint64_t sent_size = 0;
};

// One end. The death of a machine is silent.
class MachineConnection : public Connection {
 public:
  struct End {
    Machine* machine = nullptr;
    Handlers handlers;
    uint64_t received_size = 0;
    bool is_closed = false;
  };

  MachineConnection(std::shared_ptr<End> local, std::shared_ptr<End> remote)
      : local_(std::move(local)), remote_(std::move(remote)) {}
  ~MachineConnection() override {
    local_->is_closed = true;
    Deliver(0, [](const Handlers& handlers) { handlers.on_closed(Error(ErrorCode::kSystem, "closed")); });
  }

  void SetHandlers(Handlers handlers) override { local_->handlers = std::move(handlers); }
  void Send(FrameType type, ByteView header, SharedBytes payload) override {
    Bytes frame(header.begin(), header.end());
    frame.insert(frame.end(), payload.view().begin(), payload.view().end());
    const size_t size = frame.size();
    Deliver(size, [type, bytes = SharedBytes(std::move(frame))](const Handlers& handlers) {
      handlers.on_frame(type, bytes);
    });
  }
  void Deliver(size_t size, const std::function<void(const Handlers&)>& handle) {
    local_->machine->Transmit(*remote_->machine, size, [end = remote_, size, handle] {
      end->received_size += size + 1;
      if (!end->is_closed && end->handlers.on_frame) handle(Handlers(end->handlers));
    });
  }
  void Flush() override {}
  size_t GetQueuedSize() const override { return 0; }
  uint64_t GetReceivedSize() const override { return local_->received_size; }
  bool IsOpen() const override { return true; }
  const ClientIdentity& GetPeer() const override { return peer_; }

 private:
  std::shared_ptr<End> local_, remote_;
  ClientIdentity peer_;
};

class TreeSimulation {
 public:
  struct Host : Machine {
    using Machine::Machine;

    SimulatedFileSystem disk;
    TimePoint disk_time;  // Until which its disk is busy, or hangs.
    std::optional<ChunkRelay> relay;
    std::deque<ChunkSource> workers;
    size_t finished_count = 0;
    std::set<uint16_t> gateways;
    bool accepts_hosts = true;
  };

  TreeSimulation(uint64_t seed, std::string digest, uint64_t chunk_count, size_t chunk_size)
      : events(seed), digest_(std::move(digest)), chunk_count_(chunk_count), chunk_size_(chunk_size) {
    for (uint16_t index = 0; index < kTreeGatewayCount; ++index) StartGateway(index);
  }
  // The connections send when they are destroyed.
  ~TreeSimulation() {
    for (Host& host : hosts) {
      host.workers.clear();
      host.relay.reset();
    }
  }

  Host& AddHost(size_t worker_count) {
    const auto host_index = static_cast<Rank>(hosts.size());
    Host& host = hosts.emplace_back(events);
    host.relay.emplace(host, host_index,
                       ChunkRelay::Callbacks{
                           [this, &host](uint16_t index, const SharedChunkRequest& request) {
                             RequestFromGateway(host, index, request.id, [&host](const SharedChunk& chunk) {
                               host.relay->HandleGatewayChunk(chunk);
                             });
                           },
                           [this, &host, host_index](uint16_t index, const TreeMembership& membership) {
                             Gateway& gateway = *gateways_[index];
                             host.Transmit(gateway, 0, [&host, &gateway, index, host_index, membership] {
                               if (host.gateways.contains(index))
                                 gateway.tree->HandleMembership(host_index, membership);
                             });
                           },
                           std::bind_front(&TreeSimulation::DialHost, this, &host),
                           [host_index](uint16_t) { return NeighborAddress{host_index}; }},
                       ChunkCache::Disk{"/chunks",
                                        [this, &host](const auto& task) {
                                          host.disk_time = std::max(host.disk_time, events.now()) + 100us;
                                          host.PostAt(host.disk_time, [&host, task] {
                                            if (const std::function<void()> complete = task(host.disk))
                                              complete();
                                          });
                                        },
                                        [] { return uint64_t{1} << 40; }});
    for (size_t index = 0; index < worker_count; ++index) AddWorker(host, host_index);
    for (uint16_t index = 0; index < kTreeGatewayCount; ++index) Connect(host, index);
    return host;
  }

  // The gateways notice it later.
  void KillHost(Rank host_index) {
    hosts[host_index].Kill(false);
    for (uint16_t index = 0; index < kTreeGatewayCount; ++index) {
      gateways_[index]->Post(events.DrawDuration(17s), [this, index, host_index] {
        hosts[host_index].gateways.erase(index);
        gateways_[index]->tree->RemoveHost(host_index);
      });
    }
  }

  void RestartGateway(uint16_t index) {
    if (!gateways_[index]->is_alive()) return;
    gateways_[index]->Kill(true);
    for (Host& host : hosts) {
      host.gateways.erase(index);
      host.Post(events.DrawDuration(1s), [&host, index] {
        if (host.gateways.contains(index)) return;
        host.relay->HandleDisconnected(index);
        for (ChunkSource& worker : host.workers) worker.HandleDisconnected(index);
      });
    }
    events.Schedule(events.DrawDuration(2s), [this, index] {
      StartGateway(index);
      for (Host& host : hosts) Connect(host, index);
    });
  }

  // Returns the time until every worker of a live host has the file.
  Duration RunUntilFinished() {
    const TimePoint start_time = events.now();
    const auto is_finished = [](const Host& host) {
      return !host.is_alive() || host.finished_count == host.workers.size();
    };
    while (!std::ranges::all_of(hosts, is_finished) && events.now() < start_time + 10min) events.RunFor(10ms);
    EXPECT_TRUE(std::ranges::all_of(hosts, is_finished));
    return events.now() - start_time;
  }

  double CountGatewayCopies() const {
    uint64_t size = 0;
    for (const Gateway& gateway : all_gateways_) size += gateway.sent_size;
    return static_cast<double>(size) / GetFileSize();
  }
  double GetFileSize() const { return static_cast<double>(chunk_count_ * chunk_size_); }

  EventQueue events;
  std::deque<Host> hosts;

 private:
  struct Gateway : Machine {
    using Machine::Machine;
    std::optional<HostTree> tree;
  };

  SharedChunk MakeChunk(const SharedChunkId& id) const {
    return {id, Bytes(chunk_size_, static_cast<uint8_t>(id.index % 251))};
  }

  void StartGateway(uint16_t index) {
    Gateway& gateway = *(gateways_[index] = &all_gateways_.emplace_back(events));
    gateway.tree.emplace([this, &gateway, index](uint64_t host_index, const TreeParent& parent) {
      Host& host = hosts[host_index];
      gateway.Transmit(host, 0, [&host, &gateway, index, parent] {
        if (gateway.is_alive()) host.relay->HandleParent(index, parent);
      });
    });
  }

  void Connect(Host& host, uint16_t index) {
    host.Post([&host, &gateway = *gateways_[index], index] {
      if (!gateway.is_alive()) return;
      host.gateways.insert(index);
      host.relay->HandleConnected(index);
      for (ChunkSource& worker : host.workers) worker.HandleConnected(index);
    });
  }

  void RequestFromGateway(Host& host, uint16_t index, const SharedChunkId& id,
                          const std::function<void(const SharedChunk&)>& deliver) {
    if (!host.gateways.contains(index)) return;
    host.Transmit(*gateways_[index], 0, [this, &host, &gateway = *gateways_[index], id, deliver] {
      gateway.Transmit(host, chunk_size_, [this, id, deliver] { deliver(MakeChunk(id)); });
    });
  }

  std::unique_ptr<Connection> DialHost(Host* host, const NeighborAddress& address,
                                       Connection::Handlers handlers) {
    Host& peer = hosts[address.agent_id];
    const auto local =
        std::make_shared<MachineConnection::End>(MachineConnection::End{host, std::move(handlers)});
    const auto remote = std::make_shared<MachineConnection::End>(MachineConnection::End{&peer});
    if (peer.accepts_hosts || host == &peer) {
      host->Transmit(peer, 0, [host, &peer, local, remote] {
        auto connection = std::make_unique<MachineConnection>(remote, local);
        connection->Deliver(0, [](const Connection::Handlers& dialer) { dialer.on_connected(); });
        peer.relay->AddClient(std::move(connection), host != &peer);
      });
    }
    return std::make_unique<MachineConnection>(local, remote);
  }

  void AddWorker(Host& host, Rank host_index) {
    const size_t worker_index = host.workers.size();
    const auto request_chunks = [this, &host, worker_index,
                                 next_index = std::make_shared<uint64_t>()](uint64_t end_index) {
      for (; *next_index < std::min(end_index, chunk_count_); ++*next_index)
        host.workers[worker_index].RequestChunk({digest_, *next_index});
    };
    const auto deliver = [this, &host, request_chunks,
                          received = std::make_shared<RangeSet>()](const SharedChunk& chunk) {
      ASSERT_FALSE(received->Contains(chunk.id.index));
      ASSERT_EQ(AsText(chunk.tail), AsText(MakeChunk(chunk.id).tail));
      received->Insert(chunk.id.index);
      host.finished_count += received->size() == chunk_count_;
      if (received->front() == 0)
        request_chunks(received->ranges().begin()->second + kReaderWindowChunkCount);
    };
    const auto send = [this, &host, worker_index](uint16_t index, const SharedChunkRequest& request) {
      RequestFromGateway(host, index, request.id, [&host, worker_index](const SharedChunk& chunk) {
        host.workers[worker_index].HandleChunk(chunk);
      });
    };
    host.workers
        .emplace_back(
            host, worker_index,
            ChunkSource::Callbacks{send, std::bind_front(&TreeSimulation::DialHost, this, &host), deliver})
        .SetPeer(NeighborAddress{host_index});
    host.Post(1ms, [request_chunks] { request_chunks(kReaderWindowChunkCount); });
  }

  const std::string digest_;
  const uint64_t chunk_count_;
  const size_t chunk_size_;
  std::deque<Gateway> all_gateways_;
  std::array<Gateway*, kTreeGatewayCount> gateways_{};
};

const std::string kFileDigest(64, 'a'), kInputDigest(kSharedInputDigestSize, 'b');

TEST(TreeSimulationTest, EachGatewaySendsOneCopyAndEachHostTwo) {
  TreeSimulation simulation(0, kInputDigest, 256, 16 << 10);
  for (int index = 0; index < 100; ++index) simulation.AddHost(2);
  const double copy_seconds = simulation.GetFileSize() / kInterfaceBytesPerSecond;
  EXPECT_LT(ToSeconds(simulation.RunUntilFinished()), 2.5 * copy_seconds);
  EXPECT_EQ(simulation.CountGatewayCopies(), kTreeGatewayCount);
  for (const auto& host : simulation.hosts) EXPECT_LT(host.sent_size, 2.01 * simulation.GetFileSize());
}

TEST(TreeSimulationTest, LateHostReadsTheDiskOfItsParent) {
  for (const bool does_disk_hang : {false, true}) {
    TreeSimulation simulation(0, kFileDigest, 2 * ChunkCache::kMemorySize / kSharedChunkSize,
                              kSharedChunkSize);
    // The hosts with even indices form the tree of gateway 0.
    for (const size_t worker_count : {1, 0, 1, 0}) simulation.AddHost(worker_count);
    simulation.RunUntilFinished();
    if (does_disk_hang) simulation.hosts[0].disk_time += 1h;
    simulation.AddHost(1);
    simulation.RunUntilFinished();
    EXPECT_EQ(simulation.hosts[0].disk.read_size() > ChunkCache::kMemorySize, !does_disk_hang);
    EXPECT_EQ(simulation.CountGatewayCopies() == 1, !does_disk_hang);
  }
}

TEST(TreeSimulationTest, IdleHostsLeaveTheTree) {
  TreeSimulation simulation(0, kInputDigest, 16, 1024);
  for (int index = 0; index < 6; ++index) simulation.AddHost(1);
  simulation.RunUntilFinished();
  simulation.events.RunFor(ChunkRelay::kIdleTimeout + 1s);
  const uint64_t sent_size = simulation.hosts[0].sent_size;
  simulation.AddHost(1);
  EXPECT_LT(simulation.RunUntilFinished(), 1s);
  EXPECT_EQ(simulation.hosts[0].sent_size, sent_size);
}

TEST(TreeSimulationTest, HostsThatCannotReachEachOtherUseTheGateways) {
  TreeSimulation simulation(0, kFileDigest, 64, 16 << 10);
  for (int index = 0; index < 10; ++index) simulation.AddHost(1).accepts_hosts = false;
  EXPECT_LT(simulation.RunUntilFinished(), 5s);
  EXPECT_EQ(simulation.CountGatewayCopies(), 10);
}

// METACOMM_SEED_COUNT runs more seeds.
TEST(TreeSimulationTest, EveryWorkerGetsTheFileWhileHostsAndGatewaysFail) {
  const char* variable = std::getenv("METACOMM_SEED_COUNT");
  const uint64_t seed_count = variable != nullptr ? std::stoull(variable) : 60;
  size_t parent_death_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    TreeSimulation simulation(seed, seed % 2 == 0 ? kFileDigest : kInputDigest, 200, 4 << 10);
    EventQueue& events = simulation.events;
    for (int index = 0; index < 24; ++index) simulation.AddHost(1 + events.Draw(2));
    for (int step = 0; step < 12; ++step) {
      events.RunFor(events.DrawDuration(events.Draw(4) == 0 ? 3s : 4ms));
      const auto host_index = static_cast<Rank>(events.Draw(simulation.hosts.size()));
      TreeSimulation::Host& host = simulation.hosts[host_index];
      switch (events.Draw(6)) {
        case 0:
          simulation.RestartGateway(static_cast<uint16_t>(events.Draw(kTreeGatewayCount)));
          break;
        case 1:
          host.Pause();
          events.Schedule(events.DrawDuration(8s), [&host] { host.Resume(); });
          break;
        case 2:
          simulation.AddHost(1).accepts_hosts = events.Draw(2) == 0;
          break;
        default:
          parent_death_count += host.is_alive() && host.finished_count == 0 && host.sent_size > (64 << 10);
          simulation.KillHost(host_index);
      }
    }
    EXPECT_LT(simulation.RunUntilFinished(), 30s);
  }
  EXPECT_GT(parent_death_count, seed_count / 10);
}

}  // namespace
}  // namespace metacomm
