// The messages with which an execution gets the right to overwrite another's files
// (docs/internals/fences.md).
#pragma once

#include "wire/identity.h"

namespace metacomm {

// From a worker through its dispatcher to the master. It is repeated while the execution is blocked.
struct FenceRequest {
  uint64_t unit_id = 0;
  uint64_t generation = 0;    // In which the execution has started.
  uint64_t execution_id = 0;  // Unique among the unit's executions.
  // Of the token that blocks it.
  uint32_t blocker_epoch = 0;
  SiteIndex blocker_site = 0;
  bool is_check = false;  // The execution is a ContextTask, which needs no lease.
  METACOMM_FIELDS(unit_id, generation, execution_id, blocker_epoch, blocker_site, is_check)
};

// The answer, once the log has the epoch. There is no refusal: the execution waits, or its lease ends.
struct FenceGrant {
  uint64_t execution_id = 0;
  uint32_t epoch = 0;
  METACOMM_FIELDS(execution_id, epoch)
};

}  // namespace metacomm
