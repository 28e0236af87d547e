#include "table/output/output_file_decoder.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <mutex>

#include "base/error.h"
#include "table/output/formats/array_formats.h"

namespace metacomm {

std::vector<DecodedArray> DecodeOutputFile(ByteView contents) {
  if (!IsNetcdfFile(AsText(contents))) return {};
  static std::mutex library_mutex;
  const std::scoped_lock lock(library_mutex);
  std::vector<DecodedArray> arrays;
  try {
    for (TypedArray& array : ReadNetcdfFloatVariables(AsText(contents))) {
      const ByteView elements = array.elements;
      arrays.push_back({fmt::format("{}[{}]", array.name, fmt::join(array.shape, ",")),
                        Type::MakeScalar(array.c_type, GetNativeAbi()),
                        Bytes(elements.begin(), elements.end()), std::move(array.missing_value)});
    }
  } catch (const std::exception& exception) {
    LogMessage(fmt::format("only the checksum of a NetCDF output is compared: {}", exception.what()));
  }
  return arrays;
}

}  // namespace metacomm
