#include "export/netcdf_variable.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "datatype/scalar.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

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

// The native format that holds every value of the variable from every ABI in the log. Not for wide floats.
ScalarFormat ChooseStoredFormat(const RunResults& results, size_t variable_index) {
  ScalarFormat stored = results.job_layout().variables()[variable_index].format;
  for (const auto& [type_id, layout] : results.layouts()) {
    const ScalarFormat format = layout.variables()[variable_index].format;
    stored.size = std::max(stored.size, format.size);
    if (format.encoding != stored.encoding) stored = {Encoding::kSigned, 8};
  }
  stored.byte_order = stored.size > 1 ? GetNativeAbi().byte_order : ByteOrder::kBig;
  return stored;
}

nc_type GetNetcdfType(ScalarFormat format) {
  if (format.is_float()) return format.size == 4 ? NC_FLOAT : NC_DOUBLE;
  constexpr nc_type kTypes[][4] = {{NC_UBYTE, NC_USHORT, NC_UINT, NC_UINT64},
                                   {NC_BYTE, NC_SHORT, NC_INT, NC_INT64}};
  return kTypes[format.encoding == Encoding::kSigned][std::countr_zero(format.size)];
}

// Sets slab.ragged_length, and returns the number of elements in each row.
uint64_t MeasureRows(const ResultVariable& variable, size_t variable_index, const UnitBlock& block,
                     const std::vector<VariableParts>& parts, Slab& slab) {
  if (!variable.is_ragged) return variable.GetElementCount();
  for (size_t row = 0; row < parts.size(); ++row) {
    if (const ResultLayout* layout = block.outcomes[row].layout) {
      const uint64_t length = layout->variables()[variable_index].GetRaggedLength(parts[row][variable_index]);
      slab.ragged_length = std::max(slab.ragged_length, length);
    }
  }
  return slab.ragged_length * variable.GetElementCount();
}

template <typename Number>
void ConvertNumbers(ScalarFormat format, ByteView part, ScalarFormat stored_format, uint8_t* output) {
  if (format == stored_format) {
    std::ranges::copy(part, output);
  } else if (format.size == sizeof(Number) && format.encoding == stored_format.encoding) {
    for (size_t offset = 0; offset < part.size(); offset += sizeof(Number)) {
      std::reverse_copy(&part[offset], &part[offset] + sizeof(Number), output + offset);
    }
  } else {
    for (size_t offset = 0; offset < part.size(); offset += format.size, output += sizeof(Number)) {
      if (!ConvertScalar(format, &part[offset], stored_format, output)) {
        throw Error(ErrorCode::kConversion, "a value of the format " + GetFormatName(format) +
                                                " does not fit " + GetFormatName(stored_format));
      }
    }
  }
}

template <typename Number>
bool AreMaskable(std::span<const Number> values, Number fill_value) {
  if constexpr (std::is_floating_point_v<Number>) {
    return true;
  } else if constexpr (sizeof(Number) == 8) {
    constexpr int64_t kLimit = int64_t{1} << 53;
    return std::ranges::all_of(values, [](Number value) {
      return std::cmp_less_equal(-kLimit, value) && std::cmp_less_equal(value, kLimit);
    });
  } else {
    return std::ranges::count(values, fill_value) == 0;
  }
}

// Builds the slab of a numeric result variable. convert(format, part, output) stores the scalars of one part.
template <typename Number, typename Convert>
SlabBuilder MakeNumberBuilder(const ResultVariable& variable, size_t variable_index, Number fill_value,
                              Convert convert) {
  return [=](const UnitBlock& block, const std::vector<VariableParts>& parts) {
    Slab slab;
    const uint64_t row_size = MeasureRows(variable, variable_index, block, parts, slab);
    slab.numbers.resize(row_size * parts.size() * sizeof(Number));
    for (size_t row = 0; row < parts.size(); ++row) {
      const std::span<Number> values(reinterpret_cast<Number*>(slab.numbers.data()) + row * row_size,
                                     row_size);
      size_t count = 0;
      if (const ResultLayout* layout = block.outcomes[row].layout) {
        const ScalarFormat format = layout->variables()[variable_index].format;
        for (const ByteView part : parts[row][variable_index]) {
          convert(format, part, values.data() + count);
          count += part.size() / format.size;
        }
      }
      slab.is_maskable = slab.is_maskable && AreMaskable<Number>(values.first(count), fill_value);
      slab.has_fill_values |= count < row_size;
      std::ranges::fill(values.subspan(count), fill_value);
    }
    return slab;
  };
}

