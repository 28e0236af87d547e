#include "messaging/messenger.h"

#include <sys/resource.h>

#include "messaging/peer_link.h"
#include "messaging/progress_engine.h"
#include "transport/socket.h"

namespace metacomm {
namespace {

// Send copies a payload up to this size, unless the destination's queue is past its limit.
constexpr size_t kMaxCopiedSize = 64 << 10;
constexpr uint64_t kMaxCopiedQueueSize = 8 << 20;
// If no gateway confirms in this time, the agent's exit notice informs the job instead.
constexpr Duration kAnnouncementTimeout = 2s;
constexpr int kFailureStatus = 1;

bool ShouldCopy(const PeerLink& link, ByteView payload) {
  return payload.size() <= kMaxCopiedSize && link.GetQueuedSize() < kMaxCopiedQueueSize;
}

// Direct streams leave half of the process's descriptors to the user's program.
size_t GetMaxDirectLinkCount() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_cur / 2, INT32_MAX);
}

}  // namespace

class Messenger::Implementation {
 public:
  Implementation(const ProcessContext& context, MessageReceiver& receiver)
      : context_(context),
        receiver_(receiver),
        uplink_(context, [this] { loop_.Post([this] { HandleUplinkEvents(); }); }),
        transport_(CreateTransport(context.job.sites.at(context.site).transport, loop_, GetListeningHost())),
        connector_(loop_, *transport_, MakeCredentials(context, ClientRole::kMpiRank), GetListeningHost(),
                   [this](ProcessId peer, std::unique_ptr<Stream> stream) {
                     PeerLink* link = FindLink(peer.rank);
                     // A stream to another process of the rank counts as a failed attempt.
                     if (link && link->GetIncarnation() != 0 && link->GetIncarnation() != peer.incarnation)
                       stream.reset();
                     if (link) link->HandleDirectStream(std::move(stream));
                   }),
        environment_{loop_,
                     uplink_,
                     connector_,
                     receiver,
                     {context.rank, context.incarnation},
                     GetMpiEndpoint(context.job, context.rank, context.site),
                     GetMaxDirectLinkCount()},
        engine_(loop_, *transport_, [this](const std::exception& error) { ReportFatalError(error.what()); }) {
    const SiteDescription& site = context.job.sites[context.site];
    const std::string choice = transport_->DescribeChoice();
    if (!choice.empty() && context.rank == site.first_rank)
      LogMessage("site " + site.name + " uses " + choice);
  }

  std::mutex& mutex() { return loop_.mutex(); }
  EventLoop& loop() { return loop_; }
  ProgressEngine& engine() { return engine_; }
  Transport& transport() { return *transport_; }

  PeerLink* FindLink(Rank peer) const { return peer < links_.size() ? links_[peer].get() : nullptr; }

  // Returns null if `peer` has ended.
  PeerLink* FindOrCreateLink(Rank peer) {
    PeerLink* link = FindLink(peer);
    return link ? link : FindOrReplaceLink(Endpoint::OfRank(peer), 0);
  }

  // The same for one process of the peer, which replaces an older one.
  PeerLink* FindOrReplaceLink(Endpoint endpoint, Incarnation incarnation) {
    const Rank peer = GetRankOfEndpoint(endpoint);
    PeerLink* link = FindLink(peer);
    if (link && (link->GetIncarnation() == 0 || link->GetIncarnation() >= incarnation ||
                 !context_.job.mpi_reissue.is_enabled())) {
      return link;
    }
    METACOMM_CHECK(peer != context_.rank);
    if (ended_.Contains(peer)) return nullptr;
    const bool is_in_same_site = GetSiteOfEndpoint(context_.job, endpoint) == context_.site;
    DestroyLink(peer);
    if (peer >= links_.size()) links_.resize(peer + 1);
    return (links_[peer] = std::make_unique<PeerLink>(environment_, endpoint, incarnation, is_in_same_site))
        .get();
  }

  bool IsDead(Rank rank) const { return dead_.Contains(rank); }
  bool HasEnded(Rank rank) const { return ended_.Contains(rank); }

  void Finalize(Lock& lock) {
    engine_.WaitUntil(lock, [this] {
      bool is_delivered = true;
      for (const auto& link : links_) is_delivered &= !link || link->CheckDelivery();
      return is_delivered;
    });
    Leave(lock);
  }

