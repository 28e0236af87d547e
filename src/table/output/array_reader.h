// Reads an --output-array or --output-column in any format, and checks it against its declaration.
#pragma once

#include <functional>

#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

// `get_producer_abi` is called only if the contents leave the format of their numbers open. Throws
// InvalidOutput, or kNotFound if this host lacks the format's library.
TypedArray ReadOutputArray(const OutputDeclaration& declaration, std::string_view contents,
                           const std::function<Abi()>& get_producer_abi);

// Throws InvalidOutput for NaN or infinity, unless `declaration` names that value as the missing one.
void CheckFiniteValues(const OutputDeclaration& declaration, const TypedArray& array);

}  // namespace metacomm