// Builds the slab of a text variable, or the exact decimal text of a numeric one.
SlabBuilder MakeStringBuilder(const ResultVariable& variable, size_t variable_index) {
  return [=](const UnitBlock& block, const std::vector<VariableParts>& parts) {
    Slab slab;
    const uint64_t row_size = MeasureRows(variable, variable_index, block, parts, slab);
    slab.strings.resize(row_size * parts.size());
    for (size_t row = 0; row < parts.size(); ++row) {
      const ResultLayout* layout = block.outcomes[row].layout;
      if (!layout) continue;
      const ScalarFormat format = layout->variables()[variable_index].format;
      size_t index = row * row_size;
      for (const ByteView part : parts[row][variable_index]) {
        if (variable.is_text) {
          slab.strings[index++] = EncodeAsText(part);
          continue;
        }
        for (size_t offset = 0; offset < part.size(); offset += format.size) {
          AppendScalarText(format, &part[offset], slab.strings[index++]);
        }
      }
    }
    return slab;
  };
}

void RoundToDoubles(ScalarFormat format, ByteView part, double* output) {
  for (size_t offset = 0; offset < part.size(); offset += format.size) {
    std::string text;
    AppendScalarText(format, &part[offset], text);
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    *output++ = *end == '\0' ? value : NAN;
  }
}

// A variable with one value per unit. get_value(outcome, parts) returns a std::string or a number of `type`.
template <typename GetValue>
NetcdfVariable DescribeScalarVariable(std::string name, nc_type type, std::string long_name,
                                      GetValue get_value) {
  NetcdfVariable variable{
      .name = std::move(name), .type = type, .attributes = {{"long_name", std::move(long_name)}}};
  variable.build_slab = [get_value](const UnitBlock& block, const std::vector<VariableParts>& parts) {
    Slab slab;
    for (size_t row = 0; row < parts.size(); ++row) {
      auto value = get_value(block.outcomes[row], parts[row]);
      if constexpr (std::is_arithmetic_v<decltype(value)>) {
        const auto* bytes = reinterpret_cast<const uint8_t*>(&value);
        slab.numbers.insert(slab.numbers.end(), bytes, bytes + sizeof value);
      } else {
        slab.strings.push_back(std::move(value));
      }
    }
    return slab;
  };
  return variable;
}

// Turns a variable with one short string per unit into a char array, which readers join into strings again.
// HDF5 takes about 5 microseconds for each variable-length string (journal/netcdf-export.md).
void StoreAsCharacters(NetcdfVariable& variable) {
  variable.type = NC_CHAR;
  variable.is_ragged = true;
  variable.attributes.emplace_back("_Encoding", "utf-8");
  variable.build_slab = [build_strings = std::move(variable.build_slab)](
                            const UnitBlock& block, const std::vector<VariableParts>& parts) {
    const std::vector<std::string> strings = build_strings(block, parts).strings;
    Slab slab{.ragged_length = 1};
    for (const std::string& text : strings)
      slab.ragged_length = std::max<uint64_t>(slab.ragged_length, text.size());
    slab.numbers.resize(slab.ragged_length * strings.size());
    for (size_t row = 0; row < strings.size(); ++row)
      std::ranges::copy(strings[row], &slab.numbers[row * slab.ragged_length]);
    return slab;
  };
}

// Identifiers with leading zeros, such as the gauge number 07152000, and integers that a double would round
// stay text.
std::vector<nc_type> InferColumnTypes(const MemberTable& members) {
  std::vector<nc_type> types(members.column_names().size(), NC_INT64);
  std::vector<bool> has_long_integer(types.size());
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < members.row_count(); ++row) {
    SplitPackedRow(members.GetPackedRow(row), cells);
    for (size_t column = 0; column < types.size(); ++column) {
      const std::string_view cell = cells[column];
      if (types[column] == NC_STRING) continue;
      const bool is_integer = cell.find_first_not_of("+-0123456789") == std::string_view::npos;
      if (is_integer && cell.size() > std::numeric_limits<double>::digits10) has_long_integer[column] = true;
      if (is_integer && (!ParseNumber<int64_t>(cell) || (cell.size() > 1 && cell[0] == '0'))) {
        types[column] = NC_STRING;
      } else if (!is_integer) {
        types[column] = ParseNumber<double>(cell) ? NC_DOUBLE : NC_STRING;
      }
      if (types[column] == NC_DOUBLE && has_long_integer[column]) types[column] = NC_STRING;
    }
  }
  return types;
}

}  // namespace

Bytes GetFillValue(nc_type type) {
  return VisitNumberType(type, [](auto value) {
    Bytes bytes(sizeof value);
    std::memcpy(bytes.data(), &value, sizeof value);
    return bytes;
  });
}

