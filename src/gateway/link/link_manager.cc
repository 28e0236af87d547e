#include "gateway/link/link_manager.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>

#include "gateway/link/link_topology.h"
#include "gateway/link/tcp_tuning.h"
#include "wire/frame_type.h"

namespace metacomm {
namespace {

constexpr Duration kTickInterval = 50ms;
// A data stream has failed if the priority stream receives for this many keepalive intervals longer than it
// does.
constexpr int kMissedKeepaliveCount = 3;
// A session off the backbone gets its data streams with the first packet of this size.
constexpr size_t kMinDataFrameSize = 2000;
constexpr Duration kDialInterval = 190ms;
// Three round trips of 1.6 s behind a full queue fit into this.
constexpr Duration kAttemptTimeout = 8s;
constexpr Duration kRetirementDelay = 200ms;
constexpr Duration kResolveInterval = 5s;
constexpr size_t kMaxAcceptedAttemptCount = 512;
// Gateways start in any order, so a shorter outage is not logged unless a peer was refused.
constexpr Duration kOutageLogDelay = 5s;
constexpr Duration kRepeatedLogInterval = 60s;

// Stream 1 uses a loss-based congestion control and is preferred. Stream 2 uses BBR, and takes what loss
// keeps stream 1 from sending. Without BBR, that takes many streams (journal/link-streams.md).
constexpr size_t kStreamCountInsideSite = 2;
constexpr size_t kStreamCountWithBbr = 3;
constexpr size_t kStreamCountWithoutBbr = 17;

bool IsDataFrame(LinkFrameType type, size_t size) {
  return type != LinkFrameType::kRoutes && size >= kMinDataFrameSize;
}

const GatewayDescription& GetOwnDescription(const ProcessContext& context) {
  const SiteDescription& site = context.job.sites.at(context.site);
  if (context.rank >= site.gateways.size()) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("gateway index {} is out of range: site {} has {} gateways", context.rank,
                            site.name, site.gateways.size()));
  }
  return site.gateways[context.rank];
}

}  // namespace

LinkManager::LinkManager(EventLoop& loop, const ProcessContext& context)
    : loop_(loop),
      job_(context.job),
      hello_{kProtocolVersion,    job_.job_id,    {context.site, static_cast<uint16_t>(context.rank)},
             context.incarnation, IsBbrAllowed(), context.run},
      keepalive_interval_(std::clamp<Duration>(job_.reissue_timeout / 6, 500ms, 5s)),
      tls_context_(context.job_directory),
      listener_(ListenOn(GetOwnDescription(context).link_address)) {
  AddNeighbors();
  loop_.Watch(listener_.get(), EPOLLIN, [this](uint32_t) { AcceptStreams(); });
  StartTickTimer(0s);
}

LinkManager::~LinkManager() {
  if (tick_timer_) loop_.CancelTimer(*tick_timer_);
  loop_.Unwatch(listener_.get());
}

void LinkManager::AddNeighbors() {
  const GatewayId own_id = hello_.gateway;
  for (const LinkDescription& link : job_.links) {
    if (link.dialing_site != own_id.site && link.listening_site != own_id.site) continue;
    const bool is_dialer = link.dialing_site == own_id.site;
    const SiteIndex site = is_dialer ? link.listening_site : link.dialing_site;
    for (size_t index = 0; index < job_.sites[site].gateways.size(); ++index) {
      Neighbor& neighbor = neighbors_[{site, static_cast<uint16_t>(index)}];
      if (is_dialer) neighbor.dial_address = link.dial_addresses[index];
    }
  }
  const std::vector<GatewayDescription>& siblings = job_.sites[own_id.site].gateways;
  for (size_t index = 0; index < siblings.size(); ++index) {
    if (index == own_id.index) continue;
    Neighbor& neighbor = neighbors_[{own_id.site, static_cast<uint16_t>(index)}];
    if (index > own_id.index) continue;
    SocketAddress address = siblings[index].link_address;
    if (address.host == "0.0.0.0" || address.host == "::") address.host = siblings[index].site_address.host;
    neighbor.dial_address = address;
  }
  const std::vector<bool> is_backbone = FindBackboneSites(job_, own_id.site);
  for (auto& [id, neighbor] : neighbors_) {
    neighbor.is_backbone = is_backbone[id.site];
    neighbor.first_dial_time = GetMonotonicTime();
    // With many sites, the handshakes that the job does not wait for follow those that it does.
    const bool is_urgent =
        id.site == own_id.site || id.site == job_.master_site || own_id.site == job_.master_site;
    if (!is_urgent && job_.sites.size() > kMaxFullBackboneSiteCount)
      neighbor.first_dial_time += kTickInterval * static_cast<int>(job_.sites.size());
    neighbor.down_since = neighbor.first_dial_time;
  }
}

