// The order and placement of a study's members (docs/internals/planner.md).
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "study_model.h"

namespace metacomm::scheduling {
namespace {

constexpr uint64_t kStudyGridSize = 256 << 10;
constexpr uint32_t kStudyGroupSize = 10;

struct TwoStageStudy {
  StudyDefinition definition;
  StudyShape shape;

  // The time in which all sites together could do the work.
  double ComputeWorkSeconds() const {
    double seconds = 0, rate = 0;
    for (const auto& [id, member] : shape.members) seconds += member.seconds;
    for (const SiteShape& site : shape.sites) rate += site.worker_count / site.slowdown;
    return seconds / rate;
  }
};

// The second stage reads a temporary grid of the first: of one row, or with `is_grouped` of ten. Each has its
// seconds in a column. The members of a grouped stage take 0.5 s.
TwoStageStudy MakeTwoStageStudy(const std::vector<std::pair<double, double>>& seconds, bool is_grouped,
                                std::vector<SiteShape> sites) {
  TwoStageStudy study{.shape = {.sites = std::move(sites)}};
  MemberTable rows({"first", "second", "group"}), groups({"group"});
  for (uint32_t index = 0; index < seconds.size(); ++index) {
    const std::array texts{fmt::to_string(seconds[index].first), fmt::to_string(seconds[index].second),
                           fmt::to_string(index / kStudyGroupSize)};
    rows.AppendRow(std::array<std::string_view, 3>{texts[0], texts[1], texts[2]});
    if (index % kStudyGroupSize == 0) groups.AppendRow(std::array<std::string_view, 1>{texts[2]});
    study.shape.members[{0, index}] = {seconds[index].first, 0, kStudyGridSize};
    study.shape.members[{1, is_grouped ? index / kStudyGroupSize : index}] = {
        is_grouped ? 0.5 : seconds[index].second};
  }
  for (const uint32_t index : {0, 1}) {
    StageDefinition& stage = study.definition.stages.emplace_back();
    stage.name = fmt::format("stage{}", index);
    stage.job.members = stage.rows = rows;
    stage.used_columns = {index};
  }
  study.definition.stages[0].fields = {{.name = "grid", .store = StageField::Store::kTemporary}};
  StageDefinition& reader = study.definition.stages[1];
  reader.references = {{.field = FieldId{0, 0}, .is_argument = true}};
  if (is_grouped) {
    reader.group_column = 2;
    reader.job.members = groups;
    reader.used_columns = {};
  }
  IndexStudy(study.definition);
  return study;
}

std::vector<std::pair<double, double>> DrawStageSeconds(uint64_t seed, size_t count) {
  std::vector<std::pair<double, double>> seconds;
  seconds.reserve(count);
  const std::vector<Member> members = DrawMembers(seed, 2 * count, 0.8, 0);
  const auto get_seconds = [&](size_t index) { return std::min(2 * members[index].seconds, 16.0); };
  for (size_t index = 0; index < count; ++index)
    seconds.emplace_back(get_seconds(index), get_seconds(count + index));
  return seconds;
}

std::vector<SiteShape> MakeStudySites(std::initializer_list<double> slowdowns) {
  std::vector<SiteShape> sites;
  for (const double slowdown : slowdowns) {
    SiteShape& site = sites.emplace_back(sites.empty() ? SiteShape{16} : MakeRemoteSite(16));
    site.slowdown = slowdown;
    site.host_size = {4};
    site.hosts_per_allocation = 4;
  }
  return sites;
}

TEST(StudyPlacementTest, RowWithALongReaderStartsBeforeItsTurn) {
  std::vector<std::pair<double, double>> seconds = DrawStageSeconds(1, 600);
  seconds.back() = {0.5, 30};
  const TwoStageStudy study = MakeTwoStageStudy(seconds, false, MakeStudySites({1, 1.5}));
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(1.03 * study.ComputeWorkSeconds() + 6)) << study.ComputeWorkSeconds();
}

TEST(StudyPlacementTest, NeitherALongMemberNorShortReadersWaitForAllLargerOnes) {
  // The column "second" has the cores of the first stage. All rows but the last need a whole host.
  std::vector<std::pair<double, double>> cells;
  cells.reserve(2000);
  for (int index = 0; index < 2000; ++index) cells.emplace_back(1 + index % 3, 4);
  cells.back() = {60, 1};
  TwoStageStudy study = MakeTwoStageStudy(cells, false, MakeStudySites({1}));
  study.shape.sites[0].worker_count = 64;
  study.definition.stages[0].job.definition.column_names = {"first", "second", "group"};
  study.definition.stages[0].job.resources = {{"cores", "{second}"}};
  for (uint32_t index = 0; index < cells.size(); ++index) study.shape.members[{1, index}].seconds = 1;
  StudyModel model(study.definition, study.shape);
  // The whole hosts take 250 s, and the readers 31 s.
  EXPECT_TRUE(model.RunUntil(310));
  EXPECT_LT(model.peak_store_size(), 32 * kStudyGridSize);
}

TEST(StudyPlacementTest, SitesGetWholeGroupsByTheirSpeed) {
  const TwoStageStudy study = MakeTwoStageStudy(DrawStageSeconds(2, 1500), true, MakeStudySites({1, 4}));
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(1.05 * study.ComputeWorkSeconds() + 10)) << study.ComputeWorkSeconds();
  EXPECT_LT(model.fetched_size(), 150 * kStudyGridSize);
}

