#include "upgrade/stored_hosts.h"

#include <gmock/gmock.h>

namespace metacomm::upgrade {
namespace {

TEST(StoredHostsTest, MissingHostsAreDerivedFromAddresses) {
  JobDescription job{.sites = {{.address = "10.0.0.1"}}, .replicas = {{"10.0.0.1"}, {"node2"}}};
  EXPECT_THAT(ListReplicaHosts(job, {"login1", "login2"}), testing::ElementsAre("login1", "node2"));
  job.replica_hosts = {"node3", "node4"};
  EXPECT_EQ(ListReplicaHosts(job, {"login1", "login2"}), job.replica_hosts);

  SiteDescription& site = job.sites.front();
  site.gateways = {{.site_address = {"node2"}}, {.site_address = {"10.0.0.1"}}};
  EXPECT_THAT(ListGatewayHosts(site, {"login1", "login2"}), testing::ElementsAre("node2", "login2"));
  site.gateway_hosts = {"node3", "node4"};
  EXPECT_EQ(ListGatewayHosts(site, {"login1", "login2"}), site.gateway_hosts);
}

}  // namespace
}  // namespace metacomm::upgrade
