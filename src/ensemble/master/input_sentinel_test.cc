#include "ensemble/master/input_sentinel.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace metacomm {
namespace {

void CheckSentinelAndExit(const InputSentinel& sentinel) {
  std::string variable = sentinel.FormatVariable();
  putenv(variable.data());
  ExitIfInputSentinelWasRead();
  _exit(0);
}

TEST(InputSentinelDeathTest, MasterExitsOnlyAfterReadingTheSentinel) {
  const Pipe input;
  const InputSentinel sentinel(input.read_end.get());
  EXPECT_FALSE(sentinel.WasRead());
  EXPECT_EXIT(CheckSentinelAndExit(sentinel), testing::ExitedWithCode(0), "");
  sentinel.Write(input.write_end.get());
  EXPECT_FALSE(sentinel.WasRead());
  EXPECT_EXIT(CheckSentinelAndExit(sentinel), testing::ExitedWithCode(0), "");
  char byte = 0;
  ASSERT_EQ(read(input.read_end.get(), &byte, 1), 1);
  EXPECT_TRUE(sentinel.WasRead());
  EXPECT_EXIT(CheckSentinelAndExit(sentinel), testing::ExitedWithCode(2), "");
}

}  // namespace
}  // namespace metacomm
