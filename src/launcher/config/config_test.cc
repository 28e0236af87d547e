#include "launcher/config/config.h"

#include <gmock/gmock.h>

#include "datatype/abi.h"
#include "launcher/config/host_list.h"
#include "launcher/config/job_setup.h"

namespace metacomm {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

std::string GetConfigError(const std::string& text) {
  try {
    ParseConfig(text, "job.toml");
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), ErrorCode::kInvalidArgument);
    return error.what();
  }
  return "no error";
}

// Three lines.
std::string FormatSite(const std::string& name) { return "[[site]]\nname = '" + name + "'\nworkers = 1\n"; }

TEST(ConfigTest, ParsesSitesLinksAndQuantities) {
  const Config config = ParseConfig(R"(
    master_site = "x86"
    reissue_timeout = "2s"
    log_replicas = 2
    [[site]]
    name = "legacy"
    workers = 300
    abi = { byte_order = "big", int = 4, long = 4, pointer = 4, long_double = "double_double" }
    program = ["qemu-ppc", "model"]
    [[site]]
    name = "x86"
    workers = 0
    gateways = 3
    [[link]]
    sites = ["x86", "legacy"]
    emulate = { bandwidth = "20Mbit/s", delay = "80ms" })",
                                    "job.toml");
  EXPECT_EQ(config.master_site, 1);
  EXPECT_EQ(config.settings.reissue_timeout, 2s);
  EXPECT_EQ(config.replica_count, 2);
  EXPECT_EQ(ParseAbi(config.sites[0].abi), ParseAbi("ppc32"));
  EXPECT_EQ(config.sites[0].gateway_count, 2);
  EXPECT_EQ(config.sites[1].gateway_count, 3);
  ASSERT_EQ(config.links.size(), 1);
  EXPECT_EQ(config.links[0].listening_site, 1);
  EXPECT_EQ(config.links[0].emulation->bits_per_second, 20e6);
  EXPECT_EQ(config.links[0].emulation->delay, 80ms);
}

TEST(ConfigTest, ErrorsNameFileLineAndKey) {
  const std::string site = FormatSite("a");
  const std::string link = site + FormatSite("b") + "[[link]]\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\nreissue_timout = '1s'\n" + site, "2: reissue_timout: unknown key"},
      {"reissue_timeout = 30\n" + site, "1: reissue_timeout: expected"},
      {"reissue_timeout = 'soon'\n" + site, "1: reissue_timeout: expected a duration"},
      {"reissue_timeout = '0s'\n" + site, "1: reissue_timeout: must be at least"},
      {"max_attempts = 0\n" + site, "1: max_attempts: expected an integer"},
      {"log_replicas = 1\n" + site, "1: log_replicas: expected 0 or 2"},
      {"master_site = 'b'\n" + site, "1: master_site: no site"},
      {"max_attempts = 1\n", "1: site: expected"},
      {"[site]\nname = 'a'\n", "1: site: expected [[site]]"},
      {"[[site]]\nname = 'a'\n", "1: site.workers:"},
      {"[[site]]\nname = '../a'\n", "2: site.name:"},
      {"[[site]]\nname = 'a'\nworkers = 4294967297\n", "3: site.workers: expected an integer"},
      {site + site, "5: site.name: an earlier site"},
      {site + "gateways = 0\n", "4: site.gateways:"},
      {site + "abi = 'vax'\n", "4: site.abi:"},
      {site + "abi = { short = 2 }\n", "4: site.abi.short: unknown key"},
      {site + "transport = 'udp'\n", "4: site.transport: expected one of"},
      {site + "program = 'model'\n", "4: site.program: expected an array"},
      {site + "hosts = ['n1']\n", "4: site.hosts: needs launcher"},
      {site + "launcher = 'ssh'\n", "1: site.hosts:"},
      {site + "launcher = 'ssh'\nhosts = ['-oProxyCommand=x']\n", "5: site.hosts: host pattern"},
      {site + "launcher = 'pbs'\nlsf.nodes = 1\n", "5: site.lsf: needs launcher = \"lsf\""},
      {site + "launcher = 'pbs'\npbs.options = ['-N', 'x']\n", "5: site.pbs.options: -N is not allowed"},
      {site + "launcher = 'htcondor'\nhtcondor.options = ['Queue 5']\n", "5: site.htcondor.options: Queue 5"},
      {site + "launcher = 'htcondor'\nhtcondor.transfer_files = ['../a']\n",
       "5: site.htcondor.transfer_files"},
      {site + "launcher = 'gridengine'\ngridengine.nodes_per_allocation = 2\n",
       "5: site.gridengine.nodes_per"},
      {site + "launcher = 'slurm'\ndirectory = '~/runs'\n", "5: site.directory: '~' is not expanded"},
      {site + "launcher = 'slurm'\nslurm.options = ['--output=%j.out']\n", "5: site.slurm.options: --output"},
      {site + "launcher = 'manual'\n", "1: site.gateway_hosts:"},
      {link + "sites = ['a', 'c']\n", "8: link.sites: no site"},
      {link + "sites = ['a', 'b']\nemulate = { bandwidth = '20' }\n", "9: link.emulate.bandwidth: expected"},
      {link + "sites = ['a', 'b']\n[[link]]\nsites = ['b', 'a']\n", "10: link.sites: an earlier link"},
      {link + "sites = ['a', 'b']\n" + FormatSite("c"), "10: site.name: site \"c\" has no link"},
      {site + "gateways = = 2\n", "4: "},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(GetConfigError(text), StartsWith("job.toml:" + expected));
}