size_t LinkManager::Neighbor::GetTargetStreamCount() const {
  return has_carried_data || is_backbone ? full_stream_count : 1;
}

std::string LinkManager::FormatGateway(GatewayId id) const {
  return fmt::format("gateway {} of site {}", id.index, job_.sites[id.site].name);
}

void LinkManager::RecordError(GatewayId id, const std::string& reason, bool is_urgent) {
  Neighbor& neighbor = neighbors_.at(id);
  const GatewayId own_id = hello_.gateway;
  const SocketAddress& address =
      neighbor.dial_address.value_or(job_.sites[own_id.site].gateways[own_id.index].link_address);
  neighbor.error =
      fmt::format("link from {} to {} at {}: {}", FormatGateway(neighbor.dial_address ? own_id : id),
                  FormatGateway(neighbor.dial_address ? id : own_id), FormatAddress(address), reason);
  const TimePoint now = GetMonotonicTime();
  if (!is_urgent && now - neighbor.down_since < kOutageLogDelay) return;
  std::erase_if(neighbor.log_times,
                [&](const auto& entry) { return now - entry.second > kRepeatedLogInterval; });
  if (!neighbor.log_times.emplace(reason, now).second) return;
  neighbor.is_outage_logged = true;
  LogMessage(neighbor.error);
}

std::string LinkManager::GetError(SiteIndex site) const {
  std::string error;
  for (auto entry = neighbors_.lower_bound({site, 0}); entry != neighbors_.end() && entry->first.site == site;
       ++entry) {
    const Neighbor& neighbor = entry->second;
    if (neighbor.IsOpen() && !neighbor.is_stale) return {};
    if (error.empty()) error = neighbor.error;
  }
  return error;
}

// Has no effect if a tick is due sooner.
void LinkManager::StartTickTimer(Duration delay) {
  if (tick_timer_ && tick_timer_->first <= GetMonotonicTime() + delay) return;
  if (tick_timer_) loop_.CancelTimer(*tick_timer_);
  tick_timer_ = loop_.StartTimer(delay, [this] {
    tick_timer_.reset();
    HandleTick();
  });
}

void LinkManager::HandleTick() {
  if (std::exchange(is_accept_suspended_, false)) loop_.SetEvents(listener_.get(), EPOLLIN);
  const TimePoint now = GetMonotonicTime();
  while (!attempts_.empty() && now - attempts_.begin()->second.start_time > kAttemptTimeout) {
    FailAttempt(attempts_.begin()->first,
                Error(ErrorCode::kSystem,
                      "no answer; the link is cut, the port is blocked or the gateway is paused"));
  }
  bool is_idle = true, has_dialed_off_backbone = false;
  for (auto& [id, neighbor] : neighbors_) {
    if (now - neighbor.retired_at > kRetirementDelay) neighbor.retired_streams.clear();
    if (neighbor.IsOpen() && !neighbor.is_stale) CheckDataStreams(id, now);
    if (!neighbor.dial_address) {
      if (!neighbor.IsOpen() && !neighbor.is_outage_logged && neighbor.is_backbone)
        RecordError(id, "no connection has arrived", false);
      continue;
    }
    if (neighbor.IsOpen() && !neighbor.is_stale && neighbor.streams.size() >= neighbor.GetTargetStreamCount())
      continue;
    is_idle = false;
    if (now < neighbor.first_dial_time) continue;
    if (neighbor.is_backbone || neighbor.has_carried_data) {
      // After a failure the first attempts follow each other closely, since a gateway restarts quickly.
      if (now - neighbor.dialed_at >= kDialInterval || now - neighbor.down_since < 2 * kDialInterval)
        DialStreams(id, now);
    } else if (now - neighbor.dialed_at >= kAttemptTimeout && !std::exchange(has_dialed_off_backbone, true)) {
      // One at a time, so that the handshakes of many sites do not delay the start of the job.
      DialStreams(id, now);
    }
  }
  StartTickTimer(is_idle ? keepalive_interval_ / 4 : kTickInterval);
}

