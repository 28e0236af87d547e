#include <iostream>

#include "cli/command.h"
#include "launcher/supervisor/control.h"
#include "launcher/takeover/site_takeover.h"

namespace metacomm {
namespace {

struct TakeoverOptions {
  std::string directory;
  bool is_confirmed = false;
};

bool AskForConfirmation() {
  std::cout << "Type yes to take over: " << std::flush;
  std::string answer;
  return std::cin >> answer && answer == "yes";
}

CommandAction DefineTakeover(CLI::App& command) {
  const auto options = std::make_shared<TakeoverOptions>();
  command.add_option("directory", options->directory, "Output directory")->required();
  command.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
  return [options] {
    const Path directory = options->directory;
    CheckOutputDirectory(directory);
    std::cout << DescribeSiteTakeover(directory) << '\n';
    if (!options->is_confirmed && !AskForConfirmation())
      throw Error(ErrorCode::kInvalidArgument, "the takeover was not confirmed; answer yes, or add --yes");
    TakeOverSite(directory);
    std::cout << "This site has the master now.\n";
    return 0;
  };
}

const CommandRegistration kTakeover("takeover", "Move the master here after the loss of the only other site",
                                    DefineTakeover);

}  // namespace
}  // namespace metacomm
