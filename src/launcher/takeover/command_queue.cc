#include "launcher/takeover/command_queue.h"

#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_network.h"
#include "launcher/takeover/holder_query.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

using Kind = SteeringCommand::Kind;

constexpr Duration kAnswerTimeout = 2s;
// They follow the time in microseconds, so that two hosts do not choose one id.
constexpr int kRandomIdBitCount = 10;

uint64_t AddToQueue(const LogDirectory& directory, SteeringCommand command) {
  uint64_t time = GetUnixMicroseconds();
  for (const SteeringCommand& queued : directory.ListCommands())
    time = std::max(time, (queued.id >> kRandomIdBitCount) + 1);
  command.id = time << kRandomIdBitCount | GenerateRandomNumber() % (1U << kRandomIdBitCount);
  if (command.retry && command.retry->id == 0) command.retry->id = command.id;
  directory.QueueCommand(command);
  return command.id;
}

void ImportControlFile(const Path& holder_directory, bool has_settings) {
  if (!HasControlFile(holder_directory)) return;
  for (const SteeringCommand& command : ReadControlFile(holder_directory)) {
    if (has_settings || command.retry) AddToQueue(GetLogDirectory(holder_directory), command);
  }
  if (std::filesystem::remove(holder_directory / kControlFile))
    GetPosixFileSystem().SyncDirectory(holder_directory);
}

// Returns whether an agent has confirmed that its holder has stored `commands`.
bool SendToAgents(const ProcessContext& context, const SharedBytes& commands) {
  EventLoop loop;
  bool is_stored = false;
  std::set<HolderIndex> contacted_holders, finished_holders;
  const auto handle_frame = [&](HolderNetwork::Peer& peer, FrameType type, const SharedBytes&) {
    if (contacted_holders.insert(peer.index).second)
      peer.connection->Send(FrameType::kCommands, {}, commands);
    if (type != FrameType::kCommandsStored) return;
    is_stored = true;
    finished_holders.insert(peer.index);
  };
  HolderNetwork network(
      loop, context, kOriginHolder,
      {.on_frame = handle_frame,
       .on_traffic = [](const auto&) {},
       .on_closed = [&](const auto& peer, ErrorCode) { finished_holders.insert(peer.index); }});
  network.HandleTimer();
  const TimePoint deadline = GetMonotonicTime() + kAnswerTimeout;
  for (std::unique_lock lock(loop.mutex());
       finished_holders.size() < context.job.CountActiveReplicas() && GetMonotonicTime() < deadline;) {
    loop.RunOnce(lock, 10ms);
  }
  return is_stored;
}

}  // namespace

uint64_t QueueCommand(const Path& holder_directory, SteeringCommand command) {
  ImportControlFile(holder_directory, true);
  return AddToQueue(GetLogDirectory(holder_directory), std::move(command));
}

void ImportReplicaControlFile(const Path& holder_directory) { ImportControlFile(holder_directory, false); }

void RemoveCancellations(const Path& holder_directory) {
  GetLogDirectory(holder_directory).RemoveCommands([](const SteeringCommand& command) {
    return command.kind == Kind::kCancel;
  });
}

bool SendCommandsToReplicas(const Path& output_directory) {
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  if (!run_file) return false;
  std::vector<SteeringCommand> queue = GetLogDirectory(output_directory).ListCommands();
  // The others concern only a launch in this directory.
  std::erase_if(queue, [](const SteeringCommand& command) {
    return command.kind == Kind::kLaunch || command.kind == Kind::kCancel || command.kind == Kind::kRecover ||
           command.kind == Kind::kSetFiles;
  });
  const Path job_directory = output_directory / kJobDirectory;
  if (SendToAgents({.job = ReadJobDescription(job_directory),
                    .secret = ReadFile(job_directory / kSecretFile),
                    .host = GetHostName(),
                    .run = run_file->run},
                   Serialize(queue))) {
    return true;
  }
  const Config config = LoadStoredConfig(job_directory);
  const SiteConfig& site = config.sites[config.master_site];
  if (site.launcher == LauncherKind::kManual) return false;
  return QueryHolderHosts(site, config.replica_hosts,
                          {.job_id = config.settings.job_id, .run_id = run_file->run.id, .commands = queue})
      .has_queued_commands;
}

}  // namespace metacomm
