#include "ensemble/observer/input_file_monitor.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

LoggedObservation MakeRecord(uint64_t digest, std::string site = "x86", Kind kind = Kind::kData) {
  return {.site = std::move(site), .revision = 1, .unit_count = 10, .files = {{kind, "rain", digest}}};
}

InputFileMonitor::Comparison AddRecord(InputFileMonitor& monitor, LoggedObservation record) {
  return monitor.AddRecord(record, {});
}

TEST(InputFileMonitorTest, ComparesEachPathWithinOneSiteAndRevision) {
  InputFileMonitor monitor({});
  EXPECT_THAT(AddRecord(monitor, MakeRecord(1)).differences, IsEmpty());
  EXPECT_THAT(AddRecord(monitor, MakeRecord(2, "arm")).differences, IsEmpty());
  EXPECT_TRUE(monitor.HaveDifferentFiles("x86", "arm", true));
  const InputFileMonitor::Comparison comparison = AddRecord(monitor, MakeRecord(2));
  EXPECT_THAT(comparison.differences, ElementsAre(StartsWith("file rain (")));
  EXPECT_FALSE(comparison.is_accepted);
  LoggedObservation revised = MakeRecord(2);
  revised.revision = 2;
  EXPECT_THAT(AddRecord(monitor, revised).differences, IsEmpty());
}

TEST(InputFileMonitorTest, ComparesAnEditedFileBetweenSitesThatShareItsDirectory) {
  for (const bool is_shared : {false, true}) {
    InputFileMonitor monitor({});
    const auto add_file = [&](const std::string& site, const ObservedFile& file) {
      return AddRecord(monitor, {.site = site, .host = site + "1", .revision = 1, .files = {file}})
          .differences;
    };
    add_file("x86", {Kind::kData, "/data/terrain", 1, 100});
    add_file("arm", {Kind::kData, "/data/terrain", 1, is_shared ? 100U : 101U});
    for (const std::string directory : {"/data", "/local"}) {
      add_file("x86", {Kind::kData, directory + "/rain", 2, 200});
      EXPECT_EQ(add_file("arm", {Kind::kData, directory + "/rain", 3, 300, 1s}).size(),
                is_shared && directory == "/data" ? 1U : 0U);
    }
  }
}

TEST(InputFileMonitorTest, FindsTwoVersionsInOneBatch) {
  InputFileMonitor monitor({});
  LoggedObservation record = MakeRecord(1);
  record.files.push_back({Kind::kData, "rain", 2});
  EXPECT_EQ(monitor.AddRecord(record, {}).differences.size(), 1U);
}

TEST(InputFileMonitorTest, ChecksANewCommonFileAfterAnyNumberOfOtherNewFiles) {
  InputFileMonitor monitor({});
  const auto causes_check = [&](const std::string& path, Duration time) {
    return AddRecord(monitor,
                     {.site = "x86", .revision = 1, .time = time, .files = {{Kind::kData, path, 1, 1, time}}})
        .path_change.has_value();
  };
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(causes_check(std::to_string(index), index * 1s), index >= 1 && index <= 3);
  for (const bool is_second_batch : {false, true, false})
    EXPECT_EQ(causes_check("levee", 20s), is_second_batch);
}

TEST(InputFileMonitorTest, ListingThatKeepsChangingHidesNoChangeOfAnother) {
  InputFileMonitor monitor({});
  const auto causes_check = [&](const std::string& path, uint32_t version) {
    return AddRecord(
               monitor,
               {.site = "x86", .revision = 1, .files = {{Kind::kListing, path, version, 0, version * 1s}}})
        .path_change.has_value();
  };
  EXPECT_FALSE(causes_check("marker", 0));
  for (uint32_t version = 0; version < 10; ++version)
    EXPECT_EQ(causes_check("log", version), version >= 1 && version <= 3);
  EXPECT_TRUE(causes_check("marker", 20));
}