  void Leave(Lock& lock) {
    is_leaving_ = true;
    lock.unlock();
    uplink_.Announce({.finalized = RangeSet::Of(context_.rank)}, kAnnouncementTimeout);
    lock.lock();
  }

  void Abort(int exit_status) {
    is_leaving_ = true;
    uplink_.Announce({.abort = AbortNotice{context_.rank, exit_status}}, kAnnouncementTimeout);
  }

 private:
  std::string GetListeningHost() const {
    const std::string& address = context_.job.sites.at(context_.site).address;
    // Peers cannot dial a wildcard address.
    if (address.empty() || address == "0.0.0.0" || address == "::") return uplink_.GetLocalHost();
    try {
      return GetLocalAddress(ListenOn({address, 0}).get()).host;
    } catch (const Error&) {
      return uplink_.GetLocalHost();  // The address is that of another host, such as the site's head node.
    }
  }

  // It leaves links_ first, since releasing its payloads runs the caller's code.
  void DestroyLink(Rank peer) {
    if (peer < links_.size()) std::exchange(links_[peer], nullptr).reset();
  }

  void ReportAbort(int exit_status, const std::string& reason) {
    if (!std::exchange(is_leaving_, true)) receiver_.HandleAbort(exit_status, reason);
  }

  void ReportFatalError(const std::string& cause) {
    ReportAbort(kFailureStatus, "rank " + std::to_string(context_.rank) + " cannot continue: " + cause);
  }

  // Without a launch id, only a second process of either rank shows that a manual start was repeated.
  bool IsFromAnotherStart(const PeerLink& link, ByteView packet) const {
    if (context_.launch_id != 0) return false;
    const Incarnation destination = Channel::GetDestinationIncarnation(packet);
    const bool is_for_other_process = destination != 0 && destination != context_.incarnation;
    if (context_.job.mpi_reissue.is_enabled()) return is_for_other_process && context_.rank == kMasterRank;
    return is_for_other_process ||
           (link.GetIncarnation() != 0 && link.GetIncarnation() != Channel::GetSourceIncarnation(packet));
  }

  void HandleUplinkEvents() {
    const GatewayUplink::Events events = uplink_.TakeEvents();
    if (events.fatal_error) return ReportFatalError(events.fatal_error->what());
    if (events.membership.dead.Contains(context_.rank)) {
      if (context_.rank != kMasterRank && context_.job.mpi_reissue.is_enabled()) {
        return ReportAbort(0, "a newer process has taken over rank " + std::to_string(context_.rank));
      }
      return ReportFatalError("it was silent for too long, and the job has declared it dead");
    }
    std::vector<Rank> changed_ranks;
    for (const Packet& packet : events.packets) {
      PeerLink* link = FindOrReplaceLink(packet.source, Channel::GetSourceIncarnation(packet.payload));
      if (!link) continue;
      if (IsFromAnotherStart(*link, packet.payload)) {
        return ReportFatalError(
            "rank " + std::to_string(link->peer()) +
            " belongs to another start of the job; end the command on every host, and start them all again");
      }
      link->HandlePacket(packet.payload);
      if (changed_ranks.empty() || changed_ranks.back() != link->peer())
        changed_ranks.push_back(link->peer());
    }
    if (events.has_path_changed) {
      for (const auto& link : links_) {
        if (!link) continue;
        link->HandlePathChange();
        changed_ranks.push_back(link->peer());
      }
    }
    for (const Rank peer : changed_ranks) FindLink(peer)->Flush();
    HandleMembership(events.membership);
  }

  void HandleMembership(const Membership& changes) {
    if (changes.abort) {
      return ReportAbort(changes.abort->exit_status, "rank " + std::to_string(changes.abort->rank) +
                                                         " aborted the job with status " +
                                                         std::to_string(changes.abort->exit_status));
    }
    ended_.Insert(changes.finalized);
    const RangeSet deaths = changes.dead.Subtract(ended_);
    ended_.Insert(deaths);
    dead_.Insert(deaths);
    for (const RangeSet* ranks : {&changes.finalized, &deaths}) {
      ranks->ForEach([this](uint64_t rank) {
        if (PeerLink* link = FindLink(rank)) link->DrainInput();
        DestroyLink(rank);
      });
    }
    deaths.ForEach([this](uint64_t rank) {
      if (!is_leaving_) receiver_.HandlePeerDeath(rank);
    });
  }

