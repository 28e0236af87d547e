#pragma once

#include "ensemble/context/file_decoder.h"

namespace metacomm {

// The ResultFileDecoder of table runs. It reads the floating-point variables of a NetCDF file.
std::vector<DecodedArray> DecodeOutputFile(ByteView contents);

}  // namespace metacomm
