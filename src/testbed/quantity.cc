#include "testbed/quantity.h"

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <optional>

#include "base/error.h"

namespace metacomm {
namespace {

constexpr double kMaximumSeconds = 1e9;  // Sums of a few durations still fit in 64 bits of nanoseconds.
constexpr double kMaximumBitsPerSecond = 1e13;

// Returns the number times the scale of its unit, if that is in [0, maximum].
std::optional<double> ParseQuantity(std::string_view text, const std::map<std::string_view, double>& scales,
                                    double maximum) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc()) return std::nullopt;
  std::string_view unit = text.substr(end - text.data());
  if (unit.starts_with(' ')) unit.remove_prefix(1);
  const auto scale = scales.find(unit);
  if (scale == scales.end()) return std::nullopt;
  const double value = number * scale->second;
  return value >= 0 && value <= maximum ? std::optional(value) : std::nullopt;
}

}  // namespace

Duration ParseDuration(std::string_view text) {
  const auto seconds = ParseQuantity(
      text, {{"us", 1e-6}, {"ms", 1e-3}, {"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86400}},
      kMaximumSeconds);
  if (!seconds) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("invalid duration \"{}\": expected a number and one of us, ms, s, m, h, d", text));
  }
  return std::chrono::round<Duration>(std::chrono::duration<double>(*seconds));
}

double ParseBandwidth(std::string_view text) {
  const auto bits_per_second = ParseQuantity(
      text, {{"bit/s", 1}, {"kbit/s", 1e3}, {"Mbit/s", 1e6}, {"Gbit/s", 1e9}}, kMaximumBitsPerSecond);
  if (!bits_per_second || *bits_per_second < 1) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "invalid bandwidth \"{}\": expected a positive number and one of bit/s, kbit/s, Mbit/s, Gbit/s",
            text));
  }
  return *bits_per_second;
}

}  // namespace metacomm
