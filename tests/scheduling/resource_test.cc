// Units with classes (docs/internals/resources.md). The model itself aborts if a host is oversubscribed.
#include "resource_mix.h"
#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

SiteShape WithHosts(SiteShape site, ResourceAmounts host_size) {
  site.host_size = host_size;
  return site;
}

JobShape MakeClassShape(std::vector<SiteShape> sites, uint64_t unit_count, double seconds,
                        const std::function<UnitClass(uint64_t)>& get_class) {
  JobShape shape = MakeShape(std::move(sites), unit_count, {seconds});
  for (uint64_t unit_id = 0; unit_id < unit_count; ++unit_id) shape.classes.push_back(get_class(unit_id));
  return shape;
}

// Each unit has its cores and seconds from `describe_unit`, and those seconds as its feature.
JobShape MakePredictableShape(SiteShape site, uint64_t unit_count,
                              const std::function<std::pair<uint32_t, double>(uint64_t)>& describe_unit) {
  JobShape shape = MakeClassShape({std::move(site)}, unit_count, 1, [&](uint64_t unit_id) {
    return UnitClass{{describe_unit(unit_id).first}};
  });
  for (uint64_t unit_id = 0; unit_id < unit_count; ++unit_id) {
    shape.units[unit_id].seconds = describe_unit(unit_id).second;
    shape.features.push_back({static_cast<float>(shape.units[unit_id].seconds)});
  }
  return shape;
}

const Execution& GetFirstExecution(const JobModel& model, uint64_t unit_id) {
  return *std::ranges::find(model.executions, unit_id, &Execution::unit_id);
}

uint64_t CountHostRefusals(JobModel& model) {
  uint64_t count = 0;
  for (size_t index = 0; index < model.shape.sites.size(); ++index)
    count += model.GetSite(index).host_refusal_count();
  return count;
}

TEST(ResourceTest, MixOfOneAndFourCoresTakesItsIdealTime) {
  JobModel model(MakeClassShape({WithHosts({16}, {16})}, 100, 2,
                                [](uint64_t unit_id) { return UnitClass{{unit_id % 20 == 19 ? 4U : 1U}}; }));
  EXPECT_TRUE(EndsWithin(model, 16.2, 100));
}

TEST(ResourceTest, OneDispatcherNeverAsksAHostForMoreThanItHas) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    JobShape shape = DrawResourceMix(seed, {.has_priorities = true});
    for (SiteShape& site : shape.sites) site.allocation_seconds = kNever;
    JobModel model(shape, {.timing_scale = 5});
    EXPECT_TRUE(EndsWithin(model, 2 * ComputePackedListMakespan(shape), 2 * shape.units.size())) << seed;
    EXPECT_EQ(CountHostRefusals(model), 0) << seed;
  }
}

TEST(ResourceTest, HostsRefuseWhatTwoDispatchersAssignTwice) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    JobModel model(DrawResourceMix(seed, {.max_site_count = 2}), {.timing_scale = 5});
    const double list_seconds = ComputePackedListMakespan(model.shape);
    model.RunUntil(100);
    model.GetSite(0).AddRivalDispatcher();
    model.RunUntil(400);
    model.GetSite(0).ReplaceDispatcher({});
    model.RestartMaster();
    EXPECT_TRUE(EndsWithin(model, 400 + 2 * list_seconds, SIZE_MAX)) << seed;
    EXPECT_GT(CountHostRefusals(model), 0) << seed;
  }
}

