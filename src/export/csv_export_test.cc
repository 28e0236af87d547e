#include "export/csv_export.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

std::string FormatCell(std::string_view text) {
  std::string output;
  AppendCsvText(EncodeAsText(AsBytes(text)), {}, output);
  return output;
}

TEST(CsvExportTest, FormulasStayTextAndNumbersStayNumbers) {
  EXPECT_EQ(FormatCell("=1+1"), "'=1+1");
  EXPECT_EQ(FormatCell("@SUM(A1)"), "'@SUM(A1)");
  EXPECT_EQ(FormatCell("-2+3"), "'-2+3");
  EXPECT_EQ(FormatCell("\t+x"), "\"'\t+x\"");
  EXPECT_EQ(FormatCell("'quoted'"), "''quoted'");
  EXPECT_EQ(FormatCell("a;=1"), "\"a;=1\"");
  EXPECT_EQ(FormatCell("-1.5e3"), "-1.5e3");
  EXPECT_EQ(FormatCell("-1 -2\n"), "\"-1 -2\n\"");
}

TEST(CsvExportTest, BinaryDataIsEncodedReversibly) {
  EXPECT_EQ(FormatCell("R\u00edo \"a\""), "\"R\u00edo \"\"a\"\"\"");
  EXPECT_EQ(FormatCell(std::string_view("\0\xff", 2)), "base64:AP8=");
  EXPECT_EQ(FormatCell("\xed\xa0\x80"), "base64:7aCA");
  EXPECT_EQ(FormatCell("base64:"), "base64:YmFzZTY0Og==");
}

}  // namespace
}  // namespace metacomm
