// Lists the candidates for shell completion (packaging/metacomm.bash). It is not listed in the help.
#include <fmt/format.h>

#include <span>

#include "cli/introspection.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

// `words` follow "metacomm", and the last is incomplete. No candidates mean that it is a file name.
std::vector<std::string> ListCandidates(const CLI::App& application, const std::vector<std::string>& words) {
  const CLI::App* command = &application;
  const CLI::Option* pending_option = nullptr;
  for (const std::string& word : std::span(words).first(words.size() - 1)) {
    if (word == "--") return {};
    const bool is_value = pending_option != nullptr;
    pending_option = word.starts_with("--") ? command->get_option_no_throw(word) : nullptr;
    if (pending_option != nullptr && pending_option->get_expected_max() == 0) pending_option = nullptr;
    for (const CLI::App* subcommand : ListVisibleSubcommands(*command)) {
      if (!is_value && subcommand->get_name() == word) command = subcommand;
    }
  }

  std::vector<std::string> candidates;
  if (pending_option != nullptr) {
    const std::string choices = GetChoices(*pending_option);
    if (!choices.empty())
      std::ranges::transform(SplitText(choices, ','), std::back_inserter(candidates),
                             [](auto choice) { return std::string(choice); });
  } else if (words.back().starts_with('-')) {
    for (const CLI::Option* option : command->get_options()) {
      if (option->nonpositional() && !option->get_group().empty()) candidates.push_back(option->get_name());
    }
  } else {
    for (const CLI::App* subcommand : ListVisibleSubcommands(*command))
      candidates.push_back(subcommand->get_name());
  }
  std::erase_if(candidates,
                [&](const std::string& candidate) { return !candidate.starts_with(words.back()); });
  return candidates;
}

CommandAction DefineCompletion(CLI::App& command) {
  const auto line = std::make_shared<std::string>();
  command.group("");
  command.add_option("line", *line, "The command line up to the cursor")->required();
  return [&command, line] {
    const std::vector<std::string_view> parts = SplitText(*line, ' ');
    std::vector<std::string> words;
    for (const std::string_view& part : parts) {
      if (!part.empty() || &part == &parts.back()) words.emplace_back(part);
    }
    if (words.size() < 2) return 0;
    words.erase(words.begin());
    for (const std::string& candidate : ListCandidates(*command.get_parent(), words))
      fmt::print("{}\n", candidate);
    return 0;
  };
}

const CommandRegistration kCompletion("completion", "List candidates for shell completion", DefineCompletion);

}  // namespace
}  // namespace metacomm
