#pragma once

#include <set>

#include "datatype/type.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// The result type in the job record of an ensemble without a declared one, until a result has decided it.
TypePtr MakeUndeterminedType();
// Whether readers can combine results of both types: they differ at most in their coordinates, and in the
// types of real numbers, which readers widen.
bool HaveSameStructure(const TypePtr& left, const TypePtr& right);

// Decides the result type of an ensemble that declares none: it is that of the first saved result, for as
// long as the job has a saved result.
class ResultTypeSelector {
 public:
  ResultTypeSelector(ResultLog& log, const std::string& log_directory);

  // Precedes the append of `batch`. Returns why its units fail, if its results have another structure.
  std::optional<std::string> CheckBatch(const ResultBatch& batch);

 private:
  void SetType(uint64_t type_id);

  ResultLog& log_;
  std::set<uint64_t> accepted_type_ids_;  // They have the structure of the job's type.
};

}  // namespace metacomm
