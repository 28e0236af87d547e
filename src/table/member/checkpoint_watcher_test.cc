#include "table/member/checkpoint_watcher.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

FileVersions MakeFiles(const std::map<std::string, Duration>& times) {
  FileVersions files;
  for (const auto& [path, time] : times) files[path].modification_time = time;
  return files;
}

TEST(CheckpointWatcherTest, OlderFilesOfAGrowingSeriesDoNotSpreadTheTimes) {
  const FileVersions saved = MakeFiles({{"restart/50", 10s}, {"output", 10s}});
  EXPECT_EQ(MeasureTimeSpread(MakeFiles({{"restart/50", 10s}, {"restart/100", 21s}, {"output", 20s}}), saved),
            1s);
  // The restart file that belongs to this output has yet to come.
  EXPECT_EQ(MeasureTimeSpread(MakeFiles({{"restart/50", 10s}, {"output", 20s}}), saved), 10s);
}

TEST(CheckpointWatcherTest, NumberedFilesThatAreReplacedAreNoSeries) {
  const FileVersions saved = MakeFiles({{"rank.0", 10s}, {"rank.1", 10s}});
  EXPECT_EQ(MeasureTimeSpread(MakeFiles({{"rank.0", 20s}, {"rank.1", 10s}, {"log.20", 20s}}), saved), 10s);
}

}  // namespace
}  // namespace metacomm