// Probes cover only the priority stream, and a relay or firewall may drop any one connection without notice.
// The priority stream is the reference, so that neither a cut nor a pause of either gateway counts as such a
// failure.
void LinkManager::CheckDataStreams(GatewayId id, TimePoint now) {
  Neighbor& neighbor = neighbors_.at(id);
  neighbor.activities.resize(neighbor.streams.size(), {now, now});
  for (size_t index = 0; index < neighbor.streams.size(); ++index) {
    TlsStream* stream = neighbor.streams[index].get();
    StreamActivity& activity = neighbor.activities[index];
    if (stream == nullptr || stream->TakeHasReceived()) activity.received_at = now;
    if (stream == nullptr || index == 0) continue;
    const Duration silence = neighbor.activities[0].received_at - activity.received_at;
    if (silence > kMissedKeepaliveCount * keepalive_interval_ + 1s) {
      return CloseSession(
          id, Error(ErrorCode::kSystem, "a data stream is silent; a relay or firewall may have dropped it"));
    }
    if (now - activity.sent_at >= keepalive_interval_ && stream->HasRoom()) {
      stream->Send(LinkFrameType::kKeepalive, {});
      stream->Flush();
    }
    if (stream->TakeHasSent()) activity.sent_at = now;
  }
}

void LinkManager::RecordData(Neighbor& neighbor) {
  if (!std::exchange(neighbor.has_carried_data, true)) StartTickTimer(0s);
}

void LinkManager::ResolveAddress(GatewayId id, TimePoint now) {
  Neighbor& neighbor = neighbors_.at(id);
  neighbor.resolved_at = now;
  neighbor.resolver = std::make_unique<Resolver>(
      loop_, *neighbor.dial_address,
      [this, id, &neighbor](std::vector<ResolvedAddress> addresses, const std::string& error) {
        neighbor.resolver.reset();
        if (addresses.empty()) {
          RecordError(id, error, true);
        } else if (std::exchange(neighbor.resolved_addresses, std::move(addresses)).empty()) {
          DialStreams(id, GetMonotonicTime());
        }
      });
}

void LinkManager::DialStreams(GatewayId id, TimePoint now) {
  Neighbor& neighbor = neighbors_.at(id);
  size_t dial_count = 1;
  if (neighbor.IsOpen() && !neighbor.is_stale) {
    const size_t count = neighbor.streams.size() + std::ranges::count_if(attempts_, [&](const auto& entry) {
                           return entry.second.dialed_neighbor == id;
                         });
    if (count >= neighbor.GetTargetStreamCount()) return;
    dial_count = neighbor.GetTargetStreamCount() - count;
  } else if (neighbor.attempt_count == 0 && neighbor.is_backbone) {
    dial_count = kStreamCountWithBbr;
  }
  neighbor.dialed_at = now;
  const Duration resolve_interval = neighbor.resolved_addresses.empty() ? 1s : kResolveInterval;
  if (!neighbor.resolver && now - neighbor.resolved_at > resolve_interval) ResolveAddress(id, now);
  if (neighbor.resolved_addresses.empty()) return;
  try {
    for (; dial_count > 0; --dial_count) {
      StartAttempt(
          StartConnect(
              neighbor.resolved_addresses[neighbor.attempt_count++ % neighbor.resolved_addresses.size()]),
          id);
    }
  } catch (const Error& error) {
    RecordError(id, error.what(), false);
  }
}

