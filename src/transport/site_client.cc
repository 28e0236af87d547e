#include "transport/site_client.h"

#include <deque>
#include <random>
#include <ranges>

#include "liveness/liveness_timing.h"
#include "liveness/running_clock.h"
#include "transport/timer.h"
#include "transport/tunnel.h"

namespace metacomm {
namespace {

constexpr Duration kMinRedialDelay = 10ms;
constexpr Duration kMaxRedialDelay = 200ms;
constexpr Duration kSpareRedialDelay = 30s;  // While every regular gateway is connected.
constexpr Duration kExitRetention = 10s;
// How long no gateway may be reachable before the cause is logged.
constexpr Duration kOutageReportDelay = 10s;
// A worker leaves its agent once this many heartbeats in a row have no answer. That takes at most 0.3 of
// reissue_timeout, so the gateways hear the worker before they declare the agent's workers dead.
constexpr int kMaxUnansweredHeartbeatCount = 2;
// A worker's traffic is heavy once its cost exceeds kTunnelBurstCost plus kTunnelCostPerSecond for each
// second of its life. A second hop then takes more processor time than the heartbeats of direct connections.
constexpr double kTunnelBurstCost = 4 << 20;
constexpr double kTunnelCostPerSecond = 1 << 20;
// A frame costs its size, within these limits. The upper one keeps a single large shared input from counting.
constexpr size_t kMinFrameCost = 16 << 10;
constexpr size_t kMaxFrameCost = 1 << 20;

SiteClient::AgentDialer MakeAgentDialer(EventLoop& loop, ClientRole role) {
  const char* socket_name = std::getenv(kAgentSocketVariable);
  if (role != ClientRole::kWorker || socket_name == nullptr) return {};
  return [&loop, address = SocketAddress{socket_name}](const Credentials& credentials,
                                                       Connection::Handlers handlers) {
    return Dial(loop, address, credentials, std::move(handlers));
  };
}

}  // namespace

class SiteClient::Implementation {
 public:
  Implementation(EventScheduler& scheduler, Dialer dialer, const ProcessContext& context, ClientRole role,
                 Callbacks callbacks, const AgentDialer& agent_dialer)
      : scheduler_(scheduler),
        dialer_(std::move(dialer)),
        credentials_(MakeCredentials(context, role)),
        callbacks_(std::move(callbacks)),
        regular_count_(context.job.sites.at(context.site).GetRegularGatewayCount()),
        timing_(context.job.reissue_timeout),
        clock_(timing_.gateway_heartbeat_interval * 3 / 2, scheduler.GetTime()),
        random_(context.incarnation),
        check_timer_(scheduler),
        agent_timer_(scheduler) {
    while (gateways_.size() < context.job.sites.at(context.site).gateways.size())
      gateways_.emplace_back(scheduler);
    if (agent_dialer) {
      DialAgent(agent_dialer);
    } else {
      UseDirectConnections();
    }
  }

  size_t GetGatewayCount() const { return gateways_.size(); }

  // Returns null unless the gateway is connected.
  Connection* FindConnection(size_t index) const {
    const Gateway& gateway = gateways_.at(index);
    return gateway.is_connected ? gateway.connection.get() : nullptr;
  }

  bool IsRefused() const {
    return std::ranges::all_of(gateways_ | std::views::take(regular_count_), &Gateway::has_refused);
  }

  void Send(size_t index, FrameType type, ByteView header, SharedBytes payload) {
    Gateway& gateway = gateways_.at(index);
    if (!gateway.is_connected) return;
    if (gateway.path == Path::kEndingTunnel)
      return gateway.held_frames.push_back({type, Bytes(header.begin(), header.end()), std::move(payload)});
    const TimePoint now = scheduler_.GetTime();
    if (IsIdle(gateway, now)) gateway.heard_time = clock_.GetTime(now);
    gateway.active_time = now;
    const size_t size = header.size() + payload.size();
    gateway.connection->Send(type, header, std::move(payload));
    RecordTraffic(size);
  }

  void ReportExit(const ExitNotice& notice) {
    exits_[{notice.rank, notice.incarnation}] = {.notice = notice};
    const SharedBytes encoded = Serialize(notice);
    for (Gateway& gateway : gateways_) {
      if (gateway.is_connected) gateway.connection->Send(FrameType::kExitNotice, {}, encoded);
    }
  }

  bool HasUnacknowledgedExits() const {
    return std::ranges::any_of(exits_, [](const auto& entry) { return !entry.second.expiry; });
  }

 private:
  // A tunnel's move to a direct connection passes through these in order.
  enum class Path : uint8_t {
    kTunnel,
    kEndingTunnel,  // kTunnelMove is sent, and further frames are held until the gateway returns it.
    kContinuation,  // A direct connection, on which the gateway has yet to confirm that it continues the
                    // tunnel.
    kDirect,
  };

