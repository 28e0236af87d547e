#include "launcher/ownership/service_probe.h"

#include "transport/connection.h"

namespace metacomm {

std::vector<ServiceAnswer> ProbeServices(const ProcessContext& context) {
  constexpr Duration kTimeout = 3s;
  EventLoop loop;
  Credentials credentials = MakeCredentials(context, ClientRole::kAgent);
  credentials.identity.site = context.job.master_site;
  std::vector<SocketAddress> addresses = context.job.replicas;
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
      answers.push_back({connections[index]->GetPeer(), Deserialize<std::vector<StoredRun>>(frame)});
      finish(index);
    };
    handlers.on_closed = [&, index](const Error&) { finish(index); };
    connections[index] = Dial(loop, addresses[index], credentials, std::move(handlers));
  }
  loop.StartTimer(kTimeout, [&] { loop.Stop(); });
  loop.Run();
  return answers;
}

}  // namespace metacomm
