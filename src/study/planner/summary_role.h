#pragma once

#include <cstdint>

namespace metacomm {

// What a member of a summary's stage is to that summary.
enum class SummaryRole : uint8_t {
  kPending,   // It, or a field that the summary's `where` reads, has no outcome yet.
  kExcluded,  // By the summary's `where`.
  kSkipped,
  kOmitted,  // It is failed or blocked, or a field of the summary's `where` is.
  kCounted,
};

}  // namespace metacomm
