#pragma once

#include "export/unit_blocks.h"

namespace metacomm {

// Writes a band for each map of each saved unit (docs/results.md). Throws kInvalidArgument unless exactly one
// of the variables has maps, and the units have one grid.
void ExportGeotiff(RunResults& results, const ExportContents& contents, const std::string& path);

}  // namespace metacomm
