// The commands that steer a job, and the state that committing them gives (docs/internals/replication.md).
#pragma once

#include <set>
#include <vector>

#include "base/range_set.h"
#include "base/serialization.h"
#include "wire/identity.h"

namespace metacomm {

struct RetryRequest {
  uint64_t id = 0;  // Unique and nonzero. The generation record that applies the request has it too.
  // It selects the units that meet both conditions or, with neither, the failed units.
  std::optional<std::map<uint64_t, uint64_t>> unit_ranges;
  std::optional<uint32_t> revision;
  bool may_discard_rounds = false;
  std::map<SiteIndex, uint64_t> site_counts;  // Of the results that it would have discarded when it was made.
  bool operator==(const RetryRequest&) const = default;
  METACOMM_FIELDS(id, unit_ranges, revision, may_discard_rounds, site_counts)
};

// The master's program has exited, and no other master is to be started.
struct RunEnd {
  uint64_t epoch = 0;    // In which it was committed.
  uint64_t session = 0;  // Of the launch plan; 0 for a manual start.
  int exit_status = 0;   // Of `metacomm run`.
  std::string message;
  int program_exit_status = 0;  // 128 plus the signal, if one has ended it.
  bool operator==(const RunEnd&) const = default;
  METACOMM_FIELDS(epoch, session, exit_status, message, program_exit_status)
};

// Checksums of contents, by path below a holder's directory.
using FileDigests = std::map<std::string, uint64_t>;

// The body of a kSteering record.
struct SteeringCommand {
  enum class Kind : uint8_t {
    kPause = 1,
    kResume = 2,
    kExclude = 3,   // Adds `hosts` to the excluded ones.
    kInclude = 4,   // Removes them.
    kRetry = 5,     // `retry` is pending until a generation record applies it.
    kRecover = 6,   // The next kLaunch accepts a loss.
    kLaunch = 7,    // Precedes the origin's first master. `value` is its acceptance id.
    kCancel = 8,    // The master that receives it stops, even if it cannot commit.
    kSetFiles = 9,  // A holder may run the master only with the files of `file_digests`.
                    // A nonzero `value` is the number of rows that they have now.
    kEnd = 10,      // Sets `end`. It is never queued.
    kLimit = 11,    // Only the units below `value` are needed, or all if it is 0.
    kAdopt = 12,    // While it is queued, a launch takes the latest log despite a conflict of lineages.
    // For these three, `value` is the index of a site.
    kDrain = 20,       // It starts no unit. An abandoned site stays so.
    kAbandon = 21,     // Likewise, and nothing waits for what only it has.
    kUndrain = 22,     // Undoes either.
    kPrioritize = 30,  // See MakePriorityCommand.
  };

  Kind kind = Kind::kPause;
  uint64_t id = 0;  // Unique. Commands that reach the master together are appended in this order.
  uint64_t value = 0;
  std::set<std::string> hosts;
  std::optional<RetryRequest> retry;
  FileDigests file_digests;
  std::optional<RunEnd> end;
  bool recomputes = false;  // In kLaunch: --recompute.
  bool operator==(const SteeringCommand&) const = default;
  METACOMM_FIELDS(kind, id, value, hosts, retry, file_digests, end, recomputes)
};

// `stage_name` is empty outside a study.
SteeringCommand MakePriorityCommand(const std::string& stage_name, const RangeSet& units, int32_t priority);

enum class SiteDrain : uint8_t { kDraining, kAbandoned };

struct SteeringState {
  std::set<uint64_t> command_ids;  // A command may reach several masters, and applies once.
  bool is_paused = false;
  bool is_cancelled = false;  // In the latest launch.
  std::set<std::string> excluded_hosts;
  std::vector<RetryRequest> pending_retries;
  uint64_t acceptance_id = 0;  // Identifies the latest launch if it had --accept-changes.
  bool is_recovery_requested = false;
  bool accepts_loss = false;  // In the latest launch.
  FileDigests file_digests;
  std::optional<RunEnd> end;  // Until the next epoch.
  uint64_t unit_limit = 0;
  uint64_t appended_row_count = 0;  // In the latest launch.
  bool recomputes = false;          // The latest launch keeps no outcome of an earlier revision.
  std::map<SiteIndex, SiteDrain> drained_sites;
  // Of `metacomm prioritize`: the units with each, by the name of their stage.
  std::map<std::string, std::map<int32_t, RangeSet>> priorities;
  bool operator==(const SteeringState&) const = default;

  // Those that a snapshot stores by position. It has a tagged section for each later one.
  static auto TiePositionalFields(auto& state) {
    return std::tie(state.command_ids, state.is_paused, state.is_cancelled, state.excluded_hosts,
                    state.pending_retries, state.acceptance_id, state.is_recovery_requested,
                    state.accepts_loss, state.file_digests, state.end, state.unit_limit,
                    state.appended_row_count, state.recomputes);
  }
  auto GetFields() { return std::tuple_cat(TiePositionalFields(*this), std::tie(priorities, drained_sites)); }
  auto GetFields() const {
    return std::tuple_cat(TiePositionalFields(*this), std::tie(priorities, drained_sites));
  }

  // Also true for an abandoned site.
  bool IsSiteDraining(SiteIndex site) const { return drained_sites.contains(site); }
  bool IsSiteAbandoned(SiteIndex site) const {
    return IsSiteDraining(site) && drained_sites.at(site) == SiteDrain::kAbandoned;
  }
  std::optional<int32_t> FindPriority(const std::string& stage_name, uint64_t unit_id) const;
  bool Contains(const SteeringCommand& command) const { return command_ids.contains(command.id); }
  uint64_t GetUnitLimit() const { return unit_limit == 0 ? INT64_MAX : unit_limit; }
  // Throws kProtocol for an unknown kind.
  void Apply(const SteeringCommand& command);
};

}  // namespace metacomm
