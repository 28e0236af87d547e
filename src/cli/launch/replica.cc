#include "cli/launch/manual_options.h"
#include "launcher/config/job_outcome.h"
#include "result_log/replication/replica_server.h"

namespace metacomm {
namespace {

CommandAction DefineReplica(CLI::App& command) {
  return DefineService(command, ProcessRole::kReplica, [](const ProcessContext& context) {
    RunReplica(context);
    return 0;
  });
}

const CommandRegistration kReplicaCommand("replica", "Run one replica of the result log", DefineReplica,
                                          kExitInterrupted);

}  // namespace
}  // namespace metacomm
