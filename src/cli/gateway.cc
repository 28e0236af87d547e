#include "gateway/gateway.h"

#include "cli/command.h"
#include "launcher/host.h"

namespace metacomm {
namespace {

CommandAction DefineGateway(CLI::App&) {
  return [] {
    RaiseDescriptorLimit();
    return RunGateway(LoadProcessContext());
  };
}

const CommandRegistration kGateway("gateway", "Run one gateway of a site", DefineGateway);

}  // namespace
}  // namespace metacomm
