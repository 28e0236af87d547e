#pragma once

#include <map>

#include "datatype/type.h"
#include "ensemble/master/master_node.h"

namespace metacomm {

// The result type in the job record of an ensemble without a declared one, until a result has decided it.
TypePtr MakeUndeterminedType();
// Whether readers can combine results of both types: they differ at most in their coordinates, and in the
// types of real numbers, which readers widen.
bool HaveSameStructure(const TypePtr& left, const TypePtr& right);
// Whether all of the serialized `types` have the same structure.
bool HaveOneSignature(const std::map<uint64_t, SharedBytes>& types);

// Decides the result type of an ensemble that declares none: it is that of the lowest unit that
// succeeds. Waiting for that unit would idle every other worker, so results are saved as they come, and those
// that turn out to have another type are replaced by failures.
class ResultTypeSelector {
 public:
  ResultTypeSelector(const LogState& state, std::string log_directory);

  // Call it when results have become durable.
  void AddResults(uint64_t type_id, const RangeSet& units);
  // Call it after outcomes have changed, and before the job is taken to have ended. The log is verified.
  void CheckResults(ResultLog& log, MasterNode& node, TimePoint now);

 private:
  void AddEarlierResults(const LogState& state);
  const TypePtr& GetType(const LogState& state, uint64_t type_id);
  void DecideType(ResultLog& log);

  const std::string log_directory_;
  RangeSet earlier_units_;                        // Saved before this object existed, and not yet added.
  TypePtr type_;                                  // Null until it is decided.
  std::map<uint64_t, RangeSet> unchecked_units_;  // By type id.
  std::map<uint64_t, TypePtr> parsed_types_;
  // Each replacement begins a generation, so they become rarer.
  TimePoint next_check_time_{};
  Duration check_interval_ = 100ms;
};

}  // namespace metacomm
