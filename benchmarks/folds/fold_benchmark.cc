// Measures folds on one core, and other designs of a sum that does not depend on the order
// (journal/exact-sums.md). With an argument, it folds members of that many cells instead, and prints its
// memory.
#include <fmt/format.h>
#include <sys/resource.h>

#include <bit>
#include <cmath>
#include <ctime>
#include <random>

#include "summary/fold/fold.h"
#include "summary/fold/wide_lanes.h"

namespace metacomm {
namespace {

constexpr size_t kGridWidth = 1000, kCellCount = kGridWidth * kGridWidth, kMemberCount = 64,
                 kTileWidth = 1024;
constexpr int kRepetitionCount = 3;
using Grid = std::vector<float>;

// A water level over rough terrain. With `is_wet`, no cell is dry.
Grid MakeDepths(uint64_t seed, bool is_wet) {
  std::mt19937_64 random(seed), terrain_random(0);
  const double level = is_wet ? 6 + std::uniform_real_distribution(0.0, 3.0)(random)
                              : std::exponential_distribution(1.5)(random) - 1.2;
  Grid depths(kCellCount);
  for (size_t index = 0; index < kCellCount; ++index) {
    const auto x = static_cast<double>(index % kGridWidth),
               y = std::floor(static_cast<double>(index) / kGridWidth);
    const double terrain = std::sin(x / 70) + std::cos(y / 110 + x / 300) +
                           std::uniform_real_distribution(0.0, 0.2)(terrain_random);
    depths[index] = static_cast<float>(
        std::max(0.0, level + std::uniform_real_distribution(0.0, 0.01)(random) - terrain));
  }
  return depths;
}

FoldArray ViewGrid(const Grid& grid) {
  return {{Encoding::kBinary32, 4, kNativeByteOrder},
          {},
          ByteSource::FromBytes({nullptr, {reinterpret_cast<const uint8_t*>(grid.data()), 4 * grid.size()}})};
}

void PrintRates(std::string_view name, const std::function<std::string()>& run) {
  std::vector<int> rates;
  std::string note;
  while (rates.size() < kRepetitionCount) {
    const std::clock_t start = std::clock();
    note = run();
    rates.push_back(static_cast<int>(4e-6 * kCellCount * kMemberCount * CLOCKS_PER_SEC /
                                     static_cast<double>(std::clock() - start)));
  }
  fmt::print("{:<44} {} MB/s  {}\n", name, fmt::join(rates, " "), note);
}

// Calls add(state, cells) for each member of each tile.
template <typename MakeState, typename Add>
void MeasureSums(std::string_view name, const std::vector<Grid>& grids, MakeState make_state, Add add) {
  PrintRates(name, [&] {
    for (size_t first = 0; first + kTileWidth <= kCellCount; first += kTileWidth) {
      auto state = make_state();
      for (const Grid& grid : grids) add(state, &grid[first]);
      asm volatile("" : : "r"(&state) : "memory");
    }
    return "";
  });
}

// Each design adds the values and their squares.
void CompareSums(const std::vector<Grid>& grids) {
  MeasureSums(
      "reading the members (the roofline)", grids, [] { return std::vector<float>(kTileWidth); },
      [](auto& copy, const float* values) { std::memcpy(copy.data(), values, 4 * kTileWidth); });
  MeasureSums(
      "doubles (depend on the order)", grids, [] { return Plane(2 * kTileWidth); },
      [](Plane& sums, const float* values) {
        for (size_t index = 0; index < kTileWidth; ++index) {
          sums[index] += values[index];
          sums[kTileWidth + index] += double{values[index]} * values[index];
        }
      });
  MeasureSums(
      "integers of a declared precision", grids, [] { return std::vector<int64_t>(2 * kTileWidth); },
      [](auto& sums, const float* values) {
        for (size_t index = 0; index < kTileWidth; ++index) {
          const auto steps = static_cast<uint32_t>(static_cast<int32_t>(values[index] * 1000));
          sums[index] += steps;
          sums[kTileWidth + index] += static_cast<int64_t>(uint64_t{steps} * steps);
        }
      });
  // The whole range of float32 and of its squares, in digits of 32 bits.
  constexpr size_t kSumDigitCount = 10, kDigitCount = kSumDigitCount + 19;
  MeasureSums(
      "a long accumulator for each cell", grids,
      [] { return std::vector<uint64_t>(kDigitCount * kTileWidth); },
      [](auto& sums, const float* values) {
        for (size_t index = 0; index < kTileWidth; ++index) {
          const auto bits = std::bit_cast<uint32_t>(values[index]);
          const uint64_t exponent = bits >> 23 & 0xff,
                         mantissa = (bits & 0x7fffff) | (exponent > 0 ? 0x800000 : 0);
          const auto add = [&](size_t first_digit, uint64_t term, uint64_t shift) {
            uint64_t* const digits = &sums[index * kDigitCount + first_digit + shift / 32];
            digits[0] += term << shift % 32 & UINT32_MAX;
            digits[1] += term << shift % 32 >> 32;
          };
          add(0, mantissa, exponent);
          add(kSumDigitCount, mantissa * mantissa & UINT32_MAX, 2 * exponent);
          add(kSumDigitCount + 1, mantissa * mantissa >> 32, 2 * exponent);
        }
      });
}

void MeasureFolds(const std::vector<Grid>& grids) {
  const std::vector<double> thresholds = {0.1, 0.5, 1, 2};
  const std::vector<std::pair<const char*, SummaryDefinition>> definitions = {
      {"six statistics, four thresholds", {.thresholds = thresholds}},
      {"the same, weighted", {.thresholds = thresholds, .weight_column = "rate"}},
      {"four thresholds", {.statistics = {}, .thresholds = thresholds}},
      {"largest 10", {.statistics = {}, .ranks = {10}}},
      {"return period 100, resolution 0.01",
       {.statistics = {}, .return_periods = {100}, .resolution = 0.01, .weight_column = "rate"}},
      {"quantiles, resolution 0.01", {.statistics = {}, .probabilities = {0.5}, .resolution = 0.01}}};
  for (const auto& entry : definitions) {
    FoldInputs inputs;
    for (const Grid& grid : grids) {
      const double weight =
          entry.second.IsWeighted() ? 0.1 / static_cast<double>(7 + inputs.members.size()) : 1;
      inputs.members.push_back({{ViewGrid(grid)}, weight, true});
    }
    PrintRates(entry.first, [&] {
      double size = 0;
      FoldToPartial(entry.second, inputs, {.may_list_members = true},
                    [&](ByteView bytes) { size += static_cast<double>(bytes.size()); });
      return fmt::format("partial: {:.1f} bytes per cell", size / kCellCount);
    });
  }
}

// The members repeat one grid each, and are copied as a read would do.
void MeasureMemory(uint64_t cell_count) {
  FoldInputs inputs;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const auto grid = std::make_shared<Grid>(MakeDepths(seed, false));
    FoldArray array = ViewGrid(*grid);
    array.elements = {4 * cell_count, [grid](uint64_t offset, uint64_t size) {
                        Bytes bytes(size);
                        for (uint64_t index = 0; index < size; index += 4)
                          std::memcpy(&bytes[index], &(*grid)[(offset + index) / 4 % kCellCount], 4);
                        return SharedBytes(std::move(bytes));
                      }};
    inputs.members.push_back({{array}, 1, true});
  }
  uint64_t size = 0;
  FoldToPartial({.thresholds = {0.1, 0.5, 1, 2}}, inputs, {}, [&](ByteView bytes) { size += bytes.size(); });
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} cells: a partial of {} MB, in {} MB of memory\n", cell_count, size / 1'000'000,
             usage.ru_maxrss / 1000);
}

}  // namespace
}  // namespace metacomm

int main(int argument_count, char** arguments) {
  using namespace metacomm;
  if (argument_count > 1) return MeasureMemory(std::strtoull(arguments[1], nullptr, 10)), 0;
  for (const bool is_wet : {false, true}) {
    std::vector<Grid> grids;
    while (grids.size() < kMemberCount) grids.push_back(MakeDepths(grids.size() + 1, is_wet));
    fmt::print("{} members of {} cells, {}\n", kMemberCount, kCellCount, is_wet ? "all wet" : "mostly dry");
    CompareSums(grids);
    for (const bool is_wide : {true, false}) {
      uses_wide_lanes = is_wide;
      fmt::print("{}\n", is_wide ? "The widest vectors" : "Vectors of 16 bytes");
      MeasureFolds(grids);
    }
  }
}
