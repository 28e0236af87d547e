#include "table/member/staging/scratch_directory.h"

#include <fnmatch.h>

#include <algorithm>

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Copying this much takes about as long as linking and checking.
constexpr uint64_t kMaxCopiedSize = 64 << 10;
// The same where a hard link is impossible. Through a symbolic link, a program does not find the files beside
// it.
constexpr uint64_t kMaxCopiedSizeAcrossFileSystems = 4 << 20;

}  // namespace

void ScratchDirectory::ReserveOutput(const std::string& target) {
  outputs_.insert(target);
  if (target.find_first_of("*?[") != std::string::npos) output_globs_.push_back(target);
}

bool ScratchDirectory::IsReserved(const std::string& target) const {
  return std::ranges::any_of(outputs_, [&](const std::string& output) {
    return target.starts_with(output) && (target.size() == output.size() || target[output.size()] == '/');
  });
}

bool ScratchDirectory::MatchesOutputGlob(const std::string& target) const {
  return std::ranges::any_of(output_globs_, [&](const std::string& glob) {
    return fnmatch(glob.c_str(), target.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0;
  });
}

bool ScratchDirectory::IsOutput(const fs::path& path) const {
  const std::string target = path.lexically_relative(fs::weakly_canonical(path_));
  return IsReserved(target) || MatchesOutputGlob(target);
}

// A link already has an old time.
void ScratchDirectory::BackdateFile(const std::string& target) const {
  const std::string path = path_ + '/' + target;
  if (fs::last_write_time(path) > old_time_) fs::last_write_time(path, old_time_);
}

void ScratchDirectory::RecordOutputMatch(const std::string& target) {
  if (!MatchesOutputGlob(target)) return;
  // The member may write within the same tick of the clock.
  BackdateFile(target);
  const std::string path = path_ + '/' + target;
  output_matches_.emplace_back(path, fs::last_write_time(path));
}

void ScratchDirectory::RemoveUnchangedOutputs() const {
  for (const auto& [path, time] : output_matches_) {
    std::error_code is_missing;
    if (fs::last_write_time(path, is_missing) == time) fs::remove(path);
  }
}

void ScratchDirectory::AddDirectory(const std::string& target) {
  if (!files_.contains(target) && directories_.insert(target).second)
    fs::create_directories(path_ + '/' + target);
}

bool ScratchDirectory::ClaimTarget(const std::string& target) {
  if (!files_.insert(target).second) return false;
  if (const size_t slash = target.rfind('/'); slash != std::string::npos)
    AddDirectory(target.substr(0, slash));
  return true;
}

void ScratchDirectory::AddContents(const std::string& target, ByteView contents, bool is_executable) {
  if (!ClaimTarget(target)) return;
  WriteNewFile(path_ + '/' + target, contents, is_executable);
  own_files_.insert(target);
}

void ScratchDirectory::AddDirectoryEntry(const std::string& target, ByteView contents, bool is_executable) {
  if (IsReserved(target) || files_.contains(target)) return;
  AddContents(target, contents, is_executable);
  RecordOutputMatch(target);
}

bool ScratchDirectory::AddCopy(const std::string& target, const std::string& source_path) {
  if (IsReserved(target) || !ClaimTarget(target)) return false;
  CopyToNewFile(OpenForReading(source_path), path_ + '/' + target, access(source_path.c_str(), X_OK) == 0);
  RecordOutputMatch(target);
  return true;
}

void ScratchDirectory::AddInputFile(const InputFile& file) {
  if (IsReserved(file.target) || !ClaimTarget(file.target)) return;
  PlaceInputFile(file, file.size > kMaxCopiedSize);
  // Otherwise make takes an old product for up to date with the member's own files.
  if (!own_files_.empty()) BackdateFile(file.target);
  RecordOutputMatch(file.target);
}

void ScratchDirectory::AddExecutable(const InputFile& file) {
  if (IsReserved(file.target) || !ClaimTarget(file.target)) return;
  PlaceInputFile(file, true);
  RecordOutputMatch(file.target);
  has_executable_ = true;
}

void ScratchDirectory::PlaceInputFile(const InputFile& file, bool should_link) {
  const std::string path = path_ + '/' + file.target;
  if (file.is_inline() && (!should_link || cache_ == nullptr))
    return WriteNewFile(path, file.contents, file.is_executable);
  if (cache_ == nullptr) return CopyToNewFile(OpenForReading(file.source_path), path, file.is_executable);
  const FileCache::Entry entry = cache_->StoreFile(file);
  if (entry.is_linkable) linked_files_.push_back(&file);
  if (entry.is_linkable && should_link) {
    if (link(entry.path.c_str(), path.c_str()) == 0) return;
    if (file.size > kMaxCopiedSizeAcrossFileSystems) return fs::create_symlink(entry.path, path);
  }
  CopyToNewFile(OpenForReading(entry.path), path, file.is_executable);
}

bool ScratchDirectory::HasModifiedLink() const {
  return std::ranges::any_of(linked_files_, [&](const InputFile* file) {
    return !FileCache::IsIntact(*file, cache_->GetPath(*file));
  });
}

}  // namespace metacomm
