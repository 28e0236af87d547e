#pragma once

#include "mpi/common/group.h"
#include "mpi/engine/agreement.h"
#include "mpi/engine/match_queue.h"

namespace metacomm::mpi {

// The communication state of one communicator. It exists from the first message that names it, which may be
// before this rank has opened it. Once open, `id`, the groups and `rank` are constant; the rest needs the
// engine's lock.
struct Context {
  explicit Context(ContextId context_id) : id(context_id) {}

  ContextId id;
  GroupPtr group;  // Null until open.
  // Of an inter-communicator or its hidden local communicator: the other group, whose deaths also end
  // collective operations.
  GroupPtr other_group;
  int rank = 0;

  std::array<MatchQueue, 2> queues;
  std::vector<int> failed_ranks;          // In the order of their notices.
  size_t acknowledged_failure_count = 0;  // A prefix of failed_ranks.
  std::optional<Rank> revoker;            // The process from which this one learned of the revocation.
  bool is_revocation_reported = false;
  Agreement agreement;

  MatchQueue& GetQueue(Lane lane) { return queues[static_cast<size_t>(lane)]; }
  bool has_unacknowledged_failure() const { return failed_ranks.size() > acknowledged_failure_count; }
};

}  // namespace metacomm::mpi
