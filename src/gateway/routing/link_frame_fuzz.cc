// Gives a RouterCore arbitrary frames from its neighbors, while it has a backlog and time passes.
#include "gateway/routing/router_core.h"

namespace metacomm {
namespace {

class DiscardingLinks final : public LinkLayer {
 public:
  bool HasRoom(GatewayId, Lane) const override { return true; }
  bool CanSendImmediately(GatewayId) const override { return true; }
  size_t GetUnsentSize(GatewayId) override { return 0; }
  void Send(GatewayId, Lane, LinkFrameType type, ByteView header, ByteView payload) override {
    METACOMM_CHECK(header.size() + payload.size() <= kMaxLinkFrameSize);
    if (type == LinkFrameType::kProbe)
      probe_times.push_back(Deserialize<LinkProbe>(SharedBytes::Copy(header)).send_time);
  }
  void Flush() override {}
  void RequestNewSession(GatewayId) override {}

  std::vector<Duration> probe_times;
};

// Each step is a neighbor and a delay (1 byte each), a frame type (1 byte) and a blob. Type 0 restarts the
// session. Type 255 is the echo of a real probe, which random bytes would not match.
void RunSteps(ByteReader reader) {
  static const SharedBytes kBacklog = Bytes(300'000);
  JobDescription job;
  for (Rank site = 0; site < 3; ++site)
    job.sites.push_back({.first_rank = site + 1, .worker_count = 1, .gateways = {{}, {}}});
  DiscardingLinks links;
  TimePoint now(1000s);
  RouterCore core(job, {0, 0}, 1, links, now);
  const auto get_neighbor = [](int index) {
    return GatewayId{static_cast<SiteIndex>((index % 5 + 1) / 2), static_cast<uint16_t>((index % 5 + 1) % 2)};
  };
  for (int index = 0; index < 5; ++index) {
    core.HandleSessionOpened(get_neighbor(index), 2, 160ms, now);
    core.SendMessage(get_neighbor(index), Service::kEnsemble, TrafficClass::kBulk, {},
                     kBacklog.Slice(0, index == 1 ? kBacklog.size() : 10));
  }
  while (!reader.remaining().empty()) {
    const GatewayId neighbor = get_neighbor(reader.ReadFixed<uint8_t>());
    now += std::chrono::milliseconds(reader.ReadFixed<uint8_t>());
    const auto type = reader.ReadFixed<uint8_t>();
    const SharedBytes frame = SharedBytes::Copy(reader.ReadBlob());
    try {
      if (type == 0) {
        core.HandleSessionClosed(neighbor, now);
        core.HandleSessionOpened(neighbor, 2 + frame.size(), 160ms, now);
      } else if (type == 255 && !links.probe_times.empty()) {
        auto echo = Deserialize<ProbeEcho>(frame);
        echo.send_time =
            links.probe_times[links.probe_times.size() - 1 -
                              static_cast<uint64_t>(echo.send_time.count()) % links.probe_times.size()];
        core.HandleFrame(neighbor, LinkFrameType::kEcho, Serialize(echo), now);
      } else {
        core.HandleFrame(neighbor, static_cast<LinkFrameType>(type), frame, now);
      }
    } catch (const Error& error) {
      METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
    }
    METACOMM_CHECK(core.Transmit(now) >= now);
    METACOMM_CHECK(std::isfinite(core.GetLinkStatistics(1, now).estimated_capacity));
  }
}

}  // namespace
}  // namespace metacomm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  try {
    RunSteps(ByteReader({data, size}));
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
  }
  return 0;
}
