#pragma once

#include "gateway/routing/router.h"

namespace metacomm {

// The site of the latest master that is known: that with the highest takeover count, and then epoch.
struct MasterLocation {
  uint64_t takeover_count = 0, epoch = 0;
  SiteIndex site = 0;
  METACOMM_FIELDS(takeover_count, epoch, site)
};

// Exchanges the MasterLocation with all other gateways. Routes, leases and compressed streams depend on the
// master's site, so a gateway starts its services again when that changes, and after a takeover.
class MasterSiteTracker {
 public:
  // Updates `location`, whose site is context.job.master_site at first, and calls `on_moved` once it has
  // another site or takeover count. The arguments must outlive it.
  MasterSiteTracker(const ProcessContext& context, Router& router, MasterLocation& location,
                    std::function<void()> on_moved);

  // A master that has committed `epoch` has connected. Returns whether this gateway serves it.
  bool AdmitMaster(uint64_t takeover_count, uint64_t epoch);
  const MasterLocation& location() const { return location_; }

 private:
  void UpdateLocation(const MasterLocation& location);
  void SendLocation(GatewayId peer);

  const ProcessContext& context_;
  Router& router_;
  MasterLocation& location_;
  const uint64_t takeover_count_ = location_.takeover_count;  // For which the services have started.
  std::function<void()> on_moved_;
  std::set<GatewayId> peers_;
};

}  // namespace metacomm