TEST(InputFileMonitorTest, ComparesARecentFileAfterAnyNumberOfOthers) {
  InputFileMonitor monitor({});
  LoggedObservation record{.site = "x86", .revision = 1};
  for (size_t index = 0; index <= kMaxComparedPathCount; ++index)
    record.files.push_back({Kind::kData, std::to_string(index), 1});
  monitor.ApplyRecord(record);
  AddRecord(monitor, MakeRecord(1));
  EXPECT_THAT(AddRecord(monitor, MakeRecord(2)).differences, ElementsAre(StartsWith("file rain (")));
}

TEST(InputFileMonitorTest, LogsAFileOnce) {
  InputFileMonitor monitor({});
  for (const size_t expected_count : {1, 0}) {
    LoggedObservation record = MakeRecord(1);
    monitor.AddRecord(record, {});
    EXPECT_EQ(record.files.size(), expected_count);
  }
}

TEST(InputFileMonitorTest, OutputsListingsAndForgottenSitesMayChange) {
  InputFileMonitor monitor({});
  for (const uint64_t digest : {1, 2}) {
    const auto comparison = AddRecord(monitor, MakeRecord(digest, "arm", Kind::kListing));
    EXPECT_THAT(comparison.differences, IsEmpty());
    EXPECT_EQ(comparison.has_changed_listing, digest == 2);
  }
  AddRecord(monitor, MakeRecord(1));
  AddRecord(monitor, {.site = "x86", .revision = 1, .forgets_site = true});
  EXPECT_THAT(AddRecord(monitor, MakeRecord(2)).differences, IsEmpty());
  AddRecord(monitor, MakeRecord(0, "", Kind::kOutput));
  EXPECT_THAT(AddRecord(monitor, MakeRecord(3)).differences, IsEmpty());
}

TEST(InputFileMonitorTest, AcceptanceCoversNoEditAfterTheCommandOrAFilesFirstUse) {
  InputFileMonitor monitor({.acceptance_id = 7});
  monitor.ApplyRecord(MakeRecord(1));
  EXPECT_TRUE(AddRecord(monitor, MakeRecord(2)).is_accepted);
  LoggedObservation late_edit = MakeRecord(2);
  late_edit.files[0].change_time = 8us;
  EXPECT_FALSE(AddRecord(monitor, late_edit).is_accepted);
  LoggedObservation unchanged = MakeRecord(1);
  unchanged.acceptance_id = 7;
  AddRecord(monitor, unchanged);
  EXPECT_FALSE(AddRecord(monitor, MakeRecord(2)).is_accepted);
}

TEST(InputFileMonitorTest, RevisionForAnotherChangeCoversNoEditAfterTheCommand) {
  for (const Duration change_time : {6us, 8us}) {
    InputFileMonitor monitor({.acceptance_id = 7});
    monitor.ApplyRecord(MakeRecord(1));
    LoggedObservation edited = MakeRecord(2);
    edited.revision = 2;
    edited.files[0].change_time = change_time;
    EXPECT_EQ(monitor.AddRecord(edited, {}).is_accepted, change_time == 6us);
  }
}

TEST(InputFileMonitorTest, PoolMayRewriteDataOnlyBetweenRounds) {
  InputFileMonitor monitor({.allows_changes_between_rounds = true});
  const auto count_differences = [&](uint64_t unit_id, uint64_t digest) {
    LoggedObservation record = MakeRecord(digest);
    record.first_unit = unit_id;
    record.unit_count = unit_id / 10 * 10 + 10;
    return monitor.AddRecord(record, {}).differences.size();
  };
  EXPECT_EQ(count_differences(0, 1), 0U);
  EXPECT_EQ(count_differences(10, 2), 0U);
  EXPECT_EQ(count_differences(20, 2), 0U);
  EXPECT_EQ(count_differences(21, 3), 1U);
}

std::string FindChangedPath(InputFileMonitor& monitor, const ObservedFile& file, Duration time,
                            uint64_t unit_id = 0) {
  const auto change = AddRecord(monitor, {.site = "x86",
                                          .revision = 1,
                                          .first_unit = unit_id,
                                          .unit_count = unit_id + 10,
                                          .time = time,
                                          .files = {file}})
                          .path_change;
  return change ? change->description.substr(change->description.rfind(' ') + 1) : "";
}

