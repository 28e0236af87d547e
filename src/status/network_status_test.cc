#include "status/network_status.h"

#include <gmock/gmock.h>

#include "status/metrics.h"

namespace metacomm {
namespace {

using testing::HasSubstr;
using testing::Not;

// Site c is cut off from a, and reported its links as up before that.
Json MakeStatus(const char* state, bool has_detour) {
  const auto make_report = [](const char* peer, bool is_up, bool is_detoured = false) {
    return Json{{"peer", peer}, {"is_up", is_up}, {"is_detoured", is_detoured}, {"round_trip_seconds", 0.25}};
  };
  const Json sites = {
      {{"name", "a"},
       {"state", "connected"},
       {"worker_count", 4},
       {"links", {make_report("b", true), make_report("c", has_detour, has_detour)}}},
      {{"name", "c"}, {"state", "unreachable"}, {"links", {make_report("a", true), make_report("b", true)}}}};
  Json status = {{"state", state}, {"sites", sites}, {"eta_seconds", nullptr}, {"reissue_count", 7}};
  AddNetworkStatus(
      {.sites = {{.name = "a"}, {.name = "b"}, {.name = "c"}}, .links = {{1, 0}, {2, 0}, {2, 1}}}, status);
  return status;
}

TEST(NetworkStatusTest, IgnoresTheLinkReportsOfUnreachableSites) {
  const Json links = MakeStatus("running", false)["links"];
  EXPECT_EQ(links[0], (Json{{"sites", {"a", "b"}}, {"state", "up"}, {"round_trip_seconds", 0.25}}));
  EXPECT_EQ(links[1]["state"], "down");
  EXPECT_EQ(links[2]["state"], "unknown");
  EXPECT_EQ(MakeStatus("running", true)["links"][1]["state"], "detoured");
}

TEST(NetworkStatusTest, EndedJobHasNoWorkersOrLinks) {
  const Json status = MakeStatus("complete", false);
  EXPECT_EQ(status["sites"][0]["state"], "stopped");
  EXPECT_EQ(status["sites"][0]["worker_count"], 0);
  EXPECT_EQ(status["links"][0]["state"], "unknown");
}

TEST(MetricsTest, OmitsUnknownValuesAndEscapesLabels) {
  Json status = MakeStatus("running", false);
  status["sites"][0]["name"] = "x\"\\\ny";
  const std::string text = FormatMetrics(status);
  EXPECT_THAT(text, HasSubstr("# TYPE metacomm_reissues_total counter\nmetacomm_reissues_total 7\n"));
  EXPECT_THAT(text, HasSubstr(R"(metacomm_site_workers{site="x\"\\\ny"} 4)"));
  EXPECT_THAT(text, HasSubstr(R"(metacomm_link_up{site="a",peer="c"} 0)"));
  EXPECT_THAT(text, Not(HasSubstr(R"(metacomm_link_up{site="b")")));
  EXPECT_THAT(text, Not(HasSubstr("\nmetacomm_eta_seconds")));
}

}  // namespace
}  // namespace metacomm
