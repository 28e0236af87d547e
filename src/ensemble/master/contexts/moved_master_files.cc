#include "ensemble/master/contexts/moved_master_files.h"

#include <algorithm>
#include <filesystem>
#include <ranges>

namespace metacomm {
namespace {

using DigestsByPath = std::unordered_map<std::string, uint64_t>;

// Returns the first path of `files` whose path and digest `others` both lack, or an empty string.
std::string FindUnmatchedPath(const DigestsByPath& files, const DigestsByPath& others) {
  const auto values = others | std::views::values;
  const std::unordered_set<uint64_t> digests(values.begin(), values.end());
  std::string first_path;
  for (const auto& [path, digest] : files) {
    if (!others.contains(path) && !digests.contains(digest) && (first_path.empty() || path < first_path))
      first_path = path;
  }
  return first_path;
}

}  // namespace

void MovedMasterFiles::ApplyRecord(const LoggedObservation& record,
                                   const std::function<bool(const ObservedFile&)>& must_be_equal) {
  if (revision_ != record.revision) {
    auto own_files = std::move(own_files_);
    *this = {};
    own_files_ = std::move(own_files);
  }
  revision_ = record.revision;
  for (const ObservedFile& file : record.files) {
    if (file.kind == ObservedFile::Kind::kOutput) origin_files_.erase(file.path);
    if (path_keys_.size() >= kMaxComparedPathCount || !must_be_equal(file)) continue;
    digests_.insert(file.digest);
    if (record.is_origin_site) origin_files_[file.path] = file.digest;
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

void MovedMasterFiles::RecordOwnFiles(const std::vector<ObservedFile>& files) {
  for (const ObservedFile& file : files) {
    if (file.is_input() && own_files_.size() < kMaxComparedPathCount) own_files_[file.path] = file.digest;
  }
}

std::optional<MovedMasterFiles::Replacement> MovedMasterFiles::FindReplacement() const {
  Replacement replacement{FindUnmatchedPath(origin_files_, own_files_),
                          FindUnmatchedPath(own_files_, origin_files_)};
  if (replacement.origin_path.empty() || replacement.own_path.empty() ||
      own_files_.size() >= kMaxComparedPathCount)
    return std::nullopt;
  return replacement;
}

}  // namespace metacomm
