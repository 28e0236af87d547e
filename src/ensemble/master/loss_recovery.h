// Makes a log consistent after `metacomm recover` has accepted the loss of some of its records.
#pragma once

#include "result_log/replication/result_log.h"
#include "result_log/storage/log_directory.h"

namespace metacomm {

// Discards the outcomes that depended on lost records, so that they are computed again: results whose type is
// lost, results that a lost record may have discarded, and every round after one that lacks an outcome.
// `log` has a job record. It reads the whole log if that has new gaps or with `accepts_loss`, and does
// nothing otherwise.
void DiscardDependentOutcomes(ResultLog& log, const LogDirectory& directory, bool accepts_loss,
                              bool has_rounds);

}  // namespace metacomm
