// A StreamEncoder and a StreamDecoder, joined directly.
#include <gtest/gtest.h>

#include "base/system/event_loop.h"
#include "ensemble/protocol/member_input.h"
#include "gateway/compression/stream_decoder.h"
#include "gateway/compression/stream_encoder.h"
#include "testing/codec_support.h"

namespace metacomm {
namespace {

std::string GetEncoding(const Message& message) { return std::string(AsText(EncodeMessage(message).Join())); }

Bytes MakeText(uint64_t seed, size_t line_count) {
  std::mt19937_64 random(seed);
  std::string text;
  for (size_t line = 0; line < line_count; ++line)
    text += "day " + std::to_string(line) + " rainfall " + std::to_string(random() % 10) + ".000000\n";
  return {text.begin(), text.end()};
}

SiteEnvelope MakeEnvelope(const Message& message) { return {{}, false, true, EncodeMessage(message).Join()}; }

// Unit i has an input of i * `line_step` lines.
SiteEnvelope MakeLease(uint64_t unit_count, size_t line_step) {
  return MakeEnvelope(Lease{.inputs = MakeInputBlocks({0, unit_count}, [&](uint64_t unit_id, Bytes& output) {
                              const Bytes text = MakeText(unit_id, unit_id * line_step);
                              output.insert(output.end(), text.begin(), text.end());
                            })});
}

class StreamCodecTest : public testing::Test {
 protected:
  void Send(const Message& message) {
    sent_.push_back(GetEncoding(message));
    encoder_.Send(message);
  }

  void SendResults(uint64_t count) {
    for (uint64_t index = 0; index < count; ++index, ++batch_count_) {
      Send(Results{batch_count_, MakeBatch(*type_, batch_count_, {generator_.MakeResult(*type_)})});
    }
  }

  void RunUntilDelivered() {
    std::unique_lock lock(loop_.mutex());
    while (delivered_.size() < sent_.size()) {
      loop_.RunOnce(lock, 10ms);
      encoder_.EncodeWaitingMessages();
    }
  }

  void HandleRecord(ByteView header, const SharedBytes& body) {
    Bytes record(header.begin(), header.end());
    record.insert(record.end(), body.view().begin(), body.view().end());
    link_size_ += record.size();
    used_lanes_.insert(record[0] % kMaxLaneCount);
    if (record_count_++ == damaged_record_index_) record.resize(record.size() / 2);
    decoder_.HandleRecord(std::move(record));
  }

  void HandleFeedback(StreamFeedback feedback) {
    feedback.max_lane_count = kMaxLaneCount;
    failure_count_ += feedback.has_failed;
    loop_.Post([this, feedback] { encoder_.HandleFeedback(feedback); });
  }

  const TypePtr type_ = Type::MakeArray(Type::MakeScalar(CType::kFloat, ParseAbi("ppc32")), {5000});
  ResultGenerator generator_{1};
  std::vector<std::string> sent_, delivered_;
  uint64_t batch_count_ = 0;
  size_t link_size_ = 0, record_count_ = 0, damaged_record_index_ = SIZE_MAX;
  std::set<size_t> used_lanes_;
  size_t failure_count_ = 0;
  EventLoop loop_;
  StreamEncoder encoder_{loop_,
                         kDefaultHistorySize,
                         {std::bind_front(&StreamCodecTest::HandleRecord, this), [] { return true; }}};
  StreamDecoder decoder_{loop_,
                         {[this](const Message& message) { delivered_.push_back(GetEncoding(message)); },
                          std::bind_front(&StreamCodecTest::HandleFeedback, this)}};
};

TEST_F(StreamCodecTest, CompressesEachKindOfInputAndKeepsTheOrder) {
  const std::vector<Message> messages{MakeLease(300, 0), MakeLease(12, 30), MakeLease(3, 50'000),
                                      MakeEnvelope(EnsembleDescription{.tail = MakeText(1, 50'000)}),
                                      SharedChunk{{"ab", 1}, MakeText(2, 5000)}};
  for (const Message& message : messages) {
    const size_t previous_size = link_size_;
    Send(message);
    const size_t size = sent_.back().size();
    Send(CommitCheck{});
    RunUntilDelivered();
    EXPECT_LT(link_size_ - previous_size, size / 4 + 100);
  }
  EXPECT_EQ(failure_count_, 0);
  EXPECT_TRUE(delivered_ == sent_);
}

TEST_F(StreamCodecTest, SmallMessageIsNotDelayed) {
  Send(MakeLease(2, 1));
  EXPECT_EQ(delivered_, sent_);
}

TEST_F(StreamCodecTest, FailedStreamIsCompletedAndCompressedAgain) {
  for (const size_t damaged_index : {9, 2}) {
    damaged_record_index_ = record_count_ + damaged_index;
    Send(CommitCheck{});
    SendResults(3);
    Send(MakeLease(12, 300));
    Send(TypeDefinition{SerializeType(*type_)});
    SendResults(3);
    RunUntilDelivered();
    const size_t previous_size = link_size_;
    SendResults(20);
    RunUntilDelivered();
    EXPECT_LT(link_size_ - previous_size, 20 * type_->size() * 3 / 4);
  }
  EXPECT_EQ(failure_count_, 2);
  EXPECT_TRUE(delivered_ == sent_);
}

TEST_F(StreamCodecTest, LanesComeAndGoWithoutChangingTheOrder) {
  Send(TypeDefinition{SerializeType(*type_)});
  TimePoint now;
  for (const size_t max_lane_count : {4, 1, 4}) {
    used_lanes_.clear();
    while (used_lanes_.size() < max_lane_count) {
      SendResults(40);
      for (int sample = 0; sample < 10; ++sample) encoder_.AdjustEffort(0, 0, max_lane_count, now += 10ms);
      Send(MakeLease(4, 100));
      RunUntilDelivered();
    }
  }
  EXPECT_EQ(failure_count_, 0);
  EXPECT_TRUE(delivered_ == sent_);
}

TEST(MessagePartsTest, EachFileOfAMemberIsAPartOfItsOwnSeries) {
  const MemberInput member{
      Bytes(40, 1), {}, {{"rain", false, MakeText(1, 100)}, {"soil", false, Bytes(900, 2)}}};
  const SiteEnvelope envelope =
      MakeEnvelope(Lease{.inputs = MakeInputBlocks({0, 2}, [&](uint64_t, Bytes& output) {
                           output.resize(output.size() + kArrayLengthSize);
                           const Bytes input = Serialize(member);
                           output.insert(output.end(), input.begin(), input.end());
                         })});
  std::map<uint64_t, std::vector<std::string_view>> series;
  for (const MessagePart& part : SplitMessageTail(envelope, envelope.tail))
    series[part.series_id].push_back(AsText(part.bytes));
  for (const MemberInput::File& file : member.files) {
    const std::vector expected(2, AsText(file.contents));
    EXPECT_TRUE(std::ranges::any_of(series, [&](const auto& entry) { return entry.second == expected; }));
  }
}

TEST_F(StreamCodecTest, SmallResultsShareOneRecordUnlessTheirIdsHaveAGap) {
  for (uint64_t index = 0; index < 100; ++index) {
    const ResultBatch batch{.units = RangeSet::Of(index), .payload = Bytes(8, index)};
    Send(Results{index < 50 ? index : index + 1, EncodeResultBatch(batch)});
  }
  RunUntilDelivered();
  EXPECT_EQ(delivered_, sent_);
  EXPECT_EQ(record_count_, 2);
  EXPECT_LT(link_size_, 100 * 15);
}

}  // namespace
}  // namespace metacomm
