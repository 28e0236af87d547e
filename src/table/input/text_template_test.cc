#include "table/input/text_template.h"

#include <gmock/gmock.h>

#include <set>

#include "base/error.h"

namespace metacomm {
namespace {

using testing::HasSubstr;
using Syntax = TextTemplate::Syntax;

const std::vector<std::string> kColumnNames = {"a", "K (m/s)", "k_{sat}", "i:3_j:12"};

// Returns the text for unit 7, or the message of the refusal.
std::string RenderText(std::string_view text, std::string_view first_cell, Syntax syntax = Syntax::kFile) {
  try {
    const TextTemplate text_template(text, syntax, "model.tpl", kColumnNames);
    const std::string_view cells[] = {first_cell, "2", "3", "4"};
    const auto problem = text_template.CheckCells(cells);
    return problem ? problem->description : text_template.Render(7, cells);
  } catch (const Error& error) {
    return error.what();
  }
}

TEST(TextTemplateTest, ReplacesOnlyPlaceholders) {
  EXPECT_EQ(RenderText("{a}{A} {K (m/s)} {unit_id} [{a:4}]", "{a}"), "{a}{a} 2 7 [ {a}]");
  EXPECT_EQ(RenderText(R"({"x":{a}} ${a} {print $1} {} {{a}} {{other}} { {)", "1"),
            R"({"x":1} ${a} {print $1} {} {a} {other} { {)");
  EXPECT_THAT(RenderText("\n{b}", "1"), HasSubstr("model.tpl:2: the table has no column 'b'"));
}

TEST(TextTemplateTest, FillsPestFieldsToTheirWidth) {
  EXPECT_EQ(RenderText("ptf $\n1 $A    $ {a}\n", "0.5"), "1     0.5 {a}\n");
  EXPECT_THAT(RenderText("ptf $\n$a\n$", "1"), HasSubstr("model.tpl:2: a field has no closing marker"));
  EXPECT_THAT(RenderText("ptf $\n$b$", "1"), HasSubstr("no column 'b'"));
}

TEST(TextTemplateTest, RealFieldsHaveADecimalPoint) {
  constexpr std::string_view kTemplate = "ptf ~\n~a    ~";
  EXPECT_EQ(RenderText(kTemplate, "25"), "   25.0");
  EXPECT_EQ(RenderText(kTemplate, "1e-05"), "1.0e-05");
  EXPECT_EQ(RenderText(kTemplate, "-12345"), "-12345.");
  EXPECT_EQ(RenderText(kTemplate, "1000000"), "   1.E6");
  EXPECT_EQ(RenderText(kTemplate, "1D2"), "  1.0D2");
  EXPECT_EQ(RenderText(kTemplate, "0715"), "   0715");
  EXPECT_THAT(RenderText(kTemplate, "1234567"), HasSubstr("does not fit"));
  EXPECT_EQ(RenderText("ptf ~\n~a:integer~", "25"), "         25");
  EXPECT_EQ(RenderText("ptf ~\n~a:integer~", "1e2"), "        100");
  EXPECT_THAT(RenderText("ptf ~\n~a:integer~", "2.5"), HasSubstr("is no integer"));
  EXPECT_THAT(RenderText("ptf ~\n~a:integer~", "1e14"), HasSubstr("does not fit"));
  EXPECT_EQ(RenderText("{a:6}", "1e-05"), "1.e-05");
}

TEST(TextTemplateTest, AcceptsAnyColumnName) {
  EXPECT_EQ(RenderText("{k_{sat}} {i:3_j:12} {i:3_j:12:3}", "1"), "3 4   4");
}

TEST(TextTemplateTest, RefusesWhatResemblesAPlaceholder) {
  for (const char* text : {"{r__CN3.mgt}", "{i:3_j:13}", "{K (m/d)}", "{b:10.4f}"})
    EXPECT_THAT(RenderText(text, "1"), HasSubstr("the table has no column")) << text;
  for (const char* text :
       {"{a:10.4f}", "{a,%5.3f}", "{a:05}", "{ a }", "{{ a }}", "{a | round}", "{a*2}", "{unit_id:04d}"})
    EXPECT_THAT(RenderText(text, "1"), HasSubstr("is not supported")) << text;
  for (const char* text : {"{1,2}", "{1..5}", "{x,y}", R"({"a": 1})", "{a = $1}", "{a++}", "{\n a\n}", "{2}"})
    EXPECT_EQ(RenderText(text, "1"), text);
  EXPECT_EQ(RenderText("{{a:10.4f}}", "1"), "{a:10.4f}");
}

TEST(TextTemplateTest, ShortensNumbersOnlyWithoutRounding) {
  EXPECT_EQ(RenderText("{a:4}", "0.12500"), ".125");
  EXPECT_EQ(RenderText("{a:7}", "-0.00000012"), "-1.2E-7");
  EXPECT_EQ(RenderText("{a:3}", "1.0E+01"), "10.");
  EXPECT_THAT(RenderText("{a:4}", "0.1255"), HasSubstr("does not fit"));
  EXPECT_THAT(RenderText("{a:4}", "100000"), HasSubstr("does not fit"));
}

TEST(TextTemplateTest, RefusesMetacharactersOnlyInShellScripts) {
  const std::string_view cells[] = {"x y", "2", "3", "4"};
  const auto is_refused = [&](const std::vector<std::string>& command) {
    return ParseCommandTemplate(command, kColumnNames).back().CheckCells(cells).has_value();
  };
  EXPECT_TRUE(is_refused({"sh", "-c", "echo {a}"}));
  EXPECT_TRUE(is_refused({"env", "X=1", "/bin/bash", "-o", "pipefail", "-c", "-e", "echo {a}"}));
  EXPECT_TRUE(is_refused({"bash", "--rcfile", "settings", "-c", "echo {a}"}));
  EXPECT_TRUE(is_refused({"rbash", "-oo", "errexit", "pipefail", "-c", "echo {a}"}));
  EXPECT_TRUE(is_refused({"flock", "-w", "5", "lock", "-c", "echo {a}"}));
  EXPECT_FALSE(is_refused({"flock", "lock", "model", "-c", "{a}"}));
  EXPECT_FALSE(is_refused({"bash", "--rcfile", "settings", "model.sh", "-c", "{a}"}));
  EXPECT_FALSE(is_refused({"sh", "-c", "echo \"$1\"", "sh", "{a}"}));
  EXPECT_FALSE(is_refused({"sh", "model.sh", "-c", "{a}"}));
  EXPECT_EQ(RenderText("echo {a}", "-1.5e+3", Syntax::kShellScript), "echo -1.5e+3");
}

TEST(TextTemplateTest, SeedsAreDistinctPositiveIntegers) {
  std::set<uint32_t> seeds;
  for (uint64_t unit_id = 0; unit_id < 200'000; ++unit_id) seeds.insert(DeriveSeed(unit_id));
  EXPECT_EQ(seeds.size(), 200'000U);
  EXPECT_GT(*seeds.begin(), 0U);
  EXPECT_LT(*seeds.rbegin(), uint32_t{INT32_MAX});
}

}  // namespace
}  // namespace metacomm
