// Measures a gateway's side of its site: the cost of idle ranks, and the rate at which it receives frames.
// The clients run in a child process, so that the memory and processor time are the gateway's own.
//   site_load [RANK_COUNT]
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "testing/local_job.h"
#include "transport/site_client.h"

namespace metacomm {
namespace {

constexpr size_t kSenderCount = 300;
constexpr size_t kFramesInFlight = 4;
constexpr size_t kFrameSize = 20'000;
constexpr Duration kMeasurementDuration = 5s;

double GetResidentBytes() {
  double page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * static_cast<double>(sysconf(_SC_PAGESIZE));
}

// Returns the processor cores that this process uses during kMeasurementDuration.
double MeasureCoreCount() {
  const std::clock_t start = std::clock();
  std::this_thread::sleep_for(kMeasurementDuration);
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / ToSeconds(kMeasurementDuration);
}

// A client answers each frame with one of kFrameSize bytes.
[[noreturn]] void RunClients(LocalJob& job, Rank rank_count) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  EventLoop loop;
  const SharedBytes payload = Bytes(kFrameSize);
  std::vector<std::unique_ptr<SiteClient>> clients(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    SiteClient::Callbacks callbacks;
    callbacks.on_frame = [&, rank](size_t, FrameType, const SharedBytes&) {
      clients[rank]->Send(0, FrameType::kEnsemble, {}, payload);
    };
    ProcessContext context = job.MakeRankContext(rank);
    context.job.sites[0].gateways.resize(1);
    clients[rank] = std::make_unique<SiteClient>(loop, context, ClientRole::kWorker, callbacks);
    std::unique_lock lock(loop.mutex());
    while (!clients[rank]->IsConnected(0)) loop.RunOnce(lock, 1s);
  }
  loop.Run();
  _exit(0);
}

void RunBenchmark(Rank rank_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max < rank_count + 100)
    throw Error(ErrorCode::kSystem, "the descriptor limit is below RANK_COUNT");
  LocalJob job({"tcp"}, rank_count, 30s);
  if (fork() == 0) RunClients(job, rank_count);

  RankServer* server = nullptr;
  std::atomic<size_t> connected_count = 0;
  std::atomic<uint64_t> received_size = 0;
  LocalGateway gateway(job.MakeContext(0, 0), [&](RankServer& new_server) {
    server = &new_server;
    RankServer::Callbacks callbacks;
    callbacks.on_connected = [&](ClientId, const ClientIdentity&) { ++connected_count; };
    callbacks.on_disconnected = [&](ClientId) { --connected_count; };
    callbacks.on_frame = [&](ClientId client, const SharedBytes& frame) {
      received_size += frame.size();
      server->Send(client, FrameType::kEnsemble, {});
    };
    server->SetCallbacks(callbacks);
  });
  const double initial_bytes = GetResidentBytes();
  while (connected_count < rank_count) std::this_thread::sleep_for(10ms);
  const double idle_core_count = MeasureCoreCount();
  fmt::print("{} idle ranks: {:.0f} bytes each, {:.3f} cores\n", rank_count,
             (GetResidentBytes() - initial_bytes) / rank_count, idle_core_count);

  {
    const auto lock = gateway.Pause();
    for (size_t count = 0; count < kSenderCount * kFramesInFlight; ++count)
      server->Send(1 + count % kSenderCount, FrameType::kEnsemble, {});
  }
  const double core_count = MeasureCoreCount();
  fmt::print("{} senders of {}-byte frames: {:.1f} Gb/s, {:.2f} cores\n", kSenderCount, kFrameSize,
             8e-9 * static_cast<double>(received_size) / ToSeconds(kMeasurementDuration), core_count);
}

}  // namespace
}  // namespace metacomm

int main(int argc, char** argv) { metacomm::RunBenchmark(argc > 1 ? std::stoul(argv[1]) : 10'000); }
