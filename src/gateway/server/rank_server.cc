#include "gateway/server/rank_server.h"

#include <unordered_map>

#include "gateway/compression/packet_compression.h"
#include "gateway/routing/router.h"
#include "gateway/server/rank_restarter.h"
#include "liveness/failure_detector.h"
#include "transport/timer.h"
#include "transport/tunnel.h"
#include "wire/membership.h"

namespace metacomm {
namespace {

// An exit notice can overtake the last frames of its process. It waits this long for them.
constexpr Duration kExitDrainTimeout = 40ms;
// Changes of membership are gathered for this long, since each announcement goes to every MPI rank.
constexpr Duration kAnnouncementDelay = 5ms;
// Packets for a rank, or for a gateway that forwards them, are dropped beyond this backlog.
constexpr size_t kMaxPacketBacklog = 40 << 20;
// While all ranks together have more than this queued, each may have only kMinPacketBacklog.
constexpr uint64_t kMaxTotalBacklog = 128 << 20;
constexpr size_t kMinPacketBacklog = 256 << 10;

// A message of Service::kMembership in TrafficClass::kControl. In kMessage it is a forwarded packet.
struct MembershipMessage {
  LivenessReport liveness;
  std::vector<ExitNotice> exits;
  Membership membership;
  // As in RankRestarter::Actions.
  std::vector<ProcessId> orphans;
  std::optional<SiteCapacity> capacity;
  LaunchEnd launch_end;
  METACOMM_FIELDS(liveness, exits, membership, orphans, capacity, launch_end)
};

}  // namespace

class RankServer::Implementation {
 public:
  Implementation(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                 uint64_t takeover_count)
      : scheduler_(scheduler),
        job_(context.job),
        launch_id_(context.launch_id),
        takeover_count_(takeover_count),
        host_(context.host),
        router_(router),
        packet_compression_(scheduler, job_, router, [this](const Packet& packet) { DeliverInSite(packet); }),
        own_id_(router.GetOwnId()),
        timing_(job_.reissue_timeout),
        clock_(4 * timing_.tick_interval, scheduler_.GetTime()),
        detector_(timing_, scheduler_.GetTime()),
        tick_timer_(scheduler),
        announcement_timer_(scheduler) {
    for (size_t site = 0; site < job_.sites.size(); ++site) {
      for (size_t index = 0; index < job_.sites[site].gateways.size(); ++index) {
        const GatewayId gateway{static_cast<SiteIndex>(site), static_cast<uint16_t>(index)};
        if (gateway != own_id_) (site == own_id_.site ? site_peers_ : remote_peers_).push_back(gateway);
      }
    }
    if (job_.mpi_reissue.is_enabled()) restarter_.emplace(job_, own_id_.site, clock_.GetTime());
    Router::Handlers handlers;
    handlers.on_session = [this](GatewayId peer) {
      SendToGateway(peer,
                    {.liveness = peer.site == own_id_.site ? detector_.GetFullReport() : LivenessReport(),
                     .membership = membership_,
                     .launch_end = launch_end_});
    };
    handlers.on_message = [this](GatewayId peer, TrafficClass traffic_class, const SharedBytes& message) {
      if (traffic_class == TrafficClass::kControl)
        return HandleGatewayMessage(peer, Deserialize<MembershipMessage>(message));
      DeliverToClient(ParsePacket(message));
    };
    router_.SetHandlers(Service::kMembership, std::move(handlers));
    tick_timer_.Start(timing_.tick_interval, [this] { Tick(); });
  }

  void SetCallbacks(Callbacks callbacks) { callbacks_ = std::move(callbacks); }

  void SetRunState(RunState state) {
    state.has_master |= restarter_ ? restarter_->HasMaster(clock_.GetTime()) : !membership_.joined.empty();
    if (!membership_.joined.empty()) state.lost_sites = UpdateSiteContacts();
    state.has_remote_client = std::ranges::any_of(direct_clients_, [this](const auto& entry) {
      return entry.second->connection->GetPeer().host != host_;
    });
    state.launch_end = launch_end_;
    state.takeover_count = takeover_count_;
    if (std::exchange(run_state_, state) == state) return;
    for (const auto& [id, client] : clients_) {
      if (client.connection->GetPeer().role == ClientRole::kAgent)
        Send(id, FrameType::kRunState, Serialize(state), {});
    }
  }

