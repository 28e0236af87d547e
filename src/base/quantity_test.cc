#include "base/quantity.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace metacomm {
namespace {

TEST(QuantityTest, ParsesEachKindOfUnit) {
  EXPECT_EQ(ParseDuration("80ms"), 80ms);
  EXPECT_EQ(ParseDuration("1.5 h"), 90min);
  EXPECT_EQ(ParseDuration("0s"), 0s);
  EXPECT_EQ(ParseSize("20kB"), 20'000);
  EXPECT_EQ(ParseSize("16GiB"), uint64_t{16} << 30);
  EXPECT_EQ(ParseBitRate("20Mbit/s"), 20e6);
  EXPECT_EQ(ParseBitRate("20Mb/s"), 20e6);
  EXPECT_EQ(ParseBitRate("20MB/s"), 160e6);
}

TEST(QuantityTest, RefusesMalformedAndExcessiveValues) {
  for (const char* text : {"", "30", "s", "-1s", "nans", "infs", "1e30h", "3 parsecs", "1s ", "1MB"}) {
    EXPECT_THROW(ParseDuration(text), Error) << text;
  }
  EXPECT_THROW(ParseSize("1s"), Error);
  EXPECT_THROW(ParseBitRate("20Mbit"), Error);
}

TEST(QuantityTest, FormatsForDisplay) {
  EXPECT_EQ(FormatDuration(80ms), "80 ms");
  EXPECT_EQ(FormatDuration(12500ms), "12.5 s");
  EXPECT_EQ(FormatDuration(185min), "3 h 05 min");
  EXPECT_EQ(FormatSize(999), "999 B");
  EXPECT_EQ(FormatSize(40e9), "40.0 GB");
}

}  // namespace
}  // namespace metacomm
