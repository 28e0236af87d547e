#include "codec/transform/numeric_text.h"

#include <fmt/format.h>
#include <fmt/printf.h>
#include <gtest/gtest.h>

#include "testing/file_samples.h"

namespace metacomm {
namespace {

// Each line is `format` applied to a day, a flow, and the flow scaled over many decades.
double MeasureTable(const char* format) {
  return MeasureFiles([&](const std::vector<double>& flows) {
    std::string text = "day, flow [m3/s]\n";
    for (size_t day = 0; day < flows.size(); ++day)
      text += fmt::sprintf(format, day, flows[day], std::ldexp(flows[day], -static_cast<int>(day % 200)));
    return Bytes(text.begin(), text.end());
  });
}

TEST(NumericTextTest, TablesCostLittleMoreThanTheirValues) {
  const double float_bits = MeasureFiles([](const auto& flows) { return PackValues<float>(flows); });
  EXPECT_LT(MeasureTable("%1$d,2001-01-01,%2$g\r\n"), float_bits);
  EXPECT_LT(MeasureTable("%1$d;%3$g\n"), float_bits + 1);
  EXPECT_LT(MeasureTable("%1$6d%2$12.4f\n"), float_bits);
  EXPECT_LT(MeasureTable("day %1$d: flow = %2$.5E\n"), float_bits);
  EXPECT_LT(MeasureTable("%2$.18e\n"),
            MeasureFiles([](const auto& flows) { return PackValues<double>(flows); }) + 1);
  EXPECT_LT(MeasureFiles([](const auto& flows) {
              std::string text;
              for (const double flow : flows) text += fmt::sprintf("%.9g\n", static_cast<float>(flow));
              return Bytes(text.begin(), text.end());
            }),
            float_bits + 1);
}

TEST(NumericTextTest, PrintsEveryNotation) {
  NumberBuffer buffer;
  EXPECT_EQ(PrintNumber(-0.0, {Notation::kFixed, 2}, buffer), "-0.00");
  EXPECT_EQ(PrintNumber(12, {Notation::kFixedPoint}, buffer), "12.");
  EXPECT_EQ(PrintNumber(100, {Notation::kTrimmed, 3}, buffer), "100");
  EXPECT_EQ(PrintNumber(1.5e-7, {Notation::kScientific, 2, 'E', 3}, buffer), "1.50E-007");
  EXPECT_EQ(PrintNumber(-12.5, {Notation::kFortran, 4, 'D'}, buffer), "-0.1250D+02");
  EXPECT_EQ(PrintNumber(0, {Notation::kFortran, 2, 'E'}, buffer), "0.00E+00");
  EXPECT_EQ(PrintNumber(999999.5, {Notation::kGeneral, 6}, buffer), "1e+06");
  EXPECT_EQ(PrintNumber(0.00012, {Notation::kGeneral, 6}, buffer), "0.00012");
  EXPECT_EQ(PrintNumber(1200, {Notation::kShortest}, buffer), "1200.0");
  EXPECT_EQ(PrintNumber(0.1F, {Notation::kShortestFloat}, buffer), "0.1");
  EXPECT_EQ(PrintNumber(NAN, {}, buffer), "");
}

TEST(NumericTextTest, RestoresIrregularNumbers) {
  const std::vector<std::string> fields{"0",
                                        "-0",
                                        "007",
                                        "1.",
                                        ".5",
                                        "+1",
                                        "1e+999",
                                        "1e-320",
                                        "1.0E+00-2.0E+00",
                                        "0.1D-03",
                                        "nan",
                                        "12:30",
                                        "1e5",
                                        "-",
                                        " ",
                                        std::string(70, ' '),
                                        ",",
                                        "\n",
                                        "\r\n",
                                        "123456789012345678901234567890123456789012345",
                                        "0.30000000000000004"};
  std::mt19937_64 random(1);
  NumberGrouper grouper;
  for (int trial = 0; trial < 200; ++trial) {
    std::string text;
    for (size_t count = random() % 2000; count > 0; --count)
      text += fields[random() % fields.size()] + (random() % 4 == 0 ? "" : " ");
    ASSERT_EQ(AsText(JoinText(SplitText(AsBytes(text), grouper), text.size())), text);
  }
}

}  // namespace
}  // namespace metacomm
