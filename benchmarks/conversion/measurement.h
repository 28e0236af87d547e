// The cases that every conversion benchmark runs: 20 KB of big-endian values into native memory.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace conversion {

constexpr size_t kDestinationSize = 20000;

struct Record {
  char tag;
  int count;
  long total;  // 4 bytes in the source.
  double mean;
  std::array<short, 3> flags;
  float ratio;
  bool operator==(const Record&) const = default;
};

template <typename Value, typename MakeValue>
std::vector<Value> MakeValues(const MakeValue& make_value) {
  std::vector<Value> values(kDestinationSize / sizeof(Value));
  for (size_t index = 0; index < values.size(); ++index) values[index] = make_value(static_cast<int>(index));
  return values;
}

inline std::vector<double> MakeDoubles() {
  return MakeValues<double>([](int index) { return 0.37 * index - 100; });
}
inline std::vector<long> MakeLongs() {
  return MakeValues<long>([](int index) { return 7919L * index - 100000; });
}
inline std::vector<Record> MakeRecords() {
  return MakeValues<Record>([](int index) {
    return Record{'r',
                  -index,
                  31L * index - 900,
                  0.5 * index,
                  {static_cast<short>(index), -2, 3},
                  0.25F * static_cast<float>(index)};
  });
}

// Prints "<name> <GB/s of destination bytes>": the median of 5 samples of convert(destination). Exits if it
// is wrong.
template <typename Value, typename Convert>
void MeasureCase(const char* name, const std::vector<Value>& expected, const Convert& convert) {
  using Clock = std::chrono::steady_clock;
  std::vector<Value> destination(expected.size());
  std::array<double, 5> rates{};
  for (double& rate : rates) {
    const auto start = Clock::now();
    std::chrono::duration<double> elapsed{};
    double call_count = 0;
    for (; elapsed.count() < 0.05; elapsed = Clock::now() - start, call_count += 64) {
      for (int call = 0; call < 64; ++call) convert(destination.data());
    }
    rate = call_count * static_cast<double>(expected.size() * sizeof(Value)) / elapsed.count() / 1e9;
  }
  if (destination != expected) {
    std::fprintf(stderr, "case %s gave wrong values\n", name);
    std::exit(EXIT_FAILURE);
  }
  std::ranges::sort(rates);
  std::printf("%s %.3f\n", name, rates[2]);
}

}  // namespace conversion
