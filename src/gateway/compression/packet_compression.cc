#include "gateway/compression/packet_compression.h"

#include "codec/file_codec.h"

namespace metacomm {
namespace {

constexpr size_t kMinCompressedPacketSize = 4096;
// A rank sends its first windows before the link has been measured. These bytes are compressed as for a link
// of this many bytes per second. The size includes a window that waits for the encoder on a loaded host,
// and so has not yet filled the link.
constexpr size_t kMaxInitialSize = size_t{16} << 20;
constexpr double kInitialCapacity = 10e6;
// Of one stage. Further packets are dropped, and their ranks send them again.
constexpr size_t kMaxPendingSize = size_t{32} << 20;

}  // namespace

PacketCompression::PacketCompression(EventScheduler& scheduler, const JobDescription& job, Router& router,
                                     std::function<void(const Packet&)> deliver)
    : scheduler_(scheduler), job_(job), router_(router), deliver_(std::move(deliver)) {
  router.SetRankPacketHandler(std::bind_front(&PacketCompression::ReceivePacket, this));
  router.SetHandlers(Service::kPacketCompression,
                     {.on_message = [this](GatewayId gateway, TrafficClass, const SharedBytes&) {
                       failed_sites_.insert(gateway.site);
                     }});
}

void PacketCompression::PassPacket(Stage& stage, Packet packet, std::function<void(Packet&)> transform,
                                   Output output) {
  const std::tuple flow(packet.source, packet.destination, packet.traffic_class);
  if (!transform && !stage.pending_counts.contains(flow)) return output(std::move(packet));
  if (stage.tasks.pending_size() > kMaxPendingSize) return;
  ++stage.pending_counts[flow];
  const size_t size = packet.payload.size();
  const auto complete = [&stage, flow, output = std::move(output)](const Packet& transformed) {
    if (--stage.pending_counts[flow] == 0) stage.pending_counts.erase(flow);
    output(transformed);
  };
  if (!transform) return stage.tasks.Append(size, std::bind_front(complete, std::move(packet)));
  stage.tasks.Submit(0, size,
                     [packet = std::move(packet), transform = std::move(transform), complete]() mutable {
                       transform(packet);
                       return std::bind_front(complete, std::move(packet));
                     });
}

void PacketCompression::SendPacket(Packet packet) {
  const SiteIndex site = GetSiteOfEndpoint(job_, packet.destination);
  Stage& stage = outgoing_stages_.try_emplace(site, scheduler_).first->second;
  std::function<void(Packet&)> transform;
  if (job_.compression && packet.payload.size() >= kMinCompressedPacketSize &&
      packet.payload.size() <= kMaxFilePartSize && !failed_sites_.contains(site)) {
    double capacity = router_.GetLinkStatistics(site).estimated_capacity;
    if (capacity == 0 && stage.initial_size < kMaxInitialSize) {
      stage.initial_size += packet.payload.size();
      capacity = kInitialCapacity;
    }
    // After that, a link that has never been full is not the bottleneck.
    if (capacity > 0)
      transform = [&stage, capacity](Packet& pending) { stage.encoder.CompressPacket(pending, capacity); };
  }
  PassPacket(stage, std::move(packet), std::move(transform), std::bind_front(&Router::SendPacket, &router_));
}

void PacketCompression::ReceivePacket(Packet packet) {
  const SiteIndex site = GetSiteOfEndpoint(job_, packet.source);
  Stage& stage = incoming_stages_.try_emplace(site, scheduler_).first->second;
  const auto transform = packet.is_compressed ? &DecompressPacket : nullptr;
  PassPacket(stage, std::move(packet), transform, [this, site](const Packet& received) {
    if (received.is_compressed) return ReportFailure(site);
    deliver_(received);
  });
}

// The rank sends the packet again, through any gateway of its site.
void PacketCompression::ReportFailure(SiteIndex site) {
  for (size_t index = 0; index < job_.sites[site].gateways.size(); ++index) {
    const GatewayId gateway{site, static_cast<uint16_t>(index)};
    if (router_.IsReachable(gateway))
      router_.SendMessage(gateway, Service::kPacketCompression, TrafficClass::kControl, {});
  }
}

}  // namespace metacomm
