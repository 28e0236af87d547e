#include "gateway/server/bandwidth_probe.h"

namespace metacomm {
namespace {

// The first route may lead through a sibling, whose queue would compete with the direct session.
constexpr Duration kStartDelay = 500ms;
// The rate control and TCP get this long to find the capacity.
constexpr Duration kRampTime = 1500ms;
constexpr Duration kSampleTime = 1500ms;
// Until the site's dispatcher has reported the result to the master.
constexpr Duration kReportTime = 1500ms;
constexpr Duration kTimeout = 15s;
// Messages grow with the bytes sent, so that a slow link gets a short queue and a fast one few messages.
constexpr uint64_t kMinFillerSize = 1024, kMaxFillerSize = 256 << 10;
constexpr uint64_t kSentSizePerFillerByte = 128;
constexpr uint64_t kQueuedFillerCount = 16;

}  // namespace

BandwidthProbe::BandwidthProbe(EventScheduler& scheduler, const ProcessContext& context, Router& router)
    : scheduler_(scheduler), context_(context), router_(router) {
  if (!context.job.measures_links) return;
  filler_ = Bytes(kMaxFillerSize);
  const bool is_measured =
      context.site != context.job.master_site && context.job.sites[context.site].worker_count > 0;
  if (is_measured) end_time_ = scheduler.GetTime() + kTimeout;
  Router::Handlers handlers;
  handlers.on_session = [this, is_measured](GatewayId peer) {
    if (is_measured && context_.rank == 0 && peer.site == context_.job.master_site && transfers_.empty())
      start_timer_.Start(kStartDelay, [this, peer] { SendFiller(peer); });
  };
  handlers.on_message = [this](GatewayId peer, TrafficClass traffic_class, const SharedBytes& message) {
    if (traffic_class == TrafficClass::kMessage) return HandleFiller(peer, message.size());
    HandleBandwidth(peer, Deserialize<Bandwidth>(message));
  };
  handlers.on_writable = [this](GatewayId peer) {
    if (transfers_.contains(peer)) SendFiller(peer);
  };
  router.SetHandlers(Service::kLinkProbe, std::move(handlers));
}

// Unlike bulk data, messages take no detour while the direct link works. TLS does not compress them.
void BandwidthProbe::SendFiller(GatewayId peer) {
  Transfer& transfer = transfers_[peer];
  const size_t size = std::clamp(transfer.sent_size / kSentSizePerFillerByte, kMinFillerSize, kMaxFillerSize);
  while (transfer.bandwidth.outbound == 0 &&
         router_.GetQueuedSize(peer, TrafficClass::kMessage) < kQueuedFillerCount * size) {
    router_.SendMessage(peer, Service::kLinkProbe, TrafficClass::kMessage, {}, filler_.Slice(0, size));
    transfer.sent_size += size;
  }
}

void BandwidthProbe::HandleFiller(GatewayId peer, size_t size) {
  SendFiller(peer);
  Transfer& transfer = transfers_[peer];
  const TimePoint now = scheduler_.GetTime();
  if (!transfer.first_arrival_time) transfer.first_arrival_time = now;
  if (now < *transfer.first_arrival_time + kRampTime || transfer.bandwidth.inbound != 0) return;
  if (!transfer.sample_start_time) {
    transfer.sample_start_time = now;
    return;
  }
  transfer.sample_size += size;
  const Duration duration = now - *transfer.sample_start_time;
  if (duration < kSampleTime) return;
  transfer.bandwidth.inbound =
      1 + static_cast<uint64_t>(static_cast<double>(transfer.sample_size) / ToSeconds(duration));
  router_.SendMessage(peer, Service::kLinkProbe, TrafficClass::kControl, Serialize(transfer.bandwidth));
  ShareIfComplete(transfer.bandwidth);
}

void BandwidthProbe::HandleBandwidth(GatewayId peer, const Bandwidth& bandwidth) {
  if (peer.site == context_.site) return SetResult(bandwidth);
  transfers_[peer].bandwidth.outbound = bandwidth.inbound;
  ShareIfComplete(transfers_[peer].bandwidth);
}

void BandwidthProbe::ShareIfComplete(const Bandwidth& bandwidth) {
  if (context_.site == context_.job.master_site || bandwidth.outbound == 0 || bandwidth.inbound == 0) return;
  SetResult(bandwidth);
  for (size_t index = 1; index < context_.job.sites[context_.site].gateways.size(); ++index) {
    router_.SendMessage({context_.site, static_cast<uint16_t>(index)}, Service::kLinkProbe,
                        TrafficClass::kControl, Serialize(bandwidth));
  }
}

void BandwidthProbe::SetResult(const Bandwidth& bandwidth) {
  result_ = bandwidth;
  end_time_ = scheduler_.GetTime() + kReportTime;
}

void BandwidthProbe::AddBandwidth(std::vector<LinkReport>& reports) const {
  for (LinkReport& report : reports) {
    if (report.peer != context_.job.master_site) continue;
    report.outbound_bandwidth = result_.outbound;
    report.inbound_bandwidth = result_.inbound;
  }
}

}  // namespace metacomm
