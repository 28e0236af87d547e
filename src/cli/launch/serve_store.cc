#include "cli/command.h"
#include "launcher/stores/store_session.h"
#ifndef METACOMM_GATEWAY_ONLY
#include "study/summaries/site_folds.h"
#endif

namespace metacomm {
namespace {

CommandAction DefineServeStore(CLI::App& command) {
  const auto path = std::make_shared<std::string>();
  command.group("");
  command.add_option("store_directory", *path)->required();
  return [path] {
#ifdef METACOMM_GATEWAY_ONLY
    // This build has no folds. After an empty reply, the reader fetches the members.
    ServeStore(*path, [](const auto&...) { return Bytes(); });
#else
    ServeStore(*path, AnswerFoldRequest);
#endif
    return 0;
  };
}

const CommandRegistration kServeStore(kServeStoreCommand,
                                      "Answer a reader's queries about a store on this host",
                                      DefineServeStore);

}  // namespace
}  // namespace metacomm
