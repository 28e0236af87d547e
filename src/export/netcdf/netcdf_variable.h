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

  void AppendValue(std::string text) { strings.push_back(std::move(text)); }
  template <typename Number>
  void AppendValue(Number value) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(&value);
    numbers.insert(numbers.end(), bytes, bytes + sizeof value);
  }
};

// The units of a block, taken apart once for all variables.
struct BlockRows {
  explicit BlockRows(const UnitBlock& block, const MemberTable* members = nullptr);

  const std::vector<UnitOutcome>& outcomes;
  std::optional<uint64_t> selected_element_count;
  std::vector<VariableParts> parts;                  // Empty for a failed unit.
  std::vector<std::vector<std::string_view>> cells;  // Of `members`.
};

using SlabBuilder = std::function<Slab(const BlockRows& rows)>;

// Its dimensions are the realization, the ragged dimension if it has one, and `shape`.
struct NetcdfVariable {
  std::string name;  // Not yet a valid or unique NetCDF name.
  std::string collision_prefix = "result_";
  nc_type type = NC_STRING;
  std::vector<std::pair<std::string, std::string>> attributes;
  // For the values of a result variable: its index. Variables with equal indices share their dimensions.
  std::optional<size_t> result_variable_index;
  bool is_ragged = false;  // For NC_CHAR, that dimension is the length of the strings.
  std::vector<uint64_t> shape;
  Bytes fill_value;  // One element of `type`, if it is declared as _FillValue.
  double precision = 0;
  std::optional<size_t> measured_variable_index;  // For the lengths of a ragged variable.
  SlabBuilder build_slab;

  // The one result variable whose parts build_slab reads.
  std::optional<size_t> GetReadVariableIndex() const {
    return result_variable_index ? result_variable_index : measured_variable_index;
  }
};

// Calls function(fill_value) with the C++ type of the numeric `type`.
template <typename Function>
auto VisitNumberType(nc_type type, Function&& function) {
  switch (type) {
    case NC_BYTE:
      return function(int8_t{NC_FILL_BYTE});
    case NC_UBYTE:
      return function(uint8_t{NC_FILL_UBYTE});
    case NC_SHORT:
      return function(int16_t{NC_FILL_SHORT});
    case NC_USHORT:
      return function(uint16_t{NC_FILL_USHORT});
    case NC_INT:
      return function(int32_t{NC_FILL_INT});
    case NC_UINT:
      return function(uint32_t{NC_FILL_UINT});
    case NC_INT64:
      return function(int64_t{NC_FILL_INT64});
    case NC_UINT64:
      return function(uint64_t{NC_FILL_UINT64});
    case NC_FLOAT:
      return function(std::numeric_limits<float>::quiet_NaN());
    default:
      METACOMM_CHECK(type == NC_DOUBLE);
      return function(std::numeric_limits<double>::quiet_NaN());
  }
}

// The number of elements that one unit has of a variable that is not of type NC_CHAR, without padding.
uint64_t CountElements(const BlockRows& rows, size_t row, const NetcdfVariable& variable);

// One element of `type` with the fill value: NaN for floats, and NetCDF's default for integers.
Bytes GetFillValue(nc_type type);

// Turns a variable with one short string per unit into a char array, which readers join into strings again.
// HDF5 takes about 5 microseconds for each variable-length string (journal/netcdf-export.md).
void StoreAsCharacters(NetcdfVariable& variable);

// Removes the padding from a slab of the ragged result variable `variable_index`, and returns the sum of its
// lengths.
uint64_t RemovePadding(const BlockRows& rows, size_t variable_index, Slab& slab);

// The builders in the following variables refer to `results`.

// The realization coordinate, then the status, the provenance and, if there are failures, their messages.
std::vector<NetcdfVariable> DescribeOutcomeVariables(bool has_failures);
// They give way to a column or field of the same name.
std::vector<NetcdfVariable> DescribeCostVariables();
// The values, in a type that holds those of every ABI in the log. A float wider than double gives its exact
// decimal text and "<name>_rounded". A ragged variable also gives "<name>_length". An attribute
// that differs between units gives "<name>_<attribute>". `widens_integers` doubles the size of an integer
// type.
std::vector<NetcdfVariable> DescribeResultVariables(const RunResults& results, size_t variable_index,
                                                    bool widens_integers = false);
// The one of those variables that has the values of a numeric result variable as numbers.
NetcdfVariable DescribeNumericVariable(const RunResults& results, size_t variable_index);

}  // namespace metacomm
