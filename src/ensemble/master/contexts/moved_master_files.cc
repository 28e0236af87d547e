#include "ensemble/master/contexts/moved_master_files.h"

#include <algorithm>
#include <filesystem>

namespace metacomm {

void MovedMasterFiles::ApplyRecord(const LoggedObservation& record,
                                   const std::function<bool(const ObservedFile&)>& must_be_equal) {
  if (revision_ != record.revision) *this = {};
  revision_ = record.revision;
  for (const ObservedFile& file : record.files) {
    if (path_keys_.size() >= kMaxComparedPathCount || !must_be_equal(file)) continue;
    digests_.insert(file.digest);
    if (!path_keys_.insert(ComputePathKey(file.path)).second || !record.is_origin_site) continue;
    const auto [entry, is_new] =
        origin_paths_.try_emplace(std::filesystem::path(file.path).filename(), file.path);
    if (!is_new) entry->second.clear();
  }
}

const ObservedFile* MovedMasterFiles::FindUnpairedFile(
    const std::vector<ObservedFile>& files, bool are_initial,
    const std::function<bool(const std::string& path)>& has_path) const {
  for (const ObservedFile& file : files) {
    if (!file.is_input() || digests_.contains(file.digest) || path_keys_.contains(ComputePathKey(file.path)))
      continue;
    if (are_initial && !origin_paths_.empty()) return &file;
    const auto entry = origin_paths_.find(std::filesystem::path(file.path).filename());
    if (entry != origin_paths_.end() && !entry->second.empty() && !has_path(entry->second)) return &file;
  }
  return nullptr;
}

}  // namespace metacomm
