#include "messaging/gateway_uplink.h"

#include "base/system/background_thread.h"
#include "wire/rank_tracing.h"

namespace metacomm {

GatewayUplink::GatewayUplink(const ProcessContext& context, std::function<void()> on_events)
    : preferred_index_(context.rank %
                       std::max<size_t>(context.job.sites.at(context.site).GetRegularGatewayCount(), 1)),
      on_events_(std::move(on_events)) {
  SiteClient::Callbacks callbacks;
  callbacks.on_connected = [this](size_t index) { HandleConnected(index); };
  callbacks.on_disconnected = [this](size_t) { SelectGateway(); };
  callbacks.on_frame = [this](size_t, FrameType type, const SharedBytes& frame) { HandleFrame(type, frame); };
  callbacks.on_fatal_error = [this](const Error& error) {
    events_.fatal_error = error;
    NotifyEvents();
  };
  client_ = std::make_unique<SiteClient>(loop_, context, ClientRole::kMpiRank, std::move(callbacks));

  std::unique_lock lock(loop_.mutex());
  if (client_->GetGatewayCount() == 0) local_host_ = "127.0.0.1";
  while (local_host_.empty() && !events_.fatal_error) loop_.RunOnce(lock, 1h);
  if (events_.fatal_error) throw Error(*events_.fatal_error);
  thread_ = StartBackgroundThread([this] {
    NotifyRankTracer(TracerNotice::kInternalThread);
    loop_.Run();
  });
}

GatewayUplink::~GatewayUplink() {
  loop_.Stop();
  thread_.join();
}

void GatewayUplink::HandleConnected(size_t gateway_index) {
  if (local_host_.empty()) local_host_ = client_->GetLocalHost(gateway_index);
  client_->Send(gateway_index, FrameType::kMembership, Serialize(known_));
  SelectGateway();
}

// Ranks spread over the gateways by their number, and take the next one while theirs is down.
void GatewayUplink::SelectGateway() {
  const size_t count = client_->GetGatewayCount();
  for (size_t step = 0; step < count; ++step) {
    gateway_index_ = (preferred_index_ + step) % count;
    if (client_->IsConnected(gateway_index_)) break;
  }
  events_.has_path_changed = true;
  NotifyEvents();
}

void GatewayUplink::HandleFrame(FrameType type, const SharedBytes& frame) {
  if (type == FrameType::kPacket) {
    events_.packets.push_back(ParsePacket(frame));
  } else if (type == FrameType::kMembership) {
    Membership changes = confirmed_.Merge(Deserialize<Membership>(frame));
    known_.Merge(changes);
    changes.joined = {};
    changes.locations.clear();
    if (changes.empty()) return;
    events_.membership.Merge(changes);
    state_changed_.notify_all();
  } else {
    throw Error(ErrorCode::kProtocol, "unexpected frame type " + std::to_string(static_cast<int>(type)));
  }
  NotifyEvents();
}

void GatewayUplink::NotifyEvents() {
  if (!std::exchange(has_events_, true)) on_events_();
}

GatewayUplink::Events GatewayUplink::TakeEvents() {
  const std::lock_guard lock(loop_.mutex());
  has_events_ = false;
  return std::exchange(events_, {});
}

void GatewayUplink::SendPackets(std::span<const Packet> packets) {
  const std::lock_guard lock(loop_.mutex());
  for (const Packet& packet : packets) {
    client_->Send(gateway_index_, FrameType::kPacket, EncodePacketHeader(packet), packet.payload);
  }
  client_->Flush();
}

void GatewayUplink::Announce(const Membership& update, Duration timeout) {
  std::unique_lock lock(loop_.mutex());
  known_.Merge(update);
  if (client_->GetGatewayCount() == 0) return;
  for (size_t index = 0; index < client_->GetGatewayCount(); ++index) {
    client_->Send(index, FrameType::kMembership, Serialize(update));
  }
  state_changed_.wait_for(lock, timeout, [&] { return Membership(confirmed_).Merge(update).empty(); });
}

}  // namespace metacomm
