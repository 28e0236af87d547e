// Chooses the observed files that a worker's result batches carry (docs/internals/observer.md). No I/O.
#pragma once

#include <map>
#include <unordered_set>

#include "base/range_set.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {

// Batches may be lost or reordered, so each has the files of its own units and those that the process keeps,
// until one that has them is saved.
class InputReporter {
 public:
  // Every later result depends on these files.
  void AddProcessFiles(const std::vector<ObservedFile>& files);
  // From now on, batches tell which inputs all attempts have read. `start_time` is that of the worker,
  // since the Unix epoch.
  void TrackCommonInputs(Duration start_time) { start_time_ = start_time; }
  // The process may cache what a successful attempt has read, and the master ignores the files of a
  // duplicate. So from now on, later batches repeat an attempt's data files until one that has them is saved.
  void RepeatUnsavedFiles() { repeats_unsaved_files_ = true; }
  // The following attempts belong to this call of a Pool. Each call reports its data files again, since the
  // script may have changed another site's version.
  void SetRound(uint64_t round) { round_ = round; }
  // The files of the attempt that is ending. They are dropped unless AcceptAttempt follows.
  void SetAttemptFiles(std::vector<ObservedFile> files) { attempt_files_ = std::move(files); }
  void DropAttemptFiles() { attempt_files_.clear(); }
  // The attempt's result is part of the next batch.
  void AcceptAttempt();
  // Every later batch has `request` as a kPendingAdmission, unless that is empty.
  void SetPendingAdmission(const Bytes& request) { pending_admission_ = AsText(request); }

  // Returns ResultBatch::observation.
  Bytes TakeObservation(uint64_t generation);
  // Names the batch that has the latest observation.
  void SetBatchId(uint64_t batch_id);
  void HandleSavedBatches(const RangeSet& batch_ids);

 private:
  struct BatchFile {
    ObservedFile file;
    bool is_repeated = false;  // Even if the log has it.
    uint64_t round = 0;        // Added to the key in logged_keys_.
  };

  // Of the attempts of one stage of a study, or of all attempts of another job.
  struct CommonInputs {
    uint64_t attempt_count = 0;
    std::set<uint64_t> repeated_paths;  // By ComputePathKey.
    uint64_t list_key = 0;              // In process_files_.
  };

  void UpdateCommonInputs();
  void AddUnsavedFiles();

  std::vector<ObservedFile> attempt_files_;
  std::map<uint64_t, ObservedFile> process_files_;  // By their key, as are the next three.
  std::map<uint64_t, BatchFile> batch_files_;
  std::unordered_set<uint64_t> unlogged_keys_;  // Of process_files_.
  std::unordered_set<uint64_t> logged_keys_;
  std::vector<uint64_t> latest_keys_;
  std::map<uint64_t, std::vector<uint64_t>> sent_keys_;  // By batch id.
  std::map<uint64_t, BatchFile> unsaved_files_;          // By ComputePathKey.
  bool repeats_unsaved_files_ = false;
  uint64_t generation_ = 0, round_ = 0;
  std::string pending_admission_;

  std::optional<Duration> start_time_;
  std::map<uint64_t, CommonInputs> common_inputs_;  // By the `stamp` of their kCommonInputs.
  std::set<uint64_t> process_paths_;  // The inputs of the process at its first attempt, which are common too.
};

}  // namespace metacomm
