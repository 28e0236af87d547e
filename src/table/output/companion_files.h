// The files beside a GeoTIFF file or an ESRI grid that describe it (docs/internals/tables.md).
#pragma once

#include <filesystem>

#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

struct CompanionFiles {
  std::filesystem::path output_path;  // Empty for the standard output.

  // Returns the contents of the file with that extension, in lower or upper case, in place of the output's.
  std::optional<std::string> ReadCompanion(std::string extension) const;
};

// Gives `grid`, as its format's reader has returned it, the values, the position and the reference system
// that GDAL finds for it. Throws InvalidOutput for a companion file that matters and is not supported.
void ApplyCompanionFiles(const OutputDeclaration& declaration, bool is_tiff, const CompanionFiles& companions,
                         TypedArray& grid);

}  // namespace metacomm
