#include "launcher/agent/host_store.h"

#include <fmt/format.h>

#include <filesystem>

#include "wire/directory_layout.h"

namespace metacomm {
namespace {

bool SeesGatewayDirectory(const ProcessContext& context) {
  const SiteDescription& site = context.job.sites.at(context.site);
  std::error_code error;
  for (size_t index = 0; index < site.gateways.size(); ++index) {
    if (std::filesystem::exists(
            fmt::format("{}/{}/{}-{}", context.data_directory, kGatewaysDirectory, site.name, index), error))
      return true;
  }
  return false;
}

// Returns the index of a gateway on the agent's host.
std::optional<size_t> FindOwnGateway(const ProcessContext& context) {
  const SiteDescription& site = context.job.sites.at(context.site);
  for (size_t index = 0; index < std::min(site.gateway_hosts.size(), site.GetRegularGatewayCount());
       ++index) {
    if (site.gateway_hosts[index] == context.host) return index;
  }
  return std::nullopt;
}

}  // namespace

HostStore::HostStore(EventLoop& loop, ProcessContext context, std::function<SiteClient&()> get_gateways)
    : loop_(loop),
      context_(std::move(context)),
      directory_(fmt::format("{}/{}/{}-{}", context_.data_directory, kNeighborsDirectory,
                             context_.job.sites.at(context_.site).name, context_.host)),
      get_gateways_(std::move(get_gateways)),
      relay_(loop, FindOwnGateway(context_).value_or(context_.rank),
             {.send_request = std::bind_front(&HostStore::Send, this),
              .send_membership = std::bind_front(&HostStore::Send, this),
              .dial =
                  [this](const NeighborAddress& parent, Connection::Handlers handlers) {
                    return Dial(loop_, parent.address,
                                MakeCredentials(context_, ClientRole::kChunkClient)
                                    .ExpectPeer({ClientRole::kAgent, parent.agent_id, context_.site}),
                                std::move(handlers));
                  },
              // A gateway's host stays out of the trees, since it already sends to a root.
              .get_address =
                  [this](uint16_t gateway_index) {
                    return FindOwnGateway(context_) ? std::nullopt : GetAddress(gateway_index);
                  }},
             {.path = MakeTemporaryPath(context_.data_directory + "/workers/chunks"),
              .run_task = std::bind_front(&HostStore::RunTask, this),
              .get_available_size = [this] {
                std::error_code error;
                return uint64_t{std::filesystem::space(context_.data_directory, error).available};
              }}) {
  std::error_code error;
  has_stored_checkpoints_ = !context_.data_directory.empty() && std::filesystem::exists(directory_, error);
}

void HostStore::Send(uint16_t gateway_index, const Message& message) {
  get_gateways_().Send(gateway_index, FrameType::kEnsemble, EncodeMessage(message).header);
}

void HostStore::RunTask(std::function<std::function<void()>(FileSystem&)> task) {
  if (!disk_thread_) disk_thread_.emplace();
  disk_thread_->Submit([this, task = std::move(task)] {
    if (std::function<void()> complete = task(GetPosixFileSystem())) loop_.Post(std::move(complete));
  });
}

std::optional<NeighborAddress> HostStore::GetAddress(uint16_t gateway_index) {
  if (listener_) return address_;
  try {
    address_ = {context_.rank, {get_gateways_().GetLocalHost(gateway_index)}};
    listener_.emplace(loop_, address_.address, MakeCredentials(context_, ClientRole::kAgent),
                      std::bind_front(&HostStore::AddPeer, this));
    address_.address.port = listener_->GetPort();
    return address_;
  } catch (const Error& error) {
    LogMessage(error.what());
    return std::nullopt;
  }
}

void HostStore::AddPeer(std::unique_ptr<Connection> connection) {
  const ClientIdentity& peer = connection->GetPeer();
  if (peer.site != context_.site) return;
  if (peer.role == ClientRole::kChunkClient) {
    relay_.AddClient(std::move(connection), true);
  } else if (peer.role == ClientRole::kCheckpointClient && checkpoints_) {
    checkpoints_->AddConnection(std::move(connection));
  }
}

void HostStore::HandleConnected(uint16_t gateway_index) {
  relay_.HandleConnected(gateway_index);
  removal_counts_[gateway_index] = 0;
  if (has_stored_checkpoints_) OpenCheckpoints(gateway_index);
  ScheduleInventory();
}

void HostStore::HandleDisconnected(uint16_t gateway_index) {
  relay_.HandleDisconnected(gateway_index);
  removal_counts_.erase(gateway_index);
}

void HostStore::HandleFrame(uint16_t gateway_index, const SharedBytes& frame) {
  const Message message = DecodeMessage(frame);
  std::visit(Overloaded{[&](const SharedChunk& chunk) { relay_.HandleGatewayChunk(chunk); },
                        [&](const TreeParent& parent) { relay_.HandleParent(gateway_index, parent); },
                        [&](const NeighborRequest&) { OpenCheckpoints(gateway_index); },
                        [&](const NeighborRemoval& removal) {
                          if (checkpoints_) checkpoints_->RemoveUnits(removal.units);
                          ++removal_counts_[gateway_index];
                          ScheduleInventory();
                        },
                        [&](const auto&) { ThrowUnexpectedMessage(message, "a gateway"); }},
             message);
}

void HostStore::OpenCheckpoints(uint16_t gateway_index) {
  if (context_.data_directory.empty() || std::exchange(has_tried_checkpoints_, true)) return;
  ProcessContext context = context_;
  context.data_directory = directory_;
  // An agent that was started by hand may not know the run.
  context.run = get_gateways_().FindConnection(gateway_index)->GetPeer().run;
  RunTask([this, context](FileSystem& file_system) -> std::function<void()> {
    std::shared_ptr<File> lock;
    std::shared_ptr<CheckpointServer> server;
    try {
      if (SeesGatewayDirectory(context_)) return {};
      file_system.CreateDirectories(directory_);
      lock = file_system.OpenFile(directory_ + "/lock", OpenMode::kWritePrivate);
      // Otherwise another agent of this host has the directory.
      if (lock->TryLock()) {
        server = std::make_shared<CheckpointServer>(context, file_system,
                                                    [this] { loop_.Post([this] { ScheduleInventory(); }); });
      }
    } catch (const Error& error) {
      LogMessage(error.what());
    }
    return [this, lock, server] {
      checkpoint_lock_ = lock;
      checkpoints_ = server;
      ScheduleInventory();
    };
  });
}

void HostStore::ScheduleInventory() {
  if (!checkpoints_ || inventory_timer_.is_pending()) return;
  inventory_timer_.Start(0s, [this] {
    const std::vector<CheckpointHeader> headers = checkpoints_->ListHeaders();
    for (const auto& [gateway_index, removal_count] : removal_counts_) {
      if (const std::optional<NeighborAddress> address = GetAddress(gateway_index))
        Send(gateway_index, NeighborInventory{*address, directory_, context_.host, headers, removal_count});
    }
  });
}

}  // namespace metacomm
