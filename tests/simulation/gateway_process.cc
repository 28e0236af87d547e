#include <algorithm>

#include "world.h"

namespace metacomm::simulation {
namespace {

constexpr size_t kPacketSize = 8192;
// The model's link scheduler keeps the link's queue this short.
constexpr Duration kMaxQueueDelay = 25ms;

}  // namespace

GatewayProcess::GatewayProcess(World& world, ProcessContext context, SimulatedFileSystem& disk)
    : Process(world.events, std::move(context)),
      world_(world),
      storage_(std::in_place, disk, "gateway", world.job.job_id),
      node_(this->context, *this, storage_->ReadState(), now()) {
  storage_->RecoverBatches(node_.relay());
  Repeat(2 * GatewayNode::kTickInterval, [this] {
    UpdateSessions();
    node_.Tick(now());
  });
}

void GatewayProcess::Kill(bool closes_connections) {
  Process::Kill(closes_connections);
  storage_.reset();
}

void GatewayProcess::AcceptConnection(SiteConnection& connection) {
  const ProcessContext& rank = connection.rank->context;
  if (rank.rank == kMasterRank && master_connection_ != nullptr) CloseConnection(*master_connection_);
  if (rank.rank == kMasterRank) master_connection_ = &connection;
  connections_[connection.id] = &connection;
  const ClientRole role = rank.rank == kMasterRank ? ClientRole::kMaster : ClientRole::kWorker;
  node_.HandleClientConnected(connection.id, {role, rank.site, rank.rank, rank.incarnation, rank.host},
                              now());
}

void GatewayProcess::CloseConnection(SiteConnection& connection) {
  connection.is_gateway_open = false;
  if (connections_.erase(connection.id) != 0) node_.HandleClientDisconnected(connection.id, now());
}

void GatewayProcess::HandleDeath(const RankProcess& rank, const std::optional<ExitNotice>& notice) {
  const auto entry = std::ranges::find_if(
      connections_, [&](const auto& candidate) { return candidate.second->rank == &rank; });
  if (entry != connections_.end()) CloseConnection(*entry->second);
  node_.HandleRankDeath({rank.context.rank, rank.context.incarnation}, notice, now());
}

void GatewayProcess::UpdateSessions() {
  for (const auto& [id, process] : world_.gateways) {
    if (process == this) continue;
    const Link& link = world_.GetLink(context.site, id.site);
    const bool is_heard =
        process->IsRunning() && !link.is_cut && !world_.GetLink(id.site, context.site).is_cut;
    auto entry = sessions_.find(id);
    if (is_heard && (entry == sessions_.end() || entry->second.process != process)) {
      entry = sessions_
                  .insert_or_assign(id, Session{process, {context.incarnation, process->context.incarnation}})
                  .first;
      node_.HandleGatewaySession(id, now());
    }
    if (entry == sessions_.end()) continue;
    Session& session = entry->second;
    if (is_heard) session.contact_time = now();
    const bool is_reachable = !session.process->IsLost(1h) &&
                              now() - session.contact_time < world_.GetSilenceTimeout() + 2 * link.delay;
    if (std::exchange(session.is_reachable, is_reachable) == is_reachable) continue;
    session.channels.HandlePathChange(now());
    node_.HandleReachabilityChange(id, now());
  }
}

void GatewayProcess::Send(const Peer& peer, TrafficClass traffic_class, const Message& message) {
  if (const auto* connection_id = std::get_if<uint64_t>(&peer)) {
    const auto entry = connections_.find(*connection_id);
    if (entry != connections_.end()) world_.SendOnConnection(*entry->second, false, message);
  } else if (const auto entry = sessions_.find(std::get<GatewayId>(peer)); entry != sessions_.end()) {
    ByteWriter header;
    header.WriteVarint(entry->second.sent_counts[static_cast<size_t>(traffic_class)]++);
    EncodedMessage encoded = EncodeMessage(message);
    header.WriteRaw(encoded.header);
    entry->second.channels.Send(Service::kEnsemble, traffic_class, header.bytes(), encoded.tail);
  }
}

bool GatewayProcess::CanSendBulk(const Peer& peer) {
  const auto* gateway = std::get_if<GatewayId>(&peer);
  return gateway == nullptr ||
         sessions_.at(*gateway).channels.GetChannel(TrafficClass::kBulk).GetQueuedSize() < (256 << 10);
}

bool GatewayProcess::IsReachable(GatewayId gateway) {
  const auto entry = sessions_.find(gateway);
  return entry != sessions_.end() && entry->second.is_reachable;
}

void GatewayProcess::Transmit(Session& session) {
  Link& link = world_.GetLink(context.site, session.process->context.site);
  const auto transmit = [&](TrafficClass traffic_class, Bytes payload) {
    payload.insert(payload.begin(), static_cast<uint8_t>(traffic_class));
    const SharedBytes packet = std::move(payload);
    link.idle_time = std::max(link.idle_time, now()) +
                     FromSeconds(static_cast<double>(packet.size() + 40) / link.bytes_per_second);
    const uint64_t draw = link.loss_period == 0 ? 2 : world_.events.Draw(link.loss_period);
    for (int copy = 0; copy < (link.is_cut || draw == 0 ? 0 : draw == 1 ? 2 : 1); ++copy) {
      session.process->PostAt(
          link.idle_time + link.delay + copy * 30ms,
          [this, receiver = session.process, packet] { receiver->HandlePacket(*this, packet); });
    }
  };
  for (const TrafficClass traffic_class : {TrafficClass::kControl, TrafficClass::kBulk}) {
    if (Bytes packet = session.channels.PullAcknowledgement(traffic_class, now()); !packet.empty())
      transmit(traffic_class, std::move(packet));
    while (session.channels.HasData(traffic_class, now()) &&
           (traffic_class == TrafficClass::kControl || link.idle_time < now() + kMaxQueueDelay)) {
      transmit(traffic_class, session.channels.PullData(traffic_class, kPacketSize, now()));
    }
  }
}

void GatewayProcess::HandlePacket(GatewayProcess& sender, const SharedBytes& packet) {
  const auto find_session = [&] {
    const auto entry = sessions_.find(sender.GetId());
    return entry != sessions_.end() && entry->second.process == &sender ? &entry->second : nullptr;
  };
  if (find_session() == nullptr) UpdateSessions();
  Session* session = find_session();
  if (session == nullptr) return;
  const TrafficClass traffic_class = session->channels.HandlePacket(packet, now());
  while (const std::optional<PeerChannels::Message> message = session->channels.Receive(traffic_class)) {
    ByteReader reader(message->body);
    const uint64_t expected = session->received_counts[static_cast<size_t>(traffic_class)]++;
    REQUIRE(reader.ReadVarint() == expected, "a channel did not deliver message {} next", expected);
    node_.HandleGatewayMessage(sender.GetId(), DecodeMessage(message->body.Slice(reader.remaining())), now());
  }
}

void GatewayProcess::Flush() {
  node_.Flush(now());
  for (auto& [id, session] : sessions_) {
    if (session.is_reachable) Transmit(session);
  }
}

void GatewayProcess::RunOnDisk(std::function<void()> operation) {
  disk_time_ = std::max(disk_time_, now()) + world_.events.DrawDuration(200us);
  PostAt(disk_time_, std::move(operation));
}

void GatewayProcess::WriteState(const PersistentGatewayState& state) {
  RunOnDisk([this, state] { storage_->WriteState(state); });
}

void GatewayProcess::WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) {
  RunOnDisk([this, batches = std::move(batches)] {
    RangeSet batch_ids;
    for (const auto& [batch_id, encoded] : batches) batch_ids.Insert(batch_id);
    if (storage_->WriteBatches(batches)) {
      node_.relay().HandleSpoolWritten(batch_ids);
    } else {
      node_.relay().HandleSpoolWriteFailed(batch_ids, now());
    }
  });
}

void GatewayProcess::ReadSpool(uint64_t batch_id) {
  RunOnDisk([this, batch_id] { node_.relay().HandleSpoolRead(batch_id, storage_->ReadBatch(batch_id)); });
}

void GatewayProcess::ReleaseSpool(const RangeSet& batch_ids) {
  RunOnDisk([this, batch_ids] { storage_->ReleaseBatches(batch_ids); });
}

}  // namespace metacomm::simulation
