#include "export/netcdf/netcdf_parameters.h"

#include <algorithm>

#include "table/input/text.h"

namespace metacomm {
namespace {

// Each variable costs kilobytes, and readers take time for it when they open the file.
constexpr size_t kMaxSeparateColumnCount = 256;

struct ColumnProfile {
  nc_type type = NC_INT64;
  bool has_long_integer = false;
  uint64_t maximum_size = 0, total_size = 0;
};

// Identifiers with leading zeros, such as the gauge number 07152000, and integers that a double would round
// stay text.
std::vector<ColumnProfile> ProfileColumns(const MemberTable& members) {
  std::vector<ColumnProfile> profiles(members.column_names().size());
  for (size_t column = 0; column < profiles.size(); ++column) {
    if (members.IsTextColumn(column)) profiles[column].type = NC_STRING;
  }
  std::vector<std::string_view> cells;
  for (uint64_t row = 0; row < members.row_count(); ++row) {
    SplitPackedRow(members.GetPackedRow(row), cells);
    for (size_t column = 0; column < profiles.size(); ++column) {
      const std::string_view cell = cells[column];
      ColumnProfile& profile = profiles[column];
      profile.maximum_size = std::max<uint64_t>(profile.maximum_size, cell.size());
      profile.total_size += cell.size();
      if (profile.type == NC_STRING) continue;
      const bool is_integer = cell.find_first_not_of("+-0123456789") == std::string_view::npos;
      if (is_integer && cell.size() > std::numeric_limits<double>::digits10) profile.has_long_integer = true;
      if (is_integer && (!ParseNumber<int64_t>(cell) || (cell.size() > 1 && cell[0] == '0'))) {
        profile.type = NC_STRING;
      } else if (!is_integer) {
        profile.type = ParseNumber<double>(cell) ? NC_DOUBLE : NC_STRING;
      }
      if (profile.type == NC_DOUBLE && profile.has_long_integer) profile.type = NC_STRING;
    }
  }
  return profiles;
}

NetcdfVariable DescribeColumns(std::string name, nc_type type, std::vector<size_t> columns) {
  NetcdfVariable variable{.name = name,
                          .collision_prefix = "parameter_",
                          .type = type,
                          .attributes = {{"long_name", std::move(name)}}};
  variable.build_slab = [type, columns = std::move(columns)](const BlockRows& rows) {
    Slab slab;
    for (const std::vector<std::string_view>& cells : rows.cells) {
      for (const size_t column : columns) {
        if (type == NC_INT64) slab.AppendValue(ParseNumber<int64_t>(cells[column]).value());
        if (type == NC_DOUBLE) slab.AppendValue(ParseNumber<double>(cells[column]).value());
        if (type == NC_STRING) slab.AppendValue(std::string(cells[column]));
      }
    }
    return slab;
  };
  return variable;
}

}  // namespace

std::vector<nc_type> InferColumnTypes(const MemberTable& members) {
  std::vector<nc_type> types;
  for (const ColumnProfile& profile : ProfileColumns(members)) types.push_back(profile.type);
  return types;
}

ParameterVariables DescribeParameterVariables(const MemberTable& members) {
  const std::vector<std::string>& names = members.column_names();
  const std::vector<ColumnProfile> profiles = ProfileColumns(members);
  ParameterVariables variables;
  std::vector<bool> is_in_matrix(names.size());
  for (const nc_type type : {NC_DOUBLE, NC_STRING}) {
    std::vector<size_t> columns;
    for (size_t column = 0; column < names.size(); ++column) {
      const bool is_text = profiles[column].type == NC_STRING || profiles[column].has_long_integer;
      if (is_text == (type == NC_STRING)) columns.push_back(column);
    }
    if (columns.size() <= kMaxSeparateColumnCount) continue;
    const std::string name = type == NC_STRING ? "text_parameter" : "parameter";
    ParameterMatrix& matrix = variables.matrices.emplace_back(
        ParameterMatrix{name, {}, DescribeColumns(name + "_value", type, columns)});
    matrix.variable.shape = {columns.size()};
    for (const size_t column : columns) {
      matrix.column_names.push_back(names[column].c_str());
      is_in_matrix[column] = true;
    }
  }
  for (size_t column = 0; column < names.size(); ++column) {
    if (is_in_matrix[column]) continue;
    const ColumnProfile& profile = profiles[column];
    NetcdfVariable& variable =
        variables.columns.emplace_back(DescribeColumns(names[column], profile.type, {column}));
    // Characters are padded to the longest cell.
    if (profile.type == NC_STRING &&
        profile.maximum_size <= 4 * profile.total_size / members.row_count() + 64)
      StoreAsCharacters(variable);
    variable.attributes.emplace_back("comment", "column of the parameter table");
  }
  return variables;
}

}  // namespace metacomm