  bool HasMpiJobEnded() const {
    if (!membership_.joined.Contains(kMasterRank)) return false;
    for (Rank rank = 0; rank < world_size_ && !membership_.abort; ++rank) {
      if (!membership_.HasEnded(rank)) return false;
    }
    return true;
  }

  void AddConnection(std::unique_ptr<Connection> connection, bool is_tunnel = false) {
    const ClientIdentity identity = connection->GetPeer();
    if (identity.site != own_id_.site || identity.role > ClientRole::kAgent) {
      return LogMessage("refused a client on host " + identity.host + ": not a rank or agent of this site");
    }
    const ClientId id = next_client_id_++;
    if (identity.role != ClientRole::kAgent) {
      if (!detector_.HandleConnection({identity.rank, identity.incarnation}, scheduler_.GetTime())) return;
      if (IsReissued(identity.rank) && !restarter_->HandleConnection({identity.rank, identity.incarnation})) {
        connection->Send(FrameType::kMembership, Serialize(Membership{.dead = RangeSet::Of(identity.rank)}));
        return connection->Flush();
      }
      const RankKey key = MakeRankKey(identity.role, {identity.rank, identity.incarnation});
      const ClientId previous_id = FindRank(key);
      if (!is_tunnel && previous_id != 0 && clients_.at(previous_id).held_frames)
        return ContinueTunnel(previous_id, std::move(connection));
      RemoveClient(previous_id);
      ranks_[key] = id;
    }
    connection->SetHandlers(MakeHandlers(id));
    Client& client =
        clients_.try_emplace(id, scheduler_, std::move(connection), clock_.GetTime()).first->second;
    if (!is_tunnel) direct_clients_[id] = &client;
    if (identity.role == ClientRole::kAgent) client.tunnels = AcceptTunnels(*client.connection);
    if (identity.role == ClientRole::kMpiRank) {
      Send(id, FrameType::kMembership, Serialize(membership_), {});
      UpdateMembership({.joined = RangeSet::Of(identity.rank)});
      if (restarter_) UpdateMembership({.locations = restarter_->TakeNewLocations()});
    } else if (identity.role == ClientRole::kAgent) {
      Send(id, FrameType::kRunState, Serialize(run_state_), {});
      if (callbacks_.on_agent_connected) callbacks_.on_agent_connected(id);
    } else if (IsEnsembleRole(identity.role) && callbacks_.on_connected) {
      callbacks_.on_connected(id, identity);
    }
  }

  void Send(ClientId id, FrameType type, ByteView header, SharedBytes payload) {
    Client* client = FindClient(id);
    if (!client) return;
    if (client->held_frames)
      return client->held_frames->push_back({type, Bytes(header.begin(), header.end()), std::move(payload)});
    client->connection->Send(type, header, std::move(payload));
    client->sent_time = clock_.GetTime();
  }

 private:
  struct Client {
    Client(EventScheduler& scheduler, std::unique_ptr<Connection> accepted, TimePoint time)
        : connection(std::move(accepted)), removal_timer(scheduler), heard_time(time), sent_time(time) {}

    std::unique_ptr<Connection> connection;
    std::unique_ptr<TunnelEndpoint> tunnels;                // An agent's.
    std::optional<std::vector<OutgoingFrame>> held_frames;  // Set while its tunnel moves.
    Timer removal_timer;
    std::unique_ptr<ExitNotice> exit;  // Reported when the client is removed.
    uint64_t received_size = connection->GetReceivedSize();
    TimePoint heard_time;  // On clock_.
    TimePoint sent_time;
    TimePoint active_time = heard_time;  // Of its latest frame other than a heartbeat.
  };

  struct SiteContact {
    TimePoint time;  // On clock_.
    uint64_t unix_microseconds = 0;
  };

  static bool IsEnsembleRole(ClientRole role) {
    return role == ClientRole::kMaster || role == ClientRole::kWorker;
  }

  bool IsReissued(Rank rank) const { return restarter_ && rank != kMasterRank && rank < world_size_; }

