// Decides whether a context reproduces a saved result (docs/internals/contexts.md).
#pragma once

#include "ensemble/context/value_sample.h"

namespace metacomm {

// The effect of this factor on a unit's floating-point inputs bounds that of another build's rounding.
constexpr double kInputScaleFactor = 1 + 1e-6;

// The executions of the unit, in order. Each but the first needs a fresh process.
enum class ReproductionStage : uint8_t { kFirst, kRepeated, kScaled, kEnded };

// No I/O: the caller executes the unit as `stage()` says, until that is kEnded.
class Reproduction {
 public:
  struct Outcome {
    bool is_compared = false;           // False if the unit has failed.
    double difference = 0;              // If not 0, the context fails with any tolerance below it.
    std::string description;            // Of the differences that the unit's sensitivity does not explain.
    bool has_only_other_files = false;  // The description names files, and no number differs.
  };

  Reproduction(ValueSample reference, double tolerance)
      : reference_(std::move(reference)), tolerance_(tolerance) {}

  ReproductionStage stage() const { return stage_; }
  // `sample` is nullopt if the execution has failed, or if the input has nothing to scale.
  void AddExecution(const std::optional<ValueSample>& sample);
  // Valid at kEnded.
  const Outcome& outcome() const { return outcome_; }

 private:
  std::map<std::string, double> SelectAbove(double threshold) const;
  void CompareWithScaling(const ValueSample& scaled_sample);
  void End(double failing_difference);

  const ValueSample reference_;
  const double tolerance_;
  ReproductionStage stage_ = ReproductionStage::kFirst;
  ValueSample first_sample_;
  std::map<std::string, double> differences_;  // Of the first execution, for the fields that still count.
  Outcome outcome_;
};

}  // namespace metacomm
