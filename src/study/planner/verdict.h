#pragma once

#include <algorithm>
#include <cstdint>

namespace metacomm {

// What its conditions and inputs let a row do.
enum class Verdict : uint8_t { kPass, kBlock, kWait, kSkip };

// A row that is skipped for one reason is skipped whatever else has failed. So it is blocked only once
// nothing that it waits for can skip it.
inline Verdict CombineVerdicts(Verdict first, Verdict second) { return std::max(first, second); }

}  // namespace metacomm
