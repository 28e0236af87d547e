// A gateway's Router under a synthetic load, for `python3 -m benchmarks.links` (docs/internals/gateways.md).
// `prepare` writes a job directory. `run` is one gateway, with the environment of `metacomm gateway`; ten
// times a second it prints one JSON line with what it has received. It exits with status 1 on a gap, a
// duplicate or damaged data.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/checksum.h"
#include "base/quantity.h"
#include "gateway/link/credentials.h"
#include "gateway/routing/router_thread.h"
#include "testbed/emulator_configuration.h"

namespace metacomm {
namespace {

constexpr size_t kBulkMessageSize = 256 << 10;
constexpr size_t kSmallMessageSize = 64;
constexpr Duration kSmallMessageInterval = 41ms;

struct PrepareOptions {
  std::string directory;
  std::vector<std::string> hosts;
  uint16_t gateway_count = 2;
  uint16_t first_port = 0;
  std::string bandwidth;
  std::string delay = "80ms";
};

void PrepareJob(const PrepareOptions& options) {
  JobDescription job{.job_id = std::random_device()()};
  uint16_t port = options.first_port;
  for (const std::string& host : options.hosts) {
    SiteDescription site{.name = "site" + std::to_string(job.sites.size())};
    for (int index = 0; index < options.gateway_count; ++index)
      site.gateways.push_back({.link_address = {host, port++}});
    job.sites.push_back(site);
  }
  std::vector<EmulatedLink> emulated_links;
  for (size_t dialing = 1; dialing < job.sites.size(); ++dialing) {
    for (size_t listening = 0; listening < dialing; ++listening) {
      LinkDescription link{static_cast<SiteIndex>(dialing), static_cast<SiteIndex>(listening)};
      EmulatedLink emulated{job.sites[dialing].name, job.sites[listening].name};
      for (const GatewayDescription& gateway : job.sites[listening].gateways) {
        link.dial_addresses.push_back(options.bandwidth.empty() ? gateway.link_address
                                                                : SocketAddress{"127.0.0.1", port++});
        emulated.routes.push_back({link.dial_addresses.back(), gateway.link_address});
      }
      job.links.push_back(link);
      if (options.bandwidth.empty()) continue;
      emulated.shape = {ParseBitRate(options.bandwidth), ParseDuration(options.delay)};
      emulated_links.push_back(emulated);
    }
  }
  std::filesystem::create_directories(options.directory);
  GenerateCredentials(options.directory);
  std::ofstream(options.directory + "/job.json") << FormatJobDescription(job);
  std::ofstream(options.directory + "/secret") << "unused";
  if (!emulated_links.empty()) WriteEmulatorConfiguration(options.directory, emulated_links);
}

struct LoadOptions {
  std::optional<SiteIndex> bulk_site;
  std::string bulk_rate;
  size_t queue_size = 2 * kBulkMessageSize;
  std::optional<SiteIndex> message_site;
};

struct MessageHeader {
  uint64_t sequence = 0;
  Duration send_time{};
  uint64_t checksum = 0;
  METACOMM_FIELDS(sequence, send_time, checksum)
};

class LoadGenerator {
 public:
  LoadGenerator(EventLoop& loop, const ProcessContext& context, const LoadOptions& options)
      : job_(context.job), options_(options), router_thread_(loop, context) {
    Bytes payload(kBulkMessageSize);
    std::ranges::generate(payload, std::minstd_rand(context.rank + 1));
    payload_ = std::move(payload);
    router_.SetHandlers(
        Service::kEnsemble,
        {.on_session = [this](GatewayId peer) { streams_[peer] = {}; },
         .on_message = [this](GatewayId peer, TrafficClass traffic_class,
                              const SharedBytes& message) { CheckMessage(peer, traffic_class, message); },
         .on_reachability_changed = [this](GatewayId) { FillBulkQueue(); },
         .on_writable = [this](GatewayId) { FillBulkQueue(); }});
    loop.StartPeriodicTimer(kSmallMessageInterval, [this] {
      if (const auto peer = SelectPeer(options_.message_site))
        Send(*peer, TrafficClass::kMessage, kSmallMessageSize);
    });
    if (!options.bulk_rate.empty()) {
      loop.StartPeriodicTimer(FromSeconds(8.0 * kBulkMessageSize / ParseBitRate(options.bulk_rate)), [this] {
        if (const auto peer = SelectPeer(options_.bulk_site))
          Send(*peer, TrafficClass::kBulk, kBulkMessageSize);
      });
    }
    loop.StartPeriodicTimer(100ms, [this] { PrintReport(); });
  }

 private:
  struct Stream {
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
  };

