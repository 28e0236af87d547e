// Which stages of a study have used each observed file (docs/internals/planner.md). No I/O.
#pragma once

#include <unordered_map>

#include "ensemble/observer/logged_inputs.h"

namespace metacomm {

class StageFileIndex {
 public:
  // The stamp of a kStageUse by a row whose cells name the file.
  static constexpr uint64_t kRowUseStamp = 1;

  // Removes the files of the kind kStageUse from `record`, and returns them.
  static std::vector<ObservedFile> ExtractUses(LoggedObservation& record);

  explicit StageFileIndex(size_t stage_count) : stage_count_(stage_count) {}
  // EndRevision and ListSiteInputs need this, before the first record.
  void KeepRecords() { keeps_records_ = true; }

  // Takes each record that is logged, without its uses. Returns those of `uses` that are new.
  std::vector<ObservedFile> AddRecord(const LoggedObservation& record, std::vector<ObservedFile> uses);

  bool HasSideEffects(uint32_t stage_index) const { return side_effect_stages_.contains(stage_index); }
  // Returns the latest version of each input, tested path and listing that a stage has used at the site,
  // apart from the staged files. The change_time of a listing is when it was logged.
  std::vector<ObservedFile> ListSiteInputs(const std::string& site, uint32_t revision) const;

  // A library of `record` replaces one if it has the same name, and other contents, as one with which the
  // same stage has computed the results that it keeps from an earlier revision. Marks such stages, and
  // returns those libraries' paths.
  std::vector<std::string> MarkReplacedLibraries(const LoggedObservation& record,
                                                 const std::vector<ObservedFile>& uses);
  // Returns the inputs of the stage at any site, each once.
  std::vector<ObservedFile> ListStageInputs(uint32_t stage_index) const;
  // Without those of which only rows have used it that name it.
  std::set<uint32_t> ListUsingStages(const ObservedFile& file) const;

  // A file that no stage is known to have used changes all stages. With `is_in_row_hashes`, the rows that
  // name it run again by themselves.
  void MarkChangedFile(const ObservedFile& file, bool is_in_row_hashes = false);
  void MarkStage(uint32_t stage_index) { changed_stages_.insert(stage_index); }
  void MarkAllStages();
  const std::set<uint32_t>& changed_stages() const { return changed_stages_; }
  // Clears the marks. Returns the records of `revision` with the files that unchanged stages have used, and
  // with those uses. The last one, and no other, is the master's own. It has those stages' side effects.
  std::vector<LoggedObservation> EndRevision(uint32_t revision);

 private:
  std::vector<uint32_t> ListRowUses(uint64_t key) const;
  bool HasUsed(uint32_t stage_index, const std::string& path) const;

  const size_t stage_count_;
  bool keeps_records_ = false;
  uint32_t revision_ = 0;
  std::unordered_multimap<uint64_t, uint32_t> stage_indices_;  // By the ComputePathKey of a file.
  std::set<std::pair<uint64_t, uint32_t>> row_uses_;           // Likewise, those with kRowUseStamp.
  std::set<uint64_t> changed_keys_;
  std::vector<LoggedObservation> records_;
  bool takes_kept_files_ = false;  // The revision has no record of the master yet.
  std::multimap<std::pair<std::string, std::string>, ObservedFile> kept_libraries_;  // By site and name.
  std::set<uint32_t> changed_stages_, side_effect_stages_;
};

}  // namespace metacomm