void LinkManager::AcceptStreams() {
  for (int count = 0; count < 32; ++count) {
    FileDescriptor socket = AcceptSocket(listener_.get());
    if (!socket) {
      // Without descriptors, a level-triggered listener would spin. The next tick resumes it.
      is_accept_suspended_ = errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM;
      if (is_accept_suspended_) loop_.SetEvents(listener_.get(), 0);
      return;
    }
    // Dropping the oldest keeps idle unauthenticated peers from locking out the job's own gateways.
    const auto is_accepted = [](const auto& entry) { return !entry.second.dialed_neighbor; };
    if (static_cast<size_t>(std::ranges::count_if(attempts_, is_accepted)) >= kMaxAcceptedAttemptCount) {
      attempts_.erase(std::ranges::find_if(attempts_, is_accepted));
    }
    StartAttempt(std::move(socket), std::nullopt);
  }
}

void LinkManager::StartAttempt(FileDescriptor socket, std::optional<GatewayId> dialed_neighbor) {
  LinkHello own_hello = hello_;
  if (!ConfigureLinkSocket(socket.get())) own_hello.has_bbr = false;
  const uint64_t attempt_id = next_attempt_id_++;
  Attempt attempt{.dialed_neighbor = dialed_neighbor,
                  .remote_host = GetRemoteAddress(socket.get()).host,
                  .start_time = GetMonotonicTime()};
  attempt.stream = std::make_unique<TlsStream>(
      loop_, tls_context_, std::move(socket),
      dialed_neighbor ? TlsStream::Side::kDialer : TlsStream::Side::kListener,
      TlsStream::Handlers{
          .on_frame = [this, attempt_id](
                          LinkFrameType type,
                          const SharedBytes& frame) { HandleAttemptFrame(attempt_id, type, frame); },
          .on_closed = [this, attempt_id](const Error& error) { FailAttempt(attempt_id, error); }});
  attempt.stream->Send(LinkFrameType::kHello, Serialize(own_hello));
  attempt.has_bbr = own_hello.has_bbr;
  attempts_.emplace(attempt_id, std::move(attempt));
}

void LinkManager::FailAttempt(uint64_t attempt_id, const Error& error) {
  const Attempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  const bool is_refusal = error.code() == ErrorCode::kProtocol;
  if (attempt.dialed_neighbor) {
    const Neighbor& neighbor = neighbors_.at(*attempt.dialed_neighbor);
    if (!neighbor.IsOpen() || neighbor.is_stale)
      RecordError(*attempt.dialed_neighbor, error.what(), is_refusal);
  } else if (is_refusal && GetMonotonicTime() >= refusal_log_time_) {
    refusal_log_time_ = GetMonotonicTime() + 10s;
    LogMessage(fmt::format("{} refused a link from {}: {}", FormatGateway(hello_.gateway),
                           attempt.remote_host, error.what()));
  }
}

LinkHello LinkManager::ParseHello(const SharedBytes& frame, std::optional<GatewayId> dialed_neighbor) const {
  const uint64_t version = ByteReader(frame).ReadVarint();
  if (version != kProtocolVersion) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("the peer has protocol version {}, expected {}", version, kProtocolVersion));
  }
  const auto hello = Deserialize<LinkHello>(frame);
  if (hello.job_id != job_.job_id) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("the peer belongs to another job: job id {:x}, expected {:x}", hello.job_id,
                            job_.job_id));
  }
  if (hello.run.ConflictsWith(hello_.run)) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("the peer belongs to another run: run id {:016x}, expected {:016x}", hello.run.id,
                            hello_.run.id));
  }
  const auto neighbor = neighbors_.find(hello.gateway);
  const bool is_expected = dialed_neighbor ? hello.gateway == *dialed_neighbor
                                           : neighbor != neighbors_.end() && !neighbor->second.dial_address;
  if (!is_expected || hello.incarnation == 0) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("the peer is gateway {} of site index {}, which is not expected on this link",
                            hello.gateway.index, hello.gateway.site));
  }
  return hello;
}

