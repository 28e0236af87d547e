#include "gateway/server/bandwidth_probe.h"

#include <gtest/gtest.h>

#include "testing/simulated_network.h"

namespace metacomm {
namespace {

struct Gateway : simulation::Process {
  Gateway(simulation::EventQueue& events, simulation::SimulatedNetwork& network, ProcessContext own_context)
      : Process(events, std::move(own_context)), router(*this, *this, context, network.AddGateway(*this)) {}

  Router router;
  BandwidthProbe probe{*this, context, router};
};

TEST(BandwidthProbeTest, MeasuresTheBandwidthOfEachDirection) {
  constexpr double kOutboundRate = 500e3, kInboundRate = 2.5e6;
  JobDescription job;
  job.measures_links = true;
  job.sites = {{.first_rank = 1}, {.first_rank = 1, .worker_count = 1}};
  for (SiteDescription& site : job.sites) site.gateways.resize(1);
  job.links.push_back({1, 0});
  simulation::EventQueue events(1);
  simulation::SimulatedNetwork network(events, 0);
  network.GetLink(1, 0) = {10ms, kOutboundRate};
  network.GetLink(0, 1) = {10ms, kInboundRate};
  Gateway home(events, network, {.job = job, .site = 0, .rank = 0, .incarnation = 1});
  Gateway remote(events, network, {.job = job, .site = 1, .rank = 0, .incarnation = 2});

  EXPECT_TRUE(remote.probe.IsMeasuring());
  events.RunFor(10s);
  EXPECT_FALSE(remote.probe.IsMeasuring());
  std::vector<LinkReport> reports(1);
  remote.probe.AddBandwidth(reports);
  EXPECT_NEAR(reports[0].outbound_bandwidth, kOutboundRate, 0.15 * kOutboundRate);
  EXPECT_NEAR(reports[0].inbound_bandwidth, kInboundRate, 0.15 * kInboundRate);
}

}  // namespace
}  // namespace metacomm
