#include "ensemble/master/contexts/master_file_reader.h"

#include <filesystem>

#include "ensemble/identity/code_pin.h"

namespace metacomm {
namespace {

struct ReaderStopped : std::exception {};

}  // namespace

// The master's exit does not wait for the digest of a large file.
void MasterFileReader::ThrowIfStopping() const {
  if (is_stopping_) throw ReaderStopped();
}

std::optional<MasterFile> MasterFileReader::FindFile(const SiteFileComparator::Query& query,
                                                     uint32_t revision, uint64_t unit_count) {
  const ObservedFile& file = query.file;
  const uint64_t key = ComputeChecksum(Serialize(std::pair(
      std::pair(file.path, file.digest), std::pair(uint64_t{revision} << 8 | static_cast<uint8_t>(file.kind),
                                                   uint64_t{query.directories->size()}))));
  const std::lock_guard lock(mutex_);
  if (const auto known = entries_.find(key);
      known != entries_.end() &&
      (!options_.allows_changes_between_rounds || query.first_unit < known->second->unit_count))
    return known->second->file;
  if (pending_count_++ == 0 && entries_.size() >= kMaxComparedPathCount) entries_.clear();
  if (!thread_) thread_.emplace().Submit([] { ReadFileState(kExemptThreadPath, true); });
  thread_->Submit(
      [this, query, revision, entry = entries_[key] = std::make_shared<Entry>(Entry{unit_count})] {
        MasterFile master_file;
        try {
          ThrowIfStopping();
          master_file = ReadFile(query, revision);
        } catch (const ReaderStopped&) {
          return;
        }
        const std::lock_guard entry_lock(mutex_);
        entry->file = std::move(master_file);
        --pending_count_;
      });
  return std::nullopt;
}

MasterFile MasterFileReader::CompareFile(const ObservedFile& file, const std::string& path,
                                         uint32_t revision) {
  const FileState state =
      files_.ReadState(files_.ResolvePath(std::filesystem::path(options_.working_directory) / path, true));
  const std::optional<WriterMark> mark = files_.ReadMark(state.path);
  MasterFile master_file{.is_written_by_job = file.kind == ObservedFile::Kind::kTestedPath
                                                  ? files_.HasJournalEntry(state.path, true)
                                                  : mark && mark->Covers(state, revision)};
  if (state.type != FileState::Type::kRegular) return master_file;
  master_file.path = path;
  master_file.is_large = file.kind == ObservedFile::Kind::kData && state.size > kMaxDigestedInputSize;
  master_file.is_code = IsElfFile(state.path) || IsScript(state.path);
  if (file.kind == ObservedFile::Kind::kData) {
    master_file.has_same_contents = state.stamp == file.stamp || files_.ComputeDigest(state) == file.digest;
  } else if (file.kind == ObservedFile::Kind::kListing) {
    master_file.has_same_contents =
        state.stamp == file.stamp || files_.ComputeFullDigest(state) == file.digest;
  } else if (file.kind == ObservedFile::Kind::kStaged) {
    // The master has no digest for a file that only a site's own `program` names.
    const std::optional<uint64_t> digest = options_.find_staged_digest(kStagedFilePrefix + path);
    master_file.has_same_contents = !digest || digest == file.digest;
  }
  return master_file;
}

// If the master lacks the path, the longest end of it that exists in one of the directories stands for it.
MasterFile MasterFileReader::ReadFile(const SiteFileComparator::Query& query, uint32_t revision) {
  const std::string& path = query.file.path;
  MasterFile master_file = CompareFile(query.file, path, revision);
  if (query.file.kind != ObservedFile::Kind::kData && query.file.kind != ObservedFile::Kind::kListing)
    return master_file;
  for (size_t begin = path.starts_with('/') ? 1 : 0; master_file.path.empty();) {
    for (const std::string& directory : *query.directories) {
      MasterFile candidate = CompareFile(query.file, directory + path.substr(begin), revision);
      candidate.is_same_path = false;
      if (!candidate.path.empty() && (master_file.path.empty() || candidate.has_same_contents))
        master_file = std::move(candidate);
    }
    const size_t end = path.find('/', begin);
    if (end == std::string::npos) break;
    begin = end + 1;
  }
  return master_file;
}

}  // namespace metacomm
