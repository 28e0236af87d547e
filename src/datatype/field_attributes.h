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
// On the first field of a result whose function has parsed the command line: "FUNCTION:ARGUMENTS", as hashes.
constexpr const char* kCommandLineAttribute = "python_command_line";
// Marks the only field of a record that exists only to hold kCommandLineAttribute.
constexpr const char* kPlainValueAttribute = "python_plain_value";

}  // namespace metacomm
