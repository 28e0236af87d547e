// Reads numbers from a model's text output (docs/table-outputs.md).
#pragma once

#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

// Returns the declared column, or all numbers, as an array of one dimension in the worker's format. Throws
// InvalidOutput unless the whole text has exactly one consistent reading.
TypedArray ReadTextArray(const OutputDeclaration& declaration, std::string_view text);

}  // namespace metacomm
