// Reads an --output-array or --output-column in any format, and checks it against its declaration.
#pragma once

#include <functional>

#include "table/output/companion_files.h"
#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

// `get_producer_abi` is called only if the contents leave the format of their numbers open. Throws
// InvalidOutput, or kNotFound if this host lacks the format's library.
TypedArray ReadOutputArray(const OutputDeclaration& declaration, std::string_view contents,
                           const std::function<Abi()>& get_producer_abi,
                           const CompanionFiles& companions = {});

// Whether the reader finds a value in the start of an output, such as one that a model will append to. Text
// that it cannot read counts as values.
bool MayHaveValues(OutputDeclaration declaration, std::string_view contents);

// Throws InvalidOutput for NaN or infinity, unless `declaration` names that value as the missing one.
void CheckFiniteValues(const OutputDeclaration& declaration, const TypedArray& array);

}  // namespace metacomm