// The second stage has all its inputs early, so only the planner keeps its later groups back.
TEST(StudyPlacementTest, OpenGroupsOfAReaderShrinkTowardsTheEnd) {
  constexpr uint32_t kRowCount = 3000;
  const std::vector<std::pair<double, double>> seconds(kRowCount, {0.01, 2});
  TwoStageStudy study = MakeTwoStageStudy(seconds, false, MakeStudySites({1}));
  std::vector<StageDefinition>& stages = study.definition.stages;
  stages[0].job.resources = {{"priority", "1"}};
  stages[1].fields = stages[0].fields;
  stages.push_back(MakeTwoStageStudy(seconds, true, {}).definition.stages[1]);
  stages[2].name = "total";
  stages[2].references = {{.field = FieldId{1, 0}, .is_argument = true}};
  IndexStudy(study.definition);
  for (auto& [id, member] : study.shape.members) member.field_size = kStudyGridSize;
  for (uint32_t index = 0; index < kRowCount / kStudyGroupSize; ++index)
    study.shape.members[{2, index}] = {0.5};
  study.shape.store_size = 2 * kRowCount * kStudyGridSize;
  StudyModel model(study.definition, study.shape);
  ASSERT_FALSE(model.RunUntil(0.9 * study.ComputeWorkSeconds()));
  EXPECT_EQ(model.planner().members().GetMember({1, kRowCount - 1}).unit_id, kNoUnit);
  EXPECT_TRUE(model.RunUntil(1.05 * study.ComputeWorkSeconds() + 6)) << study.ComputeWorkSeconds();
}

// The spin-ups end in turn. The first and the last have one row of each group, and the second has the rest.
TEST(StudyPlacementTest, GroupsEndInTurnAfterALateJoinedMember) {
  constexpr uint32_t kRowCount = 1200;
  TwoStageStudy study = MakeTwoStageStudy({kRowCount, {1, 0}}, true, MakeStudySites({1}));
  MemberTable basins({"basin"}), rows({"basin", "unused", "group"});
  for (const char* basin : {"0", "1", "2"}) basins.AppendRow(std::array<std::string_view, 1>{basin});
  study.shape.members = {{{0, 0}, {1}}, {{0, 1}, {2}}, {{0, 2}, {3}}};
  study.shape.sites[0].worker_count = 64;
  for (uint32_t index = 0; index < kRowCount; ++index) {
    const std::string group = fmt::to_string(index / kStudyGroupSize);
    rows.AppendRow(std::array<std::string_view, 3>{index % kStudyGroupSize == 0   ? "0"
                                                   : index % kStudyGroupSize == 1 ? "2"
                                                                                  : "1",
                                                   "", group});
    study.shape.members[{1, index}] = {1, 0, kStudyGridSize};
    study.shape.members[{2, index / kStudyGroupSize}] = {0.5};
  }
  std::vector<StageDefinition>& stages = study.definition.stages;
  stages.insert(stages.begin(), {.name = "spinup", .rows = basins, .fields = {{.name = "state"}}});
  stages[0].job.members = basins;
  stages[1].job.members = stages[1].rows = stages[2].rows = rows;
  stages[1].references = {{.field = FieldId{0, 0}, .is_argument = true}};
  stages[1].join_columns = {{0, "basin"}};
  stages[2].references = {{.field = FieldId{1, 0}, .is_argument = true}};
  IndexStudy(study.definition);
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(1.1 * study.ComputeWorkSeconds() + 6));
  EXPECT_LT(model.peak_store_size(), kRowCount / 2 * kStudyGridSize);
}