  // A connection replaces the one with the same key. Two incarnations of a worker or master can both be
  // alive, when a host returns after its ranks were started elsewhere, and must not displace each other.
  using RankKey = std::pair<ClientRole, ProcessId>;
  static RankKey MakeRankKey(ClientRole role, ProcessId process) {
    return {role, {process.rank, IsEnsembleRole(role) ? process.incarnation : 0}};
  }

  // Returns 0 if there is no such connection.
  ClientId FindRank(const RankKey& key) const {
    const auto entry = ranks_.find(key);
    return entry == ranks_.end() ? 0 : entry->second;
  }

  Client* FindClient(ClientId id) {
    const auto client = clients_.find(id);
    return client == clients_.end() ? nullptr : &client->second;
  }

  // Returns 0 if the process has no connection.
  ClientId FindProcess(ProcessId process) const {
    for (const ClientRole role : {ClientRole::kWorker, ClientRole::kMaster, ClientRole::kMpiRank}) {
      const ClientId id = FindRank(MakeRankKey(role, process));
      if (id != 0 && clients_.at(id).connection->GetPeer().incarnation == process.incarnation) return id;
    }
    return 0;
  }

  Connection::Handlers MakeHandlers(ClientId id) {
    return {.on_frame = std::bind_front(&Implementation::HandleFrame, this, id),
            .on_closed = [this, id](const Error&) { RemoveClient(id); }};
  }

  std::unique_ptr<TunnelEndpoint> AcceptTunnels(Connection& agent) {
    TunnelEndpoint::Callbacks callbacks;
    callbacks.on_opened = [this](std::unique_ptr<Connection> tunnel) {
      if (tunnel->GetPeer().role == ClientRole::kWorker) AddConnection(std::move(tunnel), true);
    };
    callbacks.on_peer_silent = [this](const ClientIdentity& worker) {
      if (!detector_.HandleSilence({worker.rank, worker.incarnation})) return;
      LogMessage("rank " + std::to_string(worker.rank) + " is silent towards its agent: declared dead");
      ReportDeath({worker.rank, worker.incarnation}, std::nullopt);
    };
    return std::make_unique<TunnelEndpoint>(agent, std::move(callbacks));
  }

  // The worker dials once it has received everything that was sent through the tunnel.
  void EndTunnel(ClientId id) {
    Client& client = clients_.at(id);
    client.connection->Send(FrameType::kTunnelMove, {});
    client.connection->SetHandlers({});
    client.held_frames.emplace();
    if (!client.exit) client.removal_timer.Start(timing_.rank_timeout, [this, id] { RemoveClient(id); });
  }

  void ContinueTunnel(ClientId id, std::unique_ptr<Connection> connection) {
    Client& client = *(direct_clients_[id] = &clients_.at(id));
    client.removal_timer.Cancel();
    client.heard_time = clock_.GetTime();
    client.connection = std::move(connection);
    client.connection->SetHandlers(MakeHandlers(id));
    client.connection->Send(FrameType::kTunnelMove, {});
    for (OutgoingFrame& frame : *client.held_frames)
      client.connection->Send(frame.type, frame.header, std::move(frame.payload));
    client.held_frames.reset();
  }

  void RemoveClient(ClientId id) {
    Client* client = FindClient(id);
    if (!client) return;
    if (client->tunnels) client->tunnels->CloseTunnels();
    const ClientIdentity identity = client->connection->GetPeer();
    const std::unique_ptr<ExitNotice> exit = std::move(client->exit);
    clients_.erase(id);
    direct_clients_.erase(id);
    if (restarter_) restarter_->RemoveAgent(id);
    ranks_.erase(MakeRankKey(identity.role, {identity.rank, identity.incarnation}));
    if (IsEnsembleRole(identity.role) && callbacks_.on_disconnected) callbacks_.on_disconnected(id);
    if (identity.role == ClientRole::kAgent && callbacks_.on_agent_disconnected)
      callbacks_.on_agent_disconnected(id);
    if (exit) ReportDeath({exit->rank, exit->incarnation}, *exit);
  }

