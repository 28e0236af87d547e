// Measures the results per second that one site's gateways store for workers without a shared file system.
// The master and both gateways are the product's. The workers are its state machines, many to a process,
// behind the tunnels of their hosts. Each member reads one stored field, sleeps, and stores a temporary
// field.
//   store_load DIRECTORY [HOST_COUNT [FIELD_SIZE [MEDIAN_SECONDS [MEASURED_SECONDS]]]]
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <random>

#include "ensemble/ensemble_roles.h"
#include "ensemble/worker/worker_node.h"
#include "gateway/server/gateway.h"
#include "store/store_client.h"
#include "store/stored_field.h"
#include "testing/local_job.h"
#include "transport/timer.h"
#include "transport/tunnel.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr uint32_t kWorkersPerHost = 32, kHostsPerProcess = 75;
// Each result adds a unit.
constexpr uint64_t kOpenUnitCount = 200'000;
// One unit in this many has several cores, and takes kLargeUnitFactor times as long.
constexpr uint64_t kLargeUnitPeriod = 400;
constexpr double kLargeUnitFactor = 7;
constexpr Duration kWarmUpDuration = 5s;

struct Options {
  std::string directory;
  uint32_t host_count = 300;
  size_t field_size = 4096;
  double median_seconds = 0.5, measured_seconds = 15;
};

// In memory that all processes share.
struct Counters {
  std::atomic<uint64_t> saved_count, write_count, write_microseconds, sleep_microseconds;
};

TypePtr MakeResultType(const Options& options) {
  Field field{"grid", Type::MakeArray(Type::MakeScalar(CType::kByte, GetNativeAbi()), {options.field_size})};
  SetStorePolicy(field, StorePolicy::kTemporary);
  return Type::MakeRecord({field});
}

void RunBenchmarkMaster(const ProcessContext& context, const Options& options, Counters& counters) {
  EnsembleDefinition ensemble{.unit_count = kOpenUnitCount,
                              .input_type = Type::MakeScalar(CType::kDouble, GetNativeAbi()),
                              .result_type = MakeResultType(options),
                              .has_custom_fingerprint = true};
  ensemble.make_input = [&](uint64_t unit_id, Bytes& output) {
    std::mt19937_64 random(unit_id);
    const double seconds = std::lognormal_distribution(std::log(options.median_seconds), 0.4)(random) *
                           (unit_id % kLargeUnitPeriod == 0 ? kLargeUnitFactor : 1);
    output.resize(output.size() + sizeof seconds);
    std::memcpy(&output[output.size() - sizeof seconds], &seconds, sizeof seconds);
  };
  ensemble.list_classes = [](uint64_t begin, uint64_t end) {
    UnitClasses classes;
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      UnitClass unit_class{.needs = {1}};
      if (const uint64_t index = unit_id / kLargeUnitPeriod; unit_id % kLargeUnitPeriod == 0)
        unit_class = {.needs = {2U << index % 4, uint64_t{2} << (30 + index % 5)}, .rank = 1};
      classes[unit_class].Insert(unit_id);
    }
    return classes;
  };
  ensemble.handle_result = [&](uint64_t, const TypePtr&, ByteView) { return ++counters.saved_count, 1; };
  ensemble.handle_failure = [](uint64_t, const std::string& message) -> uint64_t {
    throw Error(ErrorCode::kSystem, message);
  };
  RunMaster(context, ensemble);
}

// The blob that every member reads. No master reaches its generation, so it is never deleted.
BlobId MakeSharedBlobId(const SharedBytes& contents) {
  return {.generation = INT64_MAX, .digest = ComputeBlobDigest(contents), .size = contents.size()};
}

class LoadWorker : private WorkerEnvironment {
 public:
  LoadWorker(EventLoop& loop, SiteClient& agent, const ProcessContext& context, const Options& options,
             Counters& counters)
      : agent_(agent),
        identity_(MakeCredentials(context, ClientRole::kWorker).identity),
        options_(options),
        counters_(counters),
        node_(context, SerializeType(*result_type_), *this),
        timer_(loop) {
    node_.SetHostDeadline(GetMonotonicTime() + 5min + DescribeHost().id * 1s);
  }

  // The tunnel's id has the rank and the gateway's index.
  void HandleConnected(uint16_t gateway_index) {
    SendTunnelFrame(*agent_.FindConnection(gateway_index), GetTunnelId(gateway_index), FrameType::kTunnelOpen,
                    Serialize(identity_));
    store_.HandleConnected(gateway_index);
    node_.HandleConnected(gateway_index);
    Continue();
  }

  void HandleMessage(uint16_t gateway_index, Message message) {
    if (const auto* packet = std::get_if<StorePacket>(&message))
      return store_.HandleMessage(gateway_index, DecodeStoreMessage(*packet));
    node_.HandleMessage(gateway_index, std::move(message));
    Continue();
  }

 private:
  TunnelId GetTunnelId(uint16_t gateway_index) const { return 2 * identity_.rank + gateway_index; }