std::vector<NetcdfVariable> DescribeOutcomeVariables(bool has_failures) {
  using Parts = const VariableParts&;
  std::vector<NetcdfVariable> variables = {
      DescribeScalarVariable(
          "realization", NC_INT64, "unit id",
          [](const UnitOutcome& outcome, Parts) { return static_cast<int64_t>(outcome.unit_id); }),
      DescribeScalarVariable(
          "status", NC_BYTE, "outcome of the unit",
          [](const UnitOutcome& outcome, Parts) { return int8_t{outcome.layout == nullptr}; }),
      DescribeScalarVariable(
          "site", NC_STRING, "site that ran the unit",
          [](const UnitOutcome& outcome, Parts) { return EscapeUnprintable(outcome.site); }),
      DescribeScalarVariable(
          "host", NC_STRING, "host that ran the unit",
          [](const UnitOutcome& outcome, Parts) { return EscapeUnprintable(outcome.host); }),
      DescribeScalarVariable("rank", NC_UINT, "worker that computed the result; 0 for a failed unit",
                             [](const UnitOutcome& outcome, Parts) { return uint32_t{outcome.rank}; })};
  variables[0].attributes.insert(variables[0].attributes.end(),
                                 {{"standard_name", "realization"}, {"units", "1"}});
  variables[1].attributes.emplace_back("flag_meanings", "saved failed");
  StoreAsCharacters(variables[2]);
  StoreAsCharacters(variables[3]);
  if (has_failures) {
    variables.push_back(
        DescribeScalarVariable("error", NC_STRING, "failure message",
                               [](const UnitOutcome& outcome, Parts) { return outcome.failure_message; }));
  }
  return variables;
}

std::vector<NetcdfVariable> DescribeParameterVariables(const RunResults& results) {
  std::vector<NetcdfVariable> variables;
  if (!results.table_job()) return variables;
  const MemberTable& members = results.table_job()->members;
  const std::vector<nc_type> types = InferColumnTypes(members);
  for (size_t column = 0; column < types.size(); ++column) {
    const auto describe_column = [&](auto parse_cell) {
      const std::string& name = members.column_names()[column];
      return DescribeScalarVariable(
          name, types[column], name,
          [&members, column, parse_cell](const UnitOutcome& outcome, const VariableParts&) {
            return parse_cell(members.GetCell(outcome.unit_id, column));
          });
    };
    if (types[column] == NC_INT64) {
      variables.push_back(describe_column([](std::string_view cell) { return *ParseNumber<int64_t>(cell); }));
    } else if (types[column] == NC_DOUBLE) {
      variables.push_back(describe_column([](std::string_view cell) { return *ParseNumber<double>(cell); }));
    } else {
      variables.push_back(describe_column([](std::string_view cell) { return std::string(cell); }));
      StoreAsCharacters(variables.back());
    }
    variables.back().collision_prefix = "parameter_";
    variables.back().attributes.emplace_back("comment", "column of the parameter table");
  }
  return variables;
}

std::vector<NetcdfVariable> DescribeResultVariables(const RunResults& results, size_t variable_index) {
  const ResultVariable& source = results.job_layout().variables()[variable_index];
  NetcdfVariable variable{.name = source.name,
                          .attributes = {{"long_name", source.name}, {"ancillary_variables", "status"}},
                          .result_variable_index = variable_index,
                          .is_ragged = source.is_ragged,
                          .shape = source.shape};
  if (!source.units.empty()) variable.attributes.emplace_back("units", source.units);
  const bool is_wide_float = std::ranges::any_of(results.layouts(), [&](const auto& entry) {
    return entry.second.variables()[variable_index].format.encoding > Encoding::kBinary64;
  });

  std::vector<NetcdfVariable> variables = {variable};
  if (source.is_text || is_wide_float) {
    variables[0].build_slab = MakeStringBuilder(source, variable_index);
    if (!source.units.empty()) variables[0].attributes.pop_back();  // CF has units only for numbers.
    const bool has_bounded_size = source.is_nul_padded || is_wide_float;
    if (has_bounded_size && !source.is_ragged && source.shape.empty()) StoreAsCharacters(variables[0]);
  } else {
    const ScalarFormat stored_format = ChooseStoredFormat(results, variable_index);
    variables[0].type = GetNetcdfType(stored_format);
    variables[0].build_slab = VisitNumberType(variables[0].type, [&]<typename Number>(Number fill_value) {
      return MakeNumberBuilder(
          source, variable_index, fill_value, [=](ScalarFormat format, ByteView part, Number* output) {
            ConvertNumbers<Number>(format, part, stored_format, reinterpret_cast<uint8_t*>(output));
          });
    });
  }
  if (is_wide_float) {
    variables[0].attributes.emplace_back("comment",
                                         "exact decimal value of a float that is wider than double");
    variable.name += "_rounded";
    variable.type = NC_DOUBLE;
    variable.attributes[0].second += " rounded to double";
    variable.build_slab = MakeNumberBuilder(source, variable_index, double{NAN}, RoundToDoubles);
    variables.push_back(variable);
  }
  if (source.is_ragged) {
    variables.push_back(DescribeScalarVariable(
        source.name + "_length", NC_INT64, "length of " + source.name,
        [variable_index](const UnitOutcome& outcome, const VariableParts& parts) -> int64_t {
          if (!outcome.layout) return 0;
          return outcome.layout->variables()[variable_index].GetRaggedLength(parts[variable_index]);
        }));
  }
  return variables;
}

}  // namespace metacomm
