#include "transport/host_proxy.h"

namespace metacomm {

HostProxy::HostProxy(EventScheduler& scheduler, SiteClient::Dialer dialer, const ProcessContext& context,
                     SiteClient::Callbacks callbacks)
    : scheduler_(scheduler),
      callbacks_(std::move(callbacks)),
      timing_(context.job.reissue_timeout),
      clock_(4 * timing_.tick_interval, scheduler.GetTime()),
      check_timer_(scheduler),
      client_(scheduler, std::move(dialer), context, ClientRole::kAgent, MakeClientCallbacks()) {
  check_timer_.Start(timing_.tick_interval, [this] { CheckWorkers(); });
}

SiteClient::Callbacks HostProxy::MakeClientCallbacks() {
  return {.on_connected =
              [this](size_t gateway_index) {
                CheckWorkers();
                if (callbacks_.on_connected) callbacks_.on_connected(gateway_index);
              },
          .on_disconnected =
              [this](size_t gateway_index) {
                for (Worker& worker : workers_) CloseTunnel(worker, gateway_index, FrameType::kTunnelClose);
                if (callbacks_.on_disconnected) callbacks_.on_disconnected(gateway_index);
              },
          .on_frame =
              [this](size_t gateway_index, FrameType type, SharedBytes frame) {
                if (type == FrameType::kTunnel) return HandleGatewayFrame(std::move(frame));
                if (callbacks_.on_frame) callbacks_.on_frame(gateway_index, type, std::move(frame));
              },
          .on_fatal_error = callbacks_.on_fatal_error};
}

void HostProxy::AddWorker(std::unique_ptr<Connection> connection) {
  const auto worker = workers_.insert(
      workers_.end(), {.identity = connection->GetPeer(),
                       .tunnel_ids = std::vector<std::optional<TunnelId>>(client_.GetGatewayCount()),
                       .heard_time = clock_.GetTime(scheduler_.GetTime())});
  connection->SetHandlers(
      {.on_frame = std::bind_front(&HostProxy::HandleWorkerFrame, this, std::ref(*worker)),
       .on_closed = [this, worker](const Error&) { RemoveWorker(worker); }});
  worker->connection = std::move(connection);
  if (!OpenTunnels(*worker)) RemoveWorker(worker);
}

void HostProxy::HandleWorkerFrame(Worker& worker, FrameType type, SharedBytes frame) {
  if (type == FrameType::kHeartbeat) return worker.connection->Send(FrameType::kHeartbeat, {});
  if (type != FrameType::kTunnel) {
    throw Error(ErrorCode::kProtocol, "unexpected frame type " + std::to_string(static_cast<int>(type)) +
                                          " from rank " + std::to_string(worker.identity.rank));
  }
  const TunnelFrame parsed = ParseTunnelFrame(frame);
  worker.is_leaving = worker.is_leaving || parsed.type == FrameType::kTunnelMove;
  const auto route = routes_.find(parsed.tunnel_id);
  if (route == routes_.end() || route->second.worker != &worker) return;
  const size_t gateway_index = route->second.gateway_index;
  if (parsed.type == FrameType::kTunnelClose) return CloseTunnel(worker, gateway_index, parsed.type);
  client_.Send(gateway_index, FrameType::kTunnel, {}, std::move(frame));
}

void HostProxy::HandleGatewayFrame(SharedBytes frame) {
  const TunnelFrame parsed = ParseTunnelFrame(frame);
  const auto route = routes_.find(parsed.tunnel_id);
  if (route == routes_.end()) return;
  const auto [worker, gateway_index] = route->second;
  if (parsed.type == FrameType::kTunnelClose) return CloseTunnel(*worker, gateway_index, parsed.type);
  worker->connection->Send(FrameType::kTunnel, {}, std::move(frame));
}

bool HostProxy::OpenTunnels(Worker& worker) {
  if (client_.IsRefused()) return false;
  if (worker.is_silent || worker.is_leaving) return true;
  for (size_t gateway_index = 0; gateway_index < worker.tunnel_ids.size(); ++gateway_index) {
    Connection* gateway = client_.FindConnection(gateway_index);
    if (gateway == nullptr || worker.tunnel_ids[gateway_index]) continue;
    if (worker.identity.run.ConflictsWith(gateway->GetPeer().run)) return false;
    if (worker.identity.run.id == 0) worker.identity.run = gateway->GetPeer().run;
    const TunnelId tunnel_id = next_tunnel_id_++;
    worker.tunnel_ids[gateway_index] = tunnel_id;
    routes_[tunnel_id] = {&worker, gateway_index};
    SendTunnelFrame(*gateway, tunnel_id, FrameType::kTunnelOpen, Serialize(worker.identity));
    SendTunnelFrame(*worker.connection, tunnel_id, FrameType::kTunnelOpen, Serialize(gateway->GetPeer()));
  }
  return true;
}

void HostProxy::CloseTunnel(Worker& worker, size_t gateway_index, FrameType type) {
  const std::optional<TunnelId> tunnel_id = std::exchange(worker.tunnel_ids[gateway_index], std::nullopt);
  if (!tunnel_id) return;
  routes_.erase(*tunnel_id);
  if (Connection* gateway = client_.FindConnection(gateway_index))
    SendTunnelFrame(*gateway, *tunnel_id, type);
  SendTunnelFrame(*worker.connection, *tunnel_id, FrameType::kTunnelClose);
}

void HostProxy::CloseTunnels(Worker& worker, FrameType type) {
  for (size_t gateway_index = 0; gateway_index < worker.tunnel_ids.size(); ++gateway_index)
    CloseTunnel(worker, gateway_index, type);
}

void HostProxy::RemoveWorker(std::list<Worker>::iterator worker) {
  CloseTunnels(*worker, FrameType::kTunnelClose);
  workers_.erase(worker);
}

void HostProxy::CheckWorkers() {
  check_timer_.Start(timing_.tick_interval, [this] { CheckWorkers(); });
  clock_.Update(scheduler_.GetTime());
  const TimePoint time = clock_.GetTime();
  for (auto next = workers_.begin(); next != workers_.end();) {
    const auto worker = next++;
    const uint64_t received_size = worker->connection->GetReceivedSize();
    if (std::exchange(worker->received_size, received_size) != received_size) worker->heard_time = time;
    worker->is_silent = time - worker->heard_time >= timing_.rank_timeout;
    if (worker->is_silent) CloseTunnels(*worker, FrameType::kWorkerSilence);
    if (!OpenTunnels(*worker)) RemoveWorker(worker);
  }
}

}  // namespace metacomm