TEST(ConfigTest, LinksEveryPairThatCanConnect) {
  const std::string dial_only = "dial_only = true\n";
  const Config config =
      ParseConfig(FormatSite("a") + dial_only + FormatSite("b") + FormatSite("c") + dial_only, "job.toml");
  ASSERT_EQ(config.links.size(), 2);
  for (const LinkConfig& link : config.links) EXPECT_EQ(link.listening_site, 1);
}

TEST(ConfigTest, SiteOnLoopbackDialsRemoteSites) {
  const Config config =
      ParseConfig(FormatSite("a") + FormatSite("b") + "launcher = 'ssh'\nhosts = ['n1']", "f");
  EXPECT_EQ(config.links.at(0).dialing_site, 0);
}

TEST(ConfigTest, ReplicasAreTheDefaultWithTwoHostsBesideTheMaster) {
  const auto parse_hosts = [](const std::string& pattern) {
    return ParseConfig(
        "master_host = 'n1'\n[[site]]\nname = 'a'\nlauncher = 'ssh'\nhosts = ['" + pattern + "']", "f");
  };
  EXPECT_EQ(parse_hosts("n[1-2]").replica_count, 0);
  const Config config = parse_hosts("n[1-5]");
  EXPECT_THAT(config.replica_hosts, ElementsAre("n5", "n4", "n3", "n2"));
  EXPECT_THAT(config.sites[0].gateway_hosts, ElementsAre("n1", "n2"));
  EXPECT_EQ(config.sites[0].worker_count, 5);
  EXPECT_EQ(ParseConfig(FormatSite("a"), "f").replica_count, 0);
}

TEST(ConfigTest, SlurmSiteUsesOnlyReplicaHostsForReplicasAndMovesAGatewayThere) {
  const std::string text =
      "master_host = 'alias'\nreplica_hosts = ['r1', 'r2']\n" + FormatSite("a") + "launcher = 'slurm'\n";
  const Config config = ParseConfig(text, "f");
  EXPECT_THAT(config.replica_hosts, ElementsAre("r1", "r2"));
  EXPECT_EQ(config.sites[0].gateway_hosts.back(), "r1");
  EXPECT_NE(ParseConfig(text + "address = 'head'", "f").sites[0].gateway_hosts.back(), "r1");
}

TEST(ConfigTest, SpareGatewaysTakeTheOtherFixedHostsOfTheSite) {
  const auto list_spares = [](const std::string& top_level, const std::string& site) {
    return ParseConfig(top_level + FormatSite("a") + site, "f").sites[0].spare_gateway_hosts;
  };
  const std::string ssh = "launcher = 'ssh'\nhosts = ['n[1-9]']\n";
  EXPECT_THAT(list_spares("", ssh), ElementsAre("n3", "n4", "n5"));
  EXPECT_THAT(list_spares("", ssh + "gateway_hosts = ['head', 'n2']"), ElementsAre("n1", "n3", "n4"));
  EXPECT_THAT(list_spares("", ssh + "public_addresses = ['nat']"), ElementsAre("n3", "n4", "n5"));
  const std::string slurm = "launcher = 'slurm'\nslurm.submit_host = 'login'\n";
  EXPECT_THAT(list_spares("", slurm + "gateway_hosts = ['g1', 'g2']"), ElementsAre("login"));
  EXPECT_THAT(list_spares("replica_hosts = ['r[1-3]']\n", slurm), ElementsAre("r2", "r3"));
}

TEST(ConfigTest, TemplateIsValidWithAndWithoutItsCommentedSettings) {
  std::string text = FormatConfigTemplate(4);
  EXPECT_EQ(ParseConfig(text, "f").sites.size(), 1);
  for (size_t offset = 0; (offset = text.find("\n#", offset)) != std::string::npos; ++offset) {
    if (text[offset + 2] != ' ') text[offset + 1] = ' ';
  }
  EXPECT_EQ(ParseConfig(text, "f").sites.size(), 7);
}

TEST(HostListTest, ExpandsRanges) {
  EXPECT_THAT(ExpandHostPattern("n[008-010,7].lab"),
              ElementsAre("n008.lab", "n009.lab", "n010.lab", "n7.lab"));
  EXPECT_THAT(ExpandHostPattern("r[1-2]n[9-10]"), ElementsAre("r1n9", "r1n10", "r2n9", "r2n10"));
  EXPECT_THAT(ExpandHostPattern("::1"), ElementsAre("::1"));
}

TEST(HostListTest, RefusesMalformedAndExcessivePatterns) {
  for (const char* pattern :
       {"", "n[", "n[]", "n[3-1]", "n[a]", "a b", "a;b", "-x", "n[0-999999999]", "r[0-999]n[0-999]"}) {
    EXPECT_THROW(ExpandHostPattern(pattern), Error) << pattern;
  }
}

}  // namespace
}  // namespace metacomm
