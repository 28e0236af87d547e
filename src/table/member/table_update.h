// What a launch proposes to do with the saved results of a table run. Its copy of the log may be outdated, so
// only the master decides.
#pragma once

#include "ensemble/ensemble.h"
#include "result_log/state/log_state.h"
#include "table/input/table_job.h"

namespace metacomm {

struct TableUpdate {
  std::string attributes;  // Of the table to which it belongs.
  // `units` has the rows that differ from those with this checksum, if it is not empty.
  std::string replaced_row_checksum;
  RangeSet units;  // They run again.
  std::map<SiteIndex, uint64_t> site_counts;
  uint64_t request_id = 0;
  bool forgets_inputs = false;
  bool has_added_checks = false;
  // The launch has applied them to these results of the log up to this position.
  RangeSet checked_units;
  uint64_t checked_position = 0;
  METACOMM_FIELDS(attributes, replaced_row_checksum, units, site_counts, request_id, forgets_inputs,
                  has_added_checks, checked_units, checked_position)
};

void StoreTableUpdate(const TableUpdate& update, const std::string& output_directory);

// EnsembleDefinition::plan_resume of the master.
ResumePlan PlanTableResume(const TableJob& job, const std::string& output_directory, const LogState& state);
// EnsembleDefinition::handle_job_commit: removes the previous table, and the input files that only it has.
void FinishTableUpdate(const MemberDefinition& definition, const std::string& output_directory);

}  // namespace metacomm
