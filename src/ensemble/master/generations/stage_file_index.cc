#include "ensemble/master/generations/stage_file_index.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

namespace metacomm {
namespace {

// Returns "libnetcdf" for a module /opt/lib/libnetcdf.so.19, or an empty string for no shared library.
std::string GetLibraryName(const ObservedFile& file) {
  const std::string name = file.path.substr(file.path.rfind('/') + 1);
  const size_t size = name.find(".so");
  return file.kind == ObservedFile::Kind::kModule && size != std::string::npos ? name.substr(0, size) : "";
}

// It may also be a file of the system, which has no use by a stage.
bool IsDirectoryListing(const ObservedFile& file) {
  return file.kind == ObservedFile::Kind::kListing && !file.IsFullDigest();
}

}  // namespace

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
    row_uses_.clear();
    records_.clear();
    side_effect_stages_.clear();
    kept_libraries_.clear();
    takes_kept_files_ = record.revision > 1;
  }
  takes_kept_files_ &= !record.site.empty();
  for (const ObservedFile& file : record.files) {
    if (takes_kept_files_ && !GetLibraryName(file).empty())
      kept_libraries_.emplace(std::pair(record.site, GetLibraryName(file)), file);
  }
  if (record.forgets_site)
    std::erase_if(kept_libraries_, [&](const auto& entry) { return entry.first.first == record.site; });
  if (record.forgets_site)
    std::erase_if(records_, [&](const LoggedObservation& other) { return other.site == record.site; });
  if (keeps_records_ && !record.site.empty() && !record.files.empty()) records_.push_back(record);
  std::erase_if(uses, [&](const ObservedFile& use) {
    if (use.path == kSideEffectUsePath) return !side_effect_stages_.insert(use.digest).second;
    if (use.stamp == kRowUseStamp) return !row_uses_.emplace(ComputePathKey(use.path), use.digest).second;
    if (HasUsed(use.digest, use.path)) return true;
    stage_indices_.emplace(ComputePathKey(use.path), use.digest);
    return false;
  });
  return uses;
}

std::vector<ObservedFile> StageFileIndex::ListSiteInputs(const std::string& site, uint32_t revision) const {
  std::map<std::string_view, ObservedFile> versions;
  for (const LoggedObservation& record : records_) {
    if (record.site != site || record.revision != revision) continue;
    for (const ObservedFile& file : record.files) {
      if (file.IsStageInput() && file.kind != ObservedFile::Kind::kStaged) versions[file.path] = file;
      if (IsDirectoryListing(file) && !ListUsingStages(file).empty())
        (versions[file.path] = file).change_time = record.time;
    }
  }
  std::vector<ObservedFile> files;
  for (auto& [path, file] : versions) {
    if (!file.IsOwnPath()) files.push_back(std::move(file));
  }
  return files;
}

bool StageFileIndex::HasUsed(uint32_t stage_index, const std::string& path) const {
  const auto [begin, end] = stage_indices_.equal_range(ComputePathKey(path));
  return std::any_of(begin, end, [&](const auto& entry) { return entry.second == stage_index; });
}

std::vector<std::string> StageFileIndex::MarkReplacedLibraries(const LoggedObservation& record,
                                                               const std::vector<ObservedFile>& uses) {
  std::vector<std::string> paths;
  if (kept_libraries_.empty() || record.revision != revision_) return paths;
  for (const ObservedFile& file : record.files) {
    const auto [begin, end] = kept_libraries_.equal_range({record.site, GetLibraryName(file)});
    if (begin == end) continue;
    for (const ObservedFile& use : uses) {
      if (use.path != file.path || HasUsed(use.digest, file.path)) continue;
      std::set<uint64_t> digests;
      for (auto entry = begin; entry != end; ++entry) {
        if (HasUsed(use.digest, entry->second.path)) digests.insert(entry->second.digest);
      }
      if (digests.empty() || digests.contains(file.digest)) continue;
      MarkStage(use.digest);
      paths.push_back(file.path);
    }
  }
  return paths;
}

std::vector<ObservedFile> StageFileIndex::ListStageInputs(uint32_t stage_index) const {
  std::set<std::string_view> paths;
  std::vector<ObservedFile> files;
  for (const LoggedObservation& record : records_) {
    for (const ObservedFile& file : record.files) {
      const std::string path = file.GetFilePath();
      if (file.is_input() &&
          (HasUsed(stage_index, path) || row_uses_.contains({ComputePathKey(path), stage_index})) &&
          paths.insert(file.path).second)
        files.push_back(file);
    }
  }
  return files;
}

std::set<uint32_t> StageFileIndex::ListUsingStages(const ObservedFile& file) const {
  std::set<uint32_t> stage_indices;
  const auto [begin, end] = stage_indices_.equal_range(ComputePathKey(file.GetFilePath()));
  for (auto entry = begin; entry != end; ++entry) stage_indices.insert(entry->second);
  return stage_indices;
}

std::vector<uint32_t> StageFileIndex::ListRowUses(uint64_t key) const {
  std::vector<uint32_t> stage_indices;
  for (auto use = row_uses_.lower_bound({key, 0}); use != row_uses_.end() && use->first == key; ++use)
    stage_indices.push_back(use->second);
  return stage_indices;
}

void StageFileIndex::MarkChangedFile(const ObservedFile& file, bool is_in_row_hashes) {
  if (stage_count_ == 0) return;
  const uint64_t key = ComputePathKey(file.GetFilePath());
  const std::vector<uint32_t> row_stages = ListRowUses(key);
  if (!stage_indices_.contains(key) && row_stages.empty()) MarkAllStages();
  changed_stages_.merge(ListUsingStages(file));
  if (!is_in_row_hashes) changed_stages_.insert(row_stages.begin(), row_stages.end());
  changed_keys_.insert(key);
}

void StageFileIndex::MarkAllStages() {
  for (uint32_t index = 0; index < stage_count_; ++index) changed_stages_.insert(index);
}

std::vector<LoggedObservation> StageFileIndex::EndRevision(uint32_t revision) {
  const std::set<uint32_t> changed_stages = std::exchange(changed_stages_, {});
  const std::set<uint64_t> changed_keys = std::exchange(changed_keys_, {});
  std::vector<LoggedObservation> records = std::exchange(records_, {});
  if (stage_count_ == 0) return {};
  if (revision != revision_ || changed_stages.size() == stage_count_) return {LoggedObservation()};
  for (LoggedObservation& record : records) {
    for (const ObservedFile& file : std::exchange(record.files, {})) {
      const size_t file_count = record.files.size();
      const auto keep_uses = [&](const auto& stage_indices, uint64_t stamp) {
        for (const uint32_t index : stage_indices) {
          if (!changed_stages.contains(index))
            record.files.emplace_back(file.MakeStageUse(index)).stamp = stamp;
        }
      };
      if (const uint64_t key = ComputePathKey(file.GetFilePath());
          (file.IsStageInput() || file.kind == ObservedFile::Kind::kListing) && !changed_keys.contains(key)) {
        keep_uses(ListUsingStages(file), 0);
        keep_uses(ListRowUses(key), kRowUseStamp);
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
