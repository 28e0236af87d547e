#include "table/member/failure_message.h"

#include <gmock/gmock.h>

#include "table/input/text.h"

namespace metacomm {
namespace {

TEST(FailureMessageTest, IsBoundedAndPrintable) {
  FailureMessage message;
  message.SetExitSummary("", {.code = 3}, 0s);
  message.AddDiagnostics(FailureMessage::kStandardErrorTitle,
                         std::string(100'000, '\xff') + "\nValueError: \x1b[2J\ndone\n");
  message.AddDiagnostics("standard output", std::string(100'000, 'x'));
  const std::string text = message.Format();
  EXPECT_THAT(text, testing::StartsWith("exit status 3: ValueError: \\x1b[2J\n"));
  EXPECT_TRUE(IsPrintableText(text));
  EXPECT_LE(text.size(), 16U << 10);
}

TEST(FailureMessageTest, GroupsByCodeButNotByValue) {
  EXPECT_EQ(GetFailureGroupKey("exit status 1: ERROR 235: rate 0.5 at line 7\na"),
            GetFailureGroupKey("exit status 1: ERROR 235: rate -1.5e-3 at line 12\nb"));
  EXPECT_NE(GetFailureGroupKey("exit status 1: ERROR 235"), GetFailureGroupKey("exit status 1: ERROR 211"));
  EXPECT_NE(GetFailureGroupKey("exit status 1: x"), GetFailureGroupKey("exit status 2: x"));
}

}  // namespace
}  // namespace metacomm
