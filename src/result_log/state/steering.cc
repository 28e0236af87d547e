#include "result_log/state/steering.h"

#include <algorithm>
#include <utility>

namespace metacomm {

// A release has stored the fields of a command, so this kind uses those of the others.
SteeringCommand MakePriorityCommand(const std::string& stage_name, const RangeSet& units, int32_t priority) {
  return {.kind = SteeringCommand::Kind::kPrioritize,
          .value = static_cast<uint32_t>(priority),
          .hosts = {stage_name},
          .retry = RetryRequest{.unit_ranges = units.ranges().ToMap()}};
}

std::optional<int32_t> SteeringState::FindPriority(const std::string& stage_name, uint64_t unit_id) const {
  if (!priorities.contains(stage_name)) return std::nullopt;
  for (const auto& [priority, units] : priorities.at(stage_name)) {
    if (units.Contains(unit_id)) return priority;
  }
  return std::nullopt;
}

void SteeringState::Apply(const SteeringCommand& command) {
  using enum SteeringCommand::Kind;
  switch (command.kind) {
    case kPause:
    case kResume:
      is_paused = command.kind == kPause;
      break;
    case kExclude:
      excluded_hosts.insert(command.hosts.begin(), command.hosts.end());
      break;
    case kInclude:
      for (const std::string& host : command.hosts) excluded_hosts.erase(host);
      break;
    case kRetry:
      if (command.retry && std::ranges::count(pending_retries, command.retry->id, &RetryRequest::id) == 0)
        pending_retries.push_back(*command.retry);
      break;
    case kRecover:
      is_recovery_requested = true;
      break;
    case kLaunch:
      acceptance_id = command.value;
      recomputes = command.recomputes;
      accepts_loss = std::exchange(is_recovery_requested, false);
      is_cancelled = false;
      file_digests.clear();
      appended_row_count = 0;
      break;
    case kCancel:
      is_cancelled = true;
      break;
    case kSetFiles:
      for (const auto& [name, digest] : command.file_digests) file_digests[name] = digest;
      appended_row_count = std::max(appended_row_count, command.value);
      break;
    case kLimit:
      unit_limit = command.value;
      break;
    case kEnd:
      end = command.end;
      break;
    case kDrain:
      drained_sites.emplace(static_cast<SiteIndex>(command.value), SiteDrain::kDraining);
      break;
    case kAbandon:
      drained_sites[static_cast<SiteIndex>(command.value)] = SiteDrain::kAbandoned;
      break;
    case kUndrain:
      drained_sites.erase(static_cast<SiteIndex>(command.value));
      break;
    case kPrioritize: {
      if (command.hosts.empty() || !command.retry || !command.retry->unit_ranges) break;
      RangeSet units;
      for (const auto& [begin, end_unit] : *command.retry->unit_ranges) units.Insert(begin, end_unit);
      std::map<int32_t, RangeSet>& stage_priorities = priorities[*command.hosts.begin()];
      for (auto& [priority, other_units] : stage_priorities) other_units.Erase(units);
      stage_priorities[static_cast<int32_t>(command.value)].Insert(units);
      std::erase_if(stage_priorities, [](const auto& entry) { return entry.second.empty(); });
      break;
    }
    case kAdopt:
      break;
    default:
      throw Error(ErrorCode::kProtocol,
                  "unknown steering command of kind " + std::to_string(static_cast<int>(command.kind)));
  }
  command_ids.insert(command.id);
}

}  // namespace metacomm
