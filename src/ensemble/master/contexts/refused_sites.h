// Which sites have workers that the master refuses.
#pragma once

#include <algorithm>

#include "result_log/state/log_state.h"

namespace metacomm {

// Whether a context of the site has failed its check in the latest launch.
inline bool HasFailedInLaunch(const LogState& state, const std::string& site_name) {
  return std::ranges::any_of(state.contexts.contexts(), [&](const auto& entry) {
    const ContextRecord& record = entry.second.record;
    return record.verdict == ContextVerdict::kFailed && record.epoch >= state.launch_epoch &&
           record.site == site_name;
  });
}

}  // namespace metacomm