  void Send(uint16_t gateway_index, const Message& message) override {
    EncodedMessage encoded = EncodeMessage(message);
    SendTunnelFrame(*agent_.FindConnection(gateway_index), GetTunnelId(gateway_index), FrameType::kEnsemble,
                    encoded.header, std::move(encoded.tail));
  }

  HostDescription DescribeHost() const final {
    return {.id = 1 + (identity_.rank - 1) / kWorkersPerHost, .size = {kWorkersPerHost, uint64_t{128} << 30}};
  }

  void Continue() {
    if (const std::optional<WorkerNode::Unit> unit = node_.StartUnit(GetMonotonicTime())) {
      double seconds = 0;
      std::memcpy(&seconds, unit->input.data(), sizeof seconds);
      store_.ReadChunk({shared_blob_id_}, 0,
                       [this, unit_id = unit->id, seconds](ChunkReply::Status status, const BlobChunk&) {
                         METACOMM_CHECK(status == ChunkReply::kFound);
                         timer_.Start(FromSeconds(seconds), [=, this] { StoreResult(unit_id, seconds); });
                       });
    }
    node_.Flush();
  }

  void StoreResult(uint64_t unit_id, double seconds) {
    counters_.sleep_microseconds += std::lround(1e6 * seconds) * node_.needs().value().core_count;
    result_.assign(options_.field_size, static_cast<uint8_t>(unit_id));
    const auto start_write = [&](BlobId id, const std::string& field_name, const SharedBytes& contents) {
      id.unit_id = unit_id;
      id.generation = node_.ensemble().generation;
      store_.StartWrite(id, field_name, contents, 0,
                        [this, start_time = GetMonotonicTime()](const std::optional<WriteReply>& reply) {
                          METACOMM_CHECK(reply && reply->status == WriteReply::kStored);
                          ++counters_.write_count;
                          counters_.write_microseconds += (GetMonotonicTime() - start_time) / 1us;
                          node_.FinishUnit(result_, GetMonotonicTime());
                          Continue();
                        });
      return BlobReference{id};
    };
    node_.SetResultType(*StoreFields(*result_type_, result_, start_write));
  }

  SiteClient& agent_;
  const ClientIdentity identity_;
  const Options& options_;
  Counters& counters_;
  const TypePtr result_type_ = MakeResultType(options_);
  const BlobId shared_blob_id_ = MakeSharedBlobId(Bytes(options_.field_size));
  WorkerNode node_;
  StoreClient store_{[this](uint16_t gateway_index, const StoreMessage& message) {
    Send(gateway_index, EncodeStoreMessage(message));
  }};
  Timer timer_;
  Bytes result_;
};

void RunHosts(const ProcessContext& base, uint32_t begin, uint32_t end, const Options& options,
              Counters& counters) {
  struct Host {
    std::optional<SiteClient> agent;
    std::map<Rank, LoadWorker> workers;
  };
  EventLoop loop;
  std::deque<Host> hosts;
  for (uint32_t host_index = begin; host_index < end; ++host_index) {
    Host& host = hosts.emplace_back();
    ProcessContext context = base;
    context.host = fmt::format("host{}", host_index);
    context.rank = host_index;
    SiteClient::Callbacks callbacks;
    callbacks.on_connected = [&host](size_t gateway_index) {
      for (auto& [rank, worker] : host.workers) worker.HandleConnected(gateway_index);
    };
    callbacks.on_disconnected = [](size_t) { throw Error(ErrorCode::kSystem, "a gateway has been silent"); };
    callbacks.on_frame = [&host](size_t gateway_index, FrameType type, const SharedBytes& frame) {
      if (type != FrameType::kTunnel) return;
      const TunnelFrame parsed = ParseTunnelFrame(frame);
      if (parsed.type == FrameType::kEnsemble)
        host.workers.at(parsed.tunnel_id / 2).HandleMessage(gateway_index, DecodeMessage(parsed.content));
    };
    host.agent.emplace(loop, context, ClientRole::kAgent, callbacks);
    for (uint32_t index = 0; index < kWorkersPerHost; ++index) {
      context.rank = 1 + host_index * kWorkersPerHost + index;
      host.workers.try_emplace(context.rank, loop, *host.agent, context, options, counters);
    }
  }
  loop.Run();
}

