#include "mpi/reissue/spill_file.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace metacomm::mpi {
namespace {

TEST(SpillFileTest, KeepsTheBytesInAFileOrElseInMemory) {
  Bytes content(100'001);
  std::iota(content.begin(), content.end(), uint8_t{1});
  const SharedBytes bytes(std::move(content));
  const SharedBytes spilled = SpillToFile(bytes, std::filesystem::current_path());
  EXPECT_NE(spilled.data(), bytes.data());
  EXPECT_TRUE(std::ranges::equal(spilled.view(), bytes.view()));
  EXPECT_EQ(SpillToFile(bytes, "missing_directory").data(), bytes.data());
}

}  // namespace
}  // namespace metacomm::mpi
