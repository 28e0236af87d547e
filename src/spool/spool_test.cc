#include "spool/spool.h"

#include "testing/test_cluster.h"

namespace metacomm {
namespace {

constexpr uint64_t kRunId = 3;
constexpr uint64_t kSegmentSize = 1000;
constexpr const char* kFirstSegment = "spool/0000000000000000.spool";

class SpoolTest : public testing::Test {
 protected:
  SpoolTest() { Reopen(); }

  void Reopen() { spool_.emplace(disk_, "spool", kRunId, kSegmentSize); }
  std::vector<std::string> ReadRecoveredEntries() {
    Reopen();
    std::vector<std::string> entries;
    entries.reserve(spool_->recovered_count());
    for (uint64_t id = 0; id < spool_->recovered_count(); ++id)
      entries.emplace_back(AsText(spool_->Read(id)));
    return entries;
  }

  SimulatedFileSystem disk_;
  std::optional<Spool> spool_;
};

TEST_F(SpoolTest, DeletesSegmentsWhoseEntriesAreReleased) {
  std::vector<uint64_t> ids(20);
  for (uint64_t& id : ids) id = spool_->Append(Bytes(300));
  for (const uint64_t id : ids) {
    if (id != ids[7]) spool_->ReleaseEntry(id);
  }
  EXPECT_EQ(spool_->Read(ids[7]).size(), 300U);
  EXPECT_THAT([&] { spool_->Read(ids[6]); }, ThrowsWithText("has no entry"));
  EXPECT_LT(disk_.GetUsedSize(), 2 * kSegmentSize);
  spool_->ReleaseEntry(ids[7]);
  spool_->ReleaseEntry(ids[7]);
  EXPECT_EQ(disk_.GetUsedSize(), 0U);
}

TEST_F(SpoolTest, SkipsDamagedEntryAndKeepsLaterOnes) {
  spool_->Append(AsBytes("first"));
  const uint64_t id = spool_->Append(AsBytes("second"));
  spool_->Append(AsBytes("third"));
  disk_.DamageFile(kFirstSegment, ReadFile(kFirstSegment, disk_).find("second"), Bytes(2));
  EXPECT_THAT([&] { spool_->Read(id); }, ThrowsWithText("is damaged"));
  EXPECT_THAT(ReadRecoveredEntries(), testing::ElementsAre("first", "third"));
}

TEST_F(SpoolTest, RefusesSecondOwnerAndAnotherJob) {
  spool_->Append(AsBytes("entry"));
  EXPECT_THAT([&] { Spool(disk_, "spool", kRunId); }, ThrowsWithText("in use by another gateway"));
  spool_.reset();
  EXPECT_THAT([&] { Spool(disk_, "spool", kRunId + 1); }, ThrowsWithText("belongs to another run"));
  EXPECT_THAT(ReadRecoveredEntries(), testing::ElementsAre("entry"));
}

TEST_F(SpoolTest, KeepsSyncedEntriesUnderSeededFaults) {
  std::mt19937_64 random(1);
  std::set<std::string> appended_entries;
  std::map<uint64_t, std::string> unsynced_entries;
  std::map<uint64_t, std::string> synced_entries;
  for (int step = 0; step < 5000; ++step) {
    try {
      const uint64_t action = random() % 40;
      if (action < 16) {
        const std::string entry = std::to_string(step) + std::string(random() % 400, 'x');
        appended_entries.insert(entry);
        unsynced_entries[spool_->Append(AsBytes(entry))] = entry;
      } else if (action < 22) {
        auto entries = std::exchange(unsynced_entries, {});
        spool_->Sync();
        synced_entries.merge(entries);
      } else if (action < 37) {
        auto& entries = random() % 4 == 0 ? unsynced_entries : synced_entries;
        if (!entries.empty()) spool_->ReleaseEntry(entries.extract(entries.begin()).key());
      } else if (action < 39) {
        disk_.ScheduleFailures(random() % 4, 1);
      } else {
        spool_.reset();
        disk_.ClearFailures();
        disk_.LosePower();
        const std::vector<std::string> entries = ReadRecoveredEntries();
        for (const auto& [id, entry] : synced_entries) ASSERT_THAT(entries, testing::Contains(entry)) << step;
        unsynced_entries.clear();
        synced_entries.clear();
        for (size_t index = 0; index < entries.size(); ++index) {
          ASSERT_TRUE(appended_entries.contains(entries[index]));
          synced_entries[index] = entries[index];
        }
      }
    } catch (const Error& error) {
      ASSERT_TRUE(error.code() == ErrorCode::kSystem || error.code() == ErrorCode::kDiskFull) << error.what();
    }
  }
}

}  // namespace
}  // namespace metacomm
