#include "result_log/replication/replica_server.h"

#include <sys/epoll.h>

#include <utility>

#include "base/system/allocator_tuning.h"
#include "base/system/termination_signal.h"
#include "result_log/replication/holder_process.h"

namespace metacomm {
namespace {

// Connections of masters whose hosts went silent never close, so the oldest ones are dropped.
constexpr size_t kMaxConnectionCount = 8;

constexpr Duration kDialInterval = 100ms;
constexpr Duration kPollInterval = 100ms;

}  // namespace

ReplicaServer::ReplicaServer(EventLoop& loop, const ProcessContext& context)
    : loop_(loop),
      context_(context),
      dialer_(loop, context.job, MakeCredentials(context, ClientRole::kReplica)) {
  RunTimer();
  PollCommands();
  const HolderIndex index = MakeLogOptions(context, context.rank + 1).holder_index;
  if (index == kOriginHolder) {
    DialMaster();
    return;
  }
  listener_.emplace(loop, context.job.GetHolderAddress(index), MakeCredentials(context, ClientRole::kReplica),
                    [this](std::unique_ptr<Connection> connection) {
                      if (connection->GetPeer().role == ClientRole::kMaster)
                        AddConnection(std::move(connection));
                    });
}

ReplicaServer::~ReplicaServer() { executor_->Stop(); }

void ReplicaServer::Close() {
  if (replica_) RunGuarded([this] { replica_->Close(); });
}

void ReplicaServer::OpenReplica() {
  replica_.emplace(GetPosixFileSystem(), executor_.emplace(loop_),
                   MakeLogOptions(context_, context_.rank + 1), std::bind_front(&ReplicaServer::Send, this),
                   [](const Error& error) { throw error; });
  is_wait_reported_ = false;
  // The masters ask for a promise again on their next connections.
  connections_.clear();
}

void ReplicaServer::RunGuarded(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDiskFull) throw;
    if (!std::exchange(is_wait_reported_, true))
      LogMessage(std::string(error.what()) + "; waiting for space");
    executor_->Stop();
    if (replica_) connections_.clear();
    replica_.reset();
    LogDirectory(GetPosixFileSystem(), context_.data_directory).RemoveReserve();
  }
}

// Repeating it keeps the connections open.
void ReplicaServer::ReportFullDisk() {
  std::erase_if(waiting_epochs_, [this](const auto& entry) { return !connections_.contains(entry.first); });
  for (const auto& [connection_id, epoch] : waiting_epochs_)
    Send(connection_id, Serialize(ReplicationMessage{ReplicationMessage::Kind::kDiskState, epoch, 0, 1}), {});
}

void ReplicaServer::Send(uint64_t connection_id, ByteView header, const SharedBytes& payload) {
  const auto entry = connections_.find(connection_id);
  if (entry != connections_.end()) entry->second->Send(FrameType::kReplication, header, payload);
}

void ReplicaServer::RunTimer() {
  timer_.Start(1s, [this] { RunTimer(); });
  RunGuarded([this] { replica_ ? replica_->HandleTimer() : OpenReplica(); });
  ReportFullDisk();
}

void ReplicaServer::PollCommands() {
  poll_timer_.Start(kPollInterval, [this] { PollCommands(); });
  if (!replica_) return;
  replica_->PollCommands();
  ProcessRecord::Attach().SetSyncDuration(executor_->GetSyncDuration());
}

void ReplicaServer::DialMaster() {
  dial_timer_.Start(kDialInterval, [this] { DialMaster(); });
  const std::optional<HolderIndex> index = ProcessRecord::Attach().GetMasterIndex();
  if (std::exchange(dialed_index_, index) != index) connections_.clear();
  if (index.value_or(kOriginHolder) == kOriginHolder || !connections_.empty()) return;
  AddConnection(dialer_.DialHolder({*index, HolderService::kMaster}, {}));
}

void ReplicaServer::AddConnection(std::unique_ptr<Connection> connection) {
  const uint64_t id = next_connection_id_++;
  connection->SetHandlers({.on_frame =
                               [this, id](FrameType type, const SharedBytes& frame) {
                                 if (type == FrameType::kReplication) HandleFrame(id, frame);
                               },
                           .on_closed = [this, id](const Error&) { connections_.erase(id); }});
  connections_[id] = std::move(connection);
  if (connections_.size() > kMaxConnectionCount) connections_.erase(connections_.begin());
}

void ReplicaServer::HandleFrame(uint64_t connection_id, const SharedBytes& frame) {
  if (!replica_) {
    waiting_epochs_[connection_id] = ReplicationMessage::Parse(frame).epoch;
    return ReportFullDisk();
  }
  if (!std::exchange(*is_flush_deferred_, true)) {
    loop_.Defer([this, weak_flag = std::weak_ptr(is_flush_deferred_)] {
      if (weak_flag.expired()) return;
      *is_flush_deferred_ = false;
      if (replica_) replica_->Flush();
    });
  }
  RunGuarded([&] { replica_->HandleFrame(connection_id, frame); });
}

void RunReplica(const ProcessContext& context) {
  RetainFreedBuffers();
  const FileDescriptor signal_descriptor = OpenTerminationSignal();
  EventLoop loop;
  loop.Watch(signal_descriptor.get(), EPOLLIN, [&](uint32_t) { loop.Stop(); });
  ReplicaServer server(loop, context);
  loop.Run();
  server.Close();
}

}  // namespace metacomm