// The column "second" has the GPUs of the first stage. Only the second site has any.
TEST(StudyPlacementTest, GroupWithAGpuMemberRunsAtTheSiteWithGpus) {
  std::vector<std::pair<double, double>> cells(3000, {1, 0});
  for (size_t index = 5; index < cells.size(); index += 5 * kStudyGroupSize) cells[index].second = 1;
  TwoStageStudy study = MakeTwoStageStudy(cells, true, MakeStudySites({1, 1, 1}));
  study.shape.sites[1].host_size.gpu_count = 1;
  study.definition.stages[0].job.definition.column_names = {"first", "second", "group"};
  study.definition.stages[0].job.resources = {{"gpus", "{second}"}};
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(1.05 * study.ComputeWorkSeconds() + 6)) << study.ComputeWorkSeconds();
  size_t split_count = 0;
  for (uint32_t index = 5; index < cells.size(); index += 5 * kStudyGroupSize)
    split_count += model.planner().members().GetMember({0, index - 1}).site != 1;
  EXPECT_LT(split_count, 15);  // Of 60.
}

// One member of each group has a low priority, so all groups stay open until the end.
TEST(StudyPlacementTest, IncompleteGroupsAreReducedBeforeTheirLastMembersEnd) {
  constexpr uint32_t kRowCount = 2000;
  std::vector<std::pair<double, double>> cells(kRowCount, {1, 1});
  for (size_t index = 0; index < cells.size(); index += kStudyGroupSize) cells[index].second = 0;
  TwoStageStudy study = MakeTwoStageStudy(cells, false, MakeStudySites({1}));
  study.definition.stages.pop_back();
  study.definition.stages[0].job.definition.column_names = {"first", "second", "group"};
  study.definition.stages[0].job.resources = {{"priority", "{second}"}};
  study.definition.summaries = {{.name = "hazard", .maximum_by_column = 2}};
  study.shape.partial_size = 3 * kStudyGridSize;
  study.shape.store_size = 4 * kRowCount * kStudyGridSize;
  StudyModel model(study.definition, study.shape);
  while (model.planner().members().CountMembers(0, MemberState::kCommitted) < kRowCount * 9 / 10)
    ASSERT_FALSE(model.RunUntil(model.job().GetTime() + 0.1));
  EXPECT_LT(model.planner().data().GetUsedSize(0), kRowCount / 2 * kStudyGridSize);
  EXPECT_TRUE(model.RunUntil(1.1 * kRowCount / 16 + 6));
}

// One site has all grids, and its last readers take far longer than the earlier ones. The idle site would
// copy them all.
TEST(StudyPlacementTest, CopiesOfLateReadersLeaveMostOfTheLinkFree) {
  std::vector<std::pair<double, double>> seconds(128, {1, 1});
  TwoStageStudy study = MakeTwoStageStudy(seconds, false, MakeStudySites({1, 1}));
  for (SiteShape& site : study.shape.sites) site.worker_count = 64;
  study.shape.sites[1].host_size.gpu_count = 4;
  study.definition.stages[0].job.resources = {{"gpus", "1"}};
  for (auto& [id, member] : study.shape.members) {
    member.field_size = 4 * kStudyGridSize;
    if (id.stage_index == 1 && id.index >= 64) member.seconds = 20;
  }
  StudyModel model(study.definition, study.shape);
  ASSERT_TRUE(model.RunUntil(40));
  EXPECT_LT(model.fetched_size(), 20 * 4 * kStudyGridSize);
}