  std::optional<GatewayId> SelectPeer(std::optional<SiteIndex> site) const {
    const size_t gateway_count = site ? job_.sites.at(*site).gateways.size() : 0;
    for (size_t offset = 0; offset < gateway_count; ++offset) {
      const GatewayId peer{*site, static_cast<uint16_t>((router_.GetOwnId().index + offset) % gateway_count)};
      if (router_.IsReachable(peer)) return peer;
    }
    return std::nullopt;
  }

  void Send(GatewayId peer, TrafficClass traffic_class, size_t size) {
    const SharedBytes payload = payload_.Slice(0, size);
    const auto [checksum, is_new] = checksums_.try_emplace(size);
    if (is_new) checksum->second = ComputeChecksum(payload);
    const MessageHeader header{streams_[peer][traffic_class].sent_count++,
                               GetMonotonicTime().time_since_epoch(), checksum->second};
    router_.SendMessage(peer, Service::kEnsemble, traffic_class, Serialize(header), payload);
  }

  void FillBulkQueue() {
    const std::optional<GatewayId> peer =
        options_.bulk_rate.empty() ? SelectPeer(options_.bulk_site) : std::nullopt;
    while (peer && router_.GetQueuedSize(*peer, TrafficClass::kBulk) < options_.queue_size)
      Send(*peer, TrafficClass::kBulk, kBulkMessageSize);
  }

  void CheckMessage(GatewayId peer, TrafficClass traffic_class, const SharedBytes& message) {
    ByteReader reader(message);
    MessageHeader header;
    ReadValue(reader, message, header);
    if (header.sequence != streams_[peer][traffic_class].received_count++ ||
        header.checksum != ComputeChecksum(reader.remaining())) {
      throw Error(ErrorCode::kCorruption,
                  "message " + std::to_string(header.sequence) + " is out of order or damaged");
    }
    const Duration now = GetMonotonicTime().time_since_epoch();
    arrivals_.push_back({ToSeconds(now), peer.site, peer.index, reader.remaining().size(),
                         ToSeconds(now - header.send_time)});
  }

  void PrintReport() {
    nlohmann::json report = {{"time", ToSeconds(GetMonotonicTime().time_since_epoch())},
                             {"arrivals", std::exchange(arrivals_, nlohmann::json::array())}};
    if (options_.bulk_site)
      report["estimated_capacity"] = router_.GetLinkStatistics(*options_.bulk_site).estimated_capacity;
    std::puts(report.dump().c_str());
    std::fflush(stdout);
  }

  const JobDescription& job_;
  const LoadOptions options_;
  RouterThread router_thread_;
  Router& router_ = router_thread_.router();
  SharedBytes payload_;
  std::map<size_t, uint64_t> checksums_;  // By payload size.
  std::map<GatewayId, std::map<TrafficClass, Stream>> streams_;
  // Each is [time, source site, source gateway, payload size, delay]. All processes share one clock.
  nlohmann::json arrivals_ = nlohmann::json::array();
};

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App application("A gateway's router under a synthetic load");
  application.require_subcommand(1);
  PrepareOptions prepare_options;
  CLI::App* prepare = application.add_subcommand("prepare", "Write a job in which all sites are linked");
  prepare->add_option("DIR", prepare_options.directory)->required();
  prepare->add_option("--hosts", prepare_options.hosts, "One address per site")->required();
  prepare->add_option("--gateways", prepare_options.gateway_count, "Per site");
  prepare->add_option("--first-port", prepare_options.first_port)->required();
  prepare->add_option("--bandwidth", prepare_options.bandwidth,
                      "Dial through `metacomm testbed emulate DIR`");
  prepare->add_option("--delay", prepare_options.delay, "One way");
  LoadOptions load_options;
  CLI::App* run = application.add_subcommand("run", "Run one gateway until it is killed");
  run->add_option("--bulk-site", load_options.bulk_site, "Index of the site that receives bulk data");
  run->add_option("--queue-size", load_options.queue_size, "Bytes of bulk data kept queued in the router");
  run->add_option("--bulk-rate", load_options.bulk_rate, "Default: as fast as possible");
  run->add_option("--message-site", load_options.message_site,
                  "Index of the site that receives small messages");
  CLI11_PARSE(application, argument_count, arguments);

  if (prepare->parsed()) {
    PrepareJob(prepare_options);
    return 0;
  }
  const ProcessContext context = LoadProcessContext();
  EventLoop loop;
  LoadGenerator generator(loop, context, load_options);
  loop.Run();
  return 0;
}

}  // namespace
}  // namespace metacomm

int main(int argument_count, char** arguments) {
  try {
    return metacomm::RunCommandLine(argument_count, arguments);
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "link_load: %s\n", exception.what());
    return 1;
  }
}
