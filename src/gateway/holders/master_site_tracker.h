#pragma once

#include "gateway/routing/router.h"

namespace metacomm {

// The site of the master with the highest epoch that is known.
struct MasterLocation {
  uint64_t epoch = 0;
  SiteIndex site = 0;
  METACOMM_FIELDS(epoch, site)
};

// Exchanges the MasterLocation with all other gateways. Routes, leases and compressed streams depend on the
// master's site, so a gateway starts its services again when that changes.
class MasterSiteTracker {
 public:
  // Updates `location`, whose site is context.job.master_site at first, and calls `on_moved` once it is not.
  // The arguments must outlive it.
  MasterSiteTracker(const ProcessContext& context, Router& router, MasterLocation& location,
                    std::function<void()> on_moved);

  // A master that has committed `epoch` has connected. Returns whether this gateway serves it.
  bool AdmitMaster(uint64_t epoch);
  uint64_t GetEpoch() const { return location_.epoch; }

 private:
  void UpdateLocation(const MasterLocation& location);
  void SendLocation(GatewayId peer);

  const ProcessContext& context_;
  Router& router_;
  MasterLocation& location_;
  std::function<void()> on_moved_;
  std::set<GatewayId> peers_;
};

}  // namespace metacomm
