#include "base/system/allocator_tuning.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/bytes.h"

namespace metacomm {
namespace {

#if defined(__GLIBC__) && __GLIBC_PREREQ(2, 33) && !defined(__SANITIZE_ADDRESS__)
constexpr size_t kBlockSize = 20'000, kBlockCount = 1000;

// Leaves the last block allocated, so that the others cannot return to the kernel.
Bytes AllocateAndFreeBlocks() {
  std::vector<Bytes> blocks(kBlockCount, Bytes(kBlockSize));
  return std::move(blocks.back());
}

bool ReusesMemoryOfAnotherThread() {
  ShareFreedMemoryAmongThreads();
  const size_t initial_size = mallinfo2().arena;
  Bytes last_block;
  std::thread([&] { last_block = AllocateAndFreeBlocks(); }).join();
  const std::vector<Bytes> blocks(kBlockCount, Bytes(kBlockSize));
  return mallinfo2().arena - initial_size < kBlockSize * kBlockCount * 3 / 2;
}

TEST(AllocatorTuningDeathTest, SharesFreedMemoryAmongThreads) {
  // This style starts a new process, which has had no thread.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(ReusesMemoryOfAnotherThread() ? 0 : 1), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace metacomm
