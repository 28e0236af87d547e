// What a missing value means in a summary (docs/results.md). Only the user knows: a dry cell, or no data.
#pragma once

#include <cmath>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace metacomm {

struct MissingValueRule {
  // kRefuse leaves out an element that is missing in all members, and refuses one that is missing in some.
  enum class Kind : uint8_t { kRefuse, kOmit, kReplace };
  Kind kind = Kind::kRefuse;
  double replacement = 0;
};

// `text` is a finite number, "omit", or empty for kRefuse. Throws kInvalidArgument.
MissingValueRule ParseMissingValueRule(std::string_view text);

// Applies a rule to the rows of members, in any order and on several threads at once.
class MissingValueFilter {
 public:
  MissingValueFilter(MissingValueRule rule, uint64_t element_count)
      : rule_(rule), element_count_(element_count), states_(rule.kind == Kind::kRefuse ? element_count : 0) {}

  // `rows` has NaN for a missing value, and beyond the member's own length, which `lengths` has. An array
  // that ends early is no reason for a refusal. Returns the index of an element that the rule refuses, if
  // there is one so far.
  template <typename Real>
  std::optional<uint64_t> FilterRows(Real* rows, std::span<const uint64_t> lengths) {
    if (rule_.kind == Kind::kReplace) {
      for (Real& value : std::span(rows, lengths.size() * element_count_))
        value = std::isnan(value) ? static_cast<Real>(rule_.replacement) : value;
    }
    if (rule_.kind != Kind::kRefuse) return std::nullopt;
    std::vector<uint8_t> states(element_count_);
    for (const uint64_t length : lengths) {
      uint8_t* const state = states.data();
      for (uint64_t index = 0; index < length; ++index)
        state[index] |= std::isnan(rows[index]) ? kMissing : kPresent;
      rows += element_count_;
    }
    return MergeStates(states);
  }

 private:
  using Kind = MissingValueRule::Kind;
  static constexpr uint8_t kMissing = 1, kPresent = 2;

  std::optional<uint64_t> MergeStates(std::span<const uint8_t> states);

  const MissingValueRule rule_;
  const uint64_t element_count_;
  std::mutex mutex_;
  std::vector<uint8_t> states_;  // By element, the flags of all rows so far.
};

}  // namespace metacomm