void LinkManager::HandleAttemptFrame(uint64_t attempt_id, LinkFrameType type, const SharedBytes& frame) {
  Attempt& attempt = attempts_.at(attempt_id);
  if (type != (attempt.hello ? LinkFrameType::kJoin : LinkFrameType::kHello)) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("unexpected frame of type {} in the handshake", static_cast<int>(type)));
  }
  if (!attempt.hello) {
    attempt.hello = ParseHello(frame, attempt.dialed_neighbor);
    const RunIdentity& run = attempt.hello->run;
    if (handlers_.on_run_found && run.id != 0) handlers_.on_run_found(run);
    // The stream stays open, so that a peer without a run gets this side's hello.
    if (handlers_.on_run_found || run.id != hello_.run.id) return;
    if (attempt.dialed_neighbor) AssignDialedStream(attempt_id);
    return;
  }
  const auto join = Deserialize<LinkJoin>(frame);
  if (join.stream_index >= kMaxStreamCount) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("stream index {} exceeds {}", join.stream_index, kMaxStreamCount - 1));
  }
  JoinSession(std::move(attempts_.extract(attempt_id).mapped()), join);
}

// The dialer alone decides which stream joins which session, so overlapping attempts cannot conflict.
void LinkManager::AssignDialedStream(uint64_t attempt_id) {
  Attempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  const GatewayId id = attempt.hello->gateway;
  Neighbor& neighbor = neighbors_.at(id);
  LinkJoin join{neighbor.session_number, static_cast<uint8_t>(neighbor.streams.size())};
  if (!neighbor.IsOpen() || neighbor.is_stale || neighbor.incarnation != attempt.hello->incarnation) {
    join = {neighbor.session_number + 1, 0};
    neighbor.full_stream_count = id.site == hello_.gateway.site              ? kStreamCountInsideSite
                                 : attempt.has_bbr && attempt.hello->has_bbr ? kStreamCountWithBbr
                                                                             : kStreamCountWithoutBbr;
    // Attempts from before a heal wait for TCP's backoff.
    std::erase_if(attempts_, [&](const auto& entry) {
      return entry.second.dialed_neighbor == id &&
             entry.second.start_time < attempt.start_time - kTickInterval / 2;
    });
  } else if (neighbor.streams.size() >= neighbor.GetTargetStreamCount()) {
    return;
  }
  attempt.stream->Send(LinkFrameType::kJoin, Serialize(join));
  attempt.stream->Flush();
  JoinSession(std::move(attempt), join);
  if (join.stream_index == 0) DialStreams(id, GetMonotonicTime());
}

// Closing at once could reach the peer before the new session does, and make this gateway seem dead.
void LinkManager::RetireStreams(Neighbor& neighbor) {
  neighbor.retired_streams = std::exchange(neighbor.streams, {});
  neighbor.activities.clear();
  neighbor.retired_at = GetMonotonicTime();
  for (const std::unique_ptr<TlsStream>& stream : neighbor.retired_streams) {
    if (stream)
      stream->SetHandlers(
          {.on_frame = [](LinkFrameType, const SharedBytes&) {}, .on_closed = [](const Error&) {}});
  }
}

