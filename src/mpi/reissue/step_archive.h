// Every step of every worker, including those that WorkerLog omits, for a complete replay. The steps are in
// unlinked files, so rank 0's memory does not grow with them.
#pragma once

#include <filesystem>

#include "mpi/datatype/type_dictionary.h"
#include "mpi/reissue/step.h"

namespace metacomm::mpi {

class StepArchive {
 public:
  explicit StepArchive(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // `step` is a consumed input or an output. Only tasks and persistent messages are stored with their blocks:
  // WorkerLog keeps those of the other inputs.
  void AppendStep(Rank rank, const Step& step);
  // Returns the steps of `rank` in program order. Requires is_complete().
  std::vector<Step> ReadSteps(Rank rank) const;
  // False once the steps have exceeded the size limit, or could not be written. All are then discarded.
  bool is_complete() const { return is_complete_; }

 private:
  void DiscardSteps();

  const std::filesystem::path directory_;
  std::vector<SharedBytes> chunks_;
  Bytes buffer_;  // The records after those in chunks_.
  uint64_t total_size_ = 0;
  TypeEncoder types_;
  bool is_complete_ = true;
};

}  // namespace metacomm::mpi
