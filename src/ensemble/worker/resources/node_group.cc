#include "ensemble/worker/resources/node_group.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include "base/system/message_socket.h"
#include "base/system/old_kernel.h"
#include "ensemble/observer/observer.h"
#include "transport/socket.h"

namespace metacomm {
namespace {

// An invited worker may wait for its host's resources, or have died.
constexpr Duration kJoinTimeout = 10s;

std::string FindSiteAddress(const SiteDescription& site) {
  // Connecting a datagram socket selects a route, and sends nothing.
  const ResolvedAddress gateway = ResolveFirstAddress(site.gateways.at(0).site_address);
  const FileDescriptor probe(socket(gateway.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), reinterpret_cast<const sockaddr*>(&gateway.storage), gateway.size) != 0)
    ThrowSystemError("no route to the first gateway of site " + site.name);
  return GetLocalAddress(probe.get()).host;
}

}  // namespace

NodeGroup::NodeGroup(const ProcessContext& context, const ResourceNeeds& needs, Duration silence_timeout)
    : silence_timeout_(silence_timeout),
      listener_(ListenOn({FindSiteAddress(context.job.sites.at(context.site)), 0})) {
  std::array<uint8_t, kNodeTokenSize / 2> token{};
  FillRandomBytes(token);
  execution_id_ = ComputeChecksum(token) | 1;
  FillRandomBytes(token);
  const SocketAddress address = GetLocalAddress(listener_.get());
  invitation_ = {needs, address.host, address.port, fmt::format("{:02x}", fmt::join(token, ""))};
}

bool NodeGroup::AcceptNodes(NodeAssignment assignment) {
  assignment.execution.execution_id = execution_id_;
  for (const TimePoint deadline = GetMonotonicTime() + kJoinTimeout;
       nodes_.size() + 1 < invitation_.needs.node_count;) {
    if (GetMonotonicTime() > deadline) return false;
    if (!WaitForDescriptor(listener_.get(), POLLIN, kNodeHeartbeatInterval) && !ExchangeHeartbeats())
      return false;
    FileDescriptor socket = AcceptSocket(listener_.get());
    if (!socket || !AuthenticateNode(socket.get(), invitation_.token, kJoinTimeout / 4)) continue;
    SetReceiveTimeout(socket.get(), kJoinTimeout);
    SendMessage(socket.get(), Serialize(assignment));
    if (std::optional<Bytes> message = ReceiveMessage(socket.get())) {
      nodes_.push_back({Deserialize<NodeAddress>(std::move(*message)), std::move(socket)});
      assignment.host_names.insert(nodes_.back().address.host);
    }
  }
  listener_ = {};
  std::ranges::sort(nodes_, {}, [](const Node& node) { return node.address.host; });
  return true;
}

std::vector<NodeAddress> NodeGroup::ListNodes() const {
  std::vector<NodeAddress> addresses;
  addresses.reserve(nodes_.size());
  for (const Node& node : nodes_) addresses.push_back(node.address);
  return addresses;
}

std::optional<Bytes> NodeGroup::ExchangeQuery(size_t node_index, ByteView query) const {
  const Node& node = nodes_.at(node_index);
  if (!node.query_socket) {
    FileDescriptor& socket = node.query_socket.emplace();
    try {
      socket = ConnectToNode({node.address.address.host, node.address.query_port}, invitation_.token,
                             silence_timeout_);
    } catch (const Error& error) {
      LogMessage(error.what());
    }
  }
  if (!node.query_socket || !*node.query_socket) return std::nullopt;
  SetReceiveTimeout(node.query_socket->get(), silence_timeout_);
  SendMessage(node.query_socket->get(), query);
  std::optional<Bytes> reply = ReceiveMessage(node.query_socket->get());
  if (!reply) node.query_socket.emplace();
  return reply;
}

void NodeGroup::LoseNode(Node& node) {
  node.socket = {};
  if (lost_host_.empty()) lost_host_ = node.address.host;
}

