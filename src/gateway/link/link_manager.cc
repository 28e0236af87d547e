#include "gateway/link/link_manager.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>

#include "gateway/link/link_topology.h"
#include "gateway/link/tcp_tuning.h"
#include "transport/handshake_eviction.h"
#include "wire/frame_type.h"
#include "wire/hmac.h"

namespace metacomm {
namespace {

constexpr Duration kTickInterval = 50ms;
// A session off the backbone gets its data streams with the first packet of this size.
constexpr size_t kMinDataFrameSize = 2000;
// The interval between dials grows with the outage, so that the peers of an overloaded gateway let it
// recover.
constexpr Duration kDialInterval = 190ms, kMaxDialInterval = 3s;
constexpr int kOutageToDialIntervalRatio = 32;
// Three round trips of 1.6 s behind a full queue fit into this.
constexpr Duration kAttemptTimeout = 8s;
// A relay accepts every attempt during a cut, and each costs a handshake at the heal. So of the attempts to
// replace a session, only one in kLongAttemptInterval waits longer than this for its first answer.
constexpr Duration kShortAttemptTimeout = 1s;
constexpr uint64_t kLongAttemptInterval = 8;
constexpr Duration kRetirementDelay = 1s;
constexpr Duration kResolveInterval = 5s;
constexpr size_t kMaxAcceptedAttemptCount = 512;
// Gateways start in any order, so a shorter outage is not logged unless a peer was refused.
constexpr Duration kOutageLogDelay = 5s;
constexpr Duration kRepeatedLogInterval = 60s;

bool IsDataFrame(LinkFrameType type, size_t size) {
  return type != LinkFrameType::kRoutes && size >= kMinDataFrameSize;
}

bool HasPeerClosed(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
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

std::string FormatServerName(uint64_t job_id) {
  return fmt::format("job-{:016x}", LoadBigEndian<uint64_t>(ComputeSha256(Serialize(job_id)).data()));
}

LinkManager::LinkManager(EventLoop& loop, const ProcessContext& context)
    : loop_(loop),
      job_(context.job),
      hello_{kProtocolVersion,    job_.job_id,    {context.site, static_cast<uint16_t>(context.rank)},
             context.incarnation, IsBbrAllowed(), context.run},
      launch_filter_(context.launch_id),
      keepalive_interval_(std::clamp<Duration>(job_.reissue_timeout / 6, 500ms, 5s)),
      tls_context_(CreateTlsContext(context.job_directory)),
      server_name_(FormatServerName(job_.job_id)),
      listener_(ListenOn(GetOwnDescription(context).link_address)) {
  AddNeighbors();
  loop_.Watch(listener_.get(), EPOLLIN, [this](uint32_t) { AcceptStreams(); });
  StartTickTimer(0s);
}

LinkManager::~LinkManager() { loop_.Unwatch(listener_.get()); }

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
    neighbor.is_spare = job_.sites[id.site].IsSpareGateway(id.index);
    neighbor.full_stream_count =
        id.site == own_id.site ? LinkSession::kStreamCountInsideSite : LinkSession::kStreamCountWithBbr;
    neighbor.next_join.listener = id;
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
  const TimePoint now = GetMonotonicTime();
  if (neighbor.is_spare || (!is_urgent && now - neighbor.down_since < kOutageLogDelay)) return;
  std::erase_if(neighbor.log_times,
                [&](const auto& entry) { return now - entry.second > kRepeatedLogInterval; });
  if (!neighbor.log_times.emplace(reason, now).second) return;
  neighbor.is_outage_logged = true;
  const GatewayId own_id = hello_.gateway;
  const SocketAddress& address =
      neighbor.dial_address.value_or(job_.sites[own_id.site].gateways[own_id.index].link_address);
  LogMessage(fmt::format("link from {} to {} at {}: {}", FormatGateway(neighbor.dial_address ? own_id : id),
                         FormatGateway(neighbor.dial_address ? id : own_id), FormatAddress(address), reason));
}

// Has no effect if a tick is due sooner.
void LinkManager::StartTickTimer(Duration delay) {
  if (tick_timer_.GetDeadline() > GetMonotonicTime() + delay)
    tick_timer_.Start(delay, [this] { HandleTick(); });
}

void LinkManager::HandleTick() {
  if (std::exchange(is_accept_suspended_, false)) loop_.SetEvents(listener_.get(), EPOLLIN);
  const TimePoint now = GetMonotonicTime();
  while (!attempts_.empty() && now - attempts_.begin()->second.start_time > kAttemptTimeout) {
    FailAttempt(attempts_.begin()->first,
                Error(ErrorCode::kSystem,
                      "no answer; the link is cut, the port is blocked or the gateway is paused"));
  }
  std::erase_if(attempts_, [&](const auto& entry) {
    const Attempt& attempt = entry.second;
    return attempt.is_short && !attempt.stream->has_received() &&
           now - attempt.start_time > kShortAttemptTimeout;
  });
  bool is_idle = true, has_dialed_off_backbone = false;
  for (auto& [id, neighbor] : neighbors_) {
    if (now - neighbor.retired_at > kRetirementDelay) neighbor.retired_session = {};
    if (neighbor.IsWorking() && !neighbor.session.CheckStreams(keepalive_interval_, now)) {
      CloseSession(
          id, Error(ErrorCode::kSystem, "a data stream is silent; a relay or firewall may have dropped it"));
    }
    if (!neighbor.dial_address) {
      if (!neighbor.session.IsOpen() && !neighbor.is_outage_logged && neighbor.is_backbone)
        RecordError(id, "no connection has arrived", false);
      continue;
    }
    if (neighbor.IsWorking() && neighbor.next_join.stream_index >= neighbor.GetTargetStreamCount()) continue;
    if (neighbor.is_spare && now - neighbor.dialed_at < keepalive_interval_) continue;
    is_idle = false;
    if (now < neighbor.first_dial_time) continue;
    if (neighbor.is_backbone || neighbor.has_carried_data) {
      // A gateway restarts quickly, so the first refused attempts are repeated at once.
      const Duration outage = neighbor.IsWorking() ? 0s : now - neighbor.down_since;
      if (now - neighbor.dialed_at >=
              std::clamp(outage / kOutageToDialIntervalRatio, kDialInterval, kMaxDialInterval) ||
          (now - neighbor.down_since < 2 * kDialInterval && CountUnjoinedAttempts(id) == 0))
        DialStreams(id, now);
    } else if (now - neighbor.dialed_at >= kAttemptTimeout && !std::exchange(has_dialed_off_backbone, true)) {
      // One at a time, so that the handshakes of many sites do not delay the start of the job.
      DialStreams(id, now);
    }
  }
  StartTickTimer(is_idle ? keepalive_interval_ / 4 : kTickInterval);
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

size_t LinkManager::CountUnjoinedAttempts(GatewayId id) const {
  return std::ranges::count_if(
      attempts_, [&](const auto& entry) { return entry.second.dialed_neighbor == id && !entry.second.join; });
}

void LinkManager::DialStreams(GatewayId id, TimePoint now) {
  Neighbor& neighbor = neighbors_.at(id);
  size_t dial_count = 1;
  if (neighbor.IsWorking()) {
    const size_t count = neighbor.next_join.stream_index + CountUnjoinedAttempts(id);
    if (count >= neighbor.GetTargetStreamCount()) return;
    dial_count = neighbor.GetTargetStreamCount() - count;
  } else if (neighbor.attempt_count == 0 && neighbor.is_backbone && !neighbor.is_spare) {
    dial_count = neighbor.full_stream_count;
  }
  neighbor.dialed_at = now;
  const Duration resolve_interval = neighbor.resolved_addresses.empty() ? 1s : kResolveInterval;
  if (!neighbor.resolver && now - neighbor.resolved_at > resolve_interval) ResolveAddress(id, now);
  if (neighbor.resolved_addresses.empty()) return;
  try {
    for (; dial_count > 0; --dial_count) {
      const uint64_t index = neighbor.attempt_count++;
      const ResolvedAddress& address =
          neighbor.resolved_addresses[index % neighbor.resolved_addresses.size()];
      // The long attempts rotate through the addresses too.
      const uint64_t round = index / neighbor.resolved_addresses.size();
      StartAttempt(StartConnect(address), id).is_short =
          neighbor.is_stale && neighbor.is_backbone && round % kLongAttemptInterval != 0;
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
    // The queue of a gateway that was paused is full of these, and a handshake takes milliseconds.
    if (HasPeerClosed(socket.get())) continue;
    const auto is_accepted = [](const auto& entry) { return !entry.second.dialed_neighbor; };
    if (static_cast<size_t>(std::ranges::count_if(attempts_, is_accepted)) >= kMaxAcceptedAttemptCount)
      EvictAttempt();
    StartAttempt(std::move(socket), std::nullopt);
  }
}

void LinkManager::EvictAttempt() {
  HandshakeEviction eviction;
  for (const auto& [id, attempt] : attempts_) {
    if (!attempt.dialed_neighbor)
      eviction.AddHandshake(id, attempt.remote_host, attempt.stream->GetServerName() == server_name_);
  }
  attempts_.erase(eviction.GetEvictedId());
}

LinkManager::Attempt& LinkManager::StartAttempt(FileDescriptor socket,
                                                std::optional<GatewayId> dialed_neighbor) {
  LinkHello own_hello = hello_;
  own_hello.launch_id = launch_filter_.GetLaunchId();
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
          .on_closed = [this, attempt_id](const Error& error) { FailAttempt(attempt_id, error); },
          .on_established = [this, attempt_id] { SendJoin(attempt_id); }});
  if (dialed_neighbor) attempt.stream->SetServerName(server_name_);
  attempt.stream->Send(LinkFrameType::kHello, Serialize(own_hello));
  attempt.has_bbr = own_hello.has_bbr;
  return attempts_.emplace(attempt_id, std::move(attempt)).first->second;
}

void LinkManager::FailAttempt(uint64_t attempt_id, const Error& error) {
  const Attempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  const bool is_refusal = error.code() == ErrorCode::kProtocol;
  if (attempt.dialed_neighbor) {
    Neighbor& neighbor = neighbors_.at(*attempt.dialed_neighbor);
    // The session lacks this stream for good.
    if (attempt.join && attempt.join->session_number == neighbor.next_join.session_number) {
      neighbor.next_join.stream_index = 0;
      if (neighbor.session_number == attempt.join->session_number)
        return CloseSession(*attempt.dialed_neighbor, error);
    }
    if (!neighbor.IsWorking()) RecordError(*attempt.dialed_neighbor, error.what(), is_refusal);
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
  std::optional<LinkJoin> join = attempt.join;
  if (attempt.hello) {
    join = Deserialize<LinkJoin>(frame);
    if (join->stream_index >= kMaxStreamCount) {
      throw Error(ErrorCode::kProtocol,
                  fmt::format("stream index {} exceeds {}", join->stream_index, kMaxStreamCount - 1));
    }
    if (join->listener != hello_.gateway) return;
  } else {
    attempt.hello = ParseHello(frame, attempt.dialed_neighbor);
    if (!launch_filter_.AdmitPeer(attempt.hello->launch_id, ClientRole::kGateway)) {
      throw Error(
          ErrorCode::kProtocol,
          "the peer belongs to another launch of this run; at a manual site, restart `metacomm node`");
    }
    if (handlers_.on_run_found && attempt.hello->run.id != 0) handlers_.on_run_found(attempt.hello->run);
  }
  // A stream that joins no session stays open, so that the peer gets this side's hello.
  if (handlers_.on_run_found || attempt.hello->run.id != hello_.run.id) return;
  if (!join && !attempt.dialed_neighbor) return;
  Attempt completed_attempt = std::move(attempts_.extract(attempt_id).mapped());
  if (join) JoinSession(std::move(completed_attempt), *join);
}

// The dialer alone decides which stream joins which session, so overlapping attempts cannot conflict. It does
// so before the listener's hello has arrived, which saves the listener a round trip.
void LinkManager::SendJoin(uint64_t attempt_id) {
  Attempt& attempt = attempts_.at(attempt_id);
  if (!attempt.dialed_neighbor || handlers_.on_run_found) return;
  Neighbor& neighbor = neighbors_.at(*attempt.dialed_neighbor);
  LinkJoin& next = neighbor.next_join;
  // A handshake takes longer than the answer to an earlier join, unless that is lost.
  if (next.stream_index == 0 || (!neighbor.IsWorking() && attempt.start_time > neighbor.first_join_time)) {
    next = {next.listener, next.session_number + 1, 0};
    neighbor.first_join_time = GetMonotonicTime();
  }
  if (next.stream_index >= neighbor.GetTargetStreamCount()) return;
  attempt.join = next;
  ++next.stream_index;
  attempt.stream->Send(LinkFrameType::kJoin, Serialize(*attempt.join));
}

// Starts the session of `join` if it is new. Returns false if the stream is obsolete.
bool LinkManager::PrepareSession(const Attempt& attempt, const LinkJoin& join) {
  const GatewayId id = attempt.hello->gateway;
  Neighbor& neighbor = neighbors_.at(id);
  const bool is_same_incarnation = neighbor.incarnation == attempt.hello->incarnation;
  if (is_same_incarnation && join.session_number <= neighbor.session_number) {
    return join.session_number == neighbor.session_number && !neighbor.session.IsEmpty() &&
           !neighbor.session.HasStream(join.stream_index);
  }
  // The last frames of a process that died during a cut can arrive after those of its successor.
  if (!is_same_incarnation && attempt.start_time < neighbor.session_start_time) return false;
  const bool was_open = neighbor.session.IsOpen();
  // Closing at once could reach the peer before the new session does, and make this gateway seem dead.
  neighbor.retired_session = std::exchange(neighbor.session, {});
  // The packets that are still in transit on it would otherwise cross the link twice.
  const auto handle_frame = [this, id, &neighbor](LinkFrameType type, const SharedBytes& frame) {
    if (neighbor.session.IsOpen() && (type == LinkFrameType::kPacket || type == LinkFrameType::kSparePacket))
      handlers_.on_frame(id, type, frame);
  };
  neighbor.retired_session.SetHandlers({.on_frame = handle_frame, .on_closed = [](const Error&) {}});
  neighbor.retired_at = GetMonotonicTime();
  neighbor.incarnation = attempt.hello->incarnation;
  neighbor.session_number = join.session_number;
  neighbor.session_start_time = attempt.start_time;
  neighbor.is_stale = neighbor.is_spare = false;
  if (id.site != hello_.gateway.site) {
    neighbor.full_stream_count = attempt.has_bbr && attempt.hello->has_bbr
                                     ? LinkSession::kStreamCountWithBbr
                                     : LinkSession::kStreamCountWithoutBbr;
  }
  if (was_open && join.stream_index != LinkSession::kPriorityStreamIndex) handlers_.on_session_closed(id);
  return true;
}

void LinkManager::JoinSession(Attempt attempt, const LinkJoin& join) {
  const GatewayId id = attempt.hello->gateway;
  Neighbor& neighbor = neighbors_.at(id);
  if (!PrepareSession(attempt, join)) return;
  if (join.stream_index == LinkSession::kBbrStreamIndex && attempt.has_bbr)
    SelectBbr(attempt.stream->socket());
  // A data stream can overtake the priority stream; the channels recover what is dropped until that arrives.
  const auto handle_frame = [this, id, &neighbor](LinkFrameType type, const SharedBytes& frame) {
    if (!neighbor.session.IsOpen() || type == LinkFrameType::kKeepalive) return;
    if (IsDataFrame(type, frame.size())) {
      RecordData(neighbor);
      neighbor.session.RecordReceivedData();
    }
    handlers_.on_frame(id, type, frame);
  };
  attempt.stream->SetHandlers({.on_frame = handle_frame,
                               .on_closed = [this, id](const Error& error) { CloseSession(id, error); },
                               .on_writable = handlers_.on_writable});
  const TimePoint now = GetMonotonicTime();
  neighbor.session.AddStream(join.stream_index, std::move(attempt.stream), now);
  if (join.stream_index != LinkSession::kPriorityStreamIndex) return handlers_.on_writable();
  if (std::exchange(neighbor.is_outage_logged, false)) {
    LogMessage(fmt::format("link between {} and {} is up", FormatGateway(hello_.gateway), FormatGateway(id)));
  }
  // The limit covers an attempt that waited for a heal.
  const int round_trip_count = attempt.dialed_neighbor ? 3 : 1;
  handlers_.on_session_opened(id, neighbor.incarnation,
                              std::min<Duration>((now - attempt.start_time) / round_trip_count, 2s));
  if (!attempt.dialed_neighbor) return;
  // Attempts from before a heal wait for TCP's backoff.
  std::erase_if(attempts_, [&](const auto& entry) {
    return entry.second.dialed_neighbor == id && !entry.second.join &&
           entry.second.start_time < attempt.start_time - kTickInterval / 2;
  });
  DialStreams(id, now);
}

void LinkManager::CloseSession(GatewayId id, const Error& error) {
  Neighbor& neighbor = neighbors_.at(id);
  const bool was_open = neighbor.session.IsOpen();
  neighbor.session = {};
  if (neighbor.next_join.session_number == neighbor.session_number) neighbor.next_join.stream_index = 0;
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
  if (entry == neighbors_.end()) return nullptr;
  const Neighbor& neighbor = entry->second;
  // Data on the priority stream would hold back the first probes, so it waits for a stream that is joining.
  if (lane == Lane::kData && !neighbor.session.HasStream(1) && neighbor.next_join.stream_index > 1)
    return nullptr;
  return neighbor.session.FindStream(lane, needs_room);
}

bool LinkManager::HasRoom(GatewayId neighbor, Lane lane) const {
  return FindStream(neighbor, lane, true) != nullptr;
}

bool LinkManager::CanSendImmediately(GatewayId neighbor) const {
  const TlsStream* stream = FindStream(neighbor, Lane::kPriority, true);
  return stream != nullptr && IsCongestionWindowOpen(stream->socket());
}

size_t LinkManager::GetUnsentSize(GatewayId neighbor) {
  return neighbors_.at(neighbor).session.GetUnsentSize();
}

void LinkManager::Send(GatewayId neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload) {
  TlsStream* stream = FindStream(neighbor, lane, false);
  if (stream == nullptr) return;
  if (IsDataFrame(type, header.size() + payload.size())) {
    RecordData(neighbors_.at(neighbor));
    neighbors_.at(neighbor).session.RecordSentData();
  }
  // The priority stream goes first in any case, so that a probe is not sent behind later data.
  if (lane == Lane::kData) FindStream(neighbor, Lane::kPriority, false)->Flush();
  stream->Send(type, header, payload);
  if (lane != Lane::kPriority || !stream->HasRoom()) {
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