  struct Gateway {
    explicit Gateway(EventScheduler& scheduler) : redial_timer(scheduler) {}

    std::unique_ptr<Connection> connection;
    Path path = Path::kDirect;
    std::vector<OutgoingFrame> held_frames;
    bool is_connected = false;
    bool has_refused = false;
    Timer redial_timer;
    Duration redial_delay = kMinRedialDelay;
    uint64_t received_size = 0;
    TimePoint heard_time;  // On clock_.
    // Of the latest Send. It is not on clock_, because the gateway's kAgentIdleDelay must not end first.
    TimePoint active_time;
  };

  struct RetainedExit {
    ExitNotice notice;
    std::optional<TimePoint> expiry;  // On clock_; set by the first acknowledgement.
  };

  bool IsIdle(const Gateway& gateway, TimePoint now) const {
    return credentials_.identity.role == ClientRole::kAgent &&
           now - gateway.active_time >= LivenessTiming::kAgentIdleDelay;
  }

  bool AreRegularGatewaysConnected() const {
    return std::ranges::all_of(gateways_ | std::views::take(regular_count_), &Gateway::is_connected);
  }

  void DialAgent(const AgentDialer& agent_dialer) {
    Connection::Handlers handlers;
    handlers.on_frame = [this](FrameType type, const SharedBytes& frame) {
      if (type == FrameType::kTunnel) tunnels_->HandleFrame(frame);
    };
    handlers.on_closed = [this](const Error&) { LeaveAgent(); };
    agent_ = agent_dialer(credentials_.ExpectPeer({ClientRole::kAgent}), std::move(handlers));
    tunnels_.emplace(*agent_,
                     TunnelEndpoint::Callbacks{std::bind_front(&Implementation::AcceptTunnel, this)});
    agent_timer_.Start(timing_.client_heartbeat_interval, [this] { CheckAgent(); });
  }

  void AcceptTunnel(std::unique_ptr<Connection> tunnel) {
    const size_t index = tunnel->GetPeer().rank;
    if (is_direct_ || index >= gateways_.size() || gateways_[index].connection) return;
    tunnel->SetHandlers(MakeHandlers(index));
    gateways_[index].connection = std::move(tunnel);
    gateways_[index].path = Path::kTunnel;
    HandleConnected(index);
  }

  // It counts checks instead of time, so a pause of this process does not count against the agent.
  void CheckAgent() {
    const uint64_t received_size = agent_->GetReceivedSize();
    if (std::exchange(agent_received_size_, received_size) != received_size) unanswered_heartbeat_count_ = 0;
    if (unanswered_heartbeat_count_++ == kMaxUnansweredHeartbeatCount || (is_direct_ && tunnels_->empty()))
      return LeaveAgent();
    agent_->Send(FrameType::kHeartbeat, {});
    agent_timer_.Start(timing_.client_heartbeat_interval, [this] { CheckAgent(); });
  }

  void LeaveAgent() {
    agent_timer_.Cancel();
    tunnels_->CloseTunnels();
    tunnels_.reset();
    agent_.reset();
    UseDirectConnections();
  }

  void RecordTraffic(size_t frame_size) {
    if (is_direct_) return;
    traffic_cost_ += static_cast<double>(std::clamp(frame_size, kMinFrameCost, kMaxFrameCost));
    if (traffic_cost_ >
        kTunnelBurstCost + kTunnelCostPerSecond * ToSeconds(scheduler_.GetTime() - start_time_))
      UseDirectConnections();
  }

  void UseDirectConnections() {
    if (std::exchange(is_direct_, true)) return;
    for (size_t index = 0; index < gateways_.size(); ++index) {
      Gateway& gateway = gateways_[index];
      if (gateway.connection) {
        gateway.connection->Send(FrameType::kTunnelMove, {});
        gateway.path = Path::kEndingTunnel;
      } else {
        DialGateway(index);
      }
    }
    CheckGateways();
  }

  void HandleTunnelMove(size_t index) {
    Gateway& gateway = gateways_[index];
    if (gateway.path != Path::kEndingTunnel)
      return HandleClosed(index, Error(ErrorCode::kSystem, "the gateway continues a tunnel that has ended"));
    DialGateway(index);
    gateway.path = Path::kContinuation;
    for (OutgoingFrame& frame : std::exchange(gateway.held_frames, {}))
      gateway.connection->Send(frame.type, frame.header, std::move(frame.payload));
  }