TEST(StudyPlacementTest, ForecastIsFittedAgainOnlyAfterADrift) {
  const TwoStageStudy study = MakeTwoStageStudy({10, {1, 1}}, false, {});
  const StudyGraph graph(study.definition);
  const MemberTracker members(graph, [](MemberId) { return false; });
  MemberForecaster forecaster(graph, members, [](MemberId) { return 1.0; });
  const auto count_fits = [&](uint64_t sample_count, double seconds) {
    size_t fit_count = 0;
    for (uint64_t index = 0; index < sample_count; ++index) {
      forecaster.AddSample({0, 0}, 0, seconds);
      fit_count += forecaster.UpdateModels().size();
    }
    return fit_count;
  };
  count_fits(2000, 1);
  EXPECT_EQ(count_fits(30'000, 1), 0);
  EXPECT_GT(count_fits(500'000, 4), 0);
  EXPECT_NEAR(forecaster.PredictSeconds({0, 0}), 3.8, 0.3);
}

TEST(StudyPlacementTest, EachStepAfterAFitPredictsAPartOfTheOpenUnits) {
  constexpr uint32_t kRowCount = 20'000;
  TwoStageStudy study = MakeTwoStageStudy({kRowCount, {1, 1}}, false, {});
  study.definition.stages[0].fields[0].store = StageField::Store::kMaster;
  const StudyGraph graph(study.definition);
  StudyPlanner planner(graph);
  planner.FinishReplay(0);
  planner.SetSites({{PlannerSite::Contact::kReachable, 16}}, {});
  planner.PlanUnits({});
  planner.TakePlacements();
  for (uint64_t unit_id = 0; unit_id < 20; ++unit_id)
    planner.HandleResult(unit_id, {.fields = {{}}, .seconds = 1});
  RangeSet predicted_units;
  for (int step = 0; step < 10; ++step) {
    planner.PlanUnits({});
    const PlacementUpdate update = planner.TakePlacements();
    RangeSet units;
    for (const auto& [duration_class, class_units] : update.forecast.durations) units.Insert(class_units);
    EXPECT_LT(units.size(), kRowCount / 4);
    predicted_units.Insert(units);
  }
  EXPECT_EQ(predicted_units, RangeSet(20, kRowCount));
}

TEST(StudyPlacementTest, ShortMembersFillTheEndOfEachAllocation) {
  TwoStageStudy study = MakeTwoStageStudy(DrawStageSeconds(3, 600), false, MakeStudySites({1}));
  study.shape.sites[0].allocation_seconds = 40;
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(1.1 * study.ComputeWorkSeconds() + 6)) << study.ComputeWorkSeconds();
  EXPECT_LT(model.job().ComputeWorkRatio(), 1.03);
}

// The other sites must not fill their stores with groups whose readers then have no room.
TEST(StudyPlacementTest, SmallStoresSufficeAfterASiteIsDestroyed) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TwoStageStudy study =
        MakeTwoStageStudy(DrawStageSeconds(seed, 800), true, MakeStudySites({1, 1.5, 1.25}));
    study.definition.stages[1].fields = study.definition.stages[0].fields;
    for (auto& [id, member] : study.shape.members) member.field_size = kStudyGridSize;
    study.shape.store_size = 60 * kStudyGridSize;
    study.shape.sites[1].cut_start = 15;
    study.shape.sites[1].cut_end = 27;
    study.shape.sites[2].cut_start = 20;
    for (uint32_t index = 0; index < 4; ++index) study.shape.sites[2].host_losses.push_back({index, 20});
    StudyModel model(study.definition, study.shape);
    EXPECT_TRUE(model.RunUntil(3 * study.ComputeWorkSeconds())) << seed;
    EXPECT_LE(model.peak_store_size(), study.shape.store_size) << seed;
  }
}

TEST(StudyPlacementTest, ReaderLeavesAFullSiteOrTheStudyStops) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TwoStageStudy study = MakeTwoStageStudy(DrawStageSeconds(seed, 100), false, MakeStudySites({1, 1, 1}));
    study.definition.stages[1].fields = {{.name = "kept", .store = StageField::Store::kSite}};
    for (auto& [id, member] : study.shape.members) member.field_size = kStudyGridSize / (1 + id.stage_index);
    for (SiteShape& site : study.shape.sites)
      site = {.worker_count = 2, .bytes_per_second = site.bytes_per_second, .delay = site.delay};
    study.shape.store_size = 6 * kStudyGridSize + seed * kStudyGridSize / 4;
    StudyModel model(study.definition, study.shape);
    EXPECT_FALSE(model.RunUntil(300));
    EXPECT_THAT(model.planner().GetStopReason(), testing::HasSubstr("larger store_size")) << seed;
  }
}

