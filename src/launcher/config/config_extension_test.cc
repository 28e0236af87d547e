#include "launcher/config/config_extension.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

constexpr const char* kHome = R"({ name = "a", launcher = "ssh", hosts = ["n[1-2]"], workers = 4 })";
constexpr const char* kBatch = R"({ name = "b", launcher = "slurm", workers = 4, slurm = { nodes = 2 } })";

std::string FindChange(const std::string& first, const std::string& second, const std::string& rest = "]") {
  const auto parse = [](const std::string& sites) { return ParseConfig("site = [" + sites, "job.toml"); };
  return FindNonAdditiveChange(parse(std::string(kHome) + "," + kBatch + "]"),
                               parse(first + "," + second + rest));
}

TEST(ConfigExtensionTest, AcceptsMoreSitesHostsNodesAndWorkers) {
  EXPECT_EQ(FindChange(R"({ name = "a", launcher = "ssh", hosts = ["n[1-4]"], workers = 8 })",
                       R"({ name = "b", launcher = "slurm", workers = 6, slurm = { nodes = 3 } })",
                       R"(, { name = "c", workers = 1 }])"),
            "");
}

TEST(ConfigExtensionTest, AcceptsFewerHostsNodesAndWorkers) {
  EXPECT_EQ(FindChange(R"({ name = "a", launcher = "ssh", hosts = ["n2"], workers = 3 })",
                       R"({ name = "b", launcher = "slurm", workers = 2, slurm = { nodes = 1 } })"),
            "");
}

TEST(ConfigExtensionTest, NamesAnyOtherChange) {
  EXPECT_EQ(FindChange(kHome, kBatch, "]\nmax_attempts = 9"), "max_attempts differs");
  EXPECT_EQ(FindChange(kBatch, kHome), "site a has moved or is missing; new sites go last");
  EXPECT_EQ(FindChange(kHome, R"({ name = "b", launcher = "slurm", workers = 4, slurm = { nodes = 1 } })"),
            "site b has fewer nodes for the same workers; lower workers too");
  EXPECT_EQ(
      FindChange(
          kHome,
          R"({ name = "b", launcher = "slurm", workers = 4, slurm = { nodes = 2, options = ["-pq"] } })"),
      "site b has another options");
}

}  // namespace
}  // namespace metacomm
