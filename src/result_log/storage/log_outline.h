// Decides whether one copy of a log has outdated another (docs/internals/ownership.md).
#pragma once

#include "result_log/storage/log_history.h"

namespace metacomm {

// What a holder tells another one about its committed records.
struct LogOutline {
  LogHistory history;
  std::map<uint64_t, RangeSet> discarded_units;  // By the position of their generation record; none is empty.
  METACOMM_FIELDS(history, discarded_units)

  // Whether this log continues the committed state `copy`, and has discarded one of its outcomes since.
  bool Outdates(const LogState& copy) const;
};

LogOutline GetLogOutline(const LogState& state);

}  // namespace metacomm
