#pragma once

#include "ensemble/protocol/messages.h"
#include "gateway/routing/router.h"
#include "transport/timer.h"

namespace metacomm {

// In a job with `measures_links`, gateway 0 of each remote site that has workers fills the link with the
// master's site in both directions for a few seconds. Otherwise it does nothing.
class BandwidthProbe {
 public:
  // Installs the router's handlers for Service::kLinkProbe.
  BandwidthProbe(EventScheduler& scheduler, const ProcessContext& context, Router& router);

  // While true, the gateway retains its results, so that a short job does not end before the report.
  bool IsMeasuring() const { return scheduler_.GetTime() < end_time_; }
  void AddBandwidth(std::vector<LinkReport>& reports) const;

 private:
  // Bytes per second, as seen by the sender of the message; 0 until they are measured.
  struct Bandwidth {
    uint64_t outbound = 0, inbound = 0;
    METACOMM_FIELDS(outbound, inbound)
  };
  struct Transfer {
    uint64_t sent_size = 0, sample_size = 0;
    std::optional<TimePoint> first_arrival_time, sample_start_time;
    Bandwidth bandwidth;
  };

  void SendFiller(GatewayId peer);
  void HandleFiller(GatewayId peer, size_t size);
  void HandleBandwidth(GatewayId peer, const Bandwidth& bandwidth);
  void ShareIfComplete(const Bandwidth& bandwidth);
  void SetResult(const Bandwidth& bandwidth);

  EventScheduler& scheduler_;
  const ProcessContext& context_;
  Router& router_;
  std::map<GatewayId, Transfer> transfers_;
  SharedBytes filler_;
  Bandwidth result_;
  TimePoint end_time_ = TimePoint::min();
  Timer start_timer_{scheduler_};
};

}  // namespace metacomm
