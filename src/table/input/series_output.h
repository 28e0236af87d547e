#pragma once

#include "table/input/table_job.h"

namespace metacomm {

// Whether the output is a column or may be a raw array, whose file does not state its length. Only for those,
// "shape=N" changes no result: it flattens a grid.
inline bool MayBeSeries(OutputKind kind, std::string_view text) {
  const auto has_setting = [&](std::string_view setting) {
    return text.find(setting) != std::string_view::npos;
  };
  return kind == OutputKind::kColumn ||
         (kind == OutputKind::kArray && has_setting(",type=") && !has_setting(",variable=") &&
          (!has_setting(",format=") || has_setting(",format=raw")));
}

}  // namespace metacomm