// The processor time of a process's first thread, or of all.
double ReadProcessorSeconds(pid_t pid, bool is_first_thread) {
  std::ifstream file(is_first_thread ? fmt::format("/proc/{0}/task/{0}/stat", pid)
                                     : fmt::format("/proc/{}/stat", pid));
  std::string field;
  double user_ticks = 0, system_ticks = 0;
  for (int index = 0; index < 13; ++index) file >> field;
  file >> user_ticks >> system_ticks;
  return (user_ticks + system_ticks) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

double ReadPeakMegabytes(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  double kibibyte_count = 0;
  for (std::string word; file >> word && word != "VmHWM:";) {
  }
  file >> kibibyte_count;
  return kibibyte_count * 1024 / 1e6;
}

void PrintMeasurements(const Options& options, Counters& counters, std::span<const pid_t> gateway_pids) {
  const auto sample = [&] {
    std::vector<double> values;
    for (const auto* counter : {&counters.saved_count, &counters.write_count, &counters.write_microseconds,
                                &counters.sleep_microseconds})
      values.push_back(static_cast<double>(counter->load()));
    for (const pid_t pid : gateway_pids)
      values.insert(values.end(), {ReadProcessorSeconds(pid, true), ReadProcessorSeconds(pid, false)});
    return values;
  };
  while (counters.saved_count == 0 && waitpid(-1, nullptr, WNOHANG) == 0) std::this_thread::sleep_for(10ms);
  std::this_thread::sleep_for(kWarmUpDuration);
  std::vector<double> values = sample();
  std::this_thread::sleep_for(FromSeconds(options.measured_seconds));
  std::ranges::transform(sample(), values, values.begin(), std::minus());
  if (counters.saved_count == 0 || waitpid(-1, nullptr, WNOHANG) != 0)
    throw Error(ErrorCode::kSystem, "a process has ended");
  for (size_t index = 0; index < gateway_pids.size(); ++index) {
    const double loop_seconds = values[4 + 2 * index], seconds = values[5 + 2 * index];
    fmt::print(
        "gateway {}: its loop has {:.0f}% of a core and {:.0f} us for each result, other threads {:.0f} "
        "us; {:.0f} MB\n",
        index, 100 * loop_seconds / options.measured_seconds, 1e6 * loop_seconds / values[0],
        1e6 * (seconds - loop_seconds) / values[0], ReadPeakMegabytes(gateway_pids[index]));
  }
  fmt::print("a write takes {:.1f} ms; members have {:.0f}% of the cores' time\n{:.0f} results/s\n",
             values[2] / values[1] / 1e3,
             values[3] / 1e4 / options.measured_seconds / options.host_count / kWorkersPerHost,
             values[0] / options.measured_seconds);
}

void RunBenchmark(const Options& options) {
  LocalJob job({"tcp"}, options.host_count * kWorkersPerHost, 30s);
  std::string directory = options.directory + "/store_load.XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) ThrowSystemError("mkdtemp " + directory);
  WriteRunFile(directory, {.run = {1}});
  Counters& counters = *new (
      mmap(nullptr, sizeof(Counters), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Counters();
  const auto make_context = [&](uint32_t rank, const std::string& name) {
    ProcessContext context = job.MakeContext(0, rank);
    context.run.id = 1;
    context.output_directory = directory;
    context.data_directory = directory + "/" + name;
    GetPosixFileSystem().CreateDirectories(context.data_directory);
    GetPosixFileSystem().CreateDirectories(GetParentDirectory(directory + "/" + kMasterLock));
    return context;
  };
  std::vector<pid_t> pids;
  const auto start_process = [&](const std::function<void()>& run) {
    if (pids.emplace_back(fork()) != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      run();
    } catch (const std::exception& error) {
      LogMessage(error.what());
    }
    _exit(1);
  };
  const SharedBytes shared_blob = Bytes(options.field_size);
  for (uint32_t index = 0; index < 2; ++index) {
    const ProcessContext context = make_context(index, fmt::format("gateways/{}", index));
    BlobDirectory(GetPosixFileSystem(), GetStoreDirectory(context))
        .WriteOriginal(MakeSharedBlobId(shared_blob), shared_blob, 0);
    start_process([&] { RunGateway(context); });
  }
  start_process([&] { RunBenchmarkMaster(make_context(kMasterRank, "log"), options, counters); });
  const ProcessContext context = make_context(0, "hosts");
  for (uint32_t begin = 0; begin < options.host_count; begin += kHostsPerProcess) {
    start_process([&] {
      RunHosts(context, begin, std::min(begin + kHostsPerProcess, options.host_count), options, counters);
    });
  }
  const bool is_measured =
      TryStorageOperation([&] { PrintMeasurements(options, counters, std::span(pids).first(2)); });
  for (const pid_t pid : pids) {
    if (waitpid(pid, nullptr, WNOHANG) == 0 && kill(pid, SIGKILL) == 0) waitpid(pid, nullptr, 0);
  }
  std::filesystem::remove_all(directory);
  if (!is_measured) throw Error(ErrorCode::kSystem, "the measurement has failed");
}

}  // namespace
}  // namespace metacomm

int main(int argc, char** argv) try {
  metacomm::Options options{argc > 1 ? argv[1] : "."};
  if (argc > 2) options.host_count = std::stoul(argv[2]);
  if (argc > 3) options.field_size = std::stoul(argv[3]);
  if (argc > 4) options.median_seconds = std::stod(argv[4]);
  if (argc > 5) options.measured_seconds = std::stod(argv[5]);
  metacomm::RunBenchmark(options);
} catch (const std::exception& error) {
  metacomm::LogMessage(error.what());
  return 1;
}
