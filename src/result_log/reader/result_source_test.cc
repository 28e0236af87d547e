// Reads parts of results from compressed batches.
#include "result_log/reader/result_source.h"

#include <random>

#include "testing/test_cluster.h"

namespace metacomm {
namespace {

class ResultSourceTest : public LogClusterTest {
 protected:
  void SetUp() override {
    StartMaster();
    AppendTestJob(GetLog(), 1000);
  }

  // A batch of an earlier release has no blocks.
  void SaveBatch(const ResultBatch& batch, bool has_blocks = true) {
    GetLog().AppendBatch(EncodeResultBatch(batch), batch, has_blocks ? CompressBatch(batch) : SharedBytes());
    cluster_.RunUntilIdle();
    if (batch.fragment) {
      Bytes& result = expected_[batch.units.front()];
      result.resize(batch.fragment->result_size);
      std::ranges::copy(batch.payload.view(), &result[batch.fragment->offset]);
      return;
    }
    batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
      expected_.try_emplace(unit_id, result.begin(), result.end());
    });
  }

  std::map<uint64_t, ResultSource> OpenSources() {
    std::map<uint64_t, ResultSource> sources;
    ResultReader(GetDisk(), "log")
        .ScanSources({0, 1000}, [&](uint64_t unit_id, const StoredResult&, ResultSource& source) {
          sources.emplace(unit_id, source);
        });
    return sources;
  }

  void ExpectWindow(uint64_t unit_id, ResultSource& source, uint64_t begin, uint64_t end) {
    const ResultSource::Window window = source.ReadWindow(begin, end);
    ASSERT_LE(window.offset, begin);
    ASSERT_GE(window.offset + window.bytes.size(), end);
    ASSERT_LE(window.offset + window.bytes.size(), expected_.at(unit_id).size());
    ASSERT_TRUE(std::ranges::equal(
        window.bytes.view(), ByteView(expected_.at(unit_id)).subspan(window.offset, window.bytes.size())))
        << "unit " << unit_id << ", bytes " << begin << " to " << end;
  }

  std::map<uint64_t, Bytes> expected_;
};

TEST_F(ResultSourceTest, ReadsAnyRangeOfAnyKindOfRecord) {
  std::mt19937_64 random(1);
  SaveBatch(SmoothPayload(MakeTestBatch({0, 100}, 1, 300, true)));
  SaveBatch(SmoothPayload(MakeTestBatch({100, 110}, 1, 20000, true)));
  SaveBatch(SmoothPayload(MakeTestBatch({105, 120}, 2, 2 * kMaxLogBlockSize)));  // It has duplicates.
  SaveBatch(MakeTestBatch({120, 125}, 1, 30000));
  SaveBatch(MakeTestBatch({125, 130}, 1, 30000), false);
  for (uint64_t unit_id = 130; unit_id < 134; ++unit_id) {
    std::vector<ResultBatch> fragments = MakeTestFragments(unit_id, 1, 3 * kMaxBatchPayloadSize + 100);
    if (unit_id > 130) std::ranges::shuffle(fragments, random);
    for (const ResultBatch& fragment : fragments)
      SaveBatch(SmoothPayload(fragment), unit_id < 132 || random() % 2 == 0);
  }
  std::map<uint64_t, ResultSource> sources = OpenSources();
  ASSERT_EQ(sources.size(), expected_.size());
  for (auto& [unit_id, source] : sources) {
    ASSERT_EQ(source.size(), expected_[unit_id].size());
    for (int count = 0; count < 20; ++count) {
      const uint64_t begin = random() % source.size();
      ExpectWindow(unit_id, source, begin, begin + (random() % (source.size() - begin + 1) >> random() % 8));
    }
    ExpectWindow(unit_id, source, source.size() - 1, source.size());
    ExpectWindow(unit_id, source, 0, source.size());
  }
  EXPECT_TRUE(Verify().damaged_ranges.empty());
}

TEST_F(ResultSourceTest, ReadsOneBlockAndTwoHeadsForOneCell) {
  for (const ResultBatch& fragment : MakeTestFragments(0, 1, 8 * kMaxBatchPayloadSize)) SaveBatch(fragment);
  CloseMaster();
  const uint64_t previous_size = GetDisk().read_size();
  ExpectWindow(0, OpenSources().at(0), 5000000, 5000004);
  EXPECT_LT(GetDisk().read_size() - previous_size, 2 * kMaxLogBlockSize);
}

TEST_F(ResultSourceTest, StoresNoiseAfterItsHeadWithoutACopy) {
  // The first payload is short enough for the log to copy it next to its head.
  for (const ResultBatch& batch : {MakeTestBatch({0, 2}, 1, 300), MakeTestBatch({2, 15}, 1, 20000, true),
                                   MakeTestBatch({10, 20}, 2, 20000)}) {
    const SharedBytes head = CompressBatch(batch);
    EXPECT_EQ(head.size(), GetBatchHeadSize(head));
    SaveBatch(batch);
  }
  CloseMaster();
  std::map<uint64_t, ResultSource> sources = OpenSources();
  ASSERT_EQ(sources.size(), 20U);
  for (auto& [unit_id, source] : sources) ExpectWindow(unit_id, source, 0, expected_.at(unit_id).size());
  EXPECT_TRUE(Verify().damaged_ranges.empty());
}

TEST_F(ResultSourceTest, CompressesTheZerosThatFollowNoise) {
  constexpr size_t kBlockCount = 40;
  for (size_t noise_block_count = 0; noise_block_count < kBlockCount - 12; ++noise_block_count) {
    ResultBatch batch = MakeTestBatch(RangeSet::Of(0), 1, noise_block_count * kMaxLogBlockSize);
    Bytes payload(batch.payload.view().begin(), batch.payload.view().end());
    payload.resize(kBlockCount * kMaxLogBlockSize);
    batch.payload = std::move(payload);
    const SharedBytes body = CompressBatch(batch);
    EXPECT_TRUE(HasIntactBlocks(body)) << noise_block_count;
    EXPECT_LT(body.size(), (noise_block_count + 1) * kMaxLogBlockSize) << noise_block_count;
  }
}

TEST_F(ResultSourceTest, ReturnsNoDamagedByteAndVerifyFindsEach) {
  const uint64_t begin = GetLog().state().end_position;
  SaveBatch(SmoothPayload(MakeTestBatch({0, 2}, 1, kMaxLogBlockSize + 300)));
  const uint64_t end = GetLog().state().end_position;
  CloseMaster();
  const std::string contents = ReadFile(kFirstSegment, GetDisk());
  for (uint64_t position = begin; position < end; position += position < begin + 200 ? 1 : 7) {
    SCOPED_TRACE(position);
    GetDisk().DamageFile(kFirstSegment, position, Bytes(1, contents[position] ^ 1 << position % 8));
    size_t error_count = 0;
    for (const uint64_t unit_id : {0, 1}) {
      for (const uint64_t offset : {size_t{0}, kMaxLogBlockSize}) {
        try {
          ExpectWindow(unit_id, OpenSources().at(unit_id), offset, offset + 1);
        } catch (const Error& error) {
          ASSERT_EQ(error.code(), ErrorCode::kCorruption) << error.what();
          ++error_count;
        }
      }
    }
    ASSERT_GT(error_count, 0U);
    ASSERT_EQ(Verify().damaged_ranges.size(), 1U);
    GetDisk().DamageFile(kFirstSegment, position, Bytes(1, contents[position]));
  }
}

}  // namespace
}  // namespace metacomm
