// Plans the dimensions and coordinates of the result variables of a NetCDF export.
#pragma once

#include <tuple>

#include "export/netcdf/dataset_writer.h"
#include "export/netcdf/result_survey.h"

namespace metacomm {

// How arrays of different lengths are stored.
enum class RaggedStorage : uint8_t { kAutomatic, kPadded, kContiguous };

struct VariablePlan {
  enum class Rows : uint8_t {
    kPerUnit,     // The realization precedes `dimension_ids`.
    kContiguous,  // The first dimension has the rows of all units, one after another.
    kConstant,    // All units have the same value, which is stored once.
  };
  size_t variable_index = 0;
  std::string name;  // Valid and unique; empty if it is still to be allocated.
  Rows rows = Rows::kPerUnit;
  std::vector<int> dimension_ids;
  std::string sample_dimension;  // kContiguous: the name of the first dimension.
  std::string coordinate_names;  // The value of CF's attribute `coordinates`.
  VariableSurvey survey;
  bool is_dimension_coordinate = false;
  bool has_constant_map_axes = true;
};

// Replaces what CF does not allow in a name.
std::string MakeCfName(std::string name);

class DimensionPlanner {
 public:
  DimensionPlanner(RunResults& results, const ExportContents& contents, RaggedStorage storage,
                   DatasetWriter& file, NameAllocator& names);

  uint64_t GetFirstLength(size_t variable_index) const;
  // Defines the dimensions that are new. Returns the plan of the variable, then those of its coordinates that
  // no earlier variable has. `first_dimension_id` replaces its own first dimension.
  std::vector<VariablePlan> PlanVariable(size_t variable_index, std::optional<int> first_dimension_id);

 private:
  struct Dimension {
    int id = 0;
    std::string name;
  };
  struct SharedDimension {
    Dimension dimension;
    std::map<std::string, std::optional<uint64_t>> label_checksums;  // Of its auxiliary coordinates, by name.
  };
  // By the name in the member's file and the length.
  using DimensionMap = std::map<std::pair<std::string, uint64_t>, Dimension>;

  VariablePlan StartPlan(size_t variable_index) const;
  std::vector<uint64_t> ListLengths(const VariablePlan& plan) const;
  Dimension DefineDimension(const std::string& name, const std::string& collision_prefix, uint64_t length);
  Dimension FindSharedDimension(size_t variable_index, const std::string& name, uint64_t length);
  std::optional<VariablePlan> PlanCoordinate(size_t index, const DimensionMap& dimensions,
                                             VariablePlan& owner);

  const ResultLayout& layout_;
  const std::vector<ResultVariable>& variables_;
  uint64_t unit_count_;
  RaggedStorage storage_;
  DatasetWriter& file_;
  NameAllocator& names_;
  std::map<size_t, VariableSurvey> surveys_;
  // The third element is the checksum of the dimension's constant coordinate.
  std::multimap<std::tuple<std::string, uint64_t, std::optional<uint64_t>>, SharedDimension>
      shared_dimensions_;
  std::map<std::tuple<std::string, std::vector<int>, uint64_t>, std::string> constant_names_;
};

}  // namespace metacomm
