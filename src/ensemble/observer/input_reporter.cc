#include "ensemble/observer/input_reporter.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMaxLoggedKeyCount = 500'000, kMaxDeferredFileCount = 200'000,
                 kMaxCommonInputCount = 100'000;
constexpr size_t kMaxProcessFileCount = 20'000;
// About 30,000 files. A batch must fit into one grant of credit; later ones have the other files.
constexpr size_t kMaxObservationSize = size_t{3} << 20;
constexpr size_t kMaxAwaitedBatchCount = 16;
// Of one batch. A site that is cut off has no saved batch for long.
constexpr size_t kMaxUnsavedFileCount = 64;
// This few data files are reported with every result. The master then knows which round of a Pool has used
// which version, and it need not remember files for long.
constexpr size_t kMaxRepeatedFileCount = 16;

uint64_t ComputeKey(const ObservedFile& file) {
  const uint64_t stage_key = file.kind == ObservedFile::Kind::kCommonInputs ? file.stamp << 32 : 0;
  return ComputeChecksum(AsBytes(file.path), file.digest + static_cast<uint64_t>(file.kind) + stage_key);
}

bool IsData(const ObservedFile& file) {
  return file.kind == ObservedFile::Kind::kData || file.kind == ObservedFile::Kind::kProgram;
}

}  // namespace

void InputReporter::AddProcessFiles(const std::vector<ObservedFile>& files) {
  for (const ObservedFile& file : files) {
    const uint64_t key = ComputeKey(file);
    if (process_files_.size() >= kMaxProcessFileCount && (file.is_input() || file.is_listing())) {
      batch_files_.try_emplace(key, BatchFile{file});
    } else if (process_files_.emplace(key, file).second) {
      unlogged_keys_.insert(key);
    }
  }
}

void InputReporter::UpdateCommonInputs() {
  if (common_inputs_.empty()) {
    for (const auto& [key, file] : process_files_) {
      if (file.is_input()) process_paths_.insert(ComputePathKey(file.path));
    }
  }
  const auto stage_use =
      std::ranges::find(attempt_files_, ObservedFile::Kind::kStageUse, &ObservedFile::kind);
  const uint64_t stage_number = stage_use != attempt_files_.end() ? stage_use->digest + 1 : 0;
  CommonInputs& common = common_inputs_[stage_number];
  if (common.attempt_count >= 2 && common.repeated_paths.empty()) return;
  std::set<uint64_t> paths;
  for (const ObservedFile& file : attempt_files_) {
    // The definition of a study selects its staged files, so no other file can replace one.
    if (stage_number != 0 && file.kind == ObservedFile::Kind::kStaged) continue;
    if (const uint64_t key = ComputePathKey(file.path);
        file.is_input() && (common.attempt_count == 0 || common.repeated_paths.contains(key)))
      paths.insert(key);
  }
  if (++common.attempt_count > 2 && paths.size() == common.repeated_paths.size()) return;
  common.repeated_paths = paths;
  paths.insert(process_paths_.begin(), process_paths_.end());
  if (paths.size() > kMaxCommonInputCount) return;
  const ObservedFile list{ObservedFile::Kind::kCommonInputs, std::string(AsText(Serialize(paths))),
                          common.attempt_count > 1 ? 1U : 0U, stage_number, start_time_.value_or(0s)};
  process_files_.erase(common.list_key);
  unlogged_keys_.erase(std::exchange(common.list_key, ComputeKey(list)));
  AddProcessFiles({list});
}

[[gnu::hot]] void InputReporter::AcceptAttempt() {
  if (start_time_) UpdateCommonInputs();
  if (attempt_files_.empty()) return;
  const bool repeats_data =
      std::cmp_less_equal(std::ranges::count_if(attempt_files_, IsData), kMaxRepeatedFileCount);
  for (ObservedFile& file : attempt_files_) {
    const uint64_t key = ComputeKey(file);
    const bool is_data = IsData(file);
    const uint64_t round = is_data && !repeats_data ? round_ : 0;
    // A Pool's worker is replaced before it can carry a changed file into a later round.
    if (repeats_unsaved_files_ && (is_data || file.kind == ObservedFile::Kind::kOutput)) {
      const uint64_t path_key = ComputePathKey(file.path);
      unsaved_files_.erase(path_key);
      if (is_data && !logged_keys_.contains(key + round) && unsaved_files_.size() < kMaxProcessFileCount)
        unsaved_files_[path_key] = {file, false, round};
    }
    batch_files_.try_emplace(key, BatchFile{std::move(file), repeats_data && is_data, round});
  }
  attempt_files_.clear();
}

void InputReporter::AddUnsavedFiles() {
  size_t file_count = 0;
  for (auto entry = unsaved_files_.begin();
       entry != unsaved_files_.end() && file_count < kMaxUnsavedFileCount;) {
    const uint64_t key = ComputeKey(entry->second.file);
    if (logged_keys_.contains(key + entry->second.round)) {
      entry = unsaved_files_.erase(entry);
    } else {
      if (batch_files_.try_emplace(key, entry->second).second) ++file_count;
      ++entry;
    }
  }
}

Bytes InputReporter::TakeObservation(uint64_t generation) {
  AddUnsavedFiles();
  if (std::exchange(generation_, generation) != generation) {
    logged_keys_.clear();
    sent_keys_.clear();
    for (const auto& [key, file] : process_files_) unlogged_keys_.insert(key);
  }
  for (const uint64_t key : unlogged_keys_) batch_files_[key] = {process_files_.at(key), true};
  std::vector<ObservedFile> files;
  size_t size = 0;
  const auto take_file = [&](uint64_t key, const BatchFile& entry) {
    if (!entry.is_repeated && logged_keys_.contains(key + entry.round)) return true;
    size += entry.file.path.size() + sizeof(uint64_t) * 4;
    if (size > kMaxObservationSize) return false;
    files.push_back(entry.file);
    latest_keys_.push_back(key + entry.round);
    return true;
  };
  for (const bool is_listing : {false, true}) {
    std::erase_if(batch_files_, [&](const auto& entry) {
      return entry.second.file.is_listing() == is_listing && take_file(entry.first, entry.second);
    });
  }
  if (batch_files_.size() > kMaxDeferredFileCount) {
    batch_files_.clear();
    AddProcessFiles({{ObservedFile::Kind::kUnobserved, "they use too many files"}});
  }
  if (!pending_admission_.empty())
    files.push_back({ObservedFile::Kind::kPendingAdmission, pending_admission_});
  if (files.empty()) return {};
  // In this order, the lists of different workers compress against each other.
  std::ranges::sort(files, {}, [](const ObservedFile& file) { return std::tie(file.kind, file.path); });
  return Serialize(files);
}

void InputReporter::SetBatchId(uint64_t batch_id) {
  if (!latest_keys_.empty() && sent_keys_.size() < kMaxAwaitedBatchCount) sent_keys_[batch_id] = latest_keys_;
  latest_keys_.clear();
}

void InputReporter::HandleSavedBatches(const RangeSet& batch_ids) {
  if (batch_ids.empty()) return;
  if (logged_keys_.size() > kMaxLoggedKeyCount) logged_keys_.clear();
  for (auto batch = sent_keys_.begin(); batch != sent_keys_.end() && batch->first <= batch_ids.back();
       batch = sent_keys_.erase(batch)) {
    if (!batch_ids.Contains(batch->first)) continue;
    for (const uint64_t key : batch->second) {
      logged_keys_.insert(key);
      unlogged_keys_.erase(key);
    }
  }
}

}  // namespace metacomm
