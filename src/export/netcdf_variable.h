// The variables of a NetCDF export, and the conversion of a block of units into their values.
#pragma once

#include <netcdf.h>

#include "export/unit_blocks.h"

namespace metacomm {

// The values of one variable for the units of one block, in row-major order.
struct Slab {
  uint64_t ragged_length = 0;  // The greatest among the rows; shorter rows are padded.
  Bytes numbers;               // In native format.
  std::vector<std::string> strings;
  bool has_fill_values = false;
  // False if a reader that masks the integer fill value, and so converts to double, would change a real
  // value.
  bool is_maskable = true;
};

// `parts` has an element for each outcome of the block; that of a failed unit is empty.
using SlabBuilder = std::function<Slab(const UnitBlock& block, const std::vector<VariableParts>& parts)>;

// Its dimensions are the realization, the ragged dimension if it has one, and `shape`.
struct NetcdfVariable {
  std::string name;  // Not yet a valid or unique NetCDF name.
  std::string collision_prefix = "result_";
  nc_type type = NC_STRING;
  std::vector<std::pair<const char*, std::string>> attributes;
  // For the values of a result variable: its index. Variables with equal indices share their dimensions.
  std::optional<size_t> result_variable_index;
  bool is_ragged = false;  // For NC_CHAR, that dimension is the length of the strings.
  std::vector<uint64_t> shape;
  SlabBuilder build_slab;
};

// One element of `type` with the fill value: NaN for floats, and NetCDF's default for integers.
Bytes GetFillValue(nc_type type);

// The builders in the following variables refer to `results`.

// The realization coordinate, then the status, the provenance and, if there are failures, their messages.
std::vector<NetcdfVariable> DescribeOutcomeVariables(bool has_failures);
// One variable per table column: integer, double or string, whichever holds all its cells.
std::vector<NetcdfVariable> DescribeParameterVariables(const RunResults& results);
// The values, in a type that holds those of every ABI in the log. A float wider than double gives its exact
// decimal text and "<name>_rounded". A ragged variable also gives "<name>_length".
std::vector<NetcdfVariable> DescribeResultVariables(const RunResults& results, size_t variable_index);

}  // namespace metacomm
