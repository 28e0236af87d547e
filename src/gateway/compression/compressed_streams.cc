#include "gateway/compression/compressed_streams.h"

#include "base/system/processor_count.h"

namespace metacomm {
namespace {

// The router's queue of bulk messages is refilled up to this size.
constexpr size_t kBulkQueueSize = size_t{256} << 10;
// For all lanes of a gateway. The first lanes of the streams of results alone may need it
// (ChooseHistorySize).
constexpr size_t kLaneMemorySize = size_t{364} << 20;
constexpr size_t kLaneOverheadSize = size_t{12} << 20;
// For the histories of the inputs to all sites.
constexpr size_t kInputHistorySize = size_t{32} << 20;

}  // namespace

CompressedStreams::CompressedStreams(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                                     Callbacks callbacks)
    : scheduler_(scheduler),
      context_(context),
      router_(router),
      callbacks_(std::move(callbacks)),
      core_count_(GetProcessorCount()) {
  Router::Handlers handlers;
  handlers.on_message = [this](GatewayId gateway, TrafficClass traffic_class, const SharedBytes& message) {
    if (traffic_class == TrafficClass::kBulk) return HandleRecord(gateway, message);
    HandleFeedback(gateway, Deserialize<StreamFeedback>(message));
  };
  handlers.on_writable = [this](GatewayId gateway) {
    const auto peer = peers_.find(gateway);
    if (peer != peers_.end() && peer->second.encoder) peer->second.encoder->EncodeWaitingMessages();
  };
  router.SetHandlers(Service::kCompression, std::move(handlers));
}

// Results go to the master's site, and inputs to the others.
size_t CompressedStreams::GetHistorySize(SiteIndex destination) const {
  const JobDescription& job = context_.job;
  if (destination != job.master_site) return kInputHistorySize / (job.sites.size() - 1);
  size_t gateway_count = 0;
  for (const SiteDescription& site : job.sites) gateway_count += site.GetRegularGatewayCount();
  return ChooseHistorySize(gateway_count - job.sites[job.master_site].GetRegularGatewayCount());
}

// The streams that exist share the memory that their first lanes leave.
size_t CompressedStreams::GetMaxLaneCount() const {
  size_t stream_count = 0, used_size = 0;
  const auto add_stream = [&](SiteIndex destination) {
    ++stream_count;
    used_size += GetHistorySize(destination) + kLaneOverheadSize;
  };
  for (const auto& [gateway, peer] : peers_) {
    if (peer.encoder) add_stream(gateway.site);
    if (peer.decoder) add_stream(context_.site);
  }
  if (stream_count == 0 || used_size >= kLaneMemorySize) return 1;
  const size_t extra_count =
      (kLaneMemorySize - used_size) / stream_count / (kExtraLaneHistorySize + kLaneOverheadSize);
  return std::min({1 + extra_count, core_count_, kMaxLaneCount});
}

bool CompressedStreams::HasLinkRoom(GatewayId gateway) const {
  return router_.GetQueuedSize(gateway, TrafficClass::kBulk) < kBulkQueueSize;
}

bool CompressedStreams::CanSendBulk(GatewayId gateway) const {
  const auto peer = peers_.find(gateway);
  return peer != peers_.end() && peer->second.encoder ? peer->second.encoder->CanEncode()
                                                      : HasLinkRoom(gateway);
}

void CompressedStreams::Send(GatewayId gateway, TrafficClass traffic_class, const Message& message) {
  if (gateway.site == context_.site || !context_.job.compression || traffic_class != TrafficClass::kBulk) {
    EncodedMessage encoded = EncodeMessage(message);
    return router_.SendMessage(gateway, Service::kEnsemble, traffic_class, encoded.header,
                               std::move(encoded.tail));
  }
  std::optional<StreamEncoder>& encoder = peers_[gateway].encoder;
  if (!encoder) {
    const auto send_record = [this, gateway](ByteView header, SharedBytes body) {
      router_.SendMessage(gateway, Service::kCompression, TrafficClass::kBulk, header, std::move(body));
      callbacks_.on_progress();
    };
    encoder.emplace(scheduler_, GetHistorySize(gateway.site),
                    StreamEncoder::Link{send_record, [this, gateway] { return HasLinkRoom(gateway); }});
  }
  encoder->Send(message);
}

void CompressedStreams::HandleRecord(GatewayId gateway, const SharedBytes& record) {
  std::optional<StreamDecoder>& decoder = peers_[gateway].decoder;
  if (!decoder) {
    const auto send_feedback = [this, gateway](StreamFeedback feedback) {
      feedback.max_lane_count = static_cast<uint8_t>(GetMaxLaneCount());
      router_.SendMessage(gateway, Service::kCompression, TrafficClass::kControl, Serialize(feedback));
    };
    decoder.emplace(
        scheduler_,
        StreamDecoder::Callbacks{std::bind_front(&CompressedStreams::Deliver, this, gateway), send_feedback});
  }
  decoder->HandleRecord(record);
}

void CompressedStreams::HandleFeedback(GatewayId gateway, const StreamFeedback& feedback) {
  PeerStreams& peer = peers_[gateway];
  if (peer.encoder) peer.encoder->HandleFeedback(feedback);
}

// A credit request follows the batches through the decoder, so that a slow decoder holds back the sender.
void CompressedStreams::HandleUncompressedMessage(GatewayId gateway, Message message) {
  const auto peer = peers_.find(gateway);
  if (std::holds_alternative<CreditRequest>(message) && peer != peers_.end() && peer->second.decoder)
    return peer->second.decoder->DeliverInOrder(std::move(message));
  Deliver(gateway, std::move(message));
}

void CompressedStreams::Deliver(GatewayId gateway, Message message) const {
  try {
    callbacks_.deliver(gateway, std::move(message));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kProtocol) throw;
    LogMessage(std::string("dropped input from another gateway: ") + error.what());
  }
}

void CompressedStreams::AdjustEncoders(TimePoint now) {
  const size_t max_lane_count = GetMaxLaneCount();
  for (auto& [gateway, peer] : peers_) {
    if (!peer.encoder) continue;
    peer.encoder->AdjustEffort(router_.GetBacklogSize(gateway, TrafficClass::kBulk),
                               router_.GetLinkStatistics(gateway.site).estimated_capacity, max_lane_count,
                               now);
    peer.encoder->EncodeWaitingMessages();
    const auto [size, compressed_size] = peer.encoder->TakeResultSizes();
    callbacks_.on_results_compressed(gateway.site, size, compressed_size);
  }
}

bool CompressedStreams::IsEncoding() const {
  return std::ranges::any_of(
      peers_, [](const auto& entry) { return entry.second.encoder && entry.second.encoder->IsBusy(); });
}

}  // namespace metacomm