  void HandleFrame(ClientId id, FrameType type, SharedBytes frame) {
    if (type == FrameType::kHeartbeat) return;
    Client& client = clients_.at(id);
    const ClientIdentity& identity = client.connection->GetPeer();
    client.active_time = clock_.GetTime();
    if (type == FrameType::kEnsemble && identity.role != ClientRole::kMpiRank) {
      if (callbacks_.on_frame) callbacks_.on_frame(id, std::move(frame));
    } else if (type == FrameType::kTunnel && identity.role == ClientRole::kAgent) {
      client.tunnels->HandleFrame(frame);
    } else if (type == FrameType::kTunnelMove && !direct_clients_.contains(id)) {
      EndTunnel(id);
    } else if (type == FrameType::kPacket && identity.role == ClientRole::kMpiRank) {
      RoutePacket(identity.rank, ParsePacket(frame));
    } else if (type == FrameType::kMembership && identity.role == ClientRole::kMpiRank) {
      auto update = Deserialize<Membership>(frame);
      // Only a process that has been replaced believes that its rank is dead.
      if (IsReissued(identity.rank)) update.dead.Erase(identity.rank);
      UpdateMembership(update);
    } else if (type == FrameType::kAgentRanks && identity.role == ClientRole::kAgent && restarter_) {
      restarter_->SetAgent(id, Deserialize<AgentRanks>(frame));
    } else if (type == FrameType::kSiteSurvey && identity.role == ClientRole::kAgent) {
      RecordLaunchEnd(Deserialize<SiteSurveyRequest>(frame).launch_end);
      if (launch_end_.launch_id == 0)
        Send(id, FrameType::kSiteSurvey, Serialize(SurveySite(identity.launch_id)), {});
    } else if (type == FrameType::kExitNotice && identity.role == ClientRole::kAgent) {
      const auto notice = Deserialize<ExitNotice>(frame);
      Send(id, FrameType::kExitAcknowledgement, Serialize(ProcessId{notice.rank, notice.incarnation}), {});
      if (!AreDifferentLaunches(identity.launch_id, launch_id_)) HandleExit(notice);
    } else {
      throw Error(ErrorCode::kProtocol, "unexpected frame type " + std::to_string(static_cast<int>(type)) +
                                            " from host " + identity.host);
    }
  }

  SiteSurvey SurveySite(uint64_t launch_id) const {
    SiteSurvey survey{.work = callbacks_.get_site_work ? callbacks_.get_site_work() : std::nullopt};
    for (const auto& [id, client] : direct_clients_) {
      const ClientIdentity& identity = client->connection->GetPeer();
      if (identity.role == ClientRole::kAgent && identity.launch_id == launch_id)
        survey.agent_ids.Insert(identity.rank);
    }
    return survey;
  }

  // It reaches the sites to which no supervisor has access.
  void RecordLaunchEnd(const LaunchEnd& end) {
    if (end.launch_id == 0 || end.launch_id != launch_id_ || end.takeover_count < takeover_count_ ||
        launch_end_.launch_id != 0)
      return;
    launch_end_ = end;
    for (const auto* peers : {&site_peers_, &remote_peers_}) {
      for (const GatewayId peer : *peers) SendToGateway(peer, {.launch_end = end});
    }
    SetRunState(run_state_);
  }

  void RoutePacket(Rank source, Packet packet) {
    if (GetRankOfEndpoint(packet.source) != source || GetRankOfEndpoint(packet.destination) >= world_size_) {
      throw Error(ErrorCode::kProtocol,
                  "rank " + std::to_string(source) + " sent a packet with invalid endpoints");
    }
    if (GetSiteOfEndpoint(job_, packet.destination) == own_id_.site) return DeliverInSite(packet);
    packet_compression_.SendPacket(std::move(packet));
  }

  // Returns false if the destination is not connected to this gateway.
  bool DeliverToClient(const Packet& packet) {
    const ClientId id = FindRank({ClientRole::kMpiRank, {GetRankOfEndpoint(packet.destination)}});
    if (id == 0) return false;
    if (clients_.at(id).connection->GetQueuedSize() <
        (total_backlog_ < kMaxTotalBacklog ? kMaxPacketBacklog : kMinPacketBacklog)) {
      Send(id, FrameType::kPacket, EncodePacketHeader(packet), packet.payload);
      total_backlog_ += packet.payload.size();
    }
    return true;
  }

