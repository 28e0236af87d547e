// Compares a restarted worker's output with the logged one.
#pragma once

#include "mpi/reissue/event.h"

namespace metacomm::mpi {

// The log has a sketch instead of a larger output, unless a replay repeats only the last answer.
constexpr size_t kMaxUnsketchedSize = 4096;

// `block` must have a type. The scalars with `varying_indices` count as zero.
OutputSketch SketchOutput(const Block& block, const std::vector<int>& varying_indices);

// Says how `block` differs from the logged output beyond `tolerance`, or returns nothing. The scalars with
// `varying_indices` may have any value; MPI_ANY_TAG stands for all.
std::string DescribeOutputDifference(const Event& logged, const Block& block, double tolerance,
                                     const std::vector<int>& varying_indices);

}  // namespace metacomm::mpi
