#include "transport/site_client.h"

#include <deque>
#include <random>

#include "liveness/liveness_timing.h"
#include "liveness/running_clock.h"
#include "transport/timer.h"

namespace metacomm {
namespace {

constexpr Duration kMinRedialDelay = 10ms;
constexpr Duration kMaxRedialDelay = 200ms;
constexpr Duration kExitRetention = 10s;
// How long no gateway may be reachable before the cause is logged.
constexpr Duration kOutageReportDelay = 10s;

}  // namespace

class SiteClient::Implementation {
 public:
  Implementation(EventScheduler& scheduler, Dialer dialer, const ProcessContext& context, ClientRole role,
                 Callbacks callbacks)
      : scheduler_(scheduler),
        dialer_(std::move(dialer)),
        credentials_(MakeCredentials(context, role)),
        callbacks_(std::move(callbacks)),
        timing_(context.job.reissue_timeout),
        clock_(timing_.gateway_heartbeat_interval * 3 / 2, scheduler.GetTime()),
        random_(context.incarnation),
        check_timer_(scheduler) {
    while (gateways_.size() < context.job.sites.at(context.site).gateways.size())
      gateways_.emplace_back(scheduler);
    for (size_t index = 0; index < gateways_.size(); ++index) DialGateway(index);
    check_timer_.Start(timing_.gateway_heartbeat_interval, [this] { CheckGateways(); });
  }

  size_t GetGatewayCount() const { return gateways_.size(); }

  // Returns null unless the gateway is connected.
  Connection* FindConnection(size_t index) const {
    const Gateway& gateway = gateways_.at(index);
    return gateway.is_connected ? gateway.connection.get() : nullptr;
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
  struct Gateway {
    explicit Gateway(EventScheduler& scheduler) : redial_timer(scheduler) {}

    std::unique_ptr<Connection> connection;
    bool is_connected = false;
    bool has_refused = false;
    Timer redial_timer;
    Duration redial_delay = kMinRedialDelay;
    uint64_t received_size = 0;
    TimePoint heard_time;  // On clock_.
  };

  struct RetainedExit {
    ExitNotice notice;
    std::optional<TimePoint> expiry;  // On clock_; set by the first acknowledgement.
  };

  void DialGateway(size_t index) {
    Connection::Handlers handlers;
    handlers.on_connected = [this, index] { HandleConnected(index); };
    handlers.on_frame = [this, index](FrameType type, SharedBytes frame) {
      HandleFrame(index, type, std::move(frame));
    };
    handlers.on_closed = [this, index](const Error& error) { HandleClosed(index, error); };
    const ExpectedPeer peer{ClientRole::kGateway, static_cast<Rank>(index), credentials_.identity.site};
    gateways_[index].connection = dialer_(index, credentials_.ExpectPeer(peer), std::move(handlers));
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
    for (const auto& [process, exit] : exits_)
      gateway.connection->Send(FrameType::kExitNotice, {}, Serialize(exit.notice));
    if (callbacks_.on_connected) callbacks_.on_connected(index);
  }

  void HandleFrame(size_t index, FrameType type, SharedBytes frame) {
    if (type == FrameType::kExitAcknowledgement) {
      const auto exit = exits_.find(Deserialize<ProcessId>(frame));
      if (exit == exits_.end() || exit->second.expiry) return;
      exit->second.expiry = clock_.GetTime() + kExitRetention;
    } else if (type != FrameType::kHeartbeat && callbacks_.on_frame) {
      callbacks_.on_frame(index, type, std::move(frame));
    }
  }

  void HandleClosed(size_t index, const Error& error) {
    Gateway& gateway = gateways_[index];
    const bool was_connected = std::exchange(gateway.is_connected, false);
    gateway.has_refused = !was_connected && error.code() == ErrorCode::kProtocol;
    gateway.connection.reset();
    // The jitter spreads out the clients of a gateway that restarts.
    const double jitter = std::uniform_real_distribution(0.5, 1.0)(random_);
    gateway.redial_timer.Start(FromSeconds(ToSeconds(gateway.redial_delay) * jitter),
                               [this, index] { DialGateway(index); });
    gateway.redial_delay = std::min(2 * gateway.redial_delay, kMaxRedialDelay);

    if (was_connected) {
      for (auto& [process, exit] : exits_) exit.notice.is_repeated = exit.expiry.has_value();
      if (callbacks_.on_disconnected) callbacks_.on_disconnected(index);
    } else if (std::ranges::all_of(gateways_, &Gateway::has_refused)) {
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
      // The bytes noticed at heard_time arrived up to one interval earlier.
      if (time - gateway.heard_time + timing_.gateway_heartbeat_interval / 2 >= timing_.gateway_timeout) {
        HandleClosed(index, Error(ErrorCode::kSystem, "the gateway is silent"));
      } else if (is_heartbeat_due && gateway.connection->GetQueuedSize() == 0) {
        gateway.connection->Send(FrameType::kHeartbeat, {});
      }
    }
  }

  EventScheduler& scheduler_;
  const Dialer dialer_;
  Credentials credentials_;
  const Callbacks callbacks_;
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
};

SiteClient::SiteClient(EventLoop& loop, const ProcessContext& context, ClientRole role, Callbacks callbacks)
    : SiteClient(
          loop,
          [&loop, gateways = context.job.sites.at(context.site).gateways](
              size_t index, const Credentials& credentials, Connection::Handlers handlers) {
            return Dial(loop, gateways[index].site_address, credentials, std::move(handlers));
          },
          context, role, std::move(callbacks)) {}

SiteClient::SiteClient(EventScheduler& scheduler, Dialer dialer, const ProcessContext& context,
                       ClientRole role, Callbacks callbacks)
    : implementation_(std::make_unique<Implementation>(scheduler, std::move(dialer), context, role,
                                                       std::move(callbacks))) {}

SiteClient::~SiteClient() = default;

size_t SiteClient::GetGatewayCount() const { return implementation_->GetGatewayCount(); }

bool SiteClient::IsConnected(size_t gateway_index) const {
  return implementation_->FindConnection(gateway_index) != nullptr;
}

void SiteClient::Send(size_t gateway_index, FrameType type, ByteView header, SharedBytes payload) {
  if (Connection* connection = implementation_->FindConnection(gateway_index)) {
    connection->Send(type, header, std::move(payload));
  }
}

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