  void DeliverInSite(const Packet& packet) {
    if (DeliverToClient(packet) || membership_.HasEnded(packet.destination.rank())) return;
    for (const GatewayId peer : site_peers_) {
      if (router_.IsReachable(peer) &&
          router_.GetQueuedSize(peer, TrafficClass::kMessage) < kMaxPacketBacklog) {
        router_.SendMessage(peer, Service::kMembership, TrafficClass::kMessage, EncodePacketHeader(packet),
                            packet.payload);
      }
    }
  }

  void SendToGateway(GatewayId peer, const MembershipMessage& message) {
    if (message.liveness.empty() && message.exits.empty() && message.membership.empty() &&
        message.orphans.empty() && !message.capacity && message.launch_end.launch_id == 0) {
      return;
    }
    router_.SendMessage(peer, Service::kMembership, TrafficClass::kControl, {}, Serialize(message));
  }

  void HandleGatewayMessage(GatewayId peer, const MembershipMessage& message) {
    if (peer.site == own_id_.site) {
      SendToGateway(peer, {.liveness = detector_.HandleReport(message.liveness, scheduler_.GetTime())});
      for (const ExitNotice& notice : message.exits) HandleExit(notice);
    }
    UpdateMembership(message.membership);
    RecordLaunchEnd(message.launch_end);
    for (const ProcessId& orphan : message.orphans) {
      if (IsReissued(orphan.rank)) restarter_->HandleOrphan(orphan, peer.site, clock_.GetTime());
    }
    if (message.capacity && restarter_) restarter_->SetCapacity(peer.site, *message.capacity);
  }

  void HandleExit(const ExitNotice& notice) {
    const ProcessId process{notice.rank, notice.incarnation};
    if (!detector_.HandleExit(process)) return;
    for (const GatewayId peer : site_peers_) SendToGateway(peer, {.exits = {notice}});
    const ClientId id = FindProcess(process);
    if (id == 0) return ReportDeath(process, notice);
    Client& client = clients_.at(id);
    client.exit = std::make_unique<ExitNotice>(notice);
    client.removal_timer.Start(kExitDrainTimeout, [this, id] { RemoveClient(id); });
  }

  void ReportDeath(ProcessId process, const std::optional<ExitNotice>& notice) {
    while (const ClientId id = FindProcess(process)) RemoveClient(id);
    if (IsReissued(process.rank)) {
      // After MPI_Finalize, a worker is silent but alive.
      if (!membership_.finalized.Contains(process.rank) && !(notice && notice->is_finished)) {
        restarter_->HandleDeath(process, notice.has_value(), clock_.GetTime());
      }
    } else if (restarter_ && !notice) {
      return;  // Rank 0 is silent, but it may be this gateway that is cut off.
    } else if (!membership_.HasEnded(process.rank) && process.rank < world_size_) {
      Membership update;
      (notice && notice->is_finished ? update.finalized : update.dead).Insert(process.rank);
      UpdateMembership(update);
    }
    if (process.incarnation != 0 && callbacks_.on_rank_died) {
      callbacks_.on_rank_died(process.rank, process.incarnation, notice);
    }
  }

  void UpdateMembership(const Membership& update) {
    const Membership changes = membership_.Merge(update);
    if (changes.empty()) return;
    // A rank may have fallen silent while no gateway of its site was running.
    changes.joined.Intersect({0, world_size_}).ForEach([this](uint64_t rank) {
      if (job_.GetSiteOfRank(rank) == own_id_.site && !membership_.HasEnded(rank))
        detector_.MonitorRank(rank);
    });
    for (const auto& [rank, location] : changes.locations) FollowLocation(rank, location);
    unannounced_.Merge(changes);
    // Joins are not urgent, and wait for the next tick.
    const bool is_urgent = changes.abort || !changes.dead.empty() || !changes.finalized.empty();
    if (is_urgent && !announcement_timer_.is_pending()) {
      announcement_timer_.Start(kAnnouncementDelay, [this] { AnnounceMembership(); });
    }
  }

  void FollowLocation(Rank rank, const RankLocation& location) {
    if (!IsReissued(rank)) return;
    restarter_->HandleLocation(rank, location);
    if (location.site == own_id_.site)
      detector_.HandleReport({.members = {{rank, location.incarnation}}}, scheduler_.GetTime());
    // An older process is refused when it connects again.
    const ClientId id = FindRank({ClientRole::kMpiRank, {rank}});
    if (id != 0 && clients_.at(id).connection->GetPeer().incarnation < location.incarnation)
      clients_.at(id).removal_timer.Start(0s, [this, id] { RemoveClient(id); });
  }

