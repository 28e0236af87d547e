// The readers of files that describe their own arrays (docs/table-outputs.md). Each throws InvalidOutput for
// a file that is damaged or that it does not support.
#pragma once

#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

bool IsNpyFile(std::string_view contents);
TypedArray ReadNpyArray(const OutputDeclaration& declaration, std::string_view contents);

bool IsEsriAsciiGrid(std::string_view contents);
TypedArray ReadEsriAsciiGrid(const OutputDeclaration& declaration, std::string_view contents);
// A .flt, .bil, .bip or .bsq file, which `header_text` describes.
TypedArray ReadEsriBinaryGrid(const OutputDeclaration& declaration, std::string_view contents,
                              std::string_view header_text, bool is_float_file);

// Heads, drawdowns and concentrations of MODFLOW, without record markers.
bool IsModflowFile(std::string_view contents);
// Whether `contents` starts with the time step and the label of any record of MODFLOW or MT3D, such as a
// budget's.
bool HasModflowLabel(std::string_view contents);
TypedArray ReadModflowArray(const OutputDeclaration& declaration, std::string_view contents);

// These two readers load their libraries on first use, and throw kNotFound if the host lacks them.
bool IsNetcdfFile(std::string_view contents);
TypedArray ReadNetcdfVariable(const OutputDeclaration& declaration, std::string_view contents);
// Returns the named variables of the root group that are floats once unpacked, up to a total size of 256 MiB.
std::vector<TypedArray> ReadNetcdfFloatVariables(std::string_view contents);

bool IsTiffFile(std::string_view contents);
// The values are still packed, with these attributes, which a companion file may override.
constexpr const char *kScaleAttribute = "scale_factor", *kOffsetAttribute = "add_offset";
[[noreturn]] inline void RefuseControlPoints() {
  throw InvalidOutput(
      "has ground control points, which give no grid; resample it with gdalwarp, or declare coordinates=no");
}
TypedArray ReadGeotiffImage(const OutputDeclaration& declaration, std::string_view contents);

// Returns the contents of each record of a sequential unformatted file of Fortran, whose markers have 4 or 8
// bytes. Returns none unless the markers account for the whole file.
std::vector<std::string_view> SplitFortranRecords(std::string_view contents, ByteOrder byte_order);
// Whether `contents`, which SplitFortranRecords does not accept, is the start of a file of equal records.
// `raw_format` is that in which it would be read as bare numbers.
bool IsTruncatedFortranFile(std::string_view contents, ScalarFormat raw_format);

}  // namespace metacomm
