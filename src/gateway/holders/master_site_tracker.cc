#include "gateway/holders/master_site_tracker.h"

namespace metacomm {

MasterSiteTracker::MasterSiteTracker(const ProcessContext& context, Router& router, MasterLocation& location,
                                     std::function<void()> on_moved)
    : context_(context), router_(router), location_(location), on_moved_(std::move(on_moved)) {
  if (!context.job.HasReplicaSites()) return;
  router.SetHandlers(Service::kMasterSite, {.on_session =
                                                [this](GatewayId peer) {
                                                  peers_.insert(peer);
                                                  SendLocation(peer);
                                                },
                                            .on_message =
                                                [this](GatewayId, TrafficClass, const SharedBytes& message) {
                                                  UpdateLocation(Deserialize<MasterLocation>(message));
                                                }});
}

bool MasterSiteTracker::AdmitMaster(uint64_t takeover_count, uint64_t epoch) {
  if (!context_.job.HasReplicaSites()) return true;
  UpdateLocation({takeover_count, epoch, context_.site});
  return takeover_count == location_.takeover_count && takeover_count == takeover_count_ &&
         epoch == location_.epoch && context_.job.master_site == context_.site;
}

void MasterSiteTracker::UpdateLocation(const MasterLocation& location) {
  if (std::pair(location.takeover_count, location.epoch) <=
          std::pair(location_.takeover_count, location_.epoch) ||
      location.site >= context_.job.sites.size())
    return;
  location_ = location;
  if (location.site != context_.job.master_site || location.takeover_count != takeover_count_)
    return on_moved_();
  for (const GatewayId peer : peers_) SendLocation(peer);
}

void MasterSiteTracker::SendLocation(GatewayId peer) {
  if (location_.epoch != 0)
    router_.SendMessage(peer, Service::kMasterSite, TrafficClass::kControl, Serialize(location_));
}

}  // namespace metacomm
