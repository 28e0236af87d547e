// CF's grid mapping variables, in the form that GDAL and rioxarray both read (journal/georeference.md).
#pragma once

#include "export/georeference.h"
#include "export/netcdf/dataset_writer.h"
#include "export/unit_blocks.h"

namespace metacomm {

class GridMappingWriter {
 public:
  GridMappingWriter(DatasetWriter& file, NameAllocator& names) : file_(file), names_(names) {}

  // Gives the variable the attribute grid_mapping, unless `georeference` adds nothing to its coordinates.
  // Equal mappings share one variable.
  void AttachMapping(int variable_id, const Georeference& georeference);

 private:
  using Attributes = std::map<std::string, std::string>;

  DatasetWriter& file_;
  NameAllocator& names_;
  std::map<Attributes, std::string> mapping_names_;
};

}  // namespace metacomm
