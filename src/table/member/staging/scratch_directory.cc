#include "table/member/staging/scratch_directory.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/checksum.h"
#include "table/output/array_reader.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A write within this time of a file's date may leave that unchanged.
constexpr Duration kMaxTimeResolution = 2s;

Duration GetUnixTime() { return std::chrono::system_clock::now().time_since_epoch(); }

// Returns where the link at `target` leads for each of `targets` that is at or below it.
std::map<std::string, std::string> ListDestinations(const std::string& target, const InputLink& link,
                                                    const std::set<std::string>& targets) {
  std::map<std::string, std::string> destinations;
  for (auto file = targets.lower_bound(target); file != targets.end() && file->starts_with(target); ++file) {
    const std::string suffix = file->substr(target.size());
    if (suffix.empty() || suffix.starts_with('/'))
      destinations[*file] = fs::path(link.destination + suffix).lexically_normal();
  }
  return destinations;
}

}  // namespace

void ScratchDirectory::UseRetainedTree(RetainedTree& tree, uint64_t max_size) {
  if (tree.BeginStaging(path_, max_size)) retained_tree_ = &tree;
}

std::string ScratchDirectory::PrepareNewEntry(const std::string& target) {
  if (retained_tree_ != nullptr) retained_tree_->VacateTarget(target);
  return path_ + '/' + target;
}

void ScratchDirectory::ReserveOutput(const std::string& target) {
  outputs_.insert(target);
  if (target.find_first_of("*?[") != std::string::npos) output_globs_.push_back(target);
}

bool ScratchDirectory::IsReserved(const std::string& target) const {
  return std::ranges::any_of(outputs_, [&](const std::string& output) {
    return target.starts_with(output) && (target.size() == output.size() || target[output.size()] == '/');
  });
}

bool ScratchDirectory::IsOutputAlias(const std::string& target) const {
  return keeps_output_links_ && output_aliases_.contains(target);
}

bool ScratchDirectory::NeedsOutputLinks() const {
  return !keeps_output_links_ && std::ranges::any_of(output_aliases_, [&](const auto& entry) {
    std::error_code error;
    return !fs::exists(path_ + '/' + entry.second.output, error) &&
           fs::exists(path_ + '/' + entry.first, error) &&
           ReadFileVersion(path_ + '/' + entry.first) != entry.second.staged_version;
  });
}

