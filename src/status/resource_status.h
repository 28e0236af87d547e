// The use of a site's cores, memory and GPUs, and the units that wait for them (docs/status.md).
#pragma once

#include "status/json_fields.h"

namespace metacomm {

// Units with the same needs, which are per node. The site may run them, and no site has started them.
struct WaitingClassStatus {
  uint32_t core_count = 1;
  uint64_t memory_bytes = 0;
  uint32_t gpu_count = 0, node_count = 1;
  uint64_t unit_count = 0, first_unit_id = 0;
  std::string needs;   // The same in words.
  std::string reason;  // It follows "wait", as in "for free cores".
  METACOMM_JSON_FIELDS(WaitingClassStatus, core_count, memory_bytes, gpu_count, node_count, unit_count,
                       first_unit_id, needs, reason)
};

// Of the hosts that have a usable worker. What is used is what the running units have declared.
struct ResourceStatus {
  uint64_t host_count = 0, reserved_host_count = 0;
  uint64_t core_count = 0, memory_bytes = 0, gpu_count = 0;
  uint64_t used_core_count = 0, used_memory_bytes = 0, used_gpu_count = 0;
  METACOMM_JSON_FIELDS(ResourceStatus, host_count, reserved_host_count, core_count, memory_bytes, gpu_count,
                       used_core_count, used_memory_bytes, used_gpu_count)
};

}  // namespace metacomm
