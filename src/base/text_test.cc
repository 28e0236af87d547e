#include "base/text.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(TextTest, EscapesOnlyWhatATerminalInterprets) {
  EXPECT_EQ(EscapeTerminalText("\x1b[2J\r\x7f \u009b"), "\\x1b[2J\\x0d\\x7f \\x9b");
  EXPECT_EQ(EscapeTerminalText("20 \u00b0C\t\u011b\n"), "20 \u00b0C\t\u011b\n");
}

}  // namespace
}  // namespace metacomm
