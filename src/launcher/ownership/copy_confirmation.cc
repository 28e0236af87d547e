#include "launcher/ownership/copy_confirmation.h"

#include <algorithm>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_query.h"
#include "result_log/reader/log_view.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kConfirmationTimeout = 15s;

// The origin is last, since ssh to it need not be set up, and a rejection ends the query.
HolderAnswer AskOtherHolders(const Path& holder_directory, HolderIndex index, const HolderQuery& query) {
  const Config config = LoadStoredConfig(holder_directory / kJobDirectory);
  const SiteConfig& site = config.sites[config.master_site];
  if (site.launcher == LauncherKind::kManual || site.launcher == LauncherKind::kLocal)
    return QueryReplicaSites(config, query, kConfirmationTimeout);
  std::vector<std::string> hosts = config.replica_hosts;
  if (index != kOriginHolder) {
    if (index <= hosts.size()) hosts.erase(hosts.begin() + index - 1);
    hosts.push_back(ReadJobDescription(holder_directory / kJobDirectory).master_host);
  }
  return QueryAllHolders(config, hosts, query, kConfirmationTimeout, 1);
}

// Returns nullopt if the directory has no other holders. Those of a copy are its original's.
std::optional<HolderQuery> MakeOutlineQuery(const Path& holder_directory, HolderIndex index) {
  const std::optional<RunFile> run_file = ReadRunFile(holder_directory);
  if (!run_file || (index == kOriginHolder && IsRelocated(holder_directory))) return std::nullopt;
  HolderQuery query;
  query.job_id = run_file->job_id;
  query.run_id = run_file->run.id;
  query.reads_outlines = true;
  query.outlined_origin = ReadOriginDirectory(holder_directory);
  return query;
}

bool HasLiveHolder(const HolderAnswer& answer, uint64_t run_id) {
  return std::ranges::any_of(answer.runs,
                             [&](const HeldRun& run) { return run.stored.run.id == run_id && run.is_live; });
}

// Returns the latest log of the replicas of which `lineage`, which is that of `log`, is a backup.
std::optional<LogLineage> FindLaterLineage(const HolderAnswer& answer, uint64_t run_id,
                                           const LogDirectory& log, const LogLineage& lineage) {
  std::optional<LogLineage> latest;
  for (const HeldRun& run : answer.runs) {
    if (run.stored.run.id == run_id && lineage.IsBackupOf(run.lineage, log.ListCommands()) &&
        (!latest || run.lineage.last_epoch > latest->last_epoch))
      latest = run.lineage;
  }
  return latest;
}

}  // namespace

std::optional<LogLineage> FindAdoptedLineage(const Path& output_directory) {
  const LogDirectory log = GetLogDirectory(output_directory);
  const LogLineage lineage = ReadLogLineage(log);
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  if (!run_file || !lineage.has_results || !std::filesystem::exists(output_directory / kTakeoverFile))
    return std::nullopt;
  const HolderAnswer answer = AskOtherHolders(output_directory, kOriginHolder, {.job_id = run_file->job_id});
  return FindLaterLineage(answer, run_file->run.id, log, lineage);
}

bool IsRunLiveElsewhere(const Path& holder_directory) {
  const HolderIndex index = ReadHolderState(holder_directory).index;
  const std::optional<HolderQuery> query = MakeOutlineQuery(holder_directory, index);
  return query && HasLiveHolder(AskOtherHolders(holder_directory, index, *query), query->run_id);
}

bool HasAllRecords(const Path& holder_directory) {
  const LogDirectory log = GetLogDirectory(holder_directory);
  // Every reader of a live holder's directory waits until that is current.
  if (!std::filesystem::exists(holder_directory / kTakeoverFile) || log.IsKnownLatest() ||
      IsHolderLive(holder_directory) || ReadRequestedSteering(holder_directory).is_recovery_requested)
    return true;
  const HolderIndex index = ReadHolderState(holder_directory).index;
  const std::optional<HolderQuery> query = MakeOutlineQuery(holder_directory, index);
  if (!query) return true;
  const HolderAnswer answer = AskOtherHolders(holder_directory, index, *query);
  const LogHistory history = GetLogOutline(LogView(log, false).state()).history;
  const auto has_later_records = [&](const HeldOutline& held) {
    const LogHistory& other = held.outline.history;
    return !history.Contains(
        other.RemoveEmptyEpochs({other.GetEpochAt(other.end_position), other.end_position}));
  };
  return !answer.outlines.empty() && !HasLiveHolder(answer, query->run_id) &&
         std::ranges::none_of(answer.outlines, has_later_records);
}

CopyConfirmation ConfirmCopy(const Path& holder_directory) {
  const HolderIndex index = ReadHolderState(holder_directory).index;
  const std::optional<HolderQuery> outline_query = MakeOutlineQuery(holder_directory, index);
  if (!outline_query) return CopyConfirmation::kNoAnswer;
  const HolderQuery& query = *outline_query;
  const LogDirectory log = GetLogDirectory(holder_directory);
  const LogView view(log, false);
  HolderAnswer answer = AskOtherHolders(holder_directory, index, query);
  // A shared file system shows the other holders without ssh.
  if (index != kOriginHolder) {
    const Path agent_directory = std::filesystem::canonical(holder_directory).parent_path().parent_path();
    std::ranges::move(QueryLocalOutlines(agent_directory, query).outlines,
                      std::back_inserter(answer.outlines));
  }
  const auto outdates_copy = [&](const HeldOutline& held) { return held.outline.Outdates(view.state()); };
  // This holder is no witness of itself, but its successor may have its index.
  std::erase_if(answer.outlines,
                [&](const HeldOutline& held) { return held.index == index && !outdates_copy(held); });
  const bool is_backup =
      index == kOriginHolder && FindLaterLineage(answer, query.run_id, log, GetLogLineage(view.state()));
  if (answer.outlines.empty() || is_backup) return CopyConfirmation::kNoAnswer;
  return std::ranges::any_of(answer.outlines, outdates_copy) ? CopyConfirmation::kOutdated
                                                             : CopyConfirmation::kConfirmed;
}

}  // namespace metacomm
