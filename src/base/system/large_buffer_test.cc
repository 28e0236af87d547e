#include "base/system/large_buffer.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(LargeBufferTest, ReusesABufferOnlyAfterItIsFreed) {
  constexpr size_t kSize = 13'000'000;
  std::shared_ptr<uint8_t[]> first = AllocateBuffer(kSize);
  first[kSize - 1] = 7;
  const std::shared_ptr<uint8_t[]> second = AllocateBuffer(kSize);
  EXPECT_NE(first, second);
  first.reset();
  EXPECT_EQ(AllocateBuffer(kSize + 1)[kSize - 1], 7);
}

}  // namespace
}  // namespace metacomm
