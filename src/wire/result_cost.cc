#include "wire/result_cost.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace metacomm {
namespace {

// Shorter units share one duration.
constexpr Duration kMinSeparateDuration = 10ms;
constexpr int kMantissaLimit = 1000;
// About 30 years.
constexpr int kMaxExponent = 12;
constexpr uint64_t kMebibyte = 1 << 20;

uint16_t EncodeDuration(Duration duration) {
  Duration step = 1us;
  for (int exponent = 0;; ++exponent, step *= 10) {
    const int64_t mantissa = std::max<int64_t>((duration + step / 2) / step, 0);
    if (mantissa < kMantissaLimit || exponent == kMaxExponent)
      return kMantissaLimit * exponent + std::min<int64_t>(mantissa, kMantissaLimit - 1);
  }
}

Duration DecodeDuration(uint16_t code) {
  Duration duration = std::chrono::microseconds(code % kMantissaLimit);
  for (int exponent = std::min(code / kMantissaLimit, kMaxExponent); exponent > 0; --exponent) duration *= 10;
  return duration;
}

}  // namespace

ResultCost BatchCost::GetResultCost(size_t unit_index) const {
  if (duration_codes.empty()) return {};
  return {DecodeDuration(duration_codes[std::min(unit_index, duration_codes.size() - 1)]),
          peak_memory_mebibytes * kMebibyte, repeated_attempt_count + 1, restart_count};
}

Duration BatchCost::GetTotalDuration(uint64_t unit_count) const {
  Duration total{};
  for (const uint16_t code : duration_codes) total += DecodeDuration(code);
  return duration_codes.size() == 1 ? total * static_cast<int64_t>(unit_count) : total;
}

[[gnu::hot]] bool BatchCostBuilder::CanAdd(const ResultCost& cost) const {
  return durations_.empty() ||
         (cost.attempt_count == common_.attempt_count && cost.restart_count == common_.restart_count);
}

[[gnu::hot]] void BatchCostBuilder::AddCost(const ResultCost& cost) {
  common_.peak_memory_size = std::max(common_.peak_memory_size, cost.peak_memory_size);
  common_.attempt_count = cost.attempt_count;
  common_.restart_count = cost.restart_count;
  durations_.push_back(cost.duration);
}

BatchCost BatchCostBuilder::TakeCost() {
  const ResultCost common = std::exchange(common_, {});
  BatchCost cost{{},
                 static_cast<uint32_t>((common.peak_memory_size + kMebibyte - 1) / kMebibyte),
                 std::max(common.attempt_count, 1U) - 1,
                 common.restart_count};
  if (!durations_.empty() && std::ranges::max(durations_) < kMinSeparateDuration)
    durations_ = {std::reduce(durations_.begin(), durations_.end()) / std::ssize(durations_)};
  std::ranges::transform(durations_, std::back_inserter(cost.duration_codes), EncodeDuration);
  durations_.clear();
  return cost;
}

}  // namespace metacomm