TEST(InputFileMonitorTest, NamesAFewInputsThatAreNewerThanEarlierUnits) {
  InputFileMonitor monitor({.start_time = 10s});
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "first", 1, 1, 15s}, 20s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "first", 1, 2, 19s}, 20s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "rain/1", 1, 1, 9s}, 21s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kModule, "libz.so", 1}, 21s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kProgram, "tool", 1, 1, 11s}, 22s), "tool");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "rain/2", 1, 1, 21s}, 23s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "rain/3", 1, 1, 23s}, 24s), "rain/3");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "rain/4", 1, 1, 25s}, 26s), "rain/4");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "rain/5", 1, 1, 27s}, 28s), "");
}

TEST(InputFileMonitorTest, LogsANewFileOnlyFromAUnitThatHasBegunAfterItsCheck) {
  InputFileMonitor monitor({.start_time = 10s});
  monitor.ApplyRecord(MakeRecord(1));
  const auto add_record = [&](const InputFileMonitor::BatchContext& context) {
    LoggedObservation record = MakeRecord(1);
    record.time = 12s;
    record.files.push_back({Kind::kData, ".python-version", 1, 1, 11s});
    return monitor.AddRecord(record, context);
  };
  const InputFileMonitor::Comparison first = add_record({.defers_changes = true});
  EXPECT_TRUE(first.path_change && !first.is_applied);
  const InputFileMonitor::Comparison held = add_record({.defers_changes = true, .precedes_check = true});
  EXPECT_TRUE(!held.path_change && !held.is_applied);
  EXPECT_TRUE(add_record({.defers_changes = true}).is_applied);
}

TEST(InputFileMonitorTest, NamesARemovedInputOnceAndKeepsItsDigest) {
  InputFileMonitor monitor({});
  monitor.ApplyRecord(MakeRecord(1));
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kRemoved, "input of a failed unit"}, 1s), "");
  for (const char* expected_path : {"rain", ""})
    EXPECT_EQ(FindChangedPath(monitor, {Kind::kRemoved, "rain"}, 1s), expected_path);
  EXPECT_EQ(AddRecord(monitor, MakeRecord(2)).differences.size(), 1U);
}

TEST(InputFileMonitorTest, NamesALibraryThatOnlyAResumeLoads) {
  InputFileMonitor monitor({.start_time = 10s});
  monitor.ApplyRecord(MakeRecord(1));
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kModule, "lazy.py", 1}, 11s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kModule, "libz.so", 1}, 11s), "libz.so");
}

// The record of a worker whose attempts, from `unit_id` on, have each read `files`.
LoggedObservation MakeCommonRecord(uint64_t unit_id, std::vector<ObservedFile> files,
                                   bool has_several_units = true) {
  std::set<uint64_t> keys;
  for (const ObservedFile& file : files) {
    if (file.is_input()) keys.insert(ComputePathKey(file.path));
  }
  files.push_back({Kind::kCommonInputs, std::string(AsText(Serialize(keys))), has_several_units ? 1U : 0U, 0,
                   unit_id == 0 ? 9s : 19s});
  return {.site = "x86", .revision = 1, .first_unit = unit_id, .unit_count = 10, .time = 10s, .files = files};
}

// The site's saved units have read "model", and no unit can be repeated.
class ReplacementTest : public testing::Test {
 protected:
  ReplacementTest() { monitor_.ApplyRecord(MakeCommonRecord(0, {kModel})); }

  std::vector<std::string> ListDifferences(std::vector<ObservedFile> files, bool is_new_context = false) {
    LoggedObservation record = MakeCommonRecord(5, std::move(files));
    return monitor_.AddRecord(record, {.can_repeat_unit = false, .is_new = is_new_context}).differences;
  }

  static inline const ObservedFile kModel{Kind::kProgram, "model", 1, 1, 5s};
  InputFileMonitor monitor_{{.start_time = 20s}};
};

