#pragma once

#include <functional>

#include "bindings/python/python_api.h"
#include "bindings/python/stored_call.h"
#include "ensemble/context/reproduction.h"

namespace metacomm::python {

// Has the script's own process reproduce a saved result (docs/internals/contexts.md). A reply with
// `unit_seconds` asks for an execution of the row in its data. Any other one is the verdict.
class ScriptCheck {
 public:
  // Selects the saved unit of the call's row or, without `unit_id`, any saved row of a table.
  // `thread_setting` is as in EnsembleDefinition.
  Reply Begin(const std::string& output_directory, const StoredCall& call, std::optional<uint64_t> unit_id,
              uint64_t row_index, const std::string& thread_setting);
  // `output` has the argument of ParseResultType and the result, or nothing if the function has failed.
  Reply AddExecution(std::span<const mc_array> output);

 private:
  Reply RequestExecution();

  std::optional<Reproduction> reproduction_;
  ValueSample reference_;
  std::function<bool()> has_changed_files_;  // Since the saved units of a table have read them.
  uint64_t unit_id_ = 0;
  Duration unit_time_{};
  TimePoint request_time_;
  TypePtr row_type_;
  Bytes row_;
};

}  // namespace metacomm::python
