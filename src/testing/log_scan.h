#pragma once

#include "result_log/reader/result_reader.h"

namespace metacomm {

// Visits the outcomes that a ResultReader of the log in the directory "log" shows, in the order of the log
// and without its index. A unit with two records of its result is visited twice.
void ScanLog(FileSystem& disk, const ResultReader::ResultVisitor& visit_result,
             const std::function<void(const UnitFailure&)>& visit_failure);

}  // namespace metacomm