bool ScratchDirectory::MatchesOutputGlob(const std::string& target) const {
  return std::ranges::any_of(output_globs_, [&](const std::string& glob) {
    return fnmatch(glob.c_str(), target.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0;
  });
}

bool ScratchDirectory::IsOutput(const fs::path& path) const {
  const std::string target = path.lexically_relative(fs::weakly_canonical(path_));
  return IsReserved(target) || IsOutputAlias(target) || MatchesOutputGlob(target);
}

void ScratchDirectory::RecordOutputMatch(const std::string& target) {
  const bool is_declared = IsReserved(target) || IsOutputAlias(target);
  if (!MatchesOutputGlob(target) && !is_declared) return;
  const std::string path = path_ + '/' + target;
  if (std::chrono::abs(ReadFileVersion(path).modification_time - GetUnixTime()) < kMaxTimeResolution)
    SetModificationTime(path, GetUnixTime() - kMaxTimeResolution);
  const FileVersion& version = output_matches_[target] = ReadFileVersion(path);
  const auto has_values = [&](const auto& output) {
    const auto& [pattern, declaration] = output;
    const bool is_whole_file = declaration->kind == OutputKind::kFile;
    return fnmatch(pattern.c_str(), target.c_str(), FNM_PATHNAME | (is_whole_file ? FNM_LEADING_DIR : 0)) ==
               0 &&
           (is_whole_file || MayHaveValues(*declaration, AsText(MapFile(path))));
  };
  if (version.size > 0 && (is_declared || std::ranges::any_of(value_outputs_, has_values)))
    old_output_checksums_[target] = ComputeChecksum(MapFile(path));
}

std::vector<std::string> ScratchDirectory::ListOldOutputs() const {
  std::vector<std::string> paths;
  paths.reserve(old_output_checksums_.size());
  for (const auto& [target, checksum] : old_output_checksums_)
    paths.push_back(fs::weakly_canonical(path_) / target);
  for (const std::string& target : withheld_files_) paths.push_back(fs::weakly_canonical(path_) / target);
  return paths;
}

std::optional<std::string> ScratchDirectory::FindMissedInput(const std::map<std::string, bool>& appends,
                                                             bool is_observed) const {
  for (const std::string& target : withheld_files_) {
    const auto append = appends.find(fs::weakly_canonical(path_) / target);
    if (!files_.contains(target) && (!is_observed || (append != appends.end() && append->second)))
      return target;
  }
  return std::nullopt;
}

std::vector<std::string> ScratchDirectory::ListExtendedOutputs(
    const std::map<std::string, bool>& appends) const {
  std::vector<std::string> targets;
  for (const auto& [target, checksum] : old_output_checksums_) {
    const std::string path = path_ + '/' + target;
    const FileVersion staged = output_matches_.at(target), current = ReadFileVersion(path);
    if (const auto append = appends.find(fs::weakly_canonical(path_) / target); append != appends.end()) {
      if (append->second && current.size > 0 && current != staged) targets.push_back(target);
    } else if (current.inode_number == staged.inode_number && current.size > staged.size &&
               ComputeChecksum(MapFile(path).view().first(staged.size)) == checksum) {
      targets.push_back(target);
    }
  }
  return targets;
}

std::set<std::string> ScratchDirectory::ListUnchangedOutputs() const {
  std::set<std::string> targets;
  for (const auto& [target, version] : output_matches_) {
    if (ReadFileVersion(path_ + '/' + target) != version) continue;
    targets.insert(target);
    // The member may have replaced the link itself.
    if (IsOutputAlias(target) && ResolveTarget(output_aliases_.at(target).output) == target)
      targets.insert(output_aliases_.at(target).output);
  }
  return targets;
}

bool ScratchDirectory::IsBehindLink(std::string target) const {
  for (size_t size = target.size(); !links_.empty() && size != std::string::npos; size = target.rfind('/')) {
    target.resize(size);
    if (links_.contains(target)) return true;
  }
  return false;
}

std::string ScratchDirectory::ResolveTarget(const std::string& target) const {
  if (!IsBehindLink(target)) return target;
  std::error_code error;
  const fs::path directory = fs::canonical(path_, error);
  return fs::weakly_canonical(directory / target, error).lexically_relative(directory);
}

void ScratchDirectory::AddDirectory(const std::string& target) {
  if (directories_.contains(target) || files_.contains(target) || IsBehindLink(target)) return;
  directories_.insert(target);
  if (retained_tree_ != nullptr) return retained_tree_->CreateDirectories(target);
  fs::create_directories(path_ + '/' + target);
}

bool ScratchDirectory::HasFileAt(const std::string& target) const {
  const auto file = files_.lower_bound(target + '/');
  return files_.contains(target) || directories_.contains(target) ||
         (file != files_.end() && file->starts_with(target + '/'));
}

// Also returns those below it, and those around it.
std::vector<std::string> ScratchDirectory::ListOutputsAt(const std::string& target) const {
  std::vector<std::string> outputs;
  std::ranges::copy_if(outputs_, std::back_inserter(outputs), [&](const std::string& output) {
    for (fs::path pattern = output; !pattern.empty(); pattern = pattern.parent_path()) {
      if (pattern == target || fnmatch(pattern.c_str(), target.c_str(), FNM_PATHNAME) == 0) return true;
    }
    return target.starts_with(output + '/');
  });
  return outputs;
}

void ScratchDirectory::AddLinks(const InputLinks& links, const std::set<std::string>& targets,
                                const std::set<std::string>& own_directories) {
  for (const auto& [target, link] : links) {
    const fs::path destination = link.destination;
    const bool is_own_directory = own_directories.contains(link.destination);
    std::error_code error;
    const bool is_needed = link.is_internal || own_files_.contains(link.destination) ||
                           outputs_.contains(link.destination) || is_own_directory ||
                           (destination.is_absolute() && fs::exists(destination, error));
    if (!is_needed || link.destination == target || IsBehindLink(target) || HasFileAt(target) ||
        MatchesOutputGlob(target))
      continue;
    // The model may write the output by either name.
    const auto allows_link = [&, &target = target, &link = link](const std::string& output) {
      if (!link.is_internal || !output.starts_with(target) || std::ranges::count(output_globs_, output) > 0)
        return false;
      const std::string other_name =
          fs::path(link.destination + output.substr(target.size())).lexically_normal();
      if (HasFileAt(other_name)) return false;
      if (!targets.contains(other_name)) return ListDestinations(output, link, targets).empty();
      return output_aliases_.try_emplace(other_name, OutputAlias{output}).first->second.output == output &&
             keeps_output_links_;
    };
    if (!std::ranges::all_of(ListOutputsAt(target), allows_link)) continue;
    const auto destinations = ListDestinations(target, link, targets);
    // Another option may add a file below the link.
    if ((link.is_internal || !is_own_directory) && !std::ranges::all_of(destinations, [&](const auto& entry) {
          return files_.contains(entry.second) || targets.contains(entry.second) || IsReserved(entry.second);
        }))
      continue;
    std::ranges::copy_if(destinations, std::inserter(linked_outputs_, linked_outputs_.end()),
                         [&](const auto& entry) { return IsReserved(entry.second); });
    const fs::path directory = fs::path(target).parent_path();
    if (!directory.empty()) AddDirectory(directory);
    fs::create_symlink(destination.is_absolute()
                           ? destination
                           : ("/" / destination).lexically_normal().lexically_relative("/" / directory),
                       PrepareNewEntry(target));
    links_.insert(target);
  }
}

bool ScratchDirectory::ClaimTarget(const std::string& target) {
  // The files of a directory come in the order of their targets.
  const size_t file_count = files_.size();
  files_.insert(files_.end(), target);
  if (files_.size() == file_count || IsBehindLink(target)) return false;
  if (const size_t slash = target.rfind('/'); slash != std::string::npos)
    AddDirectory(target.substr(0, slash));
  return true;
}

std::optional<std::string> ScratchDirectory::ClaimInputTarget(const std::string& target) {
  if (IsReserved(target)) return std::nullopt;
  if (ClaimTarget(target)) return target;
  const auto output = linked_outputs_.find(target);
  return output != linked_outputs_.end() && ClaimTarget(output->second) ? std::optional(output->second)
                                                                        : std::nullopt;
}

void ScratchDirectory::AddContents(const std::string& target, ByteView contents, bool is_executable) {
  if (!ClaimTarget(target)) return;
  WriteNewFile(PrepareNewEntry(target), contents, is_executable);
  own_files_.insert(target);
}

void ScratchDirectory::AddDirectoryEntry(const std::string& target, ByteView contents, bool is_executable) {
  if (IsReserved(target) && !files_.contains(target)) withheld_files_.insert(target);
  const std::optional<std::string> claimed_target = ClaimInputTarget(target);
  if (!claimed_target) return;
  WriteNewFile(PrepareNewEntry(*claimed_target), contents, is_executable);
  own_files_.insert(*claimed_target);
  RecordOutputMatch(*claimed_target);
}

bool ScratchDirectory::AddCopy(const std::string& target, const std::string& source_path) {
  const std::optional<std::string> claimed_target = ClaimInputTarget(target);
  if (!claimed_target) return false;
  const InputFile file{.target = *claimed_target,
                       .is_executable = access(source_path.c_str(), X_OK) == 0,
                       .metadata = ReadFileMetadata(source_path)};
  CopyToNewFile(OpenForReading(source_path), PrepareNewEntry(file.target), file.is_executable);
  ApplyMetadata(file, file.target);
  return true;
}

bool ScratchDirectory::HasInputContents(const FileDescriptor& copy, const InputFile& file,
                                        const FileCache* link_cache) const {
  if (file.is_inline()) return HasBytesAt(copy, 0, file.contents);
  if (link_cache == nullptr)
    return HasSameContents(copy, cache_ != nullptr ? cache_->StoreFile(file) : file.source_path);
  // Another member may modify the cache's inode meanwhile.
  const std::string shared_path = link_cache->StoreLinkedFile(file);
  const std::optional<uint64_t> inode_number = link_cache->FindLinkedInode(file);
  return inode_number && HasSameContents(copy, shared_path) &&
         link_cache->FindLinkedInode(file) == inode_number;
}

void ScratchDirectory::AddInputFile(const InputFile& file, const FileCache* link_cache, bool may_copy_link) {
  const std::optional<std::string> target = ClaimInputTarget(file.target);
  if (!target) return;
  const bool is_only_input =
      !MatchesOutputGlob(file.target) && !IsOutputAlias(file.target) && target == file.target;
  RetainedTree* tree = is_only_input ? retained_tree_ : nullptr;
  const auto has_contents = [&](const FileDescriptor& copy) {
    return HasInputContents(copy, file, link_cache);
  };
  if (tree != nullptr && tree->ReuseFile(file, std::ref(has_contents))) {
    newest_time_ = std::max(newest_time_, file.metadata.modification_time);
    return;
  }
  if (link_cache != nullptr && is_only_input) {
    ShareInputFile(file, *link_cache);
    if (tree != nullptr && may_copy_link) tree->RecordFile(file, true);
    return;
  }
  const std::string path = PrepareNewEntry(*target);
  if (file.is_inline()) {
    WriteNewFile(path, file.contents, file.is_executable);
  } else {
    CopyToNewFile(OpenForReading(cache_ != nullptr ? cache_->StoreFile(file) : file.source_path), path,
                  file.is_executable);
  }
  ApplyMetadata(file, *target);
  if (tree != nullptr) tree->RecordFile(file, false);
}

void ScratchDirectory::ApplyMetadata(const InputFile& file, const std::string& target) {
  const std::string path = path_ + '/' + target;
  // Some file systems have no modes.
  std::error_code error;
  fs::permissions(path, static_cast<fs::perms>(GetStagedMode(file)), error);
  SetModificationTime(path, file.metadata.modification_time);
  newest_time_ = std::max(newest_time_, file.metadata.modification_time);
  RecordOutputMatch(target);
}

void ScratchDirectory::ShareInputFile(const InputFile& file, const FileCache& cache) {
  const std::string path = PrepareNewEntry(file.target), shared_path = cache.StoreLinkedFile(file);
  shared_inodes_.push_back({&file, &cache, shared_path, cache.FindLinkedInode(file)});
  newest_time_ = std::max(newest_time_, file.metadata.modification_time);
  if (link(shared_path.c_str(), path.c_str()) == 0) return;
  fs::create_symlink(shared_path, path);
  cache_links_.insert(file.target);
}

// Otherwise make takes an old product for up to date with the member's own files.
void ScratchDirectory::DateOwnFiles() {
  if (retained_tree_ != nullptr) retained_tree_->FinishStaging();
  Duration own_time = start_time_;
  if (newest_time_ >= start_time_) {
    own_time = newest_time_ + kMaxTimeResolution;
    for (const std::string& target : own_files_) {
      if (!output_matches_.contains(target)) SetModificationTime(path_ + '/' + target, own_time);
    }
  }
  const int64_t rank_count = std::ssize(ranked_targets_);
  const Duration step = std::min<Duration>(kMaxTimeResolution, (own_time - newest_time_) / (rank_count + 1));
  Duration time = own_time - rank_count * step;
  for (const auto& [rank, targets] : ranked_targets_) {
    for (const std::string& target : targets) {
      if (!own_files_.contains(target)) continue;
      SetModificationTime(path_ + '/' + target, time);
      if (output_matches_.contains(target)) RecordOutputMatch(target);
    }
    time += step;
  }
  for (auto& [target, alias] : output_aliases_) alias.staged_version = ReadFileVersion(path_ + '/' + target);
}

std::vector<std::string> ScratchDirectory::ListSharedPaths() const {
  std::vector<std::string> paths(shared_inodes_.size());
  std::ranges::transform(shared_inodes_, paths.begin(), &SharedInode::path);
  return paths;
}

std::vector<std::string> ScratchDirectory::ListModifiedFiles(bool is_observed) const {
  std::vector<std::string> targets;
  for (const auto& [file, cache, path, inode_number] : shared_inodes_) {
    cache->DateMappedWrites(*file, is_observed);
    if (!inode_number || cache->FindLinkedInode(*file) != inode_number) targets.push_back(file->target);
  }
  return targets;
}

}  // namespace metacomm
