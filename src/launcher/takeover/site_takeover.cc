#include "launcher/takeover/site_takeover.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/files/status_file.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/takeover/holder_directory.h"
#include "liveness/liveness_timing.h"
#include "result_log/reader/log_view.h"
#include "status/takeover_status.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// For the program's start, beyond the time in which the holders find each other silent.
constexpr Duration kTakeoverStartTimeout = 1min;

[[noreturn]] void RefuseTakeover(const std::string& reason) {
  throw Error(ErrorCode::kInvalidArgument, "cannot take over: " + reason);
}

TakeoverStatus ReadHolderTakeoverStatus(const Path& holder_directory) {
  return ConvertOrDefault<TakeoverStatus>(ReadJsonFile(holder_directory / kTakeoverFile));
}

}  // namespace

std::string DescribeSiteTakeover(const Path& holder_directory) {
  const JobDescription job = ReadJobDescription(holder_directory / kJobDirectory);
  const HolderSites sites(job);
  if (!sites.HasFollowingSite()) {
    RefuseTakeover(
        sites.HasVotePerSite()
            ? "with two replica_sites, another site takes over by itself after site_takeover_timeout"
            : "the job has no replica_sites");
  }
  if (!IsHolderLive(holder_directory))
    RefuseTakeover(
        "no agent of the job runs on this host; use a host that `metacomm status` lists as a follower");
  const HolderState state = ReadHolderState(holder_directory);
  const HolderIndex master_index = state.master_index.value_or(kOriginHolder);
  const std::string& master_site = job.sites[job.GetHolderSite(master_index)].name;
  if (sites.AreAtSameSite(state.index, master_index))
    RefuseTakeover(fmt::format("this site, {}, has the master already", master_site));
  if (state.has_live_master) {
    RefuseTakeover(
        fmt::format("the master at site {0} is running; `metacomm drain --site {0}` moves it without "
                    "any loss",
                    master_site));
  }
  if (const std::string reason = ReadHolderTakeoverStatus(holder_directory).ineligibility; !reason.empty())
    RefuseTakeover("on this host, " + reason);
  const LogDirectory log = GetLogDirectory(holder_directory);
  const LogState log_state = LogView(log, false).state();
  SegmentedStorage segments = log.OpenSegments();
  if (!log_state.job) RefuseTakeover("this host has no copy of the log");
  const auto write_time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(
      Path(log.path()) / FormatSegmentName(*segments.segments().rbegin(), ".log")));
  return fmt::format(
      "Site {} has {} results, with unit {} as the highest, and got its last record at {:%F %T} UTC.\n"
      "Results that site {} has saved since then are given up, and are computed again.",
      job.sites[job.GetHolderSite(state.index)].name, log_state.saved_units.size(),
      log_state.saved_units.empty() ? "none" : std::to_string(log_state.saved_units.back()),
      fmt::gmtime(std::chrono::system_clock::to_time_t(write_time)), master_site);
}

void TakeOverSite(const Path& holder_directory) {
  const JobDescription job = ReadJobDescription(holder_directory / kJobDirectory);
  const LogDirectory log = GetLogDirectory(holder_directory);
  log.CreateTakeoverRequest();
  const Duration timeout = kTakeoverStartTimeout + 3 * LivenessTiming(job.reissue_timeout).holder_timeout;
  const bool has_master =
      WaitUntil(timeout, [&] { return ReadHolderState(holder_directory).has_live_master; });
  log.RemoveTakeoverRequest();
  if (!has_master) {
    throw Error(ErrorCode::kSystem,
                "no master serves yet: " + ReadHolderTakeoverStatus(holder_directory).reason);
  }
  const HolderState state = ReadHolderState(holder_directory);
  if (!HolderSites(job).AreAtSameSite(state.index, state.master_index.value_or(kOriginHolder)))
    throw Error(ErrorCode::kSystem, "the master of the other site has returned, so nothing was given up");
}

}  // namespace metacomm
