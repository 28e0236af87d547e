#include "ensemble/master/input_file_guard.h"

#include <fstream>

#include "base/system/event_loop.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

// Unit I belongs to stage I, and has read one file. A revision has discarded unit 2, and the master has
// crashed after it had logged the files of GetParam() other stages again.
class InterruptedRevisionTest : public LogClusterTest, public testing::WithParamInterface<uint32_t> {
 protected:
  InterruptedRevisionTest() {
    context_.job.sites = {{.name = "home"}};
    context_.data_directory = "log";
    ensemble_.stages.resize(3);
    ensemble_.select_stage_units = [](const RangeSet& units, const std::set<uint32_t>& indices, uint64_t) {
      return units.Intersect(RangeSet::Of(*indices.begin()));
    };
    std::filesystem::create_directories(directory_);
    StartMaster();
    for (uint32_t index = 0; index < 3; ++index) std::ofstream(GetPath(index)) << "old";
    for (uint32_t index = 0; index < 3; ++index) AppendFileRecord(index);
    SaveUnits(0, 3);
    GetLog().AppendGeneration({.revision = 2, .discarded_units = RangeSet::Of(2)});
    for (uint32_t index = 0; index < GetParam(); ++index) AppendFileRecord(index);
  }
  ~InterruptedRevisionTest() override { std::filesystem::remove_all(directory_); }

  std::string GetPath(uint32_t stage_index) const { return directory_ / std::to_string(stage_index); }
  void AppendFileRecord(uint32_t stage_index) {
    const ObservedFile file{ObservedFile::Kind::kData, GetPath(stage_index),
                            HostFiles("", 0).ComputeDigest(ReadFileState(GetPath(stage_index), true))};
    GetLog().AppendObservation(
        Serialize(LoggedObservation{.site = "home",
                                    .is_origin_site = true,
                                    .revision = GetLog().state().generations.GetRevision(),
                                    .files = {file, file.MakeStageUse(stage_index)}}));
  }
  // Returns the stages whose files the next master finds changed.
  std::set<uint32_t> RestartAndCompareFiles() {
    cluster_.RunUntilIdle();
    cluster_.StopProcess(kMaster);
    StartMaster();
    EventLoop loop;
    const MasterHost host{GetDisk(), loop, [] { return Duration(); }};
    InputFileGuard guard(context_, ensemble_, GetLog(), host);
    guard.ListChangedFiles(std::filesystem::file_time_type::max());
    return guard.stage_files().changed_stages();
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("metacomm-revision-" + std::to_string(getpid()));
  ProcessContext context_;
  EnsembleDefinition ensemble_;
};

TEST_P(InterruptedRevisionTest, LaterMastersCompareTheFilesOfTheKeptStages) {
  for (uint32_t index = 0; index < 3; ++index) std::ofstream(GetPath(index)) << "edited";
  EXPECT_THAT(RestartAndCompareFiles(), testing::ElementsAre(0, 1));
  EXPECT_THAT(RestartAndCompareFiles(), testing::ElementsAre(0, 1));
}

INSTANTIATE_TEST_SUITE_P(LoggedStageCounts, InterruptedRevisionTest, testing::Values(0, 1, 2));

}  // namespace
}  // namespace metacomm
