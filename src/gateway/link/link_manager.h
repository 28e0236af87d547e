#pragma once

#include "gateway/link/launch_filter.h"
#include "gateway/link/link_session.h"
#include "transport/socket.h"
#include "transport/timer.h"

namespace metacomm {

// A digest of `job_id`, by which a full listener tells the job's handshakes from a flood.
std::string FormatServerName(uint64_t job_id);

// Keeps a session of TLS streams with each gateway of the own site and of the linked sites. While a session
// is missing or silent, the dialing side starts a fresh attempt several times a second, without waiting for
// the earlier ones, whose TCP retransmissions back off. The failure or the silence of any stream ends its
// session.
class LinkManager final : public LinkLayer {
 public:
  // Throws if the credentials cannot be loaded or link_address cannot be bound.
  LinkManager(EventLoop& loop, const ProcessContext& context);
  ~LinkManager() override;

  bool HasRoom(GatewayId neighbor, Lane lane) const override;
  bool CanSendImmediately(GatewayId neighbor) const override;
  size_t GetUnsentSize(GatewayId neighbor) override;
  void Send(GatewayId neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload) override;
  void Flush() override;
  void RequestNewSession(GatewayId neighbor) override;

  LaunchFilter& launch_filter() { return launch_filter_; }

 private:
  struct Neighbor {
    bool is_backbone = false;
    bool is_spare = false;                      // It need not be running, until it has had a session.
    std::optional<SocketAddress> dial_address;  // Empty if the neighbor dials.
    std::unique_ptr<Resolver> resolver;
    std::vector<ResolvedAddress> resolved_addresses;
    TimePoint resolved_at;
    TimePoint first_dial_time, dialed_at;
    uint64_t attempt_count = 0;

    size_t full_stream_count = 0;
    bool has_carried_data = false;  // Until it has, a session off the backbone has one stream.
    LinkJoin next_join;             // Its stream_index is 0 if the next stream starts a session.
    TimePoint first_join_time;      // When the session of next_join was started.

    LinkSession session;
    uint64_t session_number = 0;
    Incarnation incarnation = 0;
    TimePoint session_start_time;  // That of its first attempt.
    bool is_stale = false;         // The session awaits replacement.

    LinkSession retired_session;
    TimePoint retired_at;

    std::map<std::string, TimePoint> log_times;
    TimePoint down_since;
    bool is_outage_logged = false;

    bool IsWorking() const { return session.IsOpen() && !is_stale; }
    size_t GetTargetStreamCount() const;
  };

  // A stream that has not joined a session.
  struct Attempt {
    std::unique_ptr<TlsStream> stream;
    std::optional<GatewayId> dialed_neighbor;
    std::string remote_host;
    TimePoint start_time;
    bool is_short = false;  // See kShortAttemptTimeout.
    bool has_bbr = false;   // This side can select BBR for the stream.
    std::optional<LinkHello> hello;
    std::optional<LinkJoin> join;  // The one that the dialer has sent.
  };

  void AddNeighbors();
  void StartTickTimer(Duration delay);
  void HandleTick();
  void RecordData(Neighbor& neighbor);
  void AcceptStreams();
  void EvictAttempt();
  void ResolveAddress(GatewayId id, TimePoint now);
  size_t CountUnjoinedAttempts(GatewayId id) const;
  void DialStreams(GatewayId id, TimePoint now);
  Attempt& StartAttempt(FileDescriptor socket, std::optional<GatewayId> dialed_neighbor);
  void HandleAttemptFrame(uint64_t attempt_id, LinkFrameType type, const SharedBytes& frame);
  LinkHello ParseHello(const SharedBytes& frame, std::optional<GatewayId> dialed_neighbor) const;
  void SendJoin(uint64_t attempt_id);
  bool PrepareSession(const Attempt& attempt, const LinkJoin& join);
  void JoinSession(Attempt attempt, const LinkJoin& join);
  void FailAttempt(uint64_t attempt_id, const Error& error);
  void CloseSession(GatewayId id, const Error& error);
  void RecordError(GatewayId id, const std::string& reason, bool is_urgent);
  std::string FormatGateway(GatewayId id) const;
  TlsStream* FindStream(GatewayId id, Lane lane, bool needs_room) const;

  EventLoop& loop_;
  const JobDescription& job_;
  const LinkHello hello_;
  LaunchFilter launch_filter_;
  const Duration keepalive_interval_;
  const TlsContext tls_context_;
  const std::string server_name_;
  const FileDescriptor listener_;
  std::map<GatewayId, Neighbor> neighbors_;
  std::map<uint64_t, Attempt> attempts_;  // By order of start.
  uint64_t next_attempt_id_ = 0;
  std::vector<GatewayId> unflushed_neighbors_;  // Their priority streams have queued frames.
  bool is_accept_suspended_ = false;
  TimePoint refusal_log_time_ = TimePoint::min();
  Timer tick_timer_{loop_};
};

}  // namespace metacomm
