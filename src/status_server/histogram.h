#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace metacomm {

struct Histogram {
  std::vector<double> edges;  // Bin i has the values above edge i, up to edge i + 1.
  std::vector<uint64_t> counts;
  bool has_whole_numbers = false;  // Then each bin has equally many, and its edges lie between them.
};

// Counts the finite `values` from `begin` to `end`. By default, that is all of them, except for outliers that
// would leave the others only a few bins.
Histogram BuildHistogram(std::vector<double> values, std::optional<double> begin, std::optional<double> end);

}  // namespace metacomm
