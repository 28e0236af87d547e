// Extrapolates when a falling count reaches 0, from its rate since it was two to four times as high.
#pragma once

#include <optional>
#include <utility>

#include "base/clock.h"

namespace metacomm {

class CompletionForecast {
 public:
  void Update(uint64_t count, TimePoint now) {
    if (count >= older_.count) older_ = newer_ = {count, now};
    if (count <= newer_.count / 2 && count < newer_.count) older_ = std::exchange(newer_, {count, now});
    latest_ = {count, now};
  }

  // Returns nullopt until the count has fallen.
  std::optional<double> EstimateRemainingSeconds() const {
    if (latest_.count >= older_.count) return std::nullopt;
    return ToSeconds(latest_.time - older_.time) * static_cast<double>(latest_.count) /
           static_cast<double>(older_.count - latest_.count);
  }

 private:
  struct Sample {
    uint64_t count = 0;
    TimePoint time;
  };

  Sample older_, newer_, latest_;
};

}  // namespace metacomm
