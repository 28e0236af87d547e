// The ensembles that the compression benchmark codes.
#pragma once

#include <functional>

#include "datatype/type.h"

namespace metacomm {

struct DataSet {
  TypePtr type;
  std::function<Bytes(uint64_t unit_id)> make_result;  // Returns the packed result.
};

// `name` is one of GetDefaultDataSets(), a workload specification (workload.h) such as "kind=depth,seed=3",
// or "file=PATH,type=C_TYPE,count=N" for a file of native results with N values each.
DataSet CreateDataSet(const std::string& name, const Abi& abi);
std::vector<std::string> GetDefaultDataSets();

}  // namespace metacomm