// Whichever class is the many, the other starts within a bounded number of unit times.
TEST(ResourceTest, EachClassWaitsABoundedTime) {
  const std::vector<ResourceNeeds> all_needs = {{1},       {3},          {8}, {1, uint64_t{7} << 30},
                                                {1, 0, 1}, {8, 0, {}, 3}};
  for (uint64_t seed = 0; seed < all_needs.size() * all_needs.size(); ++seed) {
    UnitClass common_class{all_needs[seed / all_needs.size()]},
        rare_class{all_needs[seed % all_needs.size()]};
    if (common_class == rare_class) continue;
    JobShape shape = MakeClassShape({WithHosts({32}, {8, uint64_t{8} << 30, 1})}, 5000, 1,
                                    [&](uint64_t) { return common_class; });
    const std::vector<Member> members = DrawMembers(seed, shape.units.size(), 0.5, 0);
    for (size_t index = 0; index < members.size(); ++index)
      shape.units[index].seconds = members[index].seconds;
    const double mean_seconds = shape.GetMeanUnit().seconds;
    JobModel model(shape);
    model.RunUntil(10 * mean_seconds);
    model.scheduler().SetUnitClass(RangeSet::Of(4999), rare_class);
    model.RunUntil(40 * mean_seconds + 12);
    EXPECT_EQ(model.execution_counts[4999], 1) << seed;
  }
}

// Many workers become idle at once, so one pass starts several units of the class.
TEST(ResourceTest, LongUnitDoesNotFollowAShortOneIntoTheEndOfAnAllocation) {
  JobShape shape = MakePredictableShape(WithHosts({256}, {256}), 20000, [](uint64_t unit_id) {
    return std::pair(1U, unit_id % 4 == 3 ? 10.0 : 1.0);
  });
  shape.sites[0].allocation_seconds = 60;
  JobModel model(shape);
  ASSERT_TRUE(EndsWithin(model, 280, 21000));
  EXPECT_EQ(std::ranges::count(model.executions, false, &Execution::has_succeeded), 0);
}

TEST(ResourceTest, UrgentUnitStartsOnTheNextFreeCores) {
  JobModel model(MakeClassShape({WithHosts({4}, {4}), WithHosts(MakeRemoteSite(8), {8})}, 1000, 10,
                                [](uint64_t) { return UnitClass(); }));
  model.RunUntil(33);
  model.scheduler().SetUnitClass(RangeSet::Of(999), {{8}, 1});
  model.RunUntil(60);
  ASSERT_EQ(model.execution_counts[999], 1);
  EXPECT_LT(GetFirstExecution(model, 999).time, 41.5);
}

TEST(ResourceTest, UnitReachesItsOnlySiteAlthoughThatHasAFullLease) {
  JobModel model(MakeShape(MakeThreeSites(4), 3000, {2}));
  model.RunUntil(20);
  model.scheduler().SetUnitClass(RangeSet::Of(2999), {.rank = 1, .allowed_sites = {2}});
  model.scheduler().SetUnitClass(RangeSet::Of(2998), {.rank = 1, .preferred_site = 1});
  model.RunUntil(24);
  ASSERT_EQ(model.execution_counts[2999] + model.execution_counts[2998], 2);
  EXPECT_EQ(GetFirstExecution(model, 2999).site, 2);
  EXPECT_EQ(GetFirstExecution(model, 2998).site, 1);
}

TEST(ResourceTest, RestrictedUnitsWaitForTheirSiteAndPreferringOnesMove) {
  JobShape shape = MakeClassShape(MakeThreeSites(2), 60, 2, [](uint64_t unit_id) {
    return unit_id % 2 == 0 ? UnitClass{.allowed_sites = {1}} : UnitClass{.preferred_site = 1};
  });
  shape.sites[1].cut_start = 1;
  shape.sites[1].cut_end = 100;
  JobModel model(shape);
  EXPECT_FALSE(model.RunUntil(90));
  EXPECT_GE(model.log.saved_units.size(), 30);
  EXPECT_TRUE(EndsWithin(model, 140, 90));
  EXPECT_EQ(CountExecutions(
                model,
                [](const Execution& execution) { return execution.unit_id % 2 == 0 && execution.site != 1; }),
            0);
}

TEST(ResourceTest, UnitsStayAtTheirPreferredSitesWhileAllAreBusy) {
  JobModel model(MakeClassShape(MakeThreeSites(4), 120, 5,
                                [](uint64_t unit_id) { return UnitClass{.preferred_site = unit_id % 3}; }));
  EXPECT_TRUE(EndsWithin(model, 52, 120));
  EXPECT_EQ(CountExecutions(
                model, [](const Execution& execution) { return execution.site != execution.unit_id % 3; }),
            0);
}

