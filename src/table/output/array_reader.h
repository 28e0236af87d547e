// Reads an --output-array or --output-column in any format, and checks it against its declaration.
#pragma once

#include <filesystem>
#include <functional>

#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

// The file of an output, for the files beside it that describe it: a header, a projection or a world file.
struct CompanionFiles {
  std::filesystem::path output_path;  // Empty for the standard output.

  // Returns the contents of the file with that extension, in lower or upper case, in place of the output's.
  std::optional<std::string> ReadCompanion(std::string extension) const;
};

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