  Connection::Handlers MakeHandlers(size_t index) {
    Connection::Handlers handlers;
    handlers.on_connected = [this, index] {
      if (!gateways_[index].is_connected) HandleConnected(index);
    };
    handlers.on_frame = [this, index](FrameType type, SharedBytes frame) {
      HandleFrame(index, type, std::move(frame));
    };
    handlers.on_closed = [this, index](const Error& error) { HandleClosed(index, error); };
    return handlers;
  }

  void DialGateway(size_t index) {
    const ExpectedPeer peer{ClientRole::kGateway, static_cast<Rank>(index), credentials_.identity.site};
    gateways_[index].connection = dialer_(index, credentials_.ExpectPeer(peer), MakeHandlers(index));
    gateways_[index].path = Path::kDirect;
  }

  void HandleConnected(size_t index) {
    Gateway& gateway = gateways_[index];
    // A rank that was started without a run computes only for the first one that it meets.
    RunIdentity& run = credentials_.identity.run;
    if (run.ConflictsWith(gateway.connection->GetPeer().run)) {
      return HandleClosed(index, Error(ErrorCode::kProtocol, "the gateways serve different runs"));
    }
    if (run.id == 0 && credentials_.identity.role != ClientRole::kAgent)
      run = gateway.connection->GetPeer().run;
    gateway.is_connected = true;
    gateway.has_refused = false;
    gateway.redial_delay = kMinRedialDelay;
    gateway.received_size = 0;
    gateway.heard_time = clock_.GetTime();
    gateway.active_time = scheduler_.GetTime();
    for (const auto& [process, exit] : exits_)
      gateway.connection->Send(FrameType::kExitNotice, {}, Serialize(exit.notice));
    if (callbacks_.on_connected) callbacks_.on_connected(index);
  }

  void HandleFrame(size_t index, FrameType type, SharedBytes frame) {
    if (Path& path = gateways_[index].path; path == Path::kContinuation) {
      path = Path::kDirect;
      if (type != FrameType::kTunnelMove)
        HandleClosed(index, Error(ErrorCode::kSystem, "the gateway does not continue the tunnel"));
    } else if (type == FrameType::kTunnelMove) {
      HandleTunnelMove(index);
    } else if (type == FrameType::kExitAcknowledgement) {
      const auto exit = exits_.find(Deserialize<ProcessId>(frame));
      if (exit == exits_.end() || exit->second.expiry) return;
      exit->second.expiry = clock_.GetTime() + kExitRetention;
    } else if (type != FrameType::kHeartbeat && callbacks_.on_frame) {
      RecordTraffic(frame.size());
      callbacks_.on_frame(index, type, std::move(frame));
    }
  }

  void HandleClosed(size_t index, const Error& error) {
    Gateway& gateway = gateways_[index];
    const bool was_connected = std::exchange(gateway.is_connected, false);
    gateway.has_refused = !was_connected && error.code() == ErrorCode::kProtocol;
    gateway.connection.reset();
    gateway.held_frames.clear();
    if (is_direct_) {
      // The jitter spreads out the clients of a gateway that restarts.
      const double jitter = std::uniform_real_distribution(0.5, 1.0)(random_);
      const bool is_unneeded = index >= regular_count_ && !was_connected && AreRegularGatewaysConnected();
      const Duration delay = is_unneeded ? kSpareRedialDelay : gateway.redial_delay;
      gateway.redial_timer.Start(FromSeconds(ToSeconds(delay) * jitter),
                                 [this, index] { DialGateway(index); });
      gateway.redial_delay = std::min(2 * gateway.redial_delay, kMaxRedialDelay);
    }

    if (was_connected) {
      for (auto& [process, exit] : exits_) exit.notice.is_repeated = exit.expiry.has_value();
      for (size_t spare = regular_count_; spare < gateways_.size(); ++spare) {
        if (is_direct_ && !gateways_[spare].connection)
          gateways_[spare].redial_timer.Start(kMaxRedialDelay, [this, spare] { DialGateway(spare); });
      }
      if (callbacks_.on_disconnected) callbacks_.on_disconnected(index);
    } else if (IsRefused()) {
      if (!std::exchange(has_failed_, true) && callbacks_.on_fatal_error) callbacks_.on_fatal_error(error);
    } else if (clock_.GetTime() - connected_time_ > kOutageReportDelay &&
               !std::exchange(has_reported_outage_, true)) {
      LogMessage(std::string("no gateway of the site is reachable; still trying (") + error.what() + ")");
    }
  }

