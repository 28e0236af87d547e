// Parses arbitrary text as a table. It must be refused, or give rows with one cell for each column.
#include <fuzzer/FuzzedDataProvider.h>

#include "table/input/parser/table_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  FuzzedDataProvider input(data, size);
  TableFormat format;
  if (input.ConsumeBool()) format.delimiter = input.PickValueInArray({',', ';', '\t', ' ', '|'});
  if (input.ConsumeBool()) format.decimal_mark = input.PickValueInArray({'.', ','});
  if (input.ConsumeBool()) format.header_line = input.ConsumeIntegralInRange(1, 4);
  if (input.ConsumeBool()) format.text_columns = {"b"};
  try {
    const ParsedTable table = ParseTable(input.ConsumeRemainingBytesAsString(), "table", format, {"a", "#b"});
    METACOMM_CHECK(table.members.row_count() > 0 && table.members.row_count() == table.line_numbers.size());
    std::vector<std::string_view> cells;
    for (uint64_t row = 0; row < table.members.row_count(); ++row) {
      SplitPackedRow(table.members.GetPackedRow(row), cells);
      METACOMM_CHECK(!cells.empty() && cells.size() == table.members.column_names().size());
    }
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
