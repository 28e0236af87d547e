#include "mpi/reissue/log_file.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace metacomm::mpi {
namespace {

TEST(LogFileTest, ReadsEachExtentFromTheBufferOrTheFile) {
  LogFile file(testing::TempDir());
  std::vector<std::pair<Extent, Bytes>> entries;
  for (const size_t size : {0, 10, 200'000, 100'000, 5, 3'000'000, 70}) {
    const Bytes bytes(size, entries.size());
    entries.emplace_back(file.Append(bytes), bytes);
    for (const auto& [extent, expected] : entries)
      EXPECT_TRUE(std::ranges::equal(file.Read(extent).view(), expected));
  }
  Extent damaged_extent = entries[2].first;
  ++damaged_extent.checksum;
  EXPECT_THROW(file.Read(damaged_extent), Error);
}

TEST(LogFileTest, UnwritableLogStaysInMemoryUpToItsLimit) {
  LogFile file("/dev/null/missing");
  const Bytes bytes(40 << 20, 7);
  const Extent extent = file.Append(bytes);
  EXPECT_TRUE(std::ranges::equal(file.Read(extent).view(), bytes));
  file.Append(bytes);
  EXPECT_NE(file.failure(), "");
  EXPECT_THROW(file.Read(extent), Error);
}

}  // namespace
}  // namespace metacomm::mpi
