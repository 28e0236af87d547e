#include "testing/log_scan.h"

#include "result_log/reader/outcome_scanner.h"
#include "result_log/reader/position_reader.h"

namespace metacomm {

void ScanLog(FileSystem& disk, const ResultReader::ResultVisitor& visit_result,
             const std::function<void(const UnitFailure&)>& visit_failure) {
  const LogDirectory directory(disk, "log");
  const LogState state = ResultReader(disk, "log").state();
  std::map<uint64_t, UnitFailure> failures;
  OutcomeScanner scanner(directory);
  while (const std::optional<LogEntry> entry = scanner.ReadEntry(state.end_position)) {
    const RangeSet units =
        entry->units.Intersect({0, state.GetUnitLimit()})
            .Subtract(state.generations.SelectDiscardedAfter(entry->units, entry->record.position));
    if (units.empty()) continue;
    if (entry->failure) {
      if (state.failed_units.Contains(units.front())) failures[units.front()] = *entry->failure;
    } else if (entry->batch.value().fragment) {
      visit_result(units.front(), PositionReader(directory).ReadFragments(units.front(), entry->positions));
    } else {
      StoredResult result = DescribeResult(*entry->batch);
      entry->batch->ForEachResult([&](uint64_t unit_id, ByteView bytes) {
        result.bytes = entry->batch->payload.Slice(bytes);
        if (units.Contains(unit_id)) visit_result(unit_id, result);
      });
    }
  }
  for (const auto& [unit_id, failure] : failures) visit_failure(failure);
}

}  // namespace metacomm
