#include "ensemble/site/gateway_node.h"

#include <fmt/format.h>

namespace metacomm {
namespace {

// How long a starting gateway waits to hear from the others of its site before it may become the dispatcher.
constexpr Duration kStartupWait = 1s;
// How long the preferred ingress gateway may lag behind another in getting a connection to the master.
constexpr Duration kIngressWait = 300ms;
// No sibling replaces a dispatcher that is paused for a shorter time.
constexpr Duration kMinFailoverPause = 500ms;
constexpr size_t kMaxMirroredInputSize = 64 << 10;
constexpr Duration kShareInterval = GatewayNode::kTickInterval;
constexpr Duration kPruneInterval = 250ms;
// Large inputs are freed after this many new bytes, so that the next ones reuse their buffers.
constexpr uint64_t kPruneSize = uint64_t{16} << 20;

}  // namespace

GatewayNode::GatewayNode(const ProcessContext& context, GatewayEnvironment& environment,
                         PersistentGatewayState state, TimePoint now)
    : context_(context),
      id_{context.site, static_cast<uint16_t>(context.rank)},
      environment_(environment),
      has_run_before_(state.has_run_before),
      relay_(context, environment, std::move(state)),
      admissions_(context, environment, std::bind_front(&GatewayNode::SendOutsideSession, this)),
      contexts_(environment, dispatcher_, std::bind_front(&GatewayNode::SendOutsideSession, this)),
      inputs_(context, site_state_, environment,
              [this](uint64_t connection, const UnitReturn& unit_return, TimePoint time) {
                if (workers_.contains(connection)) HandleClientMessage(connection, unit_return, time);
              }),
      start_time_(now),
      earliest_election_time_(now) {}

template <typename Function>
void GatewayNode::ForEachReachableSibling(Function&& function) {
  for (auto entry = gateways_.lower_bound({id_.site, 0});
       entry != gateways_.end() && entry->first.site == id_.site; ++entry) {
    if (environment_.IsReachable(entry->first)) function(entry->first, entry->second);
  }
}

void GatewayNode::HandleClientConnected(uint64_t connection, const ClientIdentity& identity,
                                        TimePoint /*now*/) {
  if (identity.role == ClientRole::kWorker) {
    workers_[connection] = identity;
    environment_.Send(connection, TrafficClass::kControl, published_state_);
  } else if (identity.role == ClientRole::kMaster && id_.site == context_.job.master_site) {
    SendMasterCheck(connection);
  }
}

void GatewayNode::SendMasterCheck(uint64_t connection) {
  const CommitPoint point = relay_.commit_point().value_or(CommitPoint{});
  environment_.Send(connection, TrafficClass::kControl,
                    MasterCheck{std::max(state_.master_epoch, point.epoch), point});
}

// Ends the connection's role as the master's, if `epoch` is later than that master's.
void GatewayNode::FenceMastersBefore(uint64_t epoch) {
  if (epoch <= state_.master_epoch) return;
  state_.master_epoch = epoch;
  if (state_.master_connection != 0) SendMasterCheck(std::exchange(state_.master_connection, 0));
}

void GatewayNode::AdmitMaster(uint64_t connection, uint64_t epoch, TimePoint now) {
  if (epoch < state_.master_epoch) return SendMasterCheck(connection);
  FenceMastersBefore(epoch);
  state_.master_connection = connection;
  state_.is_finished = false;
  SelectIngress(now);
}

void GatewayNode::HandleClientDisconnected(uint64_t connection, TimePoint now) {
  if (connection == state_.master_connection) {
    state_.master_connection = 0;
    SelectIngress(now);
  }
  workers_.erase(connection);
  relay_.RemoveSender(connection);
  admissions_.RemoveWorker(connection);
  contexts_.RemoveWorker(connection);
  inputs_.HandlePeerReset(connection);
  if (dispatcher_) dispatcher_->HandleWorkerDisconnected(connection, now);
}

void GatewayNode::HandleClientMessage(uint64_t connection, Message message, TimePoint now) {
  if (const auto worker = workers_.find(connection); worker != workers_.end()) {
    if (const auto* request = std::get_if<AdmissionRequest>(&message))
      return admissions_.HandleRequest(connection, *request);
    if (inputs_.HandleMessage(connection, message) ||
        contexts_.HandleWorkerMessage(connection, worker->second.host, message))
      return;
    if (relay_.HandleSenderMessage(connection, message, now) || !dispatcher_) return;
    dispatcher_->HandleWorkerMessage(connection, worker->second, message, now);
  } else if (const auto* master = std::get_if<MasterEpoch>(&message)) {
    AdmitMaster(connection, master->epoch, now);
  } else if (std::holds_alternative<SharedChunkRequest>(message)) {
    inputs_.HandleMessage(connection, message);  // From an agent.
  } else if (connection != state_.master_connection) {
    return;
  } else if (const auto* envelope = std::get_if<SiteEnvelope>(&message)) {
    RouteEnvelope(*envelope, now);
  } else if (const auto* end = std::get_if<EnsembleEnd>(&message)) {
    state_.is_finished = true;
    state_.is_aborted = end->is_aborted;
  } else if (!relay_.HandleReceiverMessage(connection, message) &&
             !inputs_.HandleMessage(connection, message)) {
    ThrowUnexpectedMessage(message, "the master");
  }
}

void GatewayNode::HandleRankDeath(const ProcessId& id, const std::optional<ExitNotice>& notice,
                                  TimePoint now) {
  if (!dispatcher_) {
    recent_deaths_.push_back({id, notice, now});
    return;
  }
  // Results that the worker sent before it died must not be computed again.
  ShareChanges();
  dispatcher_->HandleWorkerDeath(id, notice, now);
}

void GatewayNode::HandleGatewaySession(GatewayId gateway, TimePoint now) {
  gateways_[gateway] = {};
  relay_.RemoveSender(gateway);
  inputs_.HandlePeerReset(gateway);
  if (ingress_ == gateway) SetIngress(std::nullopt, now);
  HandleReachabilityChange(gateway, now);
}

void GatewayNode::HandleReachabilityChange(GatewayId gateway, TimePoint now) {
  OtherGateway& other = gateways_[gateway];
  if (!environment_.IsReachable(gateway)) {
    other.unreachable_since = other.unreachable_since.value_or(now);
    return;
  }
  other.unreachable_since.reset();
  if (gateway.site == id_.site) ShareChanges();
  if (gateway.site == id_.site || id_.site == context_.job.master_site) {
    environment_.Send(gateway, TrafficClass::kControl, published_state_);
  }
  // A sibling gets no updates while it is unreachable.
  if (gateway.site != id_.site) return;
  environment_.Send(gateway, TrafficClass::kControl, relay_.GetBacklogSnapshot());
  if (dispatcher_) SendMirrorSnapshot(gateway);
}

void GatewayNode::HandleGatewayState(GatewayId gateway, const GatewayState& state, TimePoint now) {
  const std::optional<GatewayState> previous = std::exchange(gateways_[gateway].state, state);
  if (gateway.site == context_.job.master_site && id_.site != gateway.site) {
    if (state.is_finished || state.master_connection != 0) {
      state_.is_finished = state.is_finished;
      state_.is_aborted = state.is_aborted;
    }
  }
  if (gateway.site == id_.site) {
    FenceMastersBefore(state.master_epoch);
    RunElection(now);
    // It ignored snapshots while it was a dispatcher itself.
    if (dispatcher_ && previous && previous->is_dispatcher && !state.is_dispatcher)
      SendMirrorSnapshot(gateway);
  }
  SelectIngress(now);
}

void GatewayNode::HandleGatewayMessage(GatewayId gateway, Message message, TimePoint now) {
  const bool is_sibling = gateway.site == id_.site;
  if (const auto* state = std::get_if<GatewayState>(&message)) {
    HandleGatewayState(gateway, *state, now);
  } else if (const auto* envelope = std::get_if<SiteEnvelope>(&message)) {
    RouteEnvelope(*envelope, now);
  } else if (const auto* update = std::get_if<BacklogUpdate>(&message); update != nullptr && is_sibling) {
    ApplyBacklogUpdate(gateway.index, *update);
  } else if (const auto* directive = std::get_if<SiteDirective>(&message);
             directive != nullptr && is_sibling) {
    relay_.RecordFinishedUnits(directive->finished_units, site_state_.ensemble().generation);
  } else if (const auto* mirror = std::get_if<LeaseMirror>(&message); mirror != nullptr && is_sibling) {
    if (dispatcher_ || FindOtherDispatcher() != gateway) return;
    site_state_.ApplyMirror(*mirror);

    state_.term = gateways_[gateway].state->term;
  } else if (auto* ensemble = std::get_if<EnsembleDescription>(&message); ensemble != nullptr && is_sibling) {
    if (!dispatcher_ && FindOtherDispatcher() == gateway) site_state_.SetEnsemble(std::move(*ensemble));
  } else if (!relay_.HandleReceiverMessage(gateway, message) &&
             !relay_.HandleSenderMessage(gateway, message, now) && !inputs_.HandleMessage(gateway, message)) {
    ThrowUnexpectedMessage(message, "a gateway");
  }
}

void GatewayNode::SendToMaster(const SessionId& session, const Message& message) {
  const Peer next_hop = ingress_ == id_ ? Peer(state_.master_connection) : Peer(ingress_.value());
  const bool is_bulk = std::holds_alternative<ContextResult>(message);
  environment_.Send(next_hop, is_bulk ? TrafficClass::kBulk : TrafficClass::kControl,
                    SiteEnvelope{session, true, is_bulk, EncodeMessage(message).Join()});
}

// Drops the message if there is no path to the master.
void GatewayNode::SendOutsideSession(const Message& message) {
  if (ingress_master_connection_ == 0) return;
  SendToMaster({id_, context_.incarnation, kAdmissionSessionIndex}, message);
}

void GatewayNode::RouteEnvelope(const SiteEnvelope& envelope, TimePoint now) {
  const TrafficClass traffic_class = envelope.is_bulk ? TrafficClass::kBulk : TrafficClass::kControl;
  if (envelope.is_for_master) {
    if (state_.master_connection != 0) environment_.Send(state_.master_connection, traffic_class, envelope);
  } else if (envelope.session.gateway != id_) {
    if (gateways_.contains(envelope.session.gateway))
      environment_.Send(envelope.session.gateway, traffic_class, envelope);
  } else if (envelope.session.index == kAdmissionSessionIndex) {
    const Message message = DecodeMessage(envelope.tail);
    if (const auto* verdict = std::get_if<AdmissionVerdict>(&message)) admissions_.HandleVerdict(*verdict);
    if (const auto* task = std::get_if<ContextTask>(&message)) contexts_.HandleTask(*task);
  } else if (dispatcher_) {
    const uint64_t previous_hash = site_state_.ensemble().hash;
    Message message = DecodeMessage(envelope.tail);
    const auto* directive = std::get_if<SiteDirective>(&message);
    const RangeSet finished_units = directive != nullptr ? directive->finished_units : RangeSet();
    dispatcher_->HandleMasterMessage(envelope.session, std::move(message), now);
    // The dispatcher ignores an earlier session's directive, and would re-issue a leased unit that has no
    // result.
    ShareFinishedUnits(finished_units.Subtract(site_state_.leases().units()));
    if (site_state_.ensemble().hash == previous_hash) return;
    ForEachReachableSibling([&](GatewayId sibling, const OtherGateway&) { SendMirrorSnapshot(sibling); });
  }
}

// Tells the site's relays which of their results the master no longer needs.
void GatewayNode::ShareFinishedUnits(const RangeSet& units) {
  const SiteDirective directive{.finished_units = units.Subtract(site_state_.SubtractHeld(units))};
  if (directive.finished_units.empty()) return;
  relay_.RecordFinishedUnits(directive.finished_units, site_state_.ensemble().generation);
  ForEachReachableSibling([&](GatewayId sibling, const OtherGateway&) {
    environment_.Send(sibling, TrafficClass::kControl, directive);
  });
}

// Returns the reachable sibling with the best claim to be the dispatcher.
std::optional<GatewayId> GatewayNode::FindOtherDispatcher() {
  std::optional<GatewayId> best;
  ForEachReachableSibling([&](GatewayId sibling, const OtherGateway& other) {
    if (other.state && other.state->is_dispatcher &&
        (!best || other.state->term > gateways_[*best].state->term)) {
      best = sibling;
    }
  });
  return best;
}

// The gateway with the mirror of the latest term, and then the lowest index, becomes the dispatcher and stays
// it. Two dispatchers can only cause duplicate executions, so the election needs no quorum.
void GatewayNode::RunElection(TimePoint now) {
  const auto is_better = [&](GatewayId sibling, const GatewayState& state) {
    return state.term > state_.term || (state.term == state_.term && sibling < id_);
  };
  if (const std::optional<GatewayId> other = FindOtherDispatcher()) {
    std::erase_if(recent_deaths_, [&](const Death& death) {
      return now - death.time > context_.job.reissue_timeout + kStartupWait;
    });
    if (dispatcher_ && is_better(*other, *gateways_[*other].state)) {
      dispatcher_.reset();
      state_.is_dispatcher = false;
      PublishState();
    }
    return;
  }
  if (dispatcher_ || now < earliest_election_time_) return;
  const SiteDescription& site = context_.job.sites[id_.site];
  size_t known_count = site.IsSpareGateway(id_.index) ? 0 : 1;
  bool has_better_sibling = false;
  ForEachReachableSibling([&](GatewayId sibling, const OtherGateway& other) {
    known_count += other.state && !site.IsSpareGateway(sibling.index);
    has_better_sibling = has_better_sibling || (other.state && is_better(sibling, *other.state));
  });
  const bool knows_all = known_count == site.GetRegularGatewayCount();
  if (has_better_sibling || (!knows_all && state_.term == 0 && now < start_time_ + kStartupWait)) return;

  ShareChanges();
  state_.is_dispatcher = true;
  ++state_.term;
  LogMessage(fmt::format("gateway {} is the site's dispatcher in term {}", id_.index, state_.term));
  const auto send_to_master = std::bind_front(&GatewayNode::SendToMaster, this);
  site_state_.StartDeathCounter(context_.incarnation);
  dispatcher_.emplace(context_, state_.term, site_state_, inputs_, send_to_master, now);
  if (has_run_before_ && state_.term == 1) dispatcher_->AwaitWorkerClaims(now);
  if (knows_all && state_.term == 1) dispatcher_->SetFirstAfterRestart();
  dispatcher_->ResetSession(ingress_master_connection_ != 0, now);
  for (const Death& death : std::exchange(recent_deaths_, {}))
    dispatcher_->HandleWorkerDeath(death.id, death.notice, now);

  PublishState();
  ForEachReachableSibling([&](GatewayId sibling, const OtherGateway&) { SendMirrorSnapshot(sibling); });
}

// While the master cannot send the inputs again, only a sibling has them. Any sibling with a mirror wins
// the election against term 0.
void GatewayNode::ResignIfDiskHangs(TimePoint now) {
  bool has_successor = false;
  ForEachReachableSibling([&](GatewayId, const OtherGateway& other) {
    has_successor = has_successor || (other.state && other.state->term == state_.term);
  });
  if (!dispatcher_ || !has_successor || !inputs_.AbandonHungReads(now)) return;
  LogMessage(fmt::format("gateway {} resigns as the dispatcher, because its disk hangs", id_.index));
  ShareChanges();
  dispatcher_.reset();
  state_.is_dispatcher = false;
  state_.term = 0;
  PublishState();
}

// At the master's site, a new dispatcher returns the units whose inputs it lacks, and gets them again at
// once. Copying large ones to every gateway would cost more than all the rest of their path.
LeaseMirror GatewayNode::OmitLargeInputs(LeaseMirror mirror) const {
  if (id_.site != context_.job.master_site) return mirror;
  std::erase_if(mirror.inputs, [](const InputBlock& block) {
    return block.payload.size() / block.unit_count > kMaxMirroredInputSize;
  });
  return mirror;
}

void GatewayNode::SendMirrorSnapshot(GatewayId sibling) {
  environment_.Send(sibling, TrafficClass::kControl, site_state_.ensemble());
  for (LeaseMirror& mirror : site_state_.GetMirrorSnapshot())
    environment_.Send(sibling, TrafficClass::kControl, OmitLargeInputs(std::move(mirror)));
}

void GatewayNode::ApplyBacklogUpdate(uint16_t gateway_index, BacklogUpdate update) {
  if (update.generation != site_state_.ensemble().generation) update.saved_units = {};
  // A worker that has lost a connection sends its results again, so two gateways, or one twice, may hold
  // them.
  if (relay_.HasUnsentBatches() && !update.saved_units.empty())
    relay_.RecordFinishedUnits(update.saved_units, update.generation);
  site_state_.ApplyBacklogUpdate(gateway_index, update);
  environment_.RemoveCheckpoints(update.saved_units);
  if (dispatcher_) return dispatcher_->HandleBacklogUpdate(update);
  // The mirror lags while the dispatcher is unreachable, and its successor must not re-issue saved units.
  site_state_.RemoveLease(update.saved_units);
}

void GatewayNode::ShareChanges() {
  const auto share = [&](const Message& message) {
    ForEachReachableSibling([&](GatewayId sibling, const OtherGateway&) {
      environment_.Send(sibling, TrafficClass::kControl, message);
    });
  };
  if (std::optional<BacklogUpdate> update = relay_.TakeBacklogUpdate()) {
    ApplyBacklogUpdate(id_.index, *update);
    share(std::move(*update));
  }
  if (std::optional<LeaseMirror> mirror = site_state_.TakeMirrorUpdate(); mirror && dispatcher_)
    share(OmitLargeInputs(std::move(*mirror)));
}

void GatewayNode::PublishState() {
  // A draining site still runs the checks of its contexts, on which its last results may depend.
  state_.is_paused = dispatcher_ && site_state_.steering() && site_state_.steering()->is_paused &&
                     (dispatcher_->directive().is_paused || !dispatcher_->directive().is_draining);
  if (state_ == published_state_) return;
  const bool concerns_workers = state_.is_dispatcher != published_state_.is_dispatcher ||
                                state_.is_paused != published_state_.is_paused || state_.is_finished;
  published_state_ = state_;
  for (const auto& [gateway, other] : gateways_) {
    if ((gateway.site == id_.site || id_.site == context_.job.master_site) &&
        environment_.IsReachable(gateway)) {
      environment_.Send(gateway, TrafficClass::kControl, state_);
    }
  }
  if (!concerns_workers) return;
  for (const auto& [connection, identity] : workers_)
    environment_.Send(connection, TrafficClass::kControl, state_);
}

uint64_t GatewayNode::GetMasterConnection(GatewayId gateway) {
  if (gateway == id_) return state_.master_connection;
  const auto other = gateways_.find(gateway);
  return other != gateways_.end() && other->second.state ? other->second.state->master_connection : 0;
}

// An ingress gateway is kept through a cut or a master restart, so that nothing has to cross the link twice.
// It is replaced only when another one works and it does not.
void GatewayNode::SelectIngress(TimePoint now) {
  const auto is_usable = [&](GatewayId gateway) {
    return GetMasterConnection(gateway) != 0 && (gateway == id_ || environment_.IsReachable(gateway));
  };
  const SiteIndex master_site = context_.job.master_site;
  // Two gateways of the master's site must not pass results to each other in a cycle.
  if (id_.site == master_site && ingress_ && ingress_ != id_ && GetMasterConnection(*ingress_) == 0)
    SetIngress(std::nullopt, now);
  const size_t count = context_.job.sites[master_site].gateways.size();
  const size_t preferred_index = id_.site == master_site
                                     ? id_.index
                                     : id_.index % context_.job.sites[master_site].GetRegularGatewayCount();
  std::optional<GatewayId> candidate;
  for (size_t offset = 0; offset < count && !candidate; ++offset) {
    const GatewayId gateway{master_site, static_cast<uint16_t>((preferred_index + offset) % count)};
    if (is_usable(gateway)) candidate = gateway;
  }
  if (!candidate || (ingress_ && is_usable(*ingress_) && candidate != id_)) {
    ingress_alternative_since_.reset();
  } else if (ingress_ != candidate) {
    ingress_alternative_since_ = ingress_alternative_since_.value_or(now);
    const bool is_preferred = candidate == id_ || (!ingress_ && candidate->index == preferred_index);
    if (is_preferred || now >= *ingress_alternative_since_ + kIngressWait) SetIngress(candidate, now);
  }
  const uint64_t connection = ingress_ ? GetMasterConnection(*ingress_) : 0;
  if (connection == ingress_master_connection_) return;
  ingress_master_connection_ = connection;
  if (ingress_ == id_) relay_.SetReceiver(connection != 0 ? std::optional<Peer>(connection) : std::nullopt);
  if (dispatcher_) dispatcher_->ResetSession(connection != 0, now);
  admissions_.ResendRequests();
}

void GatewayNode::SetIngress(std::optional<GatewayId> ingress, TimePoint now) {
  ingress_ = ingress;
  ingress_master_connection_ = 0;
  ingress_alternative_since_.reset();
  relay_.SetReceiver(ingress && ingress != id_ ? std::optional<Peer>(*ingress) : std::nullopt);
  if (dispatcher_) dispatcher_->ResetSession(false, now);
}

void GatewayNode::Flush(TimePoint now) {
  PublishState();
  // Only the last results of a round are awaited.
  relay_.Flush(!site_state_.leases()[UnitState::kQueued].empty(), now);
  std::optional<Peer> upstream = ingress_;
  if (ingress_ == id_)
    upstream = state_.master_connection != 0 ? std::optional<Peer>(state_.master_connection) : std::nullopt;
  inputs_.SetRoute(dispatcher_.has_value(), dispatcher_ ? std::nullopt : FindOtherDispatcher(), upstream);
  inputs_.Flush(now);
  if (now >= share_time_ + kShareInterval) {
    share_time_ = now;
    ShareChanges();
  }
  if (dispatcher_) dispatcher_->DispatchUnits(now);
  if (site_state_.inputs().resident_size() > pruned_size_ + kPruneSize) {
    site_state_.Prune();
    pruned_size_ = UINT64_MAX;
  }
  pruned_size_ = std::min<uint64_t>(pruned_size_, site_state_.inputs().resident_size());
}

std::optional<SiteWork> GatewayNode::GetSiteWork() const {
  if (!dispatcher_ || !site_state_.steering()) return std::nullopt;
  const SiteDirective& directive = dispatcher_->directive();
  const uint64_t waiting_count = site_state_.steering()->is_paused ? 0 : site_state_.GetWaitingUnits().size();
  return SiteWork{has_master() ? std::max(directive.startable_count, waiting_count) : waiting_count,
                  has_master(), directive.is_draining};
}

void GatewayNode::HandlePause(Duration duration, TimePoint now) {
  // The siblings only seem silent. A stale mirror must not displace the dispatcher.
  earliest_election_time_ = now + kStartupWait;
  // One of them may have been the dispatcher meanwhile.
  if (dispatcher_ && context_.job.sites[id_.site].gateways.size() > 1 && duration > kMinFailoverPause)
    dispatcher_->RevalidateLeases(ingress_master_connection_ != 0, now);
}

void GatewayNode::Tick(TimePoint now) {
  RunElection(now);
  SelectIngress(now);
  relay_.Tick(now);
  for (const auto& [gateway, other] : gateways_) {
    // Results that only a lost gateway has are computed again.
    if (gateway.site == id_.site && other.unreachable_since && now >= earliest_election_time_ &&
        now - *other.unreachable_since > context_.job.reissue_timeout) {
      site_state_.ForgetBacklog(gateway.index);
    }
  }
  if (now >= prune_time_ + kPruneInterval) {
    prune_time_ = now;
    site_state_.Prune();
    inputs_.UpdateSpool(has_master(), now);
    ResignIfDiskHangs(now);
  }
}

}  // namespace metacomm
