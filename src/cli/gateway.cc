#include "gateway/server/gateway.h"

#include "cli/manual_options.h"

namespace metacomm {
namespace {

CommandAction DefineGateway(CLI::App& command) {
  return DefineService(command, ProcessRole::kGateway, RunGateway);
}

const CommandRegistration kGateway("gateway", "Run one gateway of a site", DefineGateway);

}  // namespace
}  // namespace metacomm
