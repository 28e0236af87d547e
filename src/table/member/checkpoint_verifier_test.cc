#include "table/member/checkpoint_verifier.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

using OrderKind = CheckpointWriteOrder::Kind;
// A version's size stands for its contents.
using Contents = std::vector<std::pair<std::string, uint64_t>>;

// Continues `restored`, and polls after each of `writes`.
CheckpointVerifier ContinueAttempt(const CheckpointMetadata& metadata, const Contents& restored,
                                   const Contents& writes) {
  FileVersions files;
  for (const auto& [path, size] : restored) files[path] = {.size = size, .modification_time = -1s};
  CheckpointHistory history(files, 0s);
  CheckpointVerifier verifier(metadata, files,
                              [](const std::string&, const FileVersion& version) { return version.size; });
  Duration time{};
  for (const auto& [path, size] : writes) {
    files[path] = {.size = size, .modification_time = time += 1s};
    history.RecordFiles(files);
    verifier.CheckFiles(files, history);
  }
  return verifier;
}

CheckpointVerifier ContinueAmbiguousPair(const Contents& writes, bool is_growing = false) {
  return ContinueAttempt({.successor = {{"flow", "day_3", 4, is_growing}}}, {{"day_3", 3}, {"flow", 20}},
                         writes);
}

bool RefutesFirstVersion(const Contents& writes) {
  return ContinueAttempt({.first_version_paths = {"day"}}, {{"day", 1}}, writes).is_refuted();
}

TEST(CheckpointVerifierTest, OlderFileConfirmsTheCheckpoint) {
  EXPECT_FALSE(ContinueAmbiguousPair({}).IsVerified());
  const CheckpointVerifier verifier = ContinueAmbiguousPair({{"flow", 30}, {"day_4", 4}});
  EXPECT_TRUE(verifier.IsVerified());
  EXPECT_EQ(verifier.order().kind, OrderKind::kEndsWithNewerFile);
}

TEST(CheckpointVerifierTest, SkippedWriteRefutesTheCheckpoint) {
  for (const std::string path : {"day_3", "day_4"}) {
    const CheckpointVerifier verifier = ContinueAmbiguousPair({{path, 4}}, true);
    EXPECT_TRUE(verifier.is_refuted());
    EXPECT_EQ(verifier.order().kind, OrderKind::kBeginsWithNewerFile);
  }
}

TEST(CheckpointVerifierTest, OtherContentsRefuteOnlyAPairOfRestartFiles) {
  EXPECT_TRUE(ContinueAmbiguousPair({{"day_3", 99}}, true).IsVerified());
  const CheckpointVerifier verifier = ContinueAmbiguousPair({{"day_3", 99}});
  EXPECT_TRUE(verifier.is_refuted());
  EXPECT_EQ(verifier.order().kind, OrderKind::kUndecidable);
}

TEST(CheckpointVerifierTest, EqualContentsProveNothing) {
  EXPECT_EQ(ContinueAmbiguousPair({{"day_3", 3}, {"flow", 30}}).order().kind, OrderKind::kUndecidable);
  EXPECT_EQ(ContinueAmbiguousPair({{"flow", 20}, {"day_3", 4}}).order().kind, OrderKind::kUndecidable);
}

TEST(CheckpointVerifierTest, FileThatFollowsTheSecondVersionRefutesTheFirst) {
  EXPECT_TRUE(RefutesFirstVersion({{"day", 2}, {"volume", 20}}));
  EXPECT_FALSE(RefutesFirstVersion({{"next_stage", 1}, {"day", 2}}));
  EXPECT_FALSE(RefutesFirstVersion({{"day", 2}, {"day", 3}, {"output", 1}}));
}

}  // namespace
}  // namespace metacomm
