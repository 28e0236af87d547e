// Decides whether a context reproduces a saved result (docs/internals/contexts.md).
#pragma once

#include "ensemble/context/value_sample.h"

namespace metacomm {

// The kinds of the unit's executions. Each but the first needs a fresh process.
enum class ReproductionStage : uint8_t { kFirst, kRepeated, kScaled, kEnded };

// No I/O: the caller executes the unit as `stage()` says, until that is kEnded.
class Reproduction {
 public:
  struct Outcome {
    bool is_compared = false;  // False if the unit has failed.
    double difference = 0;     // If not 0, the context fails with any tolerance below it.
    std::string description;   // Of the differences that the unit's sensitivity does not explain.
    // The description names only files, or fields that change between executions.
    bool is_inconclusive = false;
    // Binary files have other bytes, and no number of the result shows that the builds agree.
    bool has_only_binary_fields = false;
  };

  Reproduction(ValueSample reference, double tolerance)
      : reference_(std::move(reference)), tolerance_(tolerance) {}

  ReproductionStage stage() const { return stage_; }
  // For a caller that can execute repetitions concurrently. It is 0 unless the stage is kRepeated.
  int CountUsefulRepetitions() const;
  // For the unit's floating-point inputs at kScaled. Its effect bounds that of another build's rounding.
  double GetScaleFactor() const;
  // `sample` is nullopt if the execution has failed, or if the input has nothing to scale.
  void AddExecution(std::optional<ValueSample> sample, Duration duration);
  // Valid at kEnded.
  const Outcome& outcome() const { return outcome_; }

 private:
  using Differences = std::map<std::string, double>;  // By field.
  struct Assessment {
    Differences failing, unexplained, varying;  // The second includes the first.
  };

  void AddRepetition(const ValueSample& sample);
  void AddScaledExecution(const ValueSample& sample);
  bool IsDiscrete(const std::string& path) const;
  Assessment AssessDifferences() const;
  std::vector<std::string> ListDifferentResultFiles() const;
  bool NeedsScaling(const Differences& unexplained) const;
  bool NeedsRepetition(const Differences& failing) const;
  void End(const Assessment& assessment);

  const ValueSample reference_;
  const double tolerance_;
  ReproductionStage stage_ = ReproductionStage::kFirst;
  ValueSample first_sample_, scaled_sample_;  // The latter is the latest.
  // The first sample, with the reference's values for the elements that have varied widely.
  ValueSample stable_sample_;
  Differences variations_;  // The largest between the first execution and a repetition.
  Differences jumps_;       // Between the first execution and the first scaled one.
  Differences effects_;     // The largest between consecutive scaled executions.
  int repetition_count_ = 0, scaling_count_ = 0;
  bool can_scale_ = true;
  Duration repetition_time_{};
  Outcome outcome_;
};

}  // namespace metacomm
