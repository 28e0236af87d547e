#include "gateway/server/gateway.h"

#include "cli/launch/manual_options.h"
#include "gateway/link/link_manager.h"
#include "launcher/config/job_outcome.h"

namespace metacomm {
namespace {

// At other sites than the master's, the run arrives over a link.
std::shared_ptr<void> WatchLinksForRun(EventLoop& loop, const ProcessContext& context,
                                       std::function<void(const RunIdentity&)> on_run_found) {
  auto links = std::make_shared<LinkManager>(loop, context);
  links->SetHandlers({.on_run_found = std::move(on_run_found)});
  return links;
}

CommandAction DefineGateway(CLI::App& command) {
  return DefineService(command, ProcessRole::kGateway, RunGateway, WatchLinksForRun);
}

const CommandRegistration kGateway("gateway", "Run one gateway of a site", DefineGateway, kExitInterrupted);

}  // namespace
}  // namespace metacomm