  void AnnounceMembership() {
    if (unannounced_.empty()) return;
    const MembershipMessage message{.membership = std::exchange(unannounced_, {})};
    for (const GatewayId peer : site_peers_) SendToGateway(peer, message);
    for (const GatewayId peer : remote_peers_) SendToGateway(peer, message);
    const SharedBytes encoded = Serialize(message.membership);
    for (auto entry = ranks_.lower_bound({ClientRole::kMpiRank, {}}); entry != ranks_.end(); ++entry) {
      Send(entry->second, FrameType::kMembership, {}, encoded);
    }
  }

  LostSites UpdateSiteContacts() {
    const SiteContact now{clock_.GetTime(),
                          static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us)};
    for (const GatewayId peer : remote_peers_) {
      if (router_.IsReachable(peer) || !site_contacts_.contains(peer.site)) site_contacts_[peer.site] = now;
    }
    LostSites lost_sites;
    for (const auto& [site, contact] : site_contacts_) {
      if (now.time - contact.time >= job_.reissue_timeout)
        lost_sites[job_.sites[site].name] = contact.unix_microseconds;
    }
    return lost_sites;
  }

  Connectivity GetConnectivity() const {
    const auto is_reachable = [this](GatewayId peer) { return router_.IsReachable(peer); };
    const auto get_host = [this](GatewayId peer) {
      return job_.sites[peer.site].gateways[peer.index].site_address.host;
    };
    // A gateway on this host also answers while the host has no network. An ensemble of one site has no
    // better evidence, and survives a false death.
    const bool trusts_own_host = remote_peers_.empty() && membership_.joined.empty();
    const auto shows_network = [&](GatewayId peer) {
      return is_reachable(peer) && (trusts_own_host || get_host(peer) != get_host(own_id_));
    };
    if (std::ranges::none_of(site_peers_, shows_network) && std::ranges::none_of(remote_peers_, is_reachable))
      return Connectivity::kNone;
    return site_peers_.empty() || std::ranges::any_of(site_peers_, is_reachable)
               ? Connectivity::kNormal
               : Connectivity::kOtherSitesOnly;
  }

  void RecordActivity(const Client& client, TimePoint now) {
    const auto record = [&](const ClientIdentity& identity) {
      detector_.RecordActivity({identity.rank, identity.incarnation}, now);
    };
    if (client.tunnels) {
      client.tunnels->ForEachPeer(record);
    } else {
      record(client.connection->GetPeer());
    }
  }

  // Notes activity, sends heartbeats, and closes the connections that have been silent for too long.
  void CheckClients(TimePoint now) {
    clock_.Update(now);
    const TimePoint time = clock_.GetTime();
    std::vector<ClientId> silent_clients;
    total_backlog_ = 0;
    for (const auto& [id, entry] : direct_clients_) {
      Client& client = *entry;
      const uint64_t received_size = client.connection->GetReceivedSize();
      const ClientIdentity& identity = client.connection->GetPeer();
      if (identity.role == ClientRole::kMpiRank) total_backlog_ += client.connection->GetQueuedSize();
      if (std::exchange(client.received_size, received_size) != received_size) {
        client.heard_time = time;
        RecordActivity(client, now);
      }
      // The margin covers the age of active_time, which is that of a tick.
      const bool is_idle = client.tunnels && time - client.active_time >
                                                 LivenessTiming::kAgentIdleDelay + timing_.gateway_timeout;
      const Duration interval =
          is_idle ? timing_.client_heartbeat_interval : timing_.gateway_heartbeat_interval;
      if (time - client.heard_time >= timing_.rank_timeout) {
        silent_clients.push_back(id);
      } else if (time - client.sent_time + timing_.tick_interval / 2 >= interval &&
                 client.connection->GetQueuedSize() == 0) {
        Send(id, FrameType::kHeartbeat, {}, {});
      }
    }
    for (const ClientId id : silent_clients) RemoveClient(id);
  }

