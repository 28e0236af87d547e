#include "table/input/shell_quoting.h"

#include <gtest/gtest.h>

#include "table/input/text_template.h"

namespace metacomm {
namespace {

bool IsMarkQuoted(std::string_view script) {
  return FindShellQuoting(script).at(script.find('@')) != ShellQuoting::kNone;
}

TEST(ShellQuotingTest, FindsQuotesCommentsAndHereDocuments) {
  for (const std::string_view script :
       {"echo \"a @\"", "echo 'a\n@'", "# it's @", "echo $(cat \"@\")", "cat <<-'END' > a\nit's @\nEND\n",
        "echo \"\\\" @\"", "echo $((1 << 2))\necho '@'", "# it's\necho '@'"})
    EXPECT_TRUE(IsMarkQuoted(script)) << script;
  for (const std::string_view script :
       {"echo @", "echo \"a\" @", "echo \"$(cat @)\"", "echo \"`cat @`\"", "# it's\necho @", "echo \\' @",
        "cat <<END\nit's\nEND\necho @", "cat <<END\n$(cat @)\nEND", "echo $# @", "bash -ec 'echo @'",
        "eval \"a=@\"", "cat <<< a\necho @"})
    EXPECT_FALSE(IsMarkQuoted(script)) << script;
}

TEST(ShellQuotingTest, TemplateOfScriptRefusesOnlyWhatTheShellInterprets) {
  const NameIndex columns(std::vector<std::string>{"name"});
  const auto accepts_cell = [&](const std::string& target, std::string_view text, std::string_view cell) {
    const TextTemplate script(text, SelectFileSyntax(target, text, {"bash", "-e", "./run"}), target, columns);
    return !script.CheckCells({&cell, 1});
  };
  EXPECT_TRUE(accepts_cell("run", "echo \"{name}\"", "Elk's (north); 2"));
  EXPECT_FALSE(accepts_cell("run", "echo \"{name}\"", "$(id)"));
  EXPECT_FALSE(accepts_cell("run", "name={name}", "Elk River"));
  EXPECT_FALSE(accepts_cell("settings.sh", "name='{name}'", "it's"));
  EXPECT_FALSE(accepts_cell("step", "#!/usr/bin/env bash\necho {name}", "a;b"));
  EXPECT_TRUE(accepts_cell("flood.par", "name {name}", "$(id)"));
}

}  // namespace
}  // namespace metacomm
