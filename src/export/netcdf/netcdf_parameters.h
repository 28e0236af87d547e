// The variables of a NetCDF export that hold the table of a table run.
#pragma once

#include "export/netcdf/netcdf_variable.h"

namespace metacomm {

// Many columns of one kind, as one variable with a dimension for the columns.
struct ParameterMatrix {
  std::string dimension_name;
  std::vector<const char*> column_names;
  NetcdfVariable variable;
};

struct ParameterVariables {
  // One variable per column: integer, double or string, whichever holds all its cells.
  std::vector<NetcdfVariable> columns;
  std::vector<ParameterMatrix> matrices;
};

// NC_INT64, NC_DOUBLE or NC_STRING for each column.
std::vector<nc_type> InferColumnTypes(const MemberTable& members);

// The result refers to `members`.
ParameterVariables DescribeParameterVariables(const MemberTable& members);

}  // namespace metacomm