  void Tick() {
    tick_timer_.Start(timing_.tick_interval, [this] { Tick(); });
    const TimePoint now = scheduler_.GetTime();
    CheckClients(now);
    const FailureDetector::TickOutcome outcome = detector_.Tick(now, GetConnectivity());
    for (const GatewayId peer : site_peers_) {
      // Questions would only accumulate for a gateway that cannot answer.
      const LivenessReport members_only{.members = outcome.report.members};
      SendToGateway(peer, {.liveness = router_.IsReachable(peer) ? outcome.report : members_only});
    }
    for (const ProcessId& process : outcome.dead) {
      if (!membership_.finalized.Contains(process.rank) && !(restarter_ && process.rank == kMasterRank)) {
        LogMessage("rank " + std::to_string(process.rank) +
                   " is silent towards every gateway: declared dead");
      }
      ReportDeath(process, std::nullopt);
    }
    AnnounceMembership();
    if (restarter_) RestartRanks();
  }

  void RestartRanks() {
    const auto is_reachable = [this](GatewayId peer) { return router_.IsReachable(peer); };
    if (const ClientId master = FindRank({ClientRole::kMpiRank, {kMasterRank}}))
      restarter_->HandleMasterContact(clients_.at(master).heard_time);
    restarter_->CheckSites(
        [&](SiteIndex site) {
          return std::ranges::any_of(remote_peers_,
                                     [&](GatewayId peer) { return peer.site == site && is_reachable(peer); });
        },
        clock_.GetTime());
    if (std::ranges::any_of(site_peers_,
                            [&](GatewayId peer) { return peer < own_id_ && is_reachable(peer); }))
      return;
    restarter_->CheckUnstartedRanks(membership_.joined, clock_.GetTime());
    RankRestarter::Actions actions = restarter_->TakeActions(clock_.GetTime());
    for (const auto& [agent, process] : actions.requests)
      Send(agent, FrameType::kRestartRank, Serialize(process), {});
    for (const GatewayId peer : remote_peers_) {
      if (!is_reachable(peer)) continue;
      SendToGateway(peer, {.orphans = actions.orphans[peer.site],
                           .capacity = peer.site == job_.master_site ? actions.capacity : std::nullopt});
    }
  }

  EventScheduler& scheduler_;
  const JobDescription job_;
  const uint64_t launch_id_;
  const uint64_t takeover_count_;
  const std::string host_;
  const uint32_t world_size_ = job_.GetWorldSize();
  Router& router_;
  PacketCompression packet_compression_;
  const GatewayId own_id_;
  const LivenessTiming timing_;
  RunningClock clock_;
  FailureDetector detector_;
  std::optional<RankRestarter> restarter_;
  Callbacks callbacks_;
  std::vector<GatewayId> site_peers_;
  std::vector<GatewayId> remote_peers_;
  std::map<SiteIndex, SiteContact> site_contacts_;
  std::unordered_map<ClientId, Client> clients_;
  std::unordered_map<ClientId, Client*> direct_clients_;  // Those that are not behind an agent.
  std::map<RankKey, ClientId> ranks_;                     // MPI ranks sort last.
  uint64_t total_backlog_ = 0;  // Queued for MPI ranks at the last tick, or added since.
  ClientId next_client_id_ = 1;
  Membership membership_;
  Membership unannounced_;
  RunState run_state_;
  LaunchEnd launch_end_;
  Timer tick_timer_;
  Timer announcement_timer_;
};

RankServer::RankServer(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                       uint64_t takeover_count)
    : implementation_(std::make_unique<Implementation>(scheduler, context, router, takeover_count)) {}

RankServer::~RankServer() = default;

void RankServer::SetCallbacks(Callbacks callbacks) { implementation_->SetCallbacks(std::move(callbacks)); }

void RankServer::AddConnection(std::unique_ptr<Connection> connection) {
  implementation_->AddConnection(std::move(connection));
}

void RankServer::SetRunState(const RunState& state) { implementation_->SetRunState(state); }

bool RankServer::HasMpiJobEnded() const { return implementation_->HasMpiJobEnded(); }

void RankServer::Send(ClientId client, FrameType type, ByteView header, SharedBytes payload) {
  implementation_->Send(client, type, header, std::move(payload));
}

}  // namespace metacomm
