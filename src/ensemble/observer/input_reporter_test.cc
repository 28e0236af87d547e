#include "ensemble/observer/input_reporter.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

class InputReporterTest : public testing::Test {
 protected:
  // Returns the paths in the batch of one successful attempt.
  std::vector<std::string> CloseBatch(std::vector<ObservedFile> files, uint64_t generation = 0) {
    reporter_.SetAttemptFiles(std::move(files));
    reporter_.AcceptAttempt();
    Bytes observation = reporter_.TakeObservation(generation);
    reporter_.SetBatchId(batch_count_++);
    std::vector<std::string> paths;
    if (observation.empty()) return paths;
    for (const ObservedFile& file : Deserialize<std::vector<ObservedFile>>(std::move(observation)))
      paths.push_back(file.path);
    return paths;
  }

  InputReporter reporter_;
  uint64_t batch_count_ = 0;
};

TEST_F(InputReporterTest, EveryBatchHasTheProcessFilesUntilOneIsSaved) {
  reporter_.AddProcessFiles({{Kind::kModule, "routing.py", 1}});
  EXPECT_THAT(CloseBatch({{Kind::kData, "rain_0", 1}}), ElementsAre("rain_0", "routing.py"));
  EXPECT_THAT(CloseBatch({{Kind::kData, "rain_1", 1}}), ElementsAre("rain_1", "routing.py"));
  reporter_.HandleSavedBatches(RangeSet::Of(1));
  EXPECT_THAT(CloseBatch({}), IsEmpty());
  EXPECT_THAT(CloseBatch({}, 1), ElementsAre("routing.py"));
}

TEST_F(InputReporterTest, EachRoundReportsManyDataFilesUntilABatchIsSaved) {
  std::vector<ObservedFile> files;
  files.reserve(20);
  for (int index = 0; index < 20; ++index) files.push_back({Kind::kData, std::to_string(index), 1});
  for (const uint64_t round : {6U, 12U}) {
    reporter_.SetRound(round);
    EXPECT_EQ(CloseBatch(files).size(), files.size());
    EXPECT_EQ(CloseBatch(files).size(), files.size());
    reporter_.HandleSavedBatches(RangeSet::Of(batch_count_ - 1));
    EXPECT_THAT(CloseBatch(files), IsEmpty());
  }
}

TEST_F(InputReporterTest, CommonInputsAreReportedForTheFirstTwoAttemptsAndWhenOneIsSkipped) {
  const auto format_list = [](const std::set<uint64_t>& keys) {
    return std::string(AsText(Serialize(keys)));
  };
  const ObservedFile terrain{Kind::kData, "terrain", 1};
  reporter_.TrackCommonInputs(1s);
  EXPECT_THAT(CloseBatch({terrain, {Kind::kData, "rain_0", 1}}),
              testing::Contains(format_list({ComputePathKey("terrain"), ComputePathKey("rain_0")})));
  EXPECT_THAT(CloseBatch({terrain}), ElementsAre("terrain", format_list({ComputePathKey("terrain")})));
  reporter_.HandleSavedBatches({0, 2});
  EXPECT_THAT(CloseBatch({terrain}), ElementsAre("terrain"));
  EXPECT_THAT(CloseBatch({}), ElementsAre(format_list({})));
}

TEST_F(InputReporterTest, FilesThatExceedABatchFollowInLaterOnes) {
  std::vector<ObservedFile> files(40'000);
  for (size_t index = 0; index < files.size(); ++index)
    files[index] = {Kind::kData, std::string(100, 'x') + std::to_string(index), 1};
  const size_t first_count = CloseBatch(files).size();
  EXPECT_LT(first_count, files.size());
  EXPECT_EQ(CloseBatch({}).size(), files.size() - first_count);
  reporter_.AddProcessFiles(files);
  const size_t process_count = CloseBatch({}).size();
  reporter_.HandleSavedBatches(RangeSet::Of(2));
  EXPECT_EQ(CloseBatch({}).size(), files.size() - process_count);
}

TEST_F(InputReporterTest, LaterBatchesRepeatTheLatestVersionOfAnUnsavedFile) {
  reporter_.RepeatUnsavedFiles();
  EXPECT_THAT(CloseBatch({{Kind::kData, "gauge", 1}}), ElementsAre("gauge"));
  EXPECT_THAT(CloseBatch({{Kind::kData, "rain", 1}}), ElementsAre("gauge", "rain"));
  EXPECT_THAT(CloseBatch({{Kind::kData, "gauge", 2}}), ElementsAre("gauge", "rain"));
  reporter_.HandleSavedBatches(RangeSet::Of(1));
  EXPECT_THAT(CloseBatch({}), ElementsAre("gauge"));
  reporter_.HandleSavedBatches(RangeSet::Of(3));
  EXPECT_THAT(CloseBatch({}), IsEmpty());
}

TEST_F(InputReporterTest, ManyUnsavedFilesAreRepeatedInParts) {
  reporter_.RepeatUnsavedFiles();
  std::vector<ObservedFile> files(100);
  for (size_t index = 0; index < files.size(); ++index)
    files[index] = {Kind::kData, std::to_string(index), 1};
  EXPECT_EQ(CloseBatch(files).size(), files.size());
  const size_t first_count = CloseBatch({}).size();
  EXPECT_LT(first_count, files.size());
  reporter_.HandleSavedBatches(RangeSet::Of(1));
  EXPECT_EQ(CloseBatch({}).size(), files.size() - first_count);
}

TEST_F(InputReporterTest, FilesOfAFailedAttemptAreNotReported) {
  reporter_.SetAttemptFiles({{Kind::kData, "malformed", 1}});
  EXPECT_THAT(CloseBatch({}), IsEmpty());
}

TEST_F(InputReporterTest, OfManyFilesOnlyThoseThatChangeAreReportedAgain) {
  std::vector<ObservedFile> files(100);
  for (size_t index = 0; index < files.size(); ++index)
    files[index] = {Kind::kData, std::to_string(index), 1};
  EXPECT_EQ(CloseBatch(files).size(), 100U);
  EXPECT_EQ(CloseBatch(files).size(), 100U);
  reporter_.HandleSavedBatches(RangeSet::Of(0));
  files[7].digest = 2;
  EXPECT_THAT(CloseBatch(files), ElementsAre("7"));
  EXPECT_THAT(CloseBatch({files[0]}), ElementsAre("0"));
}

}  // namespace
}  // namespace metacomm
