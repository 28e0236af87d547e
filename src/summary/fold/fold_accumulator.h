#pragma once

#include "summary/fold/fold.h"

namespace metacomm {

// Folds more inputs than can be open at once. It keeps one partial, or a few if they grow with their members;
// a large one is in a temporary file. The methods throw as FoldToPartial does.
class FoldAccumulator {
 public:
  // `definition` must outlive this object.
  FoldAccumulator(const SummaryDefinition& definition, FoldResources resources,
                  std::string temporary_directory)
      : definition_(definition),
        resources_(resources),
        temporary_directory_(std::move(temporary_directory)) {}

  void AddInputs(FoldInputs inputs);
  // Of the inputs so far, largest first.
  const std::vector<ByteSource>& partials() const { return partials_; }
  // Stores the summary of the inputs so far and of `last_inputs`.
  void Finish(FoldInputs last_inputs, SummaryMaps& maps) const;

 private:
  const SummaryDefinition& definition_;
  FoldResources resources_;
  std::string temporary_directory_;
  std::vector<ByteSource> partials_;
  uint64_t first_size_ = 0;  // Of the first partial.
};

// Returns the bytes that `produce` passes to its argument. Many of them lie in a temporary file.
ByteSource CollectBytes(const std::string& temporary_directory,
                        const std::function<void(const std::function<void(ByteView)>&)>& produce);

}  // namespace metacomm
