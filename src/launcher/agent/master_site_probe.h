// Tells a master's site at which nothing listens any more from one that cannot be reached.
#pragma once

#include <list>

#include "base/system/event_loop.h"
#include "transport/socket.h"
#include "wire/job_description.h"

namespace metacomm {

class MasterSiteProbe {
 public:
  // It probes the regular gateways of the master's site that `site` dials, except those on `host`.
  MasterSiteProbe(EventLoop& loop, const JobDescription& job, SiteIndex site, const std::string& host);
  MasterSiteProbe(const MasterSiteProbe&) = delete;
  ~MasterSiteProbe();

  // Call periodically. It connects every few seconds while `is_enabled`.
  void UpdateProbes(bool is_enabled, TimePoint now);
  // Whether the latest connection to one of the gateways was refused.
  bool IsRefused() const;

 private:
  struct Target {
    SocketAddress address;
    std::optional<Resolver> resolver;
    FileDescriptor socket;
    bool is_refused = false;
  };

  void ConnectTarget(Target& target, const std::vector<ResolvedAddress>& addresses, size_t index);
  void CloseSocket(Target& target);

  EventLoop& loop_;
  std::list<Target> targets_;
  TimePoint next_probe_time_;
};

}  // namespace metacomm