// A site can always send its partials, but only a fold releases the fields, and it must first write a
// partial.
TEST(StudyPlacementTest, StoreOfFourPartialsAlwaysHasRoomForAFold) {
  // In these, a site with an outdated limit starts the queues of two stages.
  std::vector<uint64_t> seeds{110, 200, 300, 320, 440, 530, 550, 650};
  for (uint64_t seed = 0; seed < 60; ++seed) seeds.push_back(seed);
  for (const uint64_t seed : seeds) {
    std::vector<std::pair<double, double>> seconds = DrawStageSeconds(seed, 150);
    for (auto& [first, second] : seconds) first *= seed % 2 == 0 ? 0.01 : 1;
    TwoStageStudy study =
        MakeTwoStageStudy(seconds, false, {{.worker_count = static_cast<uint32_t>(1 + seed % 7)}});
    // The second stage may store a grid too, which the summary then reads.
    const uint32_t stage_index = seed % 5 == 0 ? 1 : 0;
    study.definition.stages[stage_index].fields = study.definition.stages[0].fields;
    for (auto& [id, member] : study.shape.members) member.field_size = kStudyGridSize;
    study.definition.summaries = {{.name = "hazard", .field = {stage_index, 0}}};
    study.shape.partial_size = (6 + seed % 11) * kStudyGridSize;
    study.shape.store_size = 4 * study.shape.partial_size;
    study.shape.planner_delay = (seed % 3) * 200ms;
    StudyModel model(study.definition, study.shape);
    EXPECT_TRUE(model.RunUntil(3000)) << seed;
    EXPECT_LE(model.peak_field_size() + study.shape.partial_size, study.shape.store_size) << seed;
  }
}

// One row of each group has a high priority, and those rows alone would fill the stores.
TEST(StudyPlacementTest, UrgentRowsDoNotFillTheStoresWithIncompleteGroups) {
  std::vector<std::pair<double, double>> cells = DrawStageSeconds(5, 2000);
  for (size_t index = 0; index < cells.size(); ++index)
    cells[index].second = index % kStudyGroupSize == 3 ? 1 : 0;
  TwoStageStudy study = MakeTwoStageStudy(cells, true, MakeStudySites({1}));
  study.definition.stages[0].job.definition.column_names = {"first", "second", "group"};
  study.definition.stages[0].job.resources = {{"priority", "{second}"}};
  study.shape.store_size = 150 * kStudyGridSize;
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(1.15 * study.ComputeWorkSeconds() + 6)) << study.ComputeWorkSeconds();
  EXPECT_EQ(model.planner().unit_count(), study.shape.members.size());
}

// The first stage has the higher priority and small fields, and the second has large ones.
TEST(StudyPlacementTest, ChainsThatDoNotFitInAdvanceStartAsTheWorkersNeedThem) {
  TwoStageStudy study = MakeTwoStageStudy({1000, {0.5, 2}}, false, MakeStudySites({1}));
  study.definition.stages[0].job.resources = {{"priority", "1"}};
  study.definition.stages[1].fields = study.definition.stages[0].fields;
  for (auto& [id, member] : study.shape.members)
    member.field_size = id.stage_index == 0 ? kStudyGridSize / 16 : kStudyGridSize;
  study.shape.store_size = 64 * kStudyGridSize;
  StudyModel model(study.definition, study.shape);
  ASSERT_FALSE(model.RunUntil(2 * study.ComputeWorkSeconds() / 3));
  EXPECT_LT(model.planner().members().CountMembers(1, MemberState::kReady), 80);
  EXPECT_TRUE(model.RunUntil(1.05 * study.ComputeWorkSeconds() + 6)) << study.ComputeWorkSeconds();
}

// The first stage fills the store before a slow planner learns that its last rows are large.
TEST(StudyPlacementTest, LateRowsGiveWayWhenTheirFieldsHaveFilledTheStore) {
  TwoStageStudy study = MakeTwoStageStudy({260, {0.2, 0.05}}, false, {{.worker_count = 8}});
  study.definition.stages[0].job.resources = {{"priority", "1"}};
  study.definition.stages[1].fields = study.definition.stages[0].fields;
  for (auto& [id, member] : study.shape.members) member.field_size = id.index < 200 ? 1000 : kStudyGridSize;
  study.shape.store_size = 18 * kStudyGridSize;
  study.shape.planner_delay = 1s;
  StudyModel model(study.definition, study.shape);
  EXPECT_TRUE(model.RunUntil(600)) << model.planner().GetStopReason();
  EXPECT_GT(model.planner().unit_count(), study.shape.members.size());
}

TEST(StudyPlacementTest, StopsWhenKeptDataHasFilledTheStores) {
  TwoStageStudy study = MakeTwoStageStudy(DrawStageSeconds(4, 400), false, MakeStudySites({1, 1.5}));
  study.definition.stages[0].fields[0].store = StageField::Store::kSite;
  study.shape.store_size = 100 * kStudyGridSize;
  StudyModel model(study.definition, study.shape);
  EXPECT_FALSE(model.RunUntil(120));
  EXPECT_THAT(model.planner().GetStopReason(), testing::HasSubstr("larger store_size"));
  EXPECT_EQ(model.peak_store_size(), study.shape.store_size);
}

}  // namespace
}  // namespace metacomm::scheduling
