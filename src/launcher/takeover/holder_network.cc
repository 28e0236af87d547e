#include "launcher/takeover/holder_network.h"

#include <algorithm>

#include "launcher/config/config.h"

namespace metacomm {
namespace {

constexpr uint32_t kSilenceTimerCount = 5s / Leadership::kReportInterval;
constexpr uint32_t kDialTimerCount = 300ms / Leadership::kReportInterval;

// A report may wait behind a file on a slow link. The gateways notice a cut sooner.
constexpr uint32_t kRelayedSilenceTimerCount = 30s / Leadership::kReportInterval;

static_assert(kHolderAgentPortDistance == kTakeoverPortOffset - kReplicaPortOffset);

Credentials MakeHolderCredentials(ProcessContext context, HolderIndex index) {
  context.rank = index;
  return MakeCredentials(context, ClientRole::kAgent);
}

}  // namespace

ProcessContext LimitToOriginSite(ProcessContext context) {
  context.job.remote_replicas.clear();
  context.site = context.job.origin_site;
  return context;
}

bool HasTakeoverPorts(const JobDescription& job) {
  if (job.HasReplicaSites()) return true;
  const GatewayDescription& gateway = job.sites[job.master_site].gateways.front();
  const int first_port = gateway.link_address.port - kLinkPortOffset;
  if (job.replicas.empty()) return false;
  // Free ports are reserved for that only if the replicas have hosts.
  return !job.replica_hosts.empty() || (gateway.site_address.port == first_port + kSitePortOffset &&
                                        job.replicas.front().port == first_port + kReplicaPortOffset);
}

HolderNetwork::HolderNetwork(EventLoop& loop, const ProcessContext& context, HolderIndex index,
                             Callbacks callbacks)
    : loop_(loop),
      job_(context.job),
      index_(index),
      credentials_(MakeHolderCredentials(context, index)),
      callbacks_(std::move(callbacks)) {}

void HolderNetwork::Listen() {
  try {
    listener_.emplace(loop_, GetHolderAddress(job_, {index_, HolderService::kAgent}), credentials_,
                      [this](std::unique_ptr<Connection> connection) {
                        const ClientIdentity& identity = connection->GetPeer();
                        if (identity.role != ClientRole::kAgent || identity.rank >= index_) return;
                        const auto peer = peers_.insert(peers_.end(), {identity.rank, std::move(connection),
                                                                       dialer_.IsAtOtherSite(identity.rank)});
                        peer->connection->SetHandlers(MakeHandlers(peer));
                      });
    listen_error_.clear();
  } catch (const Error& error) {
    listen_error_ = error.what();
  }
}

Connection::Handlers HolderNetwork::MakeHandlers(Peers::iterator peer) {
  return {.on_frame = [this, peer](FrameType type,
                                   const SharedBytes& frame) { callbacks_.on_frame(*peer, type, frame); },
          .on_closed = [this, peer](const Error& error) { ClosePeer(peer, error); }};
}

void HolderNetwork::ClosePeer(Peers::iterator peer, const Error& error) {
  const Peer closed_peer = std::move(*peer);
  peers_.erase(peer);
  callbacks_.on_closed(closed_peer, error);
}

void HolderNetwork::HandleTimer() {
  for (auto next = peers_.begin(); next != peers_.end();) {
    const auto peer = next++;
    const uint64_t received_size = peer->connection->GetReceivedSize();
    if (std::exchange(peer->received_size, received_size) != received_size) {
      peer->silent_count = 0;
      callbacks_.on_traffic(*peer);
    } else if (++peer->silent_count >=
               (peer->is_at_other_site ? kRelayedSilenceTimerCount : kSilenceTimerCount)) {
      ClosePeer(peer, Error(ErrorCode::kSystem, "no answer"));
    }
  }
  if (timer_count_++ % kDialTimerCount != 0) return;
  if (index_ != kOriginHolder && !listener_) Listen();
  for (HolderIndex index = index_ + 1; index < job_.GetHolderCount(); ++index) {
    if (job_.IsRetiredHolder(index) || std::ranges::count(peers_, index, &Peer::index) != 0) continue;
    const auto peer = peers_.insert(peers_.end(), {index, nullptr, dialer_.IsAtOtherSite(index)});
    peer->connection = dialer_.DialHolder({index, HolderService::kAgent}, MakeHandlers(peer));
  }
}

}  // namespace metacomm
