#include "launcher/ownership/run_binding.h"

#include <sys/epoll.h>

#include <list>

#include "base/files/file_system.h"
#include "base/files/pinned_directory.h"
#include "base/system/termination_signal.h"
#include "result_log/reader/stored_runs.h"
#include "transport/listener.h"

namespace metacomm {
namespace {

constexpr Duration kProbeInterval = 2s;

// Returns a run with id 0 after SIGTERM.
RunIdentity WaitForRun(const ProcessContext& context, bool is_gateway, const RunSource& source) {
  const FileDescriptor termination_signal = OpenTerminationSignal();
  EventLoop loop;
  loop.Watch(termination_signal.get(), EPOLLIN, [&](uint32_t) { loop.Stop(); });
  RunIdentity run;
  const auto accept_run = [&](const RunIdentity& found_run) {
    if (run.id == 0) run = found_run;
    loop.Stop();
  };
  // Clients that have no run either stay connected, since they would otherwise dial again at once.
  std::list<std::unique_ptr<Connection>> connections;
  const auto accept_connection = [&](std::unique_ptr<Connection> connection) {
    if (connection->GetPeer().run.id != 0) return accept_run(connection->GetPeer().run);
    if (!is_gateway) {
      const auto runs = ListStoredRuns(GetParentDirectory(context.data_directory), context.job.job_id);
      connection->Send(FrameType::kStoredRuns, {}, Serialize(runs));
    }
    const auto entry = connections.insert(connections.end(), std::move(connection));
    (*entry)->SetHandlers({.on_closed = [&connections, entry](const Error&) { connections.erase(entry); }});
  };
  const JobDescription& job = context.job;
  const Listener listener(loop,
                          is_gateway ? job.sites[context.site].gateways.at(context.rank).site_address
                                     : job.replicas.at(context.rank),
                          MakeCredentials(context, is_gateway ? ClientRole::kGateway : ClientRole::kReplica),
                          accept_connection);
  // A master connects only after its election, which needs replicas that have a run.
  std::vector<std::unique_ptr<Connection>> probes;
  const auto probe_gateways = [&] {
    probes.clear();
    Credentials credentials = MakeCredentials(context, ClientRole::kAgent);
    credentials.identity.site = job.master_site;
    for (const GatewayDescription& gateway : job.sites[job.master_site].gateways) {
      const auto check_peer = [&, index = probes.size()] {
        if (const RunIdentity& peer_run = probes[index]->GetPeer().run; peer_run.id != 0)
          accept_run(peer_run);
      };
      probes.push_back(Dial(loop, gateway.site_address, credentials, {.on_connected = check_peer}));
    }
  };
  if (!is_gateway) loop.StartPeriodicTimer(kProbeInterval, probe_gateways);
  const std::shared_ptr<void> running_source = source ? source(loop, context, accept_run) : nullptr;
  loop.Run();
  return run;
}

}  // namespace

std::optional<ProcessContext> BindToRun(ProcessContext context, bool is_gateway, const RunSource& source) {
  if (context.run.id == 0) {
    context.run = WaitForRun(context, is_gateway, source);
    if (context.run.id == 0) return std::nullopt;
    context.data_directory = ClaimDataDirectory(context.data_directory, {context.job.job_id, context.run});
  }
  PinDirectory(context.data_directory);
  const std::optional<RunFile> file = ReadRunFile(context.data_directory);
  if (!file || file->run.id != context.run.id) {
    throw Error(ErrorCode::kFenced, context.data_directory + " was replaced while this process started");
  }
  return context;
}

}  // namespace metacomm