  void CheckGateways() {
    check_timer_.Start(timing_.gateway_heartbeat_interval, [this] { CheckGateways(); });
    clock_.Update(scheduler_.GetTime());
    const TimePoint time = clock_.GetTime();
    const bool is_heartbeat_due =
        time - heartbeat_time_ + timing_.gateway_heartbeat_interval / 2 >= timing_.client_heartbeat_interval;
    if (is_heartbeat_due) heartbeat_time_ = time;
    std::erase_if(exits_, [&](const auto& entry) { return entry.second.expiry.value_or(time) < time; });
    for (size_t index = 0; index < gateways_.size(); ++index) {
      Gateway& gateway = gateways_[index];
      if (!gateway.is_connected) continue;
      connected_time_ = time;
      has_reported_outage_ = false;
      const uint64_t received_size = gateway.connection->GetReceivedSize();
      if (std::exchange(gateway.received_size, received_size) != received_size) gateway.heard_time = time;
      // The agent checks the gateway of a tunnel.
      if (gateway.path == Path::kEndingTunnel) gateway.heard_time = time;
      const Duration timeout =
          IsIdle(gateway, scheduler_.GetTime()) ? timing_.idle_gateway_timeout : timing_.gateway_timeout;
      // The bytes noticed at heard_time arrived up to one interval earlier.
      if (time - gateway.heard_time + timing_.gateway_heartbeat_interval / 2 >= timeout) {
        HandleClosed(index, Error(ErrorCode::kSystem, "the gateway is silent"));
      } else if (is_heartbeat_due && gateway.path == Path::kDirect &&
                 gateway.connection->GetQueuedSize() == 0) {
        gateway.connection->Send(FrameType::kHeartbeat, {});
      }
    }
  }

  EventScheduler& scheduler_;
  const Dialer dialer_;
  Credentials credentials_;
  const Callbacks callbacks_;
  const size_t regular_count_;  // The other gateways are spares.
  const LivenessTiming timing_;
  RunningClock clock_;
  std::minstd_rand random_;
  std::deque<Gateway> gateways_;
  std::map<ProcessId, RetainedExit> exits_;
  Timer check_timer_;
  TimePoint heartbeat_time_ = clock_.GetTime();
  TimePoint connected_time_ = clock_.GetTime();
  bool has_reported_outage_ = false;
  bool has_failed_ = false;

  bool is_direct_ = false;  // This process dials the gateways. It never returns to its agent.
  std::unique_ptr<Connection> agent_;
  std::optional<TunnelEndpoint> tunnels_;
  Timer agent_timer_;
  uint64_t agent_received_size_ = 0;
  int unanswered_heartbeat_count_ = 0;
  const TimePoint start_time_ = scheduler_.GetTime();
  double traffic_cost_ = 0;
};

SiteClient::SiteClient(EventLoop& loop, const ProcessContext& context, ClientRole role, Callbacks callbacks)
    : SiteClient(loop, MakeSocketDialer(loop, context), context, role, std::move(callbacks),
                 MakeAgentDialer(loop, role)) {}

SiteClient::Dialer SiteClient::MakeSocketDialer(EventLoop& loop, const ProcessContext& context) {
  return [&loop, gateways = context.job.sites.at(context.site).gateways](
             size_t index, const Credentials& credentials, Connection::Handlers handlers) {
    return Dial(loop, gateways[index].site_address, credentials, std::move(handlers));
  };
}

SiteClient::SiteClient(EventScheduler& scheduler, Dialer dialer, const ProcessContext& context,
                       ClientRole role, Callbacks callbacks, const AgentDialer& agent_dialer)
    : implementation_(std::make_unique<Implementation>(scheduler, std::move(dialer), context, role,
                                                       std::move(callbacks), agent_dialer)) {}

SiteClient::~SiteClient() = default;

size_t SiteClient::GetGatewayCount() const { return implementation_->GetGatewayCount(); }

bool SiteClient::IsConnected(size_t gateway_index) const {
  return implementation_->FindConnection(gateway_index) != nullptr;
}

void SiteClient::Send(size_t gateway_index, FrameType type, ByteView header, SharedBytes payload) {
  implementation_->Send(gateway_index, type, header, std::move(payload));
}

Connection* SiteClient::FindConnection(size_t gateway_index) const {
  return implementation_->FindConnection(gateway_index);
}

bool SiteClient::IsRefused() const { return implementation_->IsRefused(); }

void SiteClient::Flush() {
  for (size_t index = 0; index < GetGatewayCount(); ++index) {
    if (Connection* connection = implementation_->FindConnection(index)) connection->Flush();
  }
}

std::string SiteClient::GetLocalHost(size_t gateway_index) const {
  const Connection* connection = implementation_->FindConnection(gateway_index);
  return connection ? connection->GetLocalHost() : "";
}

void SiteClient::ReportExit(const ExitNotice& notice) { implementation_->ReportExit(notice); }
bool SiteClient::HasUnacknowledgedExits() const { return implementation_->HasUnacknowledgedExits(); }

}  // namespace metacomm
