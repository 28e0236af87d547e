// The processes that remain in the group of a child which has exited.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace metacomm {

enum class RemainingProcesses : uint8_t {
  kNone,
  kFilter,  // At least one has a pipe without writers as its standard input, as after `exec > >(gzip)`.
  kOther,
};

// Requires AdoptOrphans, and that the group's leader has been reaped.
RemainingProcesses ClassifyRemainingProcesses(pid_t group_id);

}  // namespace metacomm
