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

bool MasterSiteTracker::AdmitMaster(uint64_t epoch) {
  if (!context_.job.HasReplicaSites()) return true;
  UpdateLocation({epoch, context_.site});
  return epoch == location_.epoch && context_.job.master_site == context_.site;
}

void MasterSiteTracker::UpdateLocation(const MasterLocation& location) {
  if (location.epoch <= location_.epoch || location.site >= context_.job.sites.size()) return;
  location_ = location;
  if (location.site != context_.job.master_site) return on_moved_();
  for (const GatewayId peer : peers_) SendLocation(peer);
}

void MasterSiteTracker::SendLocation(GatewayId peer) {
  if (location_.epoch != 0)
    router_.SendMessage(peer, Service::kMasterSite, TrafficClass::kControl, Serialize(location_));
}

}  // namespace metacomm