void LinkManager::JoinSession(Attempt attempt, const LinkJoin& join) {
  const GatewayId id = attempt.hello->gateway;
  Neighbor& neighbor = neighbors_.at(id);
  if (neighbor.incarnation != attempt.hello->incarnation || join.session_number > neighbor.session_number) {
    const bool was_open = neighbor.IsOpen();
    RetireStreams(neighbor);
    neighbor.incarnation = attempt.hello->incarnation;
    neighbor.session_number = join.session_number;
    neighbor.is_stale = false;
    if (was_open && join.stream_index != 0) handlers_.on_session_closed(id);
  } else if (join.session_number < neighbor.session_number || neighbor.streams.empty() ||
             (join.stream_index < neighbor.streams.size() && neighbor.streams[join.stream_index])) {
    return;
  }
  if (join.stream_index == kStreamCountWithBbr - 1 && attempt.has_bbr && id.site != hello_.gateway.site)
    SelectBbr(attempt.stream->socket());
  attempt.stream->SetHandlers({// A data stream can overtake the priority stream; the channels recover what is
                               // dropped until that arrives.
                               .on_frame =
                                   [this, id, &neighbor](LinkFrameType type, const SharedBytes& frame) {
                                     if (!neighbor.IsOpen() || type == LinkFrameType::kKeepalive) return;
                                     if (IsDataFrame(type, frame.size())) RecordData(neighbor);
                                     handlers_.on_frame(id, type, frame);
                                   },
                               .on_closed = [this, id](const Error& error) { CloseSession(id, error); },
                               .on_writable = handlers_.on_writable});
  neighbor.streams.resize(std::max<size_t>(neighbor.streams.size(), join.stream_index + 1));
  neighbor.streams[join.stream_index] = std::move(attempt.stream);
  if (join.stream_index != 0) {
    handlers_.on_writable();
    return;
  }
  if (std::exchange(neighbor.is_outage_logged, false)) {
    LogMessage(fmt::format("link between {} and {} is up", FormatGateway(hello_.gateway), FormatGateway(id)));
  }
  neighbor.error.clear();
  // Both sides have waited for three round trips. The limit covers an attempt that waited for a heal.
  handlers_.on_session_opened(id, neighbor.incarnation,
                              std::min<Duration>((GetMonotonicTime() - attempt.start_time) / 3, 2s));
}

void LinkManager::CloseSession(GatewayId id, const Error& error) {
  Neighbor& neighbor = neighbors_.at(id);
  const bool was_open = neighbor.IsOpen();
  neighbor.streams.clear();
  if (!neighbor.is_stale) neighbor.down_since = GetMonotonicTime();
  RecordError(id, error.what(), error.code() == ErrorCode::kProtocol);
  StartTickTimer(kTickInterval);
  if (was_open) handlers_.on_session_closed(id);
}

void LinkManager::RequestNewSession(GatewayId id) {
  Neighbor& neighbor = neighbors_.at(id);
  if (!std::exchange(neighbor.is_stale, true)) neighbor.down_since = GetMonotonicTime();
  RecordError(id, "the peer has stopped answering", true);
  StartTickTimer(0s);
}

TlsStream* LinkManager::FindStream(GatewayId id, Lane lane, bool needs_room) const {
  const auto entry = neighbors_.find(id);
  if (entry == neighbors_.end() || !entry->second.IsOpen()) return nullptr;
  const auto& streams = entry->second.streams;
  // Until a data stream has joined, the priority stream carries both lanes.
  if (lane == Lane::kData && streams.size() > 1) {
    const auto stream = std::find_if(streams.begin() + 1, streams.end(),
                                     [](const auto& candidate) { return candidate && candidate->HasRoom(); });
    if (stream != streams.end()) return stream->get();
    return needs_room ? nullptr : streams.back().get();
  }
  return !needs_room || streams[0]->HasRoom() ? streams[0].get() : nullptr;
}

bool LinkManager::HasRoom(GatewayId neighbor, Lane lane) const {
  return FindStream(neighbor, lane, true) != nullptr;
}

bool LinkManager::CanSendImmediately(GatewayId neighbor) const {
  const TlsStream* stream = FindStream(neighbor, Lane::kPriority, true);
  return stream != nullptr && IsCongestionWindowOpen(stream->socket());
}

void LinkManager::Send(GatewayId neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload) {
  TlsStream* stream = FindStream(neighbor, lane, false);
  if (stream == nullptr) return;
  if (IsDataFrame(type, payload.size())) RecordData(neighbors_.at(neighbor));
  // The priority stream goes first in any case, so that a probe is not sent behind later data.
  if (lane == Lane::kData) FindStream(neighbor, Lane::kPriority, false)->Flush();
  stream->Send(type, header, payload);
  if (lane == Lane::kData || !stream->HasRoom()) {
    stream->Flush();
  } else if (unflushed_neighbors_.empty() || unflushed_neighbors_.back() != neighbor) {
    unflushed_neighbors_.push_back(neighbor);
  }
}

void LinkManager::Flush() {
  for (const GatewayId id : unflushed_neighbors_) {
    if (TlsStream* stream = FindStream(id, Lane::kPriority, false)) stream->Flush();
  }
  unflushed_neighbors_.clear();
}

}  // namespace metacomm
