#pragma once

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

// The sites of an MPI job that have been unreachable for reissue_timeout, by name, with the Unix time of the
// last contact in microseconds.
using LostSites = std::map<std::string, uint64_t>;

// It has no effect where a master with a higher takeover count is known.
struct LaunchEnd {
  uint64_t launch_id = 0;       // 0 if none has ended.
  uint64_t takeover_count = 0;  // Of the log that has ended.
  auto operator<=>(const LaunchEnd&) const = default;
  METACOMM_FIELDS(launch_id, takeover_count)
};

// FrameType::kRunState: what a gateway knows of the run. It tells an agent that connects, and all at a
// change.
struct RunState {
  bool has_master = false;  // It has a path to the master, or to rank 0.
  bool has_ended = false;   // The master has announced the end of the ensemble.
  bool is_aborted = false;
  LostSites lost_sites;
  bool has_remote_client = false;  // A rank or agent on another host is connected to it.
  LaunchEnd launch_end;            // The latest that an agent of any site has announced.
  uint64_t takeover_count = 0;     // Of the latest master.
  bool operator==(const RunState&) const = default;
  METACOMM_FIELDS(has_master, has_ended, is_aborted, lost_sites, has_remote_client, launch_end,
                  takeover_count)
};

// FrameType::kSiteSurvey, from an agent that has no supervisor, or whose launch has ended.
struct SiteSurveyRequest {
  LaunchEnd launch_end;
  METACOMM_FIELDS(launch_end)
};

// What a site's dispatcher knows of the need for more workers.
struct SiteWork {
  uint64_t startable_count = 0;
  bool has_master = false;  // Otherwise startable_count has only the units that the site has leased.
  bool is_draining = false;
  METACOMM_FIELDS(startable_count, has_master, is_draining)
};

// The answer.
struct SiteSurvey {
  RangeSet agent_ids;            // Of the connected agents of the same launch: their ClientIdentity::rank.
  std::optional<SiteWork> work;  // Only from the dispatcher.
  METACOMM_FIELDS(agent_ids, work)
};

}  // namespace metacomm
