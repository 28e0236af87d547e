#include "launcher/agent/master_site_probe.h"

#include <sys/epoll.h>

#include <algorithm>

namespace metacomm {
namespace {

// It is also the timeout of a connection.
constexpr Duration kProbeInterval = 3s;

}  // namespace

MasterSiteProbe::MasterSiteProbe(EventLoop& loop, const JobDescription& job, SiteIndex site,
                                 const std::string& host)
    : loop_(loop) {
  const SiteDescription& master_site = job.sites[job.master_site];
  const auto link = std::ranges::find_if(job.links, [&](const LinkDescription& other) {
    return other.dialing_site == site && other.listening_site == job.master_site;
  });
  for (size_t index = 0; index < master_site.GetRegularGatewayCount(); ++index) {
    if (link != job.links.end()) {
      targets_.emplace_back().address = link->dial_addresses[index];
    } else if (site == job.master_site && index < master_site.gateway_hosts.size() &&
               master_site.gateway_hosts[index] != host) {
      targets_.emplace_back().address = master_site.gateways[index].site_address;
    }
  }
}

MasterSiteProbe::~MasterSiteProbe() {
  for (Target& target : targets_) CloseSocket(target);
}

void MasterSiteProbe::UpdateProbes(bool is_enabled, TimePoint now) {
  if (is_enabled && now < next_probe_time_) return;
  next_probe_time_ = now + kProbeInterval;
  for (Target& target : targets_) {
    if (target.socket || !is_enabled) target.is_refused = false;
    CloseSocket(target);
    target.resolver.reset();
    if (!is_enabled) continue;
    target.resolver.emplace(loop_, target.address,
                            [this, &target](const std::vector<ResolvedAddress>& addresses,
                                            const std::string&) { ConnectTarget(target, addresses, 0); });
  }
}

void MasterSiteProbe::ConnectTarget(Target& target, const std::vector<ResolvedAddress>& addresses,
                                    size_t index) {
  if (index == addresses.size()) {
    target.is_refused = false;
    return;
  }
  try {
    target.socket = StartConnect(addresses[index]);
  } catch (const Error&) {
    return ConnectTarget(target, addresses, index + 1);
  }
  loop_.Watch(target.socket.get(), EPOLLOUT, [this, &target](uint32_t) {
    target.is_refused = GetConnectError(target.socket.get()) == ECONNREFUSED;
    CloseSocket(target);
  });
}

void MasterSiteProbe::CloseSocket(Target& target) {
  if (target.socket) loop_.Unwatch(target.socket.get());
  target.socket = {};
}

bool MasterSiteProbe::IsRefused() const { return std::ranges::any_of(targets_, &Target::is_refused); }

}  // namespace metacomm
