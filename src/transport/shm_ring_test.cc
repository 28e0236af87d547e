#include "transport/shm_ring.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

namespace metacomm {
namespace {

TEST(ShmRingTest, DoesNotTakeTheBytesOfAnEarlierPassForARecord) {
  const auto memory = std::make_unique<RingMemory>();
  RingWriter writer(*memory);
  RingReader reader(*memory);
  const auto transfer_record = [&](const std::vector<uint32_t>& words) {
    const ByteView pieces[] = {
        {reinterpret_cast<const uint8_t*>(words.data()), words.size() * sizeof(uint32_t)}};
    ASSERT_EQ(writer.WriteRecord(pieces, 0, pieces[0].size()), pieces[0].size());
    ASSERT_TRUE(reader.HasRecord());
    ASSERT_TRUE(std::ranges::equal(reader.PeekRecord(), pieces[0]));
    reader.ReleaseRecord(pieces[0].size());
    ASSERT_FALSE(reader.HasRecord());
  };
  // With their prefixes, these fill the first pass.
  const std::vector<uint32_t> false_prefixes(255, RingMemory::GetEmptyPrefix(RingMemory::kCapacity) + 8);
  for (uint32_t index = 0; index < RingMemory::kCapacity / 1024; ++index) transfer_record(false_prefixes);
  for (uint32_t index = 0; index < 3 * RingMemory::kCapacity / RingMemory::kLineSize; ++index)
    transfer_record({index});
}

}  // namespace
}  // namespace metacomm
