#pragma once

#include <compare>
#include <cstdint>

namespace metacomm {

// A study has fewer units than this.
constexpr uint32_t kNoUnit = UINT32_MAX;

// A row of a stage's table or, with group_by, a group: what StageDefinition calls a unit of the stage.
struct MemberId {
  uint32_t stage_index = 0;
  uint32_t index = 0;
  auto operator<=>(const MemberId&) const = default;
};

// A row of a stage's table.
struct StageRowId {
  uint32_t stage_index = 0;
  uint32_t index = 0;
};

}  // namespace metacomm
