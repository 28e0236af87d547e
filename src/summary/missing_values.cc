#include "summary/missing_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "base/text.h"

namespace metacomm {

MissingValueRule ParseMissingValueRule(std::string_view text) {
  if (text.empty()) return {};
  if (text == "omit") return {MissingValueRule::Kind::kOmit};
  if (const std::optional<double> value = ParseNumber<double>(text); value && std::isfinite(*value))
    return {MissingValueRule::Kind::kReplace, *value};
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("--missing-as is '{}'; expected a finite number, such as 0 for a dry cell, or omit", text));
}

std::optional<uint64_t> MissingValueFilter::MergeStates(std::span<const uint8_t> states) {
  const std::scoped_lock lock(mutex_);
  std::ranges::transform(states_, states, states_.begin(), std::bit_or());
  const auto conflict = std::ranges::find(states_, kMissing | kPresent);
  return conflict == states_.end() ? std::nullopt : std::optional<uint64_t>(conflict - states_.begin());
}

}  // namespace metacomm
