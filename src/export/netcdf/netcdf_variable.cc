#include "export/netcdf/netcdf_variable.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "datatype/missing_value.h"
#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/output_collector.h"

namespace metacomm {
namespace {

template <typename Number>
Bytes GetBytes(Number value) {
  Bytes bytes(sizeof value);
  std::memcpy(bytes.data(), &value, sizeof value);
  return bytes;
}

// The native format that holds every value of the variable from every ABI in the log. Not for wide floats.
ScalarFormat ChooseStoredFormat(const RunResults& results, size_t variable_index, bool widens_integers) {
  ScalarFormat stored = results.job_layout().variables()[variable_index].format;
  for (const auto& [type_id, layout] : results.layouts()) {
    const ScalarFormat format = layout.variables()[variable_index].format;
    stored.size = std::max(stored.size, format.size);
    if (format.encoding != stored.encoding)
      stored = {format.is_float() || stored.is_float() ? Encoding::kBinary64 : Encoding::kSigned, 8};
  }
  if (widens_integers && stored.is_integer() && stored.size < 8) stored.size *= 2;
  stored.byte_order = stored.size > 1 ? GetNativeAbi().byte_order : ByteOrder::kBig;
  return stored;
}

nc_type GetNetcdfType(ScalarFormat format) {
  if (format.is_float()) return format.size == 4 ? NC_FLOAT : NC_DOUBLE;
  constexpr nc_type kTypes[][4] = {{NC_UBYTE, NC_USHORT, NC_UINT, NC_UINT64},
                                   {NC_BYTE, NC_SHORT, NC_INT, NC_INT64}};
  return kTypes[format.encoding == Encoding::kSigned][std::countr_zero(format.size)];
}

uint64_t GetRaggedLength(const UnitOutcome& outcome, const VariableParts& parts, size_t variable_index) {
  return outcome.layout ? outcome.layout->variables()[variable_index].GetRaggedLength(parts[variable_index])
                        : 0;
}

// Sets slab.ragged_length, and returns the number of elements in each row.
uint64_t MeasureRows(const ResultVariable& variable, size_t variable_index, const BlockRows& rows,
                     Slab& slab) {
  if (!variable.is_ragged) return rows.selected_element_count.value_or(variable.GetElementCount());
  for (size_t row = 0; row < rows.parts.size(); ++row)
    slab.ragged_length =
        std::max(slab.ragged_length, GetRaggedLength(rows.outcomes[row], rows.parts[row], variable_index));
  return slab.ragged_length * variable.GetElementCount();
}

// Also converts an integer to a double, if that is exact.
bool ConvertElement(ScalarFormat format, const uint8_t* source, ScalarFormat stored_format, uint8_t* output) {
  if (format.is_float() || stored_format.encoding != Encoding::kBinary64)
    return ConvertScalar(format, source, stored_format, output);
  const std::optional<double> value = ReadDouble(format, source);
  if (value) std::memcpy(output, &*value, sizeof(double));
  return value.has_value();
}

template <typename Number>
void ConvertNumbers(ScalarFormat format, ByteView part, ScalarFormat stored_format, uint8_t* output) {
  if (format == stored_format) {
    std::copy_n(part.data(), part.size(), output);
  } else if (format.size == sizeof(Number) && format.encoding == stored_format.encoding) {
    for (size_t offset = 0; offset < part.size(); offset += sizeof(Number)) {
      std::reverse_copy(&part[offset], &part[offset] + sizeof(Number), output + offset);
    }
  } else {
    for (size_t offset = 0; offset < part.size(); offset += format.size, output += sizeof(Number)) {
      if (!ConvertElement(format, &part[offset], stored_format, output)) {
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

// Returns the missing value of `variable` as a Number.
template <typename Number, typename Convert>
std::optional<Number> ConvertMissingValue(const ResultVariable& variable, const Convert& convert) {
  if (variable.missing_value.empty()) return std::nullopt;
  Number marker{};
  convert(variable.format, variable.missing_value, &marker);
  return marker;
}

// Returns the declared missing value. Floats have NaN unless all layouts declare the same.
template <typename Number, typename Convert>
std::optional<Number> ChooseFillValue(const RunResults& results, size_t variable_index,
                                      const Convert& convert) {
  std::optional<Number> chosen =
      ConvertMissingValue<Number>(results.job_layout().variables()[variable_index], convert);
  for (const auto& [type_id, layout] : results.layouts()) {
    const std::optional<Number> marker =
        ConvertMissingValue<Number>(layout.variables()[variable_index], convert);
    if (std::is_floating_point_v<Number> && (!marker || marker != chosen))
      return std::numeric_limits<Number>::quiet_NaN();
    if (!chosen) chosen = marker;
  }
  return chosen;
}

// Builds the slab of a numeric result variable. convert(format, part, output) stores the scalars of one part.
template <typename Number, typename Convert>
SlabBuilder MakeNumberBuilder(const ResultVariable& variable, size_t variable_index, Number fill_value,
                              bool is_declared, Convert convert) {
  return [=](const BlockRows& rows) {
    const std::vector<VariableParts>& parts = rows.parts;
    Slab slab;
    const uint64_t row_size = MeasureRows(variable, variable_index, rows, slab);
    slab.numbers.resize(row_size * parts.size() * sizeof(Number));
    for (size_t row = 0; row < parts.size(); ++row) {
      const std::span<Number> values(reinterpret_cast<Number*>(slab.numbers.data()) + row * row_size,
                                     row_size);
      size_t count = 0;
      if (const ResultLayout* layout = rows.outcomes[row].layout) {
        const ScalarFormat format = layout->variables()[variable_index].format;
        for (const ByteView part : parts[row][variable_index]) {
          convert(format, part, values.data() + count);
          count += part.size() / format.size;
        }
        const std::optional<Number> marker =
            ConvertMissingValue<Number>(layout->variables()[variable_index], convert);
        if (std::is_integral_v<Number> && is_declared && marker != fill_value &&
            std::ranges::count(values.first(count), fill_value) > 0) {
          throw Error(
              ErrorCode::kConversion,
              fmt::format(
                  "unit {} has the value {} in {}, which is the missing value of other units; export as CSV",
                  rows.outcomes[row].unit_id, fill_value, variable.name));
        }
        if (marker && marker != fill_value) std::ranges::replace(values.first(count), *marker, fill_value);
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
  return [=](const BlockRows& rows) {
    const std::vector<VariableParts>& parts = rows.parts;
    Slab slab;
    const uint64_t row_size = MeasureRows(variable, variable_index, rows, slab);
    slab.strings.resize(row_size * parts.size());
    for (size_t row = 0; row < parts.size(); ++row) {
      const ResultLayout* layout = rows.outcomes[row].layout;
      if (!layout) continue;
      const ScalarFormat format = layout->variables()[variable_index].format;
      const Bytes& marker = layout->variables()[variable_index].missing_value;
      size_t index = row * row_size;
      for (const ByteView part : parts[row][variable_index]) {
        if (variable.is_text) {
          slab.strings[index++] = EncodeAsText(part);
          continue;
        }
        for (size_t offset = 0; offset < part.size(); offset += format.size) {
          if (IsMissingValue(format, &part[offset], marker)) {
            slab.strings[index++] = "nan";
          } else {
            AppendScalarText(format, &part[offset], slab.strings[index++]);
          }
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
                                      const GetValue& get_value) {
  NetcdfVariable variable{
      .name = std::move(name), .type = type, .attributes = {{"long_name", std::move(long_name)}}};
  variable.build_slab = [get_value](const BlockRows& rows) {
    Slab slab;
    for (size_t row = 0; row < rows.parts.size(); ++row)
      slab.AppendValue(get_value(rows.outcomes[row], rows.parts[row]));
    return slab;
  };
  return variable;
}

// Returns the attributes that all layouts agree on, and appends a variable for each of the others.
std::map<std::string, std::string> UniteAttributes(const RunResults& results, size_t variable_index,
                                                   std::vector<NetcdfVariable>& variables) {
  const auto list_attributes = [variable_index](const ResultLayout& layout) {
    const ResultVariable& variable = layout.variables()[variable_index];
    std::map<std::string, std::string> attributes = variable.attributes;
    attributes.erase(kDimensionsAttribute);
    attributes.erase(kCoordinateOfAttribute);
    std::erase_if(attributes,
                  [](const auto& entry) { return entry.first.starts_with(kPythonAttributePrefix); });
    if (!variable.units.empty()) attributes["units"] = variable.units;
    if (variable.precision > 0) attributes["precision"] = fmt::format("{}", variable.precision);
    return attributes;
  };
  std::map<std::string, std::string> common = list_attributes(results.job_layout());
  std::set<std::string> varying_keys;
  for (const auto& [type_id, layout] : results.layouts()) {
    std::vector<std::pair<std::string, std::string>> differences;
    std::ranges::set_symmetric_difference(common, list_attributes(layout), std::back_inserter(differences));
    for (const auto& [key, text] : differences) varying_keys.insert(key);
  }
  const std::string& name = results.job_layout().variables()[variable_index].name;
  for (const std::string& key : varying_keys) {
    common.erase(key);
    variables.push_back(DescribeScalarVariable(
        fmt::format("{}_{}", name, key), NC_STRING, fmt::format("{} of {}", key, name),
        [=](const UnitOutcome& outcome, const VariableParts&) {
          return outcome.layout ? EscapeUnprintable(list_attributes(*outcome.layout)[key]) : "";
        }));
  }
  return common;
}

}  // namespace

void StoreAsCharacters(NetcdfVariable& variable) {
  variable.type = NC_CHAR;
  variable.is_ragged = true;
  variable.attributes.emplace_back("_Encoding", "utf-8");
  variable.build_slab = [build_strings = std::move(variable.build_slab)](const BlockRows& rows) {
    const std::vector<std::string> strings = build_strings(rows).strings;
    Slab slab{.ragged_length = 1};
    for (const std::string& text : strings)
      slab.ragged_length = std::max<uint64_t>(slab.ragged_length, text.size());
    slab.numbers.resize(slab.ragged_length * strings.size());
    for (size_t row = 0; row < strings.size(); ++row)
      std::ranges::copy(strings[row], &slab.numbers[row * slab.ragged_length]);
    return slab;
  };
}

BlockRows::BlockRows(const UnitBlock& block, const MemberTable* members)
    : outcomes(block.outcomes),
      selected_element_count(block.selected_element_count),
      parts(outcomes.size()),
      cells(outcomes.size()) {
  for (size_t row = 0; row < outcomes.size(); ++row) {
    if (outcomes[row].layout) outcomes[row].GetParts(parts[row]);
    if (members != nullptr) SplitPackedRow(members->GetPackedRow(outcomes[row].unit_id), cells[row]);
  }
}

uint64_t CountElements(const BlockRows& rows, size_t row, const NetcdfVariable& variable) {
  const uint64_t count =
      std::accumulate(variable.shape.begin(), variable.shape.end(), uint64_t{1}, std::multiplies());
  if (!variable.is_ragged) return count;
  return count * GetRaggedLength(rows.outcomes[row], rows.parts[row], variable.result_variable_index.value());
}

uint64_t RemovePadding(const BlockRows& rows, size_t variable_index, Slab& slab) {
  uint64_t total_length = 0;
  const auto compact = [&](auto& values) {
    if (values.empty()) return;
    const size_t unit_size = values.size() / rows.outcomes.size() / slab.ragged_length;
    for (size_t row = 0; row < rows.outcomes.size(); ++row) {
      const uint64_t length = GetRaggedLength(rows.outcomes[row], rows.parts[row], variable_index);
      const auto source = values.begin() + row * slab.ragged_length * unit_size;
      if (row * slab.ragged_length != total_length)
        std::move(source, source + length * unit_size, values.begin() + total_length * unit_size);
      total_length += length;
    }
    values.resize(total_length * unit_size);
  };
  compact(slab.numbers);
  compact(slab.strings);
  slab.has_fill_values = false;
  return total_length;
}

Bytes GetFillValue(nc_type type) {
  return VisitNumberType(type, [](auto value) { return GetBytes(value); });
}

std::vector<NetcdfVariable> DescribeOutcomeVariables(bool has_failures) {
  using Parts = const VariableParts&;
  std::vector<NetcdfVariable> variables = {
      DescribeScalarVariable(
          "realization", NC_INT64, "unit id",
          [](const UnitOutcome& outcome, Parts) { return static_cast<int64_t>(outcome.unit_id); }),
      DescribeScalarVariable(
          "status", NC_BYTE, "outcome of the unit",
          [](const UnitOutcome& outcome, Parts) { return static_cast<int8_t>(outcome.status); }),
      DescribeScalarVariable(
          "site", NC_STRING, "site that ran the unit",
          [](const UnitOutcome& outcome, Parts) { return EscapeUnprintable(outcome.site); }),
      DescribeScalarVariable(
          "host", NC_STRING, "host that ran the unit",
          [](const UnitOutcome& outcome, Parts) { return EscapeUnprintable(outcome.host); }),
      DescribeScalarVariable("rank", NC_UINT, "worker that computed the result; 0 for a failed unit",
                             [](const UnitOutcome& outcome, Parts) { return uint32_t{outcome.rank}; }),
      DescribeScalarVariable("revision", NC_UINT, "revision of the experiment that gave the outcome",
                             [](const UnitOutcome& outcome, Parts) { return outcome.revision; })};
  variables[0].attributes.insert(variables[0].attributes.end(),
                                 {{"standard_name", "realization"}, {"units", "1"}});
  StoreAsCharacters(variables[2]);
  StoreAsCharacters(variables[3]);
  if (has_failures) {
    variables.push_back(
        DescribeScalarVariable("error", NC_STRING, "failure message",
                               [](const UnitOutcome& outcome, Parts) { return outcome.failure_message; }));
  }
  return variables;
}

std::vector<NetcdfVariable> DescribeCostVariables() {
  using Parts = const VariableParts&;
  std::vector<NetcdfVariable> variables = {
      DescribeScalarVariable("seconds", NC_DOUBLE, "run time of the unit",
                             [](const UnitOutcome& outcome, Parts) {
                               const bool is_known = outcome.layout && outcome.cost.attempt_count > 0;
                               return is_known ? ToSeconds(outcome.cost.duration) : double{NAN};
                             }),
      DescribeScalarVariable("attempt_count", NC_UINT, "number of attempts; 0 if unknown",
                             [](const UnitOutcome& outcome, Parts) { return outcome.cost.attempt_count; }),
      DescribeScalarVariable("peak_memory_bytes", NC_UINT64, "peak resident memory; 0 if unknown",
                             [](const UnitOutcome& outcome, Parts) { return outcome.cost.peak_memory_size; }),
      DescribeScalarVariable("restart_count", NC_UINT,
                             "number of checkpoints from which the unit was continued",
                             [](const UnitOutcome& outcome, Parts) { return outcome.cost.restart_count; })};
  variables[0].attributes.emplace_back("units", "s");
  variables[0].fill_value = GetFillValue(NC_DOUBLE);
  for (NetcdfVariable& variable : variables) variable.collision_prefix = "provenance_";
  return variables;
}

std::vector<NetcdfVariable> DescribeResultVariables(const RunResults& results, size_t variable_index,
                                                    bool widens_integers) {
  const ResultVariable& source = results.job_layout().variables()[variable_index];
  std::vector<NetcdfVariable> variables(1);
  std::map<std::string, std::string> attributes = UniteAttributes(results, variable_index, variables);
  attributes.try_emplace("long_name", source.GetLocalName());
  if (!source.IsCoordinate()) attributes["ancillary_variables"] = "status";
  NetcdfVariable variable{.name = source.name,
                          .result_variable_index = variable_index,
                          .is_ragged = source.is_ragged,
                          .shape = source.shape,
                          .precision = attributes.erase("precision") > 0 ? source.precision : 0};
  const bool is_wide_float = std::ranges::any_of(results.layouts(), [&](const auto& entry) {
    return entry.second.variables()[variable_index].format.encoding > Encoding::kBinary64;
  });
  if (is_wide_float) {
    NetcdfVariable& rounded = variables.emplace_back(variable);
    rounded.name += "_rounded";
    rounded.type = NC_DOUBLE;
    auto rounded_attributes = attributes;
    rounded_attributes["long_name"] += " rounded to double";
    rounded.attributes.assign(rounded_attributes.begin(), rounded_attributes.end());
    rounded.fill_value = GetFillValue(NC_DOUBLE);
    rounded.build_slab = MakeNumberBuilder(source, variable_index, double{NAN}, true, RoundToDoubles);
    attributes["comment"] = "exact decimal value of a float that is wider than double";
  }
  if (source.is_text || is_wide_float) attributes.erase("units");  // CF has units only for numbers.
  variable.attributes.assign(attributes.begin(), attributes.end());
  if (source.is_text || is_wide_float) {
    variable.build_slab = MakeStringBuilder(source, variable_index);
    const bool has_bounded_size = (source.is_nul_padded && !source.IsCoordinate()) || is_wide_float;
    if (has_bounded_size && !source.is_ragged && source.shape.empty()) StoreAsCharacters(variable);
  } else {
    const ScalarFormat stored_format = ChooseStoredFormat(results, variable_index, widens_integers);
    variable.type = GetNetcdfType(stored_format);
    variable.build_slab = VisitNumberType(variable.type, [&]<typename Number>(Number default_fill_value) {
      const auto convert = [=](ScalarFormat format, ByteView part, Number* output) {
        ConvertNumbers<Number>(format, part, stored_format, reinterpret_cast<uint8_t*>(output));
      };
      const std::optional<Number> fill_value = ChooseFillValue<Number>(results, variable_index, convert);
      if (fill_value) variable.fill_value = GetBytes(*fill_value);
      return MakeNumberBuilder(source, variable_index, fill_value.value_or(default_fill_value),
                               fill_value.has_value(), convert);
    });
  }
  variables[0] = std::move(variable);
  if (source.is_ragged) {
    variables.push_back(
        DescribeScalarVariable(source.name + "_length", NC_INT64, "length of " + source.name,
                               [variable_index](const UnitOutcome& outcome, const VariableParts& parts) {
                                 return static_cast<int64_t>(GetRaggedLength(outcome, parts, variable_index));
                               }));
    variables.back().measured_variable_index = variable_index;
  }
  return variables;
}

NetcdfVariable DescribeNumericVariable(const RunResults& results, size_t variable_index) {
  std::vector<NetcdfVariable> variables = DescribeResultVariables(results, variable_index);
  return std::move(*std::ranges::find_if(variables, [](const NetcdfVariable& variable) {
    return variable.result_variable_index && variable.type != NC_STRING && variable.type != NC_CHAR;
  }));
}

}  // namespace metacomm
