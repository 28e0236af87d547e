#include "cli/command.h"
#include "study/summaries/site_folds.h"

namespace metacomm {
namespace {

CommandAction DefineServeStore(CLI::App& command) {
  const auto path = std::make_shared<std::string>();
  command.group("");
  command.add_option("store_directory", *path)->required();
  return [path] {
    ServeStore(*path, AnswerFoldRequest);
    return 0;
  };
}

const CommandRegistration kServeStore(kServeStoreCommand,
                                      "Answer a reader's queries about a store on this host",
                                      DefineServeStore);

}  // namespace
}  // namespace metacomm