TEST_F(ReplacementTest, NewFileInPlaceOfACommonOneDiffersEachTime) {
  for (const Kind kind : {Kind::kProgram, Kind::kModule, Kind::kData})
    EXPECT_THAT(ListDifferences({{kind, "other", 2, 2, 15s}}), ElementsAre("the new file other"));
}

TEST_F(ReplacementTest, AdditionalOrOldFilesDoNotDiffer) {
  EXPECT_THAT(ListDifferences({kModel, {Kind::kData, "rain/5", 2, 2, 15s}}), IsEmpty());
  EXPECT_THAT(ListDifferences({{Kind::kProgram, "second model", 2, 2, 5s}}, true), IsEmpty());
}

TEST_F(ReplacementTest, OldProgramThatAnotherEnvironmentSelectsDiffers) {
  AddRecord(monitor_, MakeCommonRecord(0, {kModel}));  // From a spool.
  EXPECT_THAT(ListDifferences({{Kind::kProgram, "other", 2, 2, 5s}}, true),
              ElementsAre("the new file other"));
}

TEST_F(ReplacementTest, RemovedCommonFileDiffers) {
  monitor_.RecordRemoval("x86", "model");
  EXPECT_THAT(ListDifferences({}), ElementsAre("the removed file model"));
  EXPECT_THAT(ListDifferences({{Kind::kRemoved, "model"}}), ElementsAre("the removed file model"));
}

TEST_F(ReplacementTest, ResumeThatSkipsACommonFileIsChecked) {
  const auto comparison = AddRecord(monitor_, MakeCommonRecord(5, {}));
  EXPECT_FALSE(comparison.path_change.value().is_replacement);
}

TEST_F(ReplacementTest, ProgramOfAnotherStageReplacesNone) {
  const auto add_stage_record = [&](const char* program, Duration change_time) {
    LoggedObservation record = MakeCommonRecord(5, {{Kind::kProgram, program, 2, 2, change_time}});
    record.files.back().stamp = 2;
    return monitor_.AddRecord(record, {.can_repeat_unit = false, .is_new = true}).differences;
  };
  EXPECT_THAT(add_stage_record("routing", 5s), IsEmpty());
  EXPECT_THAT(add_stage_record("other", 15s), ElementsAre("the new file other"));
}

TEST(InputFileMonitorTest, FileOfOneUnitIsNotCommon) {
  InputFileMonitor monitor({.start_time = 20s});
  monitor.ApplyRecord(MakeCommonRecord(0, {{Kind::kData, "rain/0", 1, 1, 5s}}, false));
  LoggedObservation record = MakeCommonRecord(1, {{Kind::kData, "rain/1", 1, 1, 15s}}, false);
  EXPECT_THAT(monitor.AddRecord(record, {.can_repeat_unit = false}).differences, IsEmpty());
}

TEST(InputFileMonitorTest, PoolMayCreateInputsBeforeEachRound) {
  InputFileMonitor monitor({.allows_changes_between_rounds = true, .start_time = 10s});
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "a", 1, 1, 11s}, 12s), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "b", 1, 1, 13s}, 14s, 10), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "c", 1, 1, 13s}, 15s, 11), "");
  EXPECT_EQ(FindChangedPath(monitor, {Kind::kData, "d", 1, 1, 15s}, 16s, 12), "d");
}

TEST(InputFileMonitorTest, KeepsComparingEarlyFilesAfterManyOthers) {
  InputFileMonitor monitor({});
  AddRecord(monitor, MakeRecord(1));
  LoggedObservation own_files = MakeRecord(1);
  for (size_t index = 0; index <= kMaxComparedPathCount; ++index)
    own_files.files.push_back({Kind::kData, "rain/" + std::to_string(index), 1});
  monitor.ApplyRecord(own_files);
  EXPECT_EQ(AddRecord(monitor, MakeRecord(2)).differences.size(), 1U);
  // It has no entry for one in the middle, which it would log again.
  own_files.files = {own_files.files[kMaxComparedPathCount / 2]};
  monitor.AddRecord(own_files, {});
  EXPECT_EQ(own_files.files.size(), 1U);
}

}  // namespace
}  // namespace metacomm
