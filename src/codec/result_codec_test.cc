#include "codec/result_codec.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "codec/stream/prediction_codec.h"
#include "testing/codec_support.h"

namespace metacomm {
namespace {

constexpr int kLevelCount = static_cast<int>(CompressionLevel::kSlowPrediction) + 1;

// Both ends of a stream.
class Stream {
 public:
  explicit Stream(const std::vector<TypePtr>& types, size_t history_size = kDefaultHistorySize)
      : encoder_(history_size) {
    for (const TypePtr& type : types) {
      encoder_.AddType(type);
      decoder_.AddType(type);
    }
  }

  // Checks the round trip, and returns the frame's size.
  size_t Transfer(const SharedBytes& batch, CompressionLevel level = CompressionLevel::kPrediction) {
    const Bytes frame = encoder_.Encode(batch, level);
    EXPECT_TRUE(AsText(decoder_.Decode(frame)) == AsText(batch));
    return frame.size();
  }

 private:
  BatchEncoder encoder_;
  BatchDecoder decoder_;
};

TypePtr MakeArrayType(CType c_type, uint64_t length, const char* abi_name = "ppc32") {
  return Type::MakeArray(Type::MakeScalar(c_type, ParseAbi(abi_name)), {length});
}

std::vector<SharedBytes> MakeFragments(const Type& type, uint64_t unit, const SharedBytes& result) {
  std::vector<SharedBytes> batches;
  for (size_t offset = 0; offset < result.size(); offset += kMaxBatchPayloadSize) {
    batches.push_back(EncodeResultBatch(
        {.type_id = type.id(),
         .units = RangeSet::Of(unit),
         .fragment = Fragment{1, offset, result.size()},
         .payload = result.Slice(offset, std::min(kMaxBatchPayloadSize, result.size() - offset))}));
  }
  return batches;
}

TEST(ResultCodecTest, RestoresEveryAbiWhileLevelsAndTypesChange) {
  std::vector<TypePtr> types;
  for (const char* name : {"ppc32", "x86_64", "aarch64", "s390x", "i686"})
    types.push_back(MakeMixedType(ParseAbi(name)));
  for (const size_t history_size : {size_t{0}, size_t{1} << 20, kDefaultHistorySize}) {
    Stream stream(types, history_size);
    ResultGenerator generator(1);
    std::mt19937_64 random(history_size);
    for (uint64_t index = 0; index < 300; ++index) {
      const Type& type = *types[random() % (1 + index / 60)];
      std::vector<Bytes> results(1 + random() % 3);
      for (Bytes& result : results) result = generator.MakeResult(type);
      stream.Transfer(MakeBatch(type, random() % 100000, results),
                      static_cast<CompressionLevel>(random() % kLevelCount));
    }
  }
}

TEST(ResultCodecTest, RestoresUnusualBatches) {
  const TypePtr type = MakeArrayType(CType::kFloat, 600000);
  const TypePtr empty_type = Type::MakeRecord({});
  ResultGenerator generator(2);
  ResultBatch scattered{.type_id = type->id(),
                        .units = {5, 7},
                        .result_sizes = {100, 0, 200},
                        .payload = generator.MakeNoise(300)};
  scattered.units.Insert((uint64_t{1} << 63) - 1);
  std::vector<SharedBytes> batches{EncodeResultBatch(scattered), MakeBatch(*empty_type, 0, {{}, {}}),
                                   MakeBatch(*MakeArrayType(CType::kInt, 50), 9, {Bytes(200)}),
                                   EncodeResultBatch({.host = std::string(1000, 'h'), .units = {0, 1}})};
  for (const SharedBytes& fragment : MakeFragments(*type, 3, generator.MakeResult(*type)))
    batches.push_back(fragment);
  // The type id 0 as an overlong varint.
  const SharedBytes canonical = EncodeResultBatch({.units = {0, 1}});
  ByteWriter overlong;
  overlong.WriteFixed(uint8_t{0x80});
  overlong.WriteRaw(canonical.view().first(canonical.size() - 8));
  overlong.WriteFixed(ComputeChecksum(overlong.bytes()));
  batches.emplace_back(overlong.TakeBytes());

  Stream stream({type, empty_type});
  for (int level = 0; level < kLevelCount; ++level) {
    for (const SharedBytes& batch : batches) stream.Transfer(batch, static_cast<CompressionLevel>(level));
  }
}

TEST(ResultCodecTest, EachLevelCompressesBetterThanTheOneBefore) {
  const TypePtr type = MakeArrayType(CType::kFloat, 3000);
  size_t previous_size = SIZE_MAX;
  // This ensemble has too few parameters for the last level to gain.
  for (int level = 0; level + 1 < kLevelCount; ++level) {
    // The next level differs only for bytes, which FileCodecTest compares.
    if (level == static_cast<int>(CompressionLevel::kArrayPrediction)) continue;
    Stream stream({type});
    ResultGenerator generator(5);
    size_t size = 0;
    for (uint64_t unit = 0; unit < 100; ++unit) {
      size += stream.Transfer(MakeBatch(*type, unit, {generator.MakeResult(*type)}),
                              static_cast<CompressionLevel>(level));
    }
    EXPECT_LT(size, std::exchange(previous_size, size)) << level;
  }
  EXPECT_LT(previous_size, 100 * type->size() / 4);
}

TEST(ResultCodecTest, UnalignedFragmentsArePredictedFromEarlierResults) {
  const TypePtr type = Type::MakeRecord(
      {{"flag", MakeArrayType(CType::kChar, 1)}, {"flow", MakeArrayType(CType::kFloat, 280000)}});
  Stream stream({type}, kMaxHistorySize);
  ResultGenerator generator(6);
  std::vector<size_t> sizes(6);
  for (uint64_t unit = 0; unit < sizes.size(); ++unit) {
    for (const SharedBytes& batch : MakeFragments(*type, unit, generator.MakeResult(*type)))
      sizes[unit] += stream.Transfer(batch);
  }
  EXPECT_LT(sizes.back(), sizes.front() * 3 / 4);
}

TEST(ResultCodecTest, FloatsInOpaqueBytesCompressLikeDeclaredOnes) {
  for (const CType c_type : {CType::kFloat, CType::kDouble}) {
    for (const char* abi_name : {"ppc32", "x86_64"}) {
      const TypePtr type = MakeArrayType(c_type, 2000, abi_name);
      const TypePtr file_type = MakeArrayType(CType::kByte, 13 + type->size() + 2);
      Stream stream({type, file_type});
      ResultGenerator generator(9);
      size_t declared_size = 0, file_size = 0;
      for (uint64_t unit = 0; unit < 30; ++unit) {
        const Bytes result = generator.MakeResult(*type);
        Bytes file(file_type->size(), 'h');
        std::ranges::copy(result, file.begin() + 13);
        declared_size += stream.Transfer(MakeBatch(*type, unit, {result}));
        file_size += stream.Transfer(MakeBatch(*file_type, unit, {file}));
      }
      EXPECT_LT(file_size, declared_size * 11 / 10) << GetCTypeName(c_type) << " " << abi_name;
    }
  }
}

TEST(ResultCodecTest, HistoryStaysWithinItsSize) {
  const TypePtr type = MakeMixedType(Abi{});
  const ColumnLayout layout(*type);
  for (const size_t history_size : {100 << 10, 600 << 10}) {
    PredictionCodec codec(history_size);
    ResultGenerator generator(7);
    for (uint64_t unit = 0; unit < 200; ++unit) {
      ByteWriter writer;
      codec.Encode(layout, ParseResultBatch(MakeBatch(*type, unit, {generator.MakeResult(*type)})),
                   PlanningEffort::kLow, true, writer);
      ASSERT_LE(codec.state_size(), history_size);
    }
    // The models alone exceed the smaller size, and are discarded.
    EXPECT_EQ(codec.state_size() > history_size * 9 / 10, history_size > 100 << 10);
  }
  EXPECT_LE(14 * (ChooseHistorySize(14) + (12 << 20)), size_t{364} << 20);
}

TEST(ResultCodecTest, CompressionResumesAfterIncompressibleResults) {
  const TypePtr type = MakeArrayType(CType::kFloat, 2000);
  Stream stream({type});
  ResultGenerator generator(8);
  size_t size = 0;
  for (uint64_t unit = 0; unit < 200; ++unit) {
    size = stream.Transfer(MakeBatch(
        *type, unit, {unit < 30 ? generator.MakeNoise(type->size()) : generator.MakeResult(*type)}));
  }
  EXPECT_LT(size, type->size() / 3);
}

TEST(ResultCodecTest, IncompressibleResultsDoNotGrow) {
  for (const CType c_type : {CType::kByte, CType::kFloat, CType::kUint64}) {
    const TypePtr type = MakeArrayType(c_type, 5000);
    Stream stream({type});
    ResultGenerator generator(3);
    size_t frame_size = 0;
    for (uint64_t unit = 0; unit < 500; ++unit)
      frame_size += stream.Transfer(MakeBatch(*type, unit, {generator.MakeNoise(type->size())}));
    EXPECT_LT(frame_size, 500 * type->size() * 1005 / 1000);
  }
}

TEST(ResultCodecTest, SourceTableIsBounded) {
  Stream stream({});
  size_t frame_size = 0;
  for (Rank rank = 0; rank < 20000; ++rank) {
    for (uint64_t unit = 0; unit < 2; ++unit) {
      frame_size = stream.Transfer(EncodeResultBatch({.type_id = UINT64_MAX,
                                                      .rank = rank,
                                                      .host = "node",
                                                      .units = RangeSet::Of(unit),
                                                      .payload = Bytes(16)}));
    }
  }
  // The payload, the checksum and a header, whose source index would take a third byte in a
  // table of all ranks.
  EXPECT_LE(frame_size, 16U + 8 + 5);
}

TEST(ResultCodecTest, CostsArriveUnchanged) {
  Stream stream({});
  ResultBatch batch{.host = "node", .units = {0, 2}, .payload = Bytes(16)};
  const size_t first_size = stream.Transfer(EncodeResultBatch(batch));
  batch.cost = {{7180, 5020}, 300, 1, 2};
  EXPECT_LT(stream.Transfer(EncodeResultBatch(batch)), first_size + 16);
}

TEST(ResultCodecTest, FenceEpochsArriveUnchanged) {
  Stream stream({});
  ResultBatch batch{.units = {0, 2}};
  size_t index = 0;
  for (const uint32_t epoch : {1U, 1U, 0U, 0U, UINT32_MAX, 2U, 1U}) {
    batch.fence_epoch = epoch;
    batch.payload = Bytes(16 * (1 + index++ / 2));
    for (int level = 0; level < kLevelCount; ++level)
      stream.Transfer(EncodeResultBatch(batch), static_cast<CompressionLevel>(level));
  }
}

TEST(ResultCodecTest, ObservationOfAnotherWorkerCostsAlmostNothing) {
  Stream stream({});
  ResultBatch batch{.units = RangeSet::Of(0), .observation = ResultGenerator(1).MakeNoise(200'000)};
  EXPECT_GT(stream.Transfer(EncodeResultBatch(batch)), 200'000U);
  batch.rank = 2;
  EXPECT_LT(stream.Transfer(EncodeResultBatch(batch)), 2'000U);
}

TEST(ResultCodecTest, SmallBatchCarriesItsWholeChecksum) {
  const TypePtr type = MakeArrayType(CType::kByte, 4);
  const SharedBytes batch = MakeBatch(*type, 0, {Bytes{1, 2, 3, 4}});
  const Bytes frame = BatchEncoder().Encode(batch, CompressionLevel::kZstd);
  EXPECT_FALSE(std::ranges::search(frame, batch.view().last(8)).empty());
}

TEST(ResultCodecTest, ChecksumOfAGroupCoversEveryBatch) {
  const TypePtr type = MakeArrayType(CType::kByte, 4);
  const std::vector batches = {MakeBatch(*type, 0, {Bytes{1, 2, 3, 4}}),
                               MakeBatch(*type, 1, {Bytes{5, 6, 7, 8}})};
  const Bytes group = BatchEncoder().EncodeGroup(batches, CompressionLevel::kZstd);
  EXPECT_TRUE(std::ranges::equal(BatchDecoder().DecodeGroup(group), batches, std::ranges::equal,
                                 &SharedBytes::view, &SharedBytes::view));
  for (const Bytes& payload : {Bytes{1, 2, 3, 4}, Bytes{5, 6, 7, 8}}) {
    Bytes damaged_group = group;
    ++std::ranges::search(damaged_group, payload).front();
    EXPECT_THROW(BatchDecoder().DecodeGroup(damaged_group), Error);
  }
}

TEST(ResultCodecTest, DamagedFramesAreRefusedOrHarmless) {
  const TypePtr type = MakeMixedType(ParseAbi("ppc32"));
  std::mt19937_64 random(4);
  int refusal_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    BatchEncoder encoder;
    BatchDecoder decoder;
    encoder.AddType(type);
    decoder.AddType(type);
    ResultGenerator generator(trial);
    const auto level = static_cast<CompressionLevel>(trial % kLevelCount);
    for (int unit = 0; unit < trial % 4; ++unit)
      decoder.Decode(encoder.Encode(MakeBatch(*type, unit, {generator.MakeResult(*type)}), level));
    const SharedBytes batch = MakeBatch(*type, 9, {generator.MakeResult(*type)});
    Bytes frame = encoder.Encode(batch, level);
    const size_t position = random() % (trial % 2 == 0 ? 80 : frame.size());
    frame[position] ^= 1 << random() % 8;
    if (trial % 7 == 0) frame.resize(position);
    try {
      EXPECT_TRUE(AsText(decoder.Decode(frame)) == AsText(batch));
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), ErrorCode::kProtocol);
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 280);
}

}  // namespace
}  // namespace metacomm