TEST(ResourceTest, IdleSitesHelpAnOverloadedPreferredSite) {
  JobModel model(
      MakeClassShape(MakeThreeSites(4), 120, 5, [](uint64_t) { return UnitClass{.preferred_site = 1}; }));
  EXPECT_TRUE(EndsWithin(model, 70, 125));
}

TEST(ResourceTest, UnitsForScarceGpusLeaveNoCoreIdle) {
  JobModel model(MakeClassShape({WithHosts({16}, {16, 0, 1})}, 640, 1,
                                [](uint64_t unit_id) { return UnitClass{{1, 0, unit_id < 40 ? 1U : 0U}}; }));
  EXPECT_TRUE(EndsWithin(model, 41.5, 640));
}

TEST(ResourceTest, ShortUnitsWithAClassArePrefetched) {
  JobModel model(MakeClassShape({WithHosts({8}, {8}), WithHosts(MakeRemoteSite(8), {8})}, 80'000, 1e-3,
                                [](uint64_t) { return UnitClass{{2}}; }));
  EXPECT_TRUE(EndsWithin(model, 11, 82'000));
}

TEST(ResourceTest, EachUnitMayHaveItsOwnPriorityAndMemory) {
  JobModel model(MakeClassShape({WithHosts({16}, {16, uint64_t{64} << 30})}, 3200, 1, [](uint64_t unit_id) {
    return UnitClass{{1, (1000 + unit_id) << 20}, static_cast<int32_t>(unit_id)};
  }));
  EXPECT_TRUE(EndsWithin(model, 215, 3216));
  EXPECT_LT(GetFirstExecution(model, 3199).time, 1);
  EXPECT_GT(GetFirstExecution(model, 0).time, 190);
}

TEST(ResourceTest, SmallUnitsFillWhatManyLargerClassesLeave) {
  const std::vector<SiteShape> sites = {WithHosts({4}, {4, uint64_t{32} << 30}),
                                        WithHosts(MakeRemoteSite(4), {4, uint64_t{8} << 30})};
  JobShape shape = MakeClassShape(sites, 1540, 1000, [](uint64_t unit_id) {
    return UnitClass{{1, (unit_id < 40 ? 1024 : 20'000 + unit_id) << 20}};
  });
  for (uint64_t unit_id = 0; unit_id < 40; ++unit_id) shape.units[unit_id].seconds = 1;
  JobModel model(shape);
  model.RunUntil(30);
  EXPECT_EQ(model.log.saved_units, RangeSet(0, 40));
}

TEST(ResourceTest, NegativePriorityStartsAfterTheUnitsWithoutAClass) {
  for (const std::vector<SiteShape>& sites : {std::vector<SiteShape>{{4}}, MakeThreeSites(3)}) {
    JobModel model(MakeClassShape(
        sites, 160, 0.3, [](uint64_t unit_id) { return UnitClass{.priority = unit_id % 2 == 0 ? -1 : 0}; }));
    ASSERT_TRUE(model.RunUntil(20));
    const auto is_low = [](const Execution& execution) { return execution.unit_id % 2 == 0; };
    const auto first_low = std::ranges::find_if(model.executions, is_low);
    EXPECT_LE(std::count_if(first_low, model.executions.end(), std::not_fn(is_low)), 9) << sites.size();
  }
}

TEST(ResourceTest, WaitingUnitsOfManyClassesAreAllCounted) {
  JobModel model(MakeClassShape({WithHosts({4}, {4})}, 5000, 100, [](uint64_t unit_id) {
    return UnitClass{.priority = static_cast<int32_t>(unit_id)};
  }));
  model.RunUntil(10);
  EXPECT_THAT(model.scheduler().ListWaitingUnits(0),
              testing::ElementsAre(testing::Field(&WaitingUnits::unit_count, 4996)));
}

}  // namespace
}  // namespace metacomm::scheduling
