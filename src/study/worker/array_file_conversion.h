// Rewrites a file of raw numbers or Fortran records for a program of another ABI.
#pragma once

#include <functional>

#include "table/output/output_declaration.h"

namespace metacomm {

// `contents` is the file from which `declaration` has read numbers of `format`, which a program with
// `pointer_size` has written. Returns it with the numbers and record markers of the reader's ABI, or nullopt
// if it needs no change, as when it describes itself. Throws kConversion if a value does not fit, or if the
// file has bytes whose type is not declared.
std::optional<Bytes> ConvertArrayFile(const OutputDeclaration& declaration, ScalarFormat format,
                                      uint8_t pointer_size, std::string_view contents,
                                      const std::function<Abi()>& get_reader_abi);

}  // namespace metacomm
