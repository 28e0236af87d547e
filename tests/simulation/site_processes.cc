// The gateway, and the connections of the site's other processes to it.
#include "world.h"

namespace metacomm::simulation {
namespace {

constexpr Duration kRefusalDelay = 1ms;

void EndConnections(const std::vector<std::weak_ptr<SiteConnection>>& connections, SiteConnection::Side side,
                    bool closes_connections) {
  for (const std::weak_ptr<SiteConnection>& entry : connections) {
    if (const auto connection = entry.lock())
      closes_connections ? connection->CloseSide(side) : connection->DropAllFrames();
  }
}

}  // namespace

GatewayProcess::GatewayProcess(World& world, ProcessContext context, SimulatedFileSystem& disk)
    : Process(world.events, std::move(context)), world_(world) {
  clock_offset = world.events.DrawDuration(1000s);
  router_.emplace(*this, *this, this->context, world.network.AddGateway(*this));
  rank_server_.emplace(*this, this->context, *router_);
  const auto submit_task = [this](std::function<void()> task) {
    disk_time_ = std::max(disk_time_, now()) + world_.events.DrawDuration(200us);
    PostAt(disk_time_, std::move(task));
  };
  service_.emplace(*this, this->context, *router_, *rank_server_, EnsembleService::Disk{disk, submit_task});
}

void GatewayProcess::Kill(bool closes_connections) {
  Process::Kill(closes_connections);
  EndConnections(connections_, SiteConnection::kGateway, closes_connections);
  if (closes_connections) world_.network.ResetSessionsOf({context.site, static_cast<uint16_t>(context.rank)});
  service_.reset();  // Its files are closed, and none of its storage tasks runs.
}

void GatewayProcess::AcceptConnection(const std::shared_ptr<SiteConnection>& connection) {
  connections_.push_back(connection);
  Post(10us, [this, connection] {
    connection->ReportConnected();
    rank_server_->AddConnection(connection->CreateEnd(SiteConnection::kGateway, {}));
  });
}

ClientProcess::ClientProcess(World& world, ProcessContext context)
    : Process(world.events, std::move(context)),
      world_(world),
      connections_(world.job.sites[this->context.site].gateways.size()) {}

SiteClient::Dialer ClientProcess::MakeDialer() {
  return [this](size_t index, const Credentials& credentials, Connection::Handlers handlers) {
    GatewayProcess& gateway = *world_.gateways.at({context.site, static_cast<uint16_t>(index)});
    const auto connection =
        std::make_shared<SiteConnection>(world_.events, *this, credentials.identity, gateway);
    connections_[index] = connection;
    if (gateway.IsRunning() && blocked_gateway_ != index) {
      gateway.AcceptConnection(connection);
    }
    // The handshake's timeout, for a gateway that stops before it answers.
    Post(kRefusalDelay, [this, index, connection] {
      if (connections_[index].lock() == connection && !connection->is_established()) connection->Reset(true);
    });
    return connection->CreateEnd(SiteConnection::kClient, std::move(handlers));
  };
}

void ClientProcess::Kill(bool closes_connections) {
  Process::Kill(closes_connections);
  EndConnections(connections_, SiteConnection::kClient, closes_connections);
  EndConnections({agent_connection_}, SiteConnection::kClient, closes_connections);
}

void ClientProcess::ResetConnection(size_t gateway_index) {
  if (const auto connection = connections_[gateway_index % connections_.size()].lock())
    connection->Reset(world_.events.Draw(2) == 0);
}

void ClientProcess::BlockGateway(std::optional<uint16_t> gateway_index) {
  blocked_gateway_ = gateway_index;
  if (!gateway_index || *gateway_index >= connections_.size()) return;
  if (const auto connection = connections_[*gateway_index].lock()) connection->DropAllFrames();
}

void RankProcess::StartConnections() {
  Post(world_.events.DrawDuration(20ms), [this] {
    SiteClient::AgentDialer dial_agent = [this](const Credentials& credentials,
                                                Connection::Handlers handlers) {
      AgentProcess& agent = *world_.agents[context.site];
      const auto connection =
          std::make_shared<SiteConnection>(world_.events, *this, credentials.identity, agent);
      agent_connection_ = connection;
      agent.AcceptWorker(connection);
      return connection->CreateEnd(SiteConnection::kClient, std::move(handlers));
    };
    if (context.rank == kMasterRank || context.rank % 2 != 0) dial_agent = {};
    client_.emplace(
        *this, MakeDialer(), context, context.rank == kMasterRank ? ClientRole::kMaster : ClientRole::kWorker,
        SiteClient::Callbacks{
            .on_connected = [this](size_t index) { HandleConnected(index); },
            .on_disconnected = [this](size_t index) { HandleDisconnected(index); },
            .on_frame = [this](size_t index, FrameType,
                               const SharedBytes& frame) { HandleMessage(index, DecodeMessage(frame)); }},
        dial_agent);
  });
}

void RankProcess::SendToGateway(uint16_t gateway_index, const Message& message) {
  if (client_) SendEnsembleMessage(*client_, gateway_index, message);
}

AgentProcess::AgentProcess(World& world, ProcessContext context) : ClientProcess(world, std::move(context)) {
  proxy_.emplace(*this, MakeDialer(), this->context, SiteClient::Callbacks());
}

void AgentProcess::AcceptWorker(const std::shared_ptr<SiteConnection>& connection) {
  Post(10us, [this, connection] { proxy_->AddWorker(connection->CreateEnd(SiteConnection::kGateway, {})); });
}

void AgentProcess::ReportExit(const ExitNotice& notice) {
  Post(1ms, [this, notice] { proxy_->client().ReportExit(notice); });
}

}  // namespace metacomm::simulation
