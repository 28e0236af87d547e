#pragma once

#include "gateway/compression/stream_decoder.h"
#include "gateway/compression/stream_encoder.h"
#include "gateway/routing/router.h"

namespace metacomm {

// Carries the ensemble's messages between this gateway and the others, with the guarantees of
// Router::SendMessage. Bulk messages between sites go through the codec (docs/internals/gateways.md).
class CompressedStreams {
 public:
  struct Callbacks {
    std::function<void(GatewayId, Message)> deliver;  // A kProtocol exception is logged.
    std::function<void()> on_progress;                // CanSendBulk may have become true.
    std::function<void(SiteIndex, uint64_t size, uint64_t compressed_size)> on_results_compressed;
  };

  // Installs the router's handlers for Service::kCompression.
  CompressedStreams(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                    Callbacks callbacks);

  void Send(GatewayId gateway, TrafficClass traffic_class, const Message& message);
  bool CanSendBulk(GatewayId gateway) const;
  // For each message of Service::kEnsemble.
  void HandleUncompressedMessage(GatewayId gateway, Message message);
  // For Router::Handlers::on_session.
  void ResetStreams(GatewayId gateway) { peers_.erase(gateway); }

  // Call it about every 10 ms while IsEncoding, and after any event.
  void AdjustEncoders(TimePoint now);
  bool IsEncoding() const;

 private:
  // One incarnation of a gateway of another site.
  struct PeerStreams {
    std::optional<StreamEncoder> encoder;
    std::optional<StreamDecoder> decoder;
  };

  size_t GetHistorySize(SiteIndex destination) const;
  size_t GetMaxLaneCount() const;
  bool HasLinkRoom(GatewayId gateway) const;
  void HandleRecord(GatewayId gateway, const SharedBytes& record);
  void HandleFeedback(GatewayId gateway, const StreamFeedback& feedback);
  void Deliver(GatewayId gateway, Message message) const;

  EventScheduler& scheduler_;
  const ProcessContext& context_;
  Router& router_;
  const Callbacks callbacks_;
  const size_t core_count_;
  std::map<GatewayId, PeerStreams> peers_;
};

}  // namespace metacomm
