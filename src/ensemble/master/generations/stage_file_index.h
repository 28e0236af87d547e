// Which stages of a study have used each observed file (docs/internals/planner.md). No I/O.
#pragma once

#include <unordered_map>

#include "ensemble/observer/logged_inputs.h"

namespace metacomm {

class StageFileIndex {
 public:
  // Removes the files of the kind kStageUse from `record`, and returns them.
  static std::vector<ObservedFile> ExtractUses(LoggedObservation& record);

  // Only a master that accepts changes can begin a revision, and needs `keeps_records`.
  StageFileIndex(size_t stage_count, bool keeps_records)
      : stage_count_(stage_count), keeps_records_(keeps_records) {}

  // Takes each record that is logged, without its uses. Returns those of `uses` that are new.
  std::vector<ObservedFile> AddRecord(const LoggedObservation& record, std::vector<ObservedFile> uses);

  // A file that no stage is known to have used changes all stages.
  void MarkChangedFile(const ObservedFile& file);
  void MarkAllStages();
  const std::set<uint32_t>& changed_stages() const { return changed_stages_; }
  // Clears the marks. Returns the records of `revision` with the files that unchanged stages have used, and
  // with those uses.
  std::vector<LoggedObservation> EndRevision(uint32_t revision);

 private:
  const size_t stage_count_;
  const bool keeps_records_;
  uint32_t revision_ = 0;
  std::unordered_multimap<uint64_t, uint32_t> stage_indices_;  // By the ComputePathKey of a file.
  std::vector<LoggedObservation> records_;
  std::set<uint32_t> changed_stages_;
};

}  // namespace metacomm
