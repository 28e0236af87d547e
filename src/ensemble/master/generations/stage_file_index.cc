#include "ensemble/master/generations/stage_file_index.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

namespace metacomm {

std::vector<ObservedFile> StageFileIndex::ExtractUses(LoggedObservation& record) {
  std::vector<ObservedFile> uses;
  std::erase_if(record.files, [&](const ObservedFile& file) {
    if (file.kind == ObservedFile::Kind::kStageUse) uses.push_back(file);
    return file.kind == ObservedFile::Kind::kStageUse;
  });
  return uses;
}

std::vector<ObservedFile> StageFileIndex::AddRecord(const LoggedObservation& record,
                                                    std::vector<ObservedFile> uses) {
  if (stage_count_ == 0) return {};
  if (std::exchange(revision_, record.revision) != record.revision) {
    stage_indices_.clear();
    records_.clear();
    side_effect_stages_.clear();
  }
  if (record.forgets_site)
    std::erase_if(records_, [&](const LoggedObservation& other) { return other.site == record.site; });
  if (keeps_records_ && !record.site.empty() && !record.files.empty()) records_.push_back(record);
  std::erase_if(uses, [&](const ObservedFile& use) {
    if (use.path == kSideEffectUsePath) return !side_effect_stages_.insert(use.digest).second;
    const uint64_t key = ComputePathKey(use.path);
    const auto [begin, end] = stage_indices_.equal_range(key);
    if (std::any_of(begin, end, [&](const auto& entry) { return entry.second == use.digest; })) return true;
    stage_indices_.emplace(key, use.digest);
    return false;
  });
  return uses;
}

std::vector<ObservedFile> StageFileIndex::ListSiteInputs(const std::string& site, uint32_t revision) const {
  std::map<std::string_view, const ObservedFile*> versions;
  for (const LoggedObservation& record : records_) {
    if (record.site != site || record.revision != revision) continue;
    for (const ObservedFile& file : record.files) {
      if (file.IsStageInput() && file.kind != ObservedFile::Kind::kStaged) versions[file.path] = &file;
    }
  }
  std::vector<ObservedFile> files;
  for (const auto& [path, file] : versions) {
    if (!file->IsOwnPath()) files.push_back(*file);
  }
  return files;
}

void StageFileIndex::MarkChangedFile(const ObservedFile& file) {
  const auto [begin, end] = stage_indices_.equal_range(ComputePathKey(file.GetFilePath()));
  if (begin == end) MarkAllStages();
  for (auto entry = begin; entry != end; ++entry) changed_stages_.insert(entry->second);
}

void StageFileIndex::MarkAllStages() {
  for (uint32_t index = 0; index < stage_count_; ++index) changed_stages_.insert(index);
}

std::vector<LoggedObservation> StageFileIndex::EndRevision(uint32_t revision) {
  const std::set<uint32_t> changed_stages = std::exchange(changed_stages_, {});
  std::vector<LoggedObservation> records = std::exchange(records_, {});
  if (stage_count_ == 0) return {};
  if (revision != revision_ || changed_stages.size() == stage_count_) return {LoggedObservation()};
  for (LoggedObservation& record : records) {
    for (const ObservedFile& file : std::exchange(record.files, {})) {
      const size_t file_count = record.files.size();
      const auto [begin, end] = stage_indices_.equal_range(ComputePathKey(file.GetFilePath()));
      for (auto entry = begin; entry != end && (file.IsStageInput() || file.IsFullDigest()); ++entry) {
        if (!changed_stages.contains(entry->second)) record.files.push_back(file.MakeStageUse(entry->second));
      }
      if (record.files.size() > file_count || file.kind == ObservedFile::Kind::kOutput)
        record.files.push_back(file);
    }
  }
  std::erase_if(records, [](const LoggedObservation& record) { return record.files.empty(); });
  std::vector<ObservedFile>& master_files = records.emplace_back().files;
  for (const uint32_t index : side_effect_stages_) {
    if (!changed_stages.contains(index))
      master_files.push_back({ObservedFile::Kind::kStageUse, kSideEffectUsePath, index});
  }
  if (!master_files.empty()) master_files.push_back({ObservedFile::Kind::kSideEffect});
  return records;
}

}  // namespace metacomm
