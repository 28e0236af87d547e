// Finds the [mpi_reissue] table that fits the messages of a trial (mpi/reissue/trial_recorder.h). No I/O.
#pragma once

#include "wire/job_description.h"

namespace metacomm {

struct MpiTraceAnalysis {
  MpiReissueRules rules;  // Not enabled if no worker has answered enough tasks.
  bool has_later_broadcasts = false;
  bool has_later_contributions = false;  // Of workers, to collective operations.
  bool ends_with_answer = false;         // A worker's last message is one, and may be a report instead.
  std::string problem;                   // Why the program does not fit.
};

MpiTraceAnalysis AnalyzeMpiTrace(const std::string& trace);
// The table as TOML.
std::string FormatMpiReissueTable(const MpiTraceAnalysis& analysis, const MpiReissueRules& declared_rules,
                                  bool may_be_stateless);

}  // namespace metacomm
