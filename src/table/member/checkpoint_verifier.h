// Detects a mixed set of checkpoint files from the first writes of the attempt that continues it
// (docs/internals/checkpoints.md). No I/O.
#pragma once

#include <functional>

#include "table/member/checkpoint_history.h"

namespace metacomm {

// What the continued attempts of one unit have shown about the order of the model's writes.
struct CheckpointWriteOrder {
  enum class Kind : uint8_t {
    kUnknown,
    kEndsWithNewerFile,    // Of an AmbiguousFilePair, as is the next.
    kBeginsWithNewerFile,  // That is first_path.
    kUndecidable,
    kUndecidableWithOutput,  // The older file grows, and the sets that end with the newer one are taken.
  };
  Kind kind = Kind::kUnknown;
  std::string first_path;
  std::string late_path;  // A file that a discarded first checkpoint has lacked.
  bool operator==(const CheckpointWriteOrder&) const = default;
  METACOMM_FIELDS(kind, first_path, late_path)
};

// After a checkpoint with an AmbiguousFilePair, the attempt has replaced the older file, and then the newer.
struct CheckpointSuccessor {
  std::string older_path, newer_path;
  uint64_t newer_checksum = 0;         // Of that next version.
  bool is_older_file_growing = false;  // It is an output, which need not be a part of each version.
  bool operator==(const CheckpointSuccessor&) const = default;
  METACOMM_FIELDS(older_path, newer_path, newer_checksum, is_older_file_growing)
};

struct CheckpointMetadata {
  CheckpointWriteOrder order;
  std::optional<CheckpointSuccessor> successor;
  // The files that the model has written, if it had replaced none of them yet.
  std::vector<std::string> first_version_paths;
  bool has_files = true;  // Otherwise the checkpoint only passes `order` to the next attempt.
  bool operator==(const CheckpointMetadata&) const = default;
  METACOMM_FIELDS(order, successor, first_version_paths, has_files)
};

// Returns the path in `files` of the first version of `path` that `earlier_files` lacks: `path` itself, or a
// new file of its series.
std::optional<std::string> FindNextVersion(const std::string& path, const FileVersions& earlier_files,
                                           const FileVersions& files);

class CheckpointVerifier {
 public:
  // Returns the checksum of a file's contents, or nullopt if it no longer has that version.
  using ChecksumReader = std::function<std::optional<uint64_t>(const std::string& path, const FileVersion&)>;

  CheckpointVerifier() = default;
  // Call before the model starts. `restored_files` are those of the checkpoint that had `metadata`.
  CheckpointVerifier(CheckpointMetadata metadata, FileVersions restored_files, ChecksumReader read_checksum);

  // `files` are the complete ones, which `history` has recorded.
  void CheckFiles(const FileVersions& files, const CheckpointHistory& history);
  // The model has ended successfully.
  void HandleExit();

  // Until then, the attempt must save no checkpoint.
  bool IsVerified() const { return !is_refuted_ && !metadata_.successor; }
  // The attempt must be repeated from the beginning.
  bool is_refuted() const { return is_refuted_; }
  const CheckpointWriteOrder& order() const { return metadata_.order; }

 private:
  void CheckSuccessor(const FileVersions& files);
  void CheckFirstVersion(const FileVersions& files, const CheckpointHistory& history);
  void SetOrderKind(CheckpointWriteOrder::Kind kind);

  CheckpointMetadata metadata_;  // Without the checks that have ended.
  FileVersions restored_files_;
  ChecksumReader read_checksum_;
  std::map<std::string, std::optional<uint64_t>> restored_checksums_;  // Of the two files of a successor.
  bool is_refuted_ = false;
};

}  // namespace metacomm
