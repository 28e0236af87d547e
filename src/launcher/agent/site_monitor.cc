#include "launcher/agent/site_monitor.h"

#include <algorithm>

#include "base/quantity.h"
#include "liveness/liveness_timing.h"

namespace metacomm {
namespace {

constexpr Duration kFinishTimeout = 2s;
// Times reissue_timeout. By default, the host of a gateway then has ten minutes to reboot.
constexpr int kGatewayTimeoutFactor = 20;
// A host that has not met a gateway yet may have been started first, and waits this many timeouts longer.
constexpr int kStartDelayFactor = 5;

}  // namespace

SiteMonitor::SiteMonitor(const JobDescription& job, SiteIndex site, const std::string& host, TimePoint now,
                         Duration master_silence)
    : regular_count_(job.sites.at(site).GetRegularGatewayCount()),
      spare_timeout_(LivenessTiming(job.reissue_timeout).holder_timeout),
      gateway_timeout_(std::max<Duration>(kGatewayTimeoutFactor * job.reissue_timeout, 30s)),
      // By then, the ranks of a job with [mpi_reissue] have moved elsewhere.
      master_timeout_(job.mpi_reissue.is_enabled() ? 2 * gateway_timeout_
                                                   : std::max<Duration>(2 * job.site_autonomy, 1h)),
      clock_(10 * kUpdateInterval, now),
      gateways_(job.sites[site].gateways.size(), {.unneeded_time = now}),
      gateway_time_(now + kStartDelayFactor * gateway_timeout_),
      master_time_(now - master_silence),
      remote_host_time_(now) {
  const std::vector<std::string>& hosts = job.sites[site].gateway_hosts;
  for (size_t index = 0; index < std::min(hosts.size(), gateways_.size()); ++index)
    gateways_[index].is_local = hosts[index] == host;
}

void SiteMonitor::HandleRunState(size_t gateway_index, const RunState& state) {
  gateways_.at(gateway_index).state = state;
  launch_end_ = std::max(launch_end_, state.launch_end);
  if (state.takeover_count > takeover_count_) {
    takeover_count_ = state.takeover_count;
    final_state_.reset();
  }
  if (state.takeover_count < takeover_count_) return;
  if (!state.has_ended || final_state_) return;
  final_state_ = state;
  end_time_ = clock_.GetTime();
}

void SiteMonitor::AdvanceTime(TimePoint now, bool counts_masters, bool expects_master) {
  clock_.Update(now);
  const TimePoint time = clock_.GetTime();
  // A host that has lost the master together with every other host of its site was away, and may have missed
  // the end. One that has lost only the master belongs to a site that is cut off, and computes on.
  const bool counts_local_gateways =
      std::ranges::all_of(gateways_, &Gateway::is_local) ||
      std::chrono::abs(remote_host_time_ - master_time_) > gateway_timeout_ / 2;
  bool has_regular_gateway = false;
  size_t connected_count = 0;
  for (size_t index = 0; index < gateways_.size(); ++index) {
    Gateway& gateway = gateways_[index];
    if (connected_count >= regular_count_) gateway.unneeded_time = time;
    if (!gateway.state) continue;
    if (gateway.state->has_master || !expects_master) ++connected_count;
    const bool has_master = counts_masters && gateway.state->has_master;
    // A spare also starts after the end of the run, if its host has missed that.
    const bool has_remote_host = !gateway.is_local || gateway.state->has_remote_client;
    if (has_master || (index < regular_count_ && (has_remote_host || counts_local_gateways)))
      gateway_time_ = time;
    if (has_remote_host) remote_host_time_ = time;
    if (has_master) master_time_ = time;
    has_regular_gateway = has_regular_gateway || index < regular_count_;
  }
  is_isolated_ = has_regular_gateway && gateway_time_ != time;
}

bool SiteMonitor::IsSpareNeeded(size_t gateway_index) const {
  const auto spare_number = static_cast<int>(gateway_index - regular_count_ + 1);
  return !final_state_ &&
         clock_.GetTime() - gateways_.at(gateway_index).unneeded_time > spare_number * spare_timeout_;
}

std::optional<RunState> SiteMonitor::GetFinalState() const {
  return clock_.GetTime() - end_time_ >= kFinishTimeout ? final_state_ : std::nullopt;
}

std::optional<LostSites> SiteMonitor::FindLostSites() const {
  std::optional<LostSites> sites;
  for (const Gateway& gateway : gateways_) {
    if (!gateway.state) continue;
    const LostSites& reported_sites = gateway.state->lost_sites;
    if (!sites) sites = reported_sites;
    std::erase_if(*sites, [&](const auto& site) { return !reported_sites.contains(site.first); });
  }
  return sites;
}

std::optional<std::string> SiteMonitor::DescribeLossOfRun(bool is_refused) const {
  const TimePoint time = clock_.GetTime();
  if (time - gateway_time_ > gateway_timeout_ && (!is_isolated_ || is_refused)) {
    return "no gateway of this site has answered from another host for at least " +
           FormatDuration(gateway_timeout_) + ", so the run has probably ended";
  }
  if (time - master_time_ <= master_timeout_) return std::nullopt;
  return "the master has been unreachable for " + FormatDuration(master_timeout_) +
         ", so the run has probably ended";
}

}  // namespace metacomm
