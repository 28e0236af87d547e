#include "launcher/ownership/service_probe.h"

#include <algorithm>

#include "ensemble/master/requested_steering.h"
#include "launcher/takeover/holder_directory.h"
#include "transport/connection.h"

namespace metacomm {

std::vector<ReplicaRun> ListReplicaRuns(const std::string& data_directory, uint64_t job_id) {
  const Path replicas_directory = GetParentDirectory(data_directory);
  std::vector<ReplicaRun> runs;
  for (const StoredRun& stored : ListStoredRuns(replicas_directory, job_id)) {
    ReplicaRun& run = runs.emplace_back(ReplicaRun{stored});
    std::error_code is_missing;
    for (const Path& holder : std::filesystem::directory_iterator(
             replicas_directory.parent_path() / kHoldersDirectory, is_missing)) {
      const std::optional<MasterCommand> master = ReadMasterCommand(holder);
      if (!master || ReadRunFile(holder).value_or(RunFile()).run.id != stored.run.id ||
          GetLogDirectory(holder).OpenSegments().segments().empty())
        continue;
      run = {stored, std::filesystem::exists(holder / kAwaitsOriginFile), master->output_directory,
             master->command};
    }
  }
  return runs;
}

std::vector<ServiceAnswer> ProbeServices(const ProcessContext& context,
                                         const std::function<bool()>& is_abandoned) {
  constexpr Duration kTimeout = 3s;
  EventLoop loop;
  Credentials credentials = MakeCredentials(context, ClientRole::kAgent);
  credentials.identity.site = context.job.master_site;
  std::vector<SocketAddress> addresses = context.job.replicas;
  std::erase_if(addresses, [](const SocketAddress& address) { return address.host.empty(); });
  for (const GatewayDescription& gateway : context.job.sites[context.job.master_site].gateways) {
    addresses.push_back(gateway.site_address);
  }
  std::vector<std::unique_ptr<Connection>> connections(addresses.size());
  std::vector<ServiceAnswer> answers;
  size_t pending_count = addresses.size();
  const auto finish = [&](size_t index) {
    connections[index].reset();
    if (--pending_count == 0) loop.Stop();
  };
  for (size_t index = 0; index < addresses.size(); ++index) {
    Connection::Handlers handlers;
    handlers.on_connected = [&, index] {
      const ClientIdentity& peer = connections[index]->GetPeer();
      if (peer.role == ClientRole::kReplica && peer.run.id == 0) return;
      answers.push_back({peer});
      finish(index);
    };
    handlers.on_frame = [&, index](FrameType type, const SharedBytes& frame) {
      if (type != FrameType::kStoredRuns) return;
      answers.push_back({connections[index]->GetPeer(), Deserialize<std::vector<ReplicaRun>>(frame)});
      finish(index);
    };
    handlers.on_closed = [&, index](const Error&) { finish(index); };
    connections[index] = Dial(loop, addresses[index], credentials, std::move(handlers));
  }
  loop.StartTimer(kTimeout, [&] { loop.Stop(); });
  if (is_abandoned) {
    loop.StartPeriodicTimer(20ms, [&] {
      if (is_abandoned()) loop.Stop();
    });
  }
  loop.Run();
  return answers;
}

bool HaveVotersAnswered(const std::vector<ServiceAnswer>& answers, const JobDescription& job) {
  const size_t count = std::ranges::count_if(
      answers, [](const ServiceAnswer& answer) { return answer.peer.role == ClientRole::kReplica; });
  return count >= std::min<size_t>(kVoterCount - 1, job.CountActiveReplicas());
}

}  // namespace metacomm
