#include "table/input/parser/parameter_table.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace metacomm {
namespace {

using testing::HasSubstr;

// Returns the rows, with "|" after each cell, or the error message.
std::string ReadToText(std::string_view contents, std::string_view template_text,
                       const TableFormat& format = {}, std::string_view check_command = "") {
  try {
    const ParameterUses uses{.command = {"model"},
                             .templates = {{"in.tpl", template_text}},
                             .literals = {{"--check", check_command}}};
    const MemberTable members = ReadParameterTable(std::string(contents), "t.csv", format, uses).members;
    std::string text;
    for (uint64_t row = 0; row < members.row_count(); ++row) text += members.GetPackedRow(row);
    std::ranges::replace(text, '\0', '|');
    return text;
  } catch (const Error& error) {
    return error.what();
  }
}

TEST(ParameterTableTest, RoundsToTheNarrowestFieldOnlyOnRequest) {
  constexpr std::string_view kTable = "k,j\n1.2345678901234567,0.123456789\n-9.9999999e-05,1\n0.5,2\n";
  constexpr std::string_view kTemplate = "ptf ~\n~k         ~ ~k     ~\n";
  EXPECT_THAT(ReadToText(kTable, kTemplate),
              testing::AllOf(HasSubstr("t.csv:2"), HasSubstr("--round-to-field")));
  EXPECT_EQ(ReadToText(kTable, kTemplate, {.rounds_to_field = true}),
            "1.234568|0.123456789|-0.0001|1|0.5|2|");
  EXPECT_THAT(ReadToText("n\n123456\n", "{n:4}", {.rounds_to_field = true}), HasSubstr("does not fit"));
}

TEST(ParameterTableTest, IntegerAmongRealsGetsAPointForAFixedField) {
  EXPECT_EQ(ReadToText("k,n,j\n25,3,4\n3.75,4,0.5\n", "{k:15}{n:5}{j}"), "25.0|3|4|3.75|4|0.5|");
}

TEST(ParameterTableTest, FieldKeepsIdentifiersAndScalesNoNumber) {
  EXPECT_EQ(ReadToText("k\n7\n2.5\n", "{k:8}", {.text_columns = {"k"}}), "7|2.5|");
  EXPECT_THAT(ReadToText("k\n7\n", "ptf ~\n~k  ~", {.text_columns = {"k"}}), HasSubstr(":integer"));
  EXPECT_THAT(ReadToText("k\n05\n2.5\n", "{k:8}"), HasSubstr("leading zero"));
  EXPECT_THAT(ReadToText("k\n05\n07\n", "ptf ~\n~k  ~"), HasSubstr("leading zero"));
  EXPECT_EQ(ReadToText("k\n05\n07\n", "ptf ~\n~k  ~", {.text_columns = {"k"}}), "05|07|");
  EXPECT_EQ(ReadToText("k\n05\n10\n", "{k:8}"), "05|10|");
}

TEST(ParameterTableTest, RefusesPlaceholdersWithoutEffect) {
  EXPECT_THAT(ReadToText("k\n1\n", "<k>"), HasSubstr("has no placeholder"));
  EXPECT_THAT(ReadToText("k\n1\n", "ptf ~\nk\n"), HasSubstr("has no placeholder"));
  EXPECT_THAT(ReadToText("k\n1\n", "{k}", {}, "test {k} = 1"), HasSubstr("--check: the placeholder {k}"));
  EXPECT_EQ(ReadToText("k\n1\n", "{k}", {}, "awk '{print}'"), "1|");
}

}  // namespace
}  // namespace metacomm
