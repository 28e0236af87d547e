#include "launcher/takeover/command_queue.h"

#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_query.h"
#include "upgrade/control_file.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

using Kind = SteeringCommand::Kind;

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
  upgrade::ConvertControlFile(holder_directory, [&](const SteeringCommand& command) {
    if (has_settings || command.retry) AddToQueue(GetLogDirectory(holder_directory), command);
  });
}

HolderAnswer QueryOwnReplicas(const Path& output_directory, HolderQuery query) {
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  const Config config = LoadStoredConfig(output_directory / kJobDirectory);
  const SiteConfig& site = config.sites[config.master_site];
  if (!run_file || site.launcher == LauncherKind::kManual) return {};
  query.job_id = config.settings.job_id;
  query.run_id = run_file->run.id;
  query.origin_locations = config.settings.earlier_origins;
  return QueryAllHolders(config, config.replica_hosts, query);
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

bool ApplyCommandTransfer(const Path& holder_directory, const CommandTransfer& transfer) {
  const LogDirectory log = GetLogDirectory(holder_directory);
  for (const SteeringCommand& command : transfer.commands) log.QueueCommand(command);
  if (transfer.is_withdrawal)
    log.RemoveCommands([&](const SteeringCommand& command) { return command.id == transfer.awaited_id; });
  return log.ReadCommittedSteering().command_ids.contains(transfer.awaited_id);
}

std::vector<SteeringCommand> ListReplicaCommands(const Path& output_directory) {
  std::vector<SteeringCommand> queue = GetLogDirectory(output_directory).ListCommands();
  std::erase_if(queue, [](const SteeringCommand& command) {
    return command.kind == Kind::kLaunch || command.kind == Kind::kCancel || command.kind == Kind::kRecover ||
           command.kind == Kind::kSetFiles || command.kind == Kind::kAdopt;
  });
  return queue;
}

bool SendCommandsOverSsh(const Path& output_directory) {
  return QueryOwnReplicas(output_directory, {.commands = ListReplicaCommands(output_directory)})
      .has_queued_commands;
}

void ReleaseRunOverSsh(const Path& output_directory) {
  const JobDescription job = ReadJobDescription(output_directory / kJobDirectory);
  if (job.replica_hosts.empty() && !job.HasReplicaSites()) return;
  QueryOwnReplicas(output_directory, {.releases_run = true});
}

}  // namespace metacomm
