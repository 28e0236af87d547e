#include "ensemble/protocol/transfer_model.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class TransferModelTest : public testing::Test {
 protected:
  // Sends `size` bytes on the idle path, which confirms them after `duration`.
  void Transfer(uint64_t size, Duration duration) {
    model_.RecordProgress(size, 0, 100ms, now_);
    model_.RecordProgress(0, size, 100ms, now_ += duration);
  }

  SchedulerTimings timings_;
  TransferModel model_{timings_};
  TimePoint now_{1h};
};

TEST_F(TransferModelTest, OneLateConfirmationOfFewBytesIsNoCapacity) {
  Transfer(1000, 5s);
  EXPECT_FALSE(model_.GetRate().is_capacity);
  Transfer(1000, 1100ms);
  EXPECT_TRUE(model_.GetRate().is_capacity);
  EXPECT_DOUBLE_EQ(model_.GetRate().bytes_per_second, 1000);
}

TEST_F(TransferModelTest, OnlyAFasterSampleRefutesALateOne) {
  Transfer(10'000, 1100ms);
  Transfer(100, 110ms);
  Transfer(10'000, 1100ms);
  EXPECT_TRUE(model_.GetRate().is_capacity);
  Transfer(10'000, 110ms);
  Transfer(10'000, 1100ms);
  Transfer(10'000, 110ms);
  Transfer(10'000, 1100ms);
  EXPECT_FALSE(model_.GetRate().is_capacity);
}

TEST_F(TransferModelTest, TransfersThatEndTogetherHaveSharedThePath) {
  model_.RecordProgress(200'000, 0, 100ms, now_);
  model_.RecordProgress(100'000, 100'000, 100ms, now_ + 2090ms);
  model_.RecordProgress(0, 100'000, 100ms, now_ + 2100ms);
  EXPECT_TRUE(model_.GetRate().is_capacity);
  EXPECT_DOUBLE_EQ(model_.GetRate().bytes_per_second, 100'000);
}

TEST_F(TransferModelTest, CapacityLastsUntilItIsExceededOrOld) {
  Transfer(2'000'000, 2100ms);
  Transfer(1000, 110ms);
  EXPECT_TRUE(model_.GetRate().is_capacity);
  Transfer(2'000'000, 110ms);
  EXPECT_FALSE(model_.GetRate().is_capacity);
  Transfer(2'000'000, 2100ms);
  model_.RecordProgress(0, 0, 100ms, now_ + 1min);
  EXPECT_TRUE(model_.GetRate().is_capacity);
  model_.RecordProgress(0, 0, 100ms, now_ + 2min);
  EXPECT_FALSE(model_.GetRate().is_capacity);
}

}  // namespace
}  // namespace metacomm
