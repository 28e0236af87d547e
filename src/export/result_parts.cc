#include "export/result_parts.h"

#include "result_log/reader/result_source.h"

namespace metacomm {

void ScanVariables(RunResults& results, const RangeSet& units, const std::vector<size_t>& variable_indices,
                   const std::function<void(uint64_t unit_id, const ResultLayout& layout,
                                            const VariableParts& parts)>& visit) {
  const PartSelection selection(results.job_layout(), variable_indices);
  SelectedParts selected;
  results.reader().ScanSources(
      units,
      [&](uint64_t unit_id, const StoredResult& result, ResultSource& source) {
        const ResultLayout& layout = results.GetLayout(result.type_id);
        layout.ReadParts(source, selection, selected);
        visit(unit_id, layout, selected.parts);
      },
      selection.is_whole());
}

}  // namespace metacomm
