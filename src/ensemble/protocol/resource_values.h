// The values of --cores, --memory, --gpus, --nodes and --priority, as users write them.
#pragma once

#include <array>

#include "ensemble/protocol/unit_class.h"

namespace metacomm {

constexpr std::array<std::string_view, 5> kResourceNames = {"cores", "memory", "gpus", "nodes", "priority"};

// Sets the member of `unit_class` that `name`, one of kResourceNames, stands for. A count may have zeros
// after a decimal point, as spreadsheets write it. Throws kInvalidArgument, which says what is expected.
void SetResourceValue(UnitClass& unit_class, std::string_view name, std::string_view text);

}  // namespace metacomm
