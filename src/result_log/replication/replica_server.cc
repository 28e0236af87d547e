#include "result_log/replication/replica_server.h"

#include <sys/epoll.h>

#include <utility>

#include "base/allocator_tuning.h"
#include "base/termination_signal.h"
#include "result_log/replication/holder_process.h"

namespace metacomm {
namespace {

// Connections of masters whose hosts went silent never close, so the oldest ones are dropped.
constexpr size_t kMaxConnectionCount = 8;

constexpr Duration kDialInterval = 100ms;

}  // namespace

ReplicaServer::ReplicaServer(EventLoop& loop, const ProcessContext& context)
    : loop_(loop),
      context_(context),
      executor_(loop),
      replica_(
          GetPosixFileSystem(), executor_, MakeLogOptions(context, context.rank + 1),
          [this](uint64_t connection_id, ByteView header, const SharedBytes& payload) {
            const auto entry = connections_.find(connection_id);
            if (entry != connections_.end()) entry->second->Send(FrameType::kReplication, header, payload);
          },
          [](const Error& error) { throw error; }) {
  RunTimer();
  const HolderIndex index = replica_.store().options().holder_index;
  if (index == kOriginHolder) {
    DialMaster();
    return;
  }
  listener_.emplace(loop, GetHolderAddress(context.job, index),
                    MakeCredentials(context, ClientRole::kReplica),
                    [this](std::unique_ptr<Connection> connection) {
                      if (connection->GetPeer().role == ClientRole::kMaster)
                        AddConnection(std::move(connection));
                    });
}

ReplicaServer::~ReplicaServer() { executor_.Stop(); }

void ReplicaServer::RunTimer() {
  timer_.Start(1s, [this] { RunTimer(); });
  replica_.HandleTimer();
}

void ReplicaServer::DialMaster() {
  dial_timer_.Start(kDialInterval, [this] { DialMaster(); });
  const std::optional<HolderIndex> index = ProcessRecord::Attach().GetMasterIndex();
  if (std::exchange(dialed_index_, index) != index) connections_.clear();
  if (index.value_or(kOriginHolder) == kOriginHolder || !connections_.empty()) return;
  AddConnection(Dial(loop_, GetHolderAddress(context_.job, *index),
                     MakeCredentials(context_, ClientRole::kReplica).ExpectPeer({ClientRole::kMaster}), {}));
}

void ReplicaServer::AddConnection(std::unique_ptr<Connection> connection) {
  const uint64_t id = next_connection_id_++;
  connection->SetHandlers({.on_frame =
                               [this, id](FrameType type, const SharedBytes& frame) {
                                 if (type == FrameType::kReplication) HandleFrame(id, frame);
                                 if (type != FrameType::kEnsembleEnd) return;
                                 if (Deserialize<bool>(frame)) ProcessRecord::Attach().SetAborted();
                                 ProcessRecord::Attach().SetFinished();
                               },
                           .on_closed = [this, id](const Error&) { connections_.erase(id); }});
  connections_[id] = std::move(connection);
  if (connections_.size() > kMaxConnectionCount) connections_.erase(connections_.begin());
}

void ReplicaServer::HandleFrame(uint64_t connection_id, const SharedBytes& frame) {
  if (!std::exchange(*is_flush_deferred_, true)) {
    loop_.Defer([this, weak_flag = std::weak_ptr(is_flush_deferred_)] {
      if (weak_flag.expired()) return;
      *is_flush_deferred_ = false;
      replica_.Flush();
    });
  }
  replica_.HandleFrame(connection_id, frame);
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
