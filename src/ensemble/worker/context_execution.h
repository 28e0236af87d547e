// A worker's execution of a ContextTask.
#pragma once

#include "ensemble/ensemble.h"
#include "ensemble/protocol/context_messages.h"

namespace metacomm {

// Returns the input with which the task's stage executes the unit, or nullopt if it has nothing to scale.
inline std::optional<Bytes> MakeTaskInput(const EnsembleDefinition& ensemble, const Type& input_type,
                                          const ContextTask& task) {
  Bytes input(task.tail.view().begin(), task.tail.view().end());
  if (task.stage != ReproductionStage::kScaled) return input;
  if (ensemble.scale_input) {
    ensemble.scale_input(input_type, input, kInputScaleFactor);
  } else {
    ScaleFloats(input_type, input, kInputScaleFactor);
  }
  return std::ranges::equal(input, task.tail.view()) ? std::nullopt : std::optional(std::move(input));
}

}  // namespace metacomm
