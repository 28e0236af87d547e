#include "ensemble/protocol/resource_values.h"

#include <fmt/format.h>

#include <cmath>

#include "base/quantity.h"
#include "base/text.h"

namespace metacomm {
namespace {

// No process fits into less, so a smaller value has the wrong unit.
constexpr uint64_t kMinMemberMemorySize = uint64_t{1} << 20;
constexpr uint64_t kMaxMemberMemorySize = uint64_t{1} << 50;

int32_t ParseWholeNumber(std::string_view text, int32_t minimum, int32_t maximum) {
  const std::optional<double> value = ParseNumber<double>(text);
  if (!value || std::floor(*value) != *value || *value < minimum || *value > maximum) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("\"{}\" is not an integer from {} to {}", text, minimum, maximum));
  }
  return static_cast<int32_t>(*value);
}

uint64_t ParseMemberMemory(std::string_view text) {
  const uint64_t size = ParseSize(text);
  if (size < kMinMemberMemorySize || size > kMaxMemberMemorySize)
    throw Error(ErrorCode::kInvalidArgument, fmt::format("\"{}\" is not a size from 1MiB to 1024TiB", text));
  return size;
}

}  // namespace

void SetResourceValue(UnitClass& unit_class, std::string_view name, std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  text = text.substr(0, text.find_last_not_of(" \t") + 1);
  if (name == "cores") {
    unit_class.needs.core_count = ParseWholeNumber(text, 1, kMaxCoreCount);
  } else if (name == "memory") {
    unit_class.needs.memory_size = ParseMemberMemory(text);
  } else if (name == "gpus") {
    unit_class.needs.gpu_count = ParseWholeNumber(text, 0, kMaxGpuCount);
  } else if (name == "nodes") {
    unit_class.needs.node_count = ParseWholeNumber(text, 1, kMaxNodeCount);
  } else {
    METACOMM_CHECK(name == "priority");
    unit_class.priority = ParseWholeNumber(text, -INT32_MAX, INT32_MAX);
  }
}

}  // namespace metacomm
