// Keys of Field::attributes. The others are attributes of the same name in NetCDF.
#pragma once

namespace metacomm {

// The names of the field's dimensions, with "/" between them.
constexpr const char* kDimensionsAttribute = "dimensions";
// The field, "NAME", whose coordinate "NAME.x" is.
constexpr const char* kCoordinateOfAttribute = "coordinate_of";
// Starts the keys that only the Python client reads.
constexpr const char* kPythonAttributePrefix = "python_";
// The NumPy type of a field of times or durations.
constexpr const char* kTimeTypeAttribute = "python_dtype";

}  // namespace metacomm
