#include "export/key_column.h"

#include <fmt/format.h>

#include <map>
#include <unordered_set>

#include "export/comparison.h"
#include "table/input/number_text.h"
#include "table/input/text.h"

namespace metacomm {

void CheckKeyColumn(const MemberTable& table, size_t column_index, const RangeSet& rows) {
  const std::string& name = table.column_names()[column_index];
  const bool is_text = table.IsTextColumn(column_index);
  std::unordered_set<std::string_view> cells;
  std::map<long double, uint64_t> first_rows;
  rows.ForEach([&](uint64_t row) {
    const std::string_view cell = table.GetCell(row, column_index);
    if (!cells.insert(cell).second) return;
    if (cell.empty() || (!is_text && cell.starts_with('#') && IsMissingValueMarker(cell))) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("row {} has {} in the column {}; give each row its value, also below a merged cell",
                      row, cell.empty() ? "an empty cell" : QuoteText(cell), name));
    }
    // An identifier such as 07152000 is no number.
    if (is_text || ClassifyCell(cell) == CellKind::kText) return;
    const std::optional<long double> number = ParseIntegerOrDouble(cell);
    if (!number) return;
    const uint64_t first_row = first_rows.try_emplace(*number, row).first->second;
    if (first_row == row) return;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("rows {0} and {1} have {2} and {3} in the column {4}; write one number alike, or "
                            "declare text_column = [\"{4}\"] if they differ. If the file has them alike, a "
                            "fixed-width field has changed the appended one: add --recompute",
                            first_row, row, QuoteText(table.GetCell(first_row, column_index)),
                            QuoteText(cell), name));
  });
}

}  // namespace metacomm
