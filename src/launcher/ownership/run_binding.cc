#include "launcher/ownership/run_binding.h"

#include <sys/epoll.h>

#include <algorithm>
#include <list>

#include "base/files/file_system.h"
#include "base/files/pinned_directory.h"
#include "base/system/termination_signal.h"
#include "launcher/ownership/service_probe.h"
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
  // Another run may be a provisional one, which the launcher replaces by one of these (RunOffer).
  const std::vector<ReplicaRun> stored_runs =
      is_gateway ? std::vector<ReplicaRun>() : ListReplicaRuns(context.data_directory, context.job.job_id);
  const auto is_stored = [&](const RunIdentity& other) {
    return std::ranges::any_of(stored_runs,
                               [&](const ReplicaRun& entry) { return entry.stored.run.id == other.id; });
  };
  const auto may_replace = [&](const RunIdentity& other) {
    return std::ranges::any_of(stored_runs, [&](const ReplicaRun& entry) {
      return entry.awaits_origin && entry.stored.run.command_digest == other.command_digest;
    });
  };
  // Other clients stay connected, since they would otherwise dial again at once.
  std::list<std::unique_ptr<Connection>> connections;
  const auto accept_connection = [&](std::unique_ptr<Connection> connection) {
    const ClientIdentity& peer = connection->GetPeer();
    if (peer.run.id != 0 && (stored_runs.empty() || is_stored(peer.run) || peer.role == ClientRole::kAgent))
      return accept_run(peer.run);
    if (!is_gateway && peer.run.id == 0) connection->Send(FrameType::kStoredRuns, {}, Serialize(stored_runs));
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
        const RunIdentity& peer_run = probes[index]->GetPeer().run;
        if (peer_run.id != 0 && (is_stored(peer_run) || !may_replace(peer_run))) accept_run(peer_run);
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
