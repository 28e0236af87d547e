#include "result_log/state/final_results.h"

namespace metacomm {

void FinalResults::ApplyRecord(const FinalityRecord& record) {
  commands = record.commands;
  for (const auto& [unit_id, new_unit_id] : record.restored_units) {
    for (RangeSet* units : {&final_units, &conditional_units}) {
      if (units->Contains(unit_id)) units->Insert(new_unit_id);
      units->Erase(unit_id);
    }
  }
  final_units.Insert(record.final_units);
  if (conditional_units.empty() && !final_units.empty())
    earlier_unit_count = final_units.ranges().back().second;
  final_units.Erase(record.conditional_units);
  final_units.Erase(record.reopened_units);
  conditional_units.Erase(record.final_units);
  conditional_units.Insert(record.conditional_units);
  conditional_units.Erase(record.reopened_units);
}

}  // namespace metacomm