void NodeGroup::ReadSignals(Node& node) {
  for (NodeSignal signal{}; node.socket && !node.has_ended;) {
    const ssize_t size = recv(node.socket.get(), &signal, 1, MSG_DONTWAIT);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
    node.missed_count = 0;
    has_exceeded_memory_ = has_exceeded_memory_ || (size > 0 && signal == NodeSignal::kOutOfMemory);
    if (size <= 0 || signal == NodeSignal::kOutOfMemory) return LoseNode(node);
    if (signal == NodeSignal::kHeartbeat) continue;
    std::optional<Bytes> message = ReceiveMessage(node.socket.get());
    if (!message) return LoseNode(node);
    if (signal == NodeSignal::kFence) {
      node.fence = Deserialize<FenceStatus>(std::move(*message));
      continue;
    }
    auto [report, epoch, outside_signal, is_terminated] = Deserialize<NodeReport>(std::move(*message));
    if (outside_signal != 0) outside_signal_ = outside_signal;
    is_terminated_ |= is_terminated;
    reports_.push_back(std::move(report));
    node.fence = {.epoch = epoch};
    node.has_ended = true;
  }
}

bool NodeGroup::ExchangeHeartbeats() {
  for (Node& node : nodes_) {
    if (!node.socket) continue;
    SendNodeSignal(node.socket.get(), NodeSignal::kHeartbeat);
    ReadSignals(node);
    if (++node.missed_count > silence_timeout_ / kNodeHeartbeatInterval) LoseNode(node);
  }
  return lost_host_.empty();
}

std::vector<AttemptReport> NodeGroup::EndNodes() {
  for (const Node& node : nodes_) SendNodeSignal(node.socket.get(), NodeSignal::kEnded);
  const TimePoint deadline = GetMonotonicTime() + silence_timeout_;
  for (Node& node : nodes_) {
    while (
        node.socket && !node.has_ended &&
        WaitForDescriptor(node.socket.get(), POLLIN, std::max<Duration>(deadline - GetMonotonicTime(), 1ms)))
      ReadSignals(node);
    if (!node.has_ended) LoseNode(node);
  }
  return std::move(reports_);
}

FenceStatus NodeGroup::UpdateFences(uint32_t granted_epoch) {
  const bool is_new_grant = granted_epoch > granted_epoch_;
  granted_epoch_ = std::max(granted_epoch_, granted_epoch);
  FenceStatus status = Observer::GetInstance().UpdateFence(granted_epoch_);
  for (const Node& node : nodes_) {
    if (!node.socket) continue;
    if (is_new_grant) SendNodeSignal(node.socket.get(), NodeSignal::kFence, Serialize(granted_epoch_));
    if (node.fence.is_waiting && node.fence.blocker_epoch >= status.blocker_epoch) status = node.fence;
  }
  return status;
}

std::optional<uint32_t> NodeGroup::EndFences(FenceEnding ending) {
  uint32_t epoch = std::max(granted_epoch_, Observer::GetInstance().UpdateFence(granted_epoch_).epoch);
  for (const Node& node : nodes_) epoch = std::max(epoch, node.fence.epoch);
  std::erase_if(nodes_, [](const Node& node) { return !node.socket || node.fence.epoch == 0; });
  for (const Node& node : nodes_) SendMessage(node.socket.get(), Serialize(NodeFenceEnding{ending, epoch}));
  const uint32_t result_epoch = ending == FenceEnding::kSuccessWithSideEffects && !nodes_.empty() ? epoch : 0;
  bool has_all_answers = true;
  for (const Node& node : nodes_) {
    std::optional<Bytes> answer = ReceiveMessage(node.socket.get());
    has_all_answers &= answer && Deserialize<std::optional<uint32_t>>(std::move(*answer)) == result_epoch;
  }
  // A failure counts whatever has become of the tokens.
  return has_all_answers || ending == FenceEnding::kFailure ? std::optional(result_epoch) : std::nullopt;
}

}  // namespace metacomm