  const ProcessContext context_;
  MessageReceiver& receiver_;
  EventLoop loop_;
  GatewayUplink uplink_;
  const std::unique_ptr<Transport> transport_;
  StreamConnector connector_;
  PeerLink::Environment environment_;
  std::vector<std::unique_ptr<PeerLink>> links_;  // By rank; null for most.
  RangeSet ended_;                                // Finalized or dead.
  RangeSet dead_;
  bool is_leaving_ = false;
  ProgressEngine engine_;  // Last, so that its thread ends first.
};

Messenger::Messenger(const ProcessContext& context, MessageReceiver& receiver)
    : implementation_(std::make_unique<Implementation>(context, receiver)) {}

Messenger::~Messenger() = default;

std::mutex& Messenger::mutex() { return implementation_->mutex(); }
void Messenger::Start() { implementation_->engine().StartBackgroundPolling(); }

uint64_t Messenger::Send(Rank destination, ByteView header, ByteView payload) {
  PeerLink* link = implementation_->FindOrCreateLink(destination);
  if (!link) return 0;
  if (ShouldCopy(*link, payload)) return link->SendCopy(header, payload);
  return link->SendShared(header, SharedBytes(nullptr, payload));
}

uint64_t Messenger::SendShared(Rank destination, ByteView header, SharedBytes payload) {
  PeerLink* link = implementation_->FindOrCreateLink(destination);
  if (!link) return 0;
  return ShouldCopy(*link, payload) ? link->SendCopy(header, payload)
                                    : link->SendShared(header, std::move(payload));
}

void Messenger::SendCopy(Rank destination, ByteView header, ByteView payload) {
  if (PeerLink* link = implementation_->FindOrCreateLink(destination)) link->SendCopy(header, payload);
}

bool Messenger::TrySendCopy(Rank destination, ByteView header, ByteView payload) {
  PeerLink* link = implementation_->FindLink(destination);
  if (!link || !ShouldCopy(*link, payload)) return false;
  link->SendCopy(header, payload);
  return true;
}

Messenger::Batch::Batch(Messenger& messenger) : transport_(messenger.implementation_->transport()) {
  transport_.BeginBatch();
}
Messenger::Batch::~Batch() { transport_.EndBatch(); }

bool Messenger::IsSendComplete(Rank destination, uint64_t ticket) const {
  if (ticket == 0) return true;
  const PeerLink* link = implementation_->FindLink(destination);
  return !link || link->HasReleased(ticket);
}

void Messenger::Progress(Lock& lock) { implementation_->engine().Progress(lock); }

void Messenger::WaitUntil(Lock& lock, const std::function<bool()>& is_done) {
  implementation_->engine().WaitUntil(lock, is_done);
}

void Messenger::NotifyWaiters() { implementation_->engine().NotifyWaiters(); }

void Messenger::NotifyWaitersAfter(Duration delay) {
  StartTimer(delay, [this] { NotifyWaiters(); });
}

void Messenger::StartTimer(Duration delay, std::function<void()> callback) {
  implementation_->loop().StartTimer(delay, std::move(callback));
}

bool Messenger::IsDead(Rank rank) const { return implementation_->IsDead(rank); }

bool Messenger::HasEnded(Rank rank) const { return implementation_->HasEnded(rank); }

void Messenger::ExpectProcess(ProcessId process) {
  implementation_->FindOrReplaceLink(Endpoint::OfRank(process.rank), process.incarnation);
}

bool Messenger::IsIncarnationKnown(Rank rank) const {
  const PeerLink* link = implementation_->FindLink(rank);
  return link && link->GetIncarnation() != 0;
}

bool Messenger::HasMoved(Rank rank) const {
  const PeerLink* link = implementation_->FindLink(rank);
  return link && link->has_moved();
}

bool Messenger::IsDirect(Rank rank) const {
  const PeerLink* link = implementation_->FindLink(rank);
  return link && link->IsDirect();
}

void Messenger::Finalize(Lock& lock) { implementation_->Finalize(lock); }
void Messenger::Leave(Lock& lock) { implementation_->Leave(lock); }
void Messenger::Abort(Lock&, int exit_status) { implementation_->Abort(exit_status); }

}  // namespace metacomm
