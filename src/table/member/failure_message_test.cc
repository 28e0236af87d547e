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

struct SummaryCase {
  const char* standard_error;
  const char* expected;
};

TEST(FailureMessageTest, SummaryNamesTheCause) {
  const SummaryCase cases[] = {
      {"At line 5 of file m.f90\nFortran runtime error: End of file\n\nError termination. Backtrace:\n#0  "
       "0x7f in ???\n",
       "Fortran runtime error: End of file"},
      {"negative depth\nERROR STOP 3\n\nError termination. Backtrace:\n#0  0x7f in error_handler\n\tat "
       "m.f90:4\n",
       "negative depth"},
      {"forrtl: severe (24): end-of-file during read\nImage  PC  Routine\nmodel  0000  Unknown\n",
       "forrtl: severe (24): end-of-file during read"},
      {"Traceback (most recent call last):\n  File \"m.py\"\n    raise KeyError(name)\nKeyError: 7\n",
       "KeyError: 7"},
      {"Error in f(x) :\n  rain is negative\nCalls: main -> f\nExecution halted\n",
       "Error in f(x) : rain is negative"},
      {"ERROR REPORT:\n\n  1. K must be positive\n\nUNIT ERROR REPORT:\n\nStopping due to error(s)\n",
       "ERROR REPORT: 1. K must be positive"},
      {"STOP 3\n", "STOP 3"},
  };
  for (const auto& [standard_error, expected] : cases) {
    FailureMessage message;
    message.SetExitSummary("", {.code = 2}, 0s);
    message.AddDiagnostics(FailureMessage::kStandardErrorTitle, standard_error);
    EXPECT_THAT(message.Format(), testing::StartsWith(std::string("exit status 2: ") + expected + "\n"));
  }
}

TEST(FailureMessageTest, GroupsByCodeButNotByValue) {
  EXPECT_EQ(GetFailureGroupKey("exit status 1: ERROR 235: rate 0.5 at line 7\na"),
            GetFailureGroupKey("exit status 1: ERROR 235: rate -1.5e-3 at line 12\nb"));
  EXPECT_NE(GetFailureGroupKey("exit status 1: ERROR 235"), GetFailureGroupKey("exit status 1: ERROR 211"));
  EXPECT_NE(GetFailureGroupKey("exit status 1: x"), GetFailureGroupKey("exit status 2: x"));
}

}  // namespace
}  // namespace metacomm
