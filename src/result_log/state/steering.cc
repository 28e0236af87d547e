#include "result_log/state/steering.h"

#include <algorithm>
#include <utility>

namespace metacomm {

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
    case kAdopt:
      break;
    default:
      throw Error(ErrorCode::kProtocol,
                  "unknown steering command of kind " + std::to_string(static_cast<int>(command.kind)));
  }
  command_ids.insert(command.id);
}

}  // namespace metacomm
