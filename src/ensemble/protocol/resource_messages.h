// The parts of the ensemble protocol that concern the resources of hosts (docs/internals/resources.md).
#pragma once

#include <cmath>

#include "ensemble/protocol/unit_class.h"

namespace metacomm {

// The workers with one id share `size`. Two allocations on one node have different ids.
struct HostDescription {
  uint64_t id = 0;  // 0 if the worker does not know its host's resources.
  ResourceAmounts size;
  uint64_t group_id = 0;             // Equal for the hosts of a Slurm job, beyond which srun does not reach.
  ResourceAmounts requestable_size;  // The most that a host of the site's later allocations can have.
  uint64_t allocation_id = 0;        // Equal for the hosts of a batch job; 0 outside of one.
  METACOMM_FIELDS(id, size, group_id, requestable_size, allocation_id)
};

// The number of hosts with each amount.
using HostCounts = std::map<ResourceAmounts, uint32_t>;

// The units whose durations are averaged together.
struct DurationGroup {
  int32_t rank = 0;
  uint32_t core_count = 0, gpu_count = 0, node_count = 0;
  auto operator<=>(const DurationGroup&) const = default;
  METACOMM_FIELDS(rank, core_count, gpu_count, node_count)

  static DurationGroup Of(const UnitClass& unit_class) {
    const ResourceNeeds& needs = unit_class.needs;
    return {unit_class.rank, needs.core_count, needs.gpu_count.value_or(0), needs.node_count};
  }
};

// Of recent successes.
struct DurationSum {
  double count = 0, seconds = 0;
  METACOMM_FIELDS(count, seconds)
};

// Of the hosts that have a usable worker.
struct SiteResources {
  HostCounts hosts;  // Their sizes.
  // What a further unit could have at once. It leaves out what is reserved, and the smallest amounts.
  HostCounts free_hosts;
  ResourceAmounts used;
  uint32_t reserved_host_count = 0;
  std::map<DurationGroup, DurationSum> durations;
  ResourceAmounts requestable_size;  // Of the host that has attached last.
  // The longest unit that one of free_hosts would start before its time limit.
  double admitted_seconds = INFINITY;
  double running_core_seconds = 0;  // What the running units are predicted to need still.
  bool awaits_results = false;      // It starts no unit until the master has more of its results.
  bool lacks_store_room = false;    // A StoreLimit keeps a unit from free resources.
  METACOMM_FIELDS(hosts, free_hosts, used, reserved_host_count, durations, requestable_size, admitted_seconds,
                  running_core_seconds, awaits_results, lacks_store_room)
};

// From the first worker of a unit with several nodes, through the dispatcher, to the others.
struct NodeInvitation {
  ResourceNeeds needs;
  std::string address;  // Where the first worker listens.
  uint16_t port = 0;
  std::string token;  // Authenticates the connections of this attempt.
  METACOMM_FIELDS(needs, address, port, token)
};

}  // namespace metacomm
