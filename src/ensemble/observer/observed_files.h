// What the observer reports about the files of units (docs/internals/observer.md).
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/files/file_version.h"
#include "base/serialization.h"

namespace metacomm {

// The digest of an input that no longer exists.
constexpr uint64_t kMissingFileDigest = 0;

// The path of the listing that stands for the names of a table's staged files.
constexpr const char* kStagedListingPath = "the list of staged files";

// Ends the path of a kTestedPath, and of the listing that stands for one in logs up to format 3.
constexpr std::string_view kStatusSuffix = " (status)";
// Ends the path of a listing whose digest is that of all contents of a large data file. The digest of the
// file's own entry covers only its size and modification time.
constexpr std::string_view kFullDigestSuffix = " (contents)";
// The digest of a kTestedPath that the job itself writes, creates or removes.
constexpr uint64_t kOwnPathDigest = UINT64_MAX;
// Begins the path of a kStaged that each site takes from its own working directory.
constexpr const char* kStagedFilePrefix = "file ";

// The path of the kStageUse by which a stage reports side effects.
constexpr const char* kSideEffectUsePath = "(side effects)";

struct ObservedFile {
  // The values are stored in the log: append only.
  enum class Kind : uint8_t {
    kData,
    kProgram,
    kModule,   // A shared library or a Python module, which a process keeps after it has read it.
    kStaged,   // A file that every member gets; `path` is its target.
    kListing,  // A directory; `digest` is of the names in it.
    kOutput,   // A file that the job writes, and that may have been taken for an input.
    // The next two are no files, but reach the log in the same way.
    kSideEffect,
    kUnobserved,  // `path` is the reason.
    kRemoved,     // An input of the worker's previous attempt that is gone. It is not logged.
    // `path` is the serialized set of the ComputePathKey of the inputs that all of a worker's attempts have
    // read. `digest` is 1 if those are several attempts, and otherwise 0. `change_time` is the worker's
    // start.
    kCommonInputs,
    // `path` is the serialized AdmissionRequest of code that has run without a verdict. It is not logged.
    kPendingAdmission,
    // Its existence is an input. `digest` is 0 if it is missing, 1 plus its size, or kOwnPathDigest.
    kTestedPath,
    kStageUse,  // The stage of a study with the index `digest` has used the file or tested the path.
  };
  Kind kind = Kind::kData;
  std::string path;  // Outside a worker, relative to the working directory if it is below that.
  uint64_t digest = 0;
  uint64_t stamp = 0;  // FileState::stamp at that digest, or 0.
  // When `path` last came to lead to these contents, or 0. A renamed directory or a new link counts too.
  // A listing has 0 if it is a directory's, or if the job has made the change.
  Duration change_time{};
  METACOMM_FIELDS(kind, path, digest, stamp, change_time)

  bool is_input() const { return kind <= Kind::kStaged; }
  bool is_listing() const { return kind == Kind::kListing || kind == Kind::kTestedPath; }
  bool IsStageInput() const { return is_input() || kind == Kind::kTestedPath; }
  ObservedFile MakeStageUse(uint32_t stage_index) const {
    return {Kind::kStageUse, GetFilePath(), stage_index};
  }
  bool IsOwnPath() const { return kind == Kind::kTestedPath && digest == kOwnPathDigest; }
  bool IsFullDigest() const { return kind == Kind::kListing && path.ends_with(kFullDigestSuffix); }
  // Returns the listing that accompanies this data file.
  ObservedFile MakeFullDigestListing(uint64_t full_digest) const {
    return {Kind::kListing, path + std::string(kFullDigestSuffix), full_digest, stamp};
  }
  // Returns `path` without kStatusSuffix, kFullDigestSuffix or kStagedFilePrefix.
  std::string GetFilePath() const {
    if (kind == Kind::kTestedPath) return path.substr(0, path.size() - kStatusSuffix.size());
    if (IsFullDigest()) return path.substr(0, path.size() - kFullDigestSuffix.size());
    const std::string_view prefix = kStagedFilePrefix;
    return kind == Kind::kStaged && path.starts_with(prefix) ? path.substr(prefix.size()) : path;
  }
  bool operator==(const ObservedFile&) const = default;
};

inline std::string GetStatusPath(const std::string& path) { return path + std::string(kStatusSuffix); }
inline uint64_t ComputePathKey(const std::string& path) { return ComputeChecksum(AsBytes(path)); }

// Which code the units of a round get from its snapshot.
enum class CodeScope : uint8_t {
  kAll,
  kUsed,  // Removed code, and other code from its first use on: the master may write scripts for later units.
  kNone,
};

// What a rank and its descendants have done since the previous report.
struct AttemptReport {
  std::vector<ObservedFile> files;
  std::set<std::string> private_reads;       // The absolute paths that were read in the private directories.
  std::set<std::string> private_overwrites;  // Those that were truncated or removed before any read.
  bool has_side_effects = false;
  std::string storage_fault;  // A lack of space or quota in the private directories.
  // Whether the first write has appended, for those of Observer::WatchOldOutputs for which that is known.
  std::map<std::string, bool> output_appends;
  bool has_erased_file = false;        // It has removed a file of an earlier attempt, or has left it empty.
  bool keeps_redirected_file = false;  // See AppendRedirection::EndAttempt.
  // If any of these is not empty, the attempt is discarded.
  std::string interruption;         // It is repeated.
  std::string conflict;             // The run ends with this message.
  std::string unobservable_reason;  // The worker starts again without the observer.
  METACOMM_FIELDS(files, private_reads, private_overwrites, has_side_effects, interruption, conflict,
                  unobservable_reason, storage_fault, output_appends, has_erased_file, keeps_redirected_file)
};

// The files to which the staged files of a member are links.
struct SharedInodes {
  std::vector<std::string> paths;
  bool copies_for_update = false;  // Also for O_RDWR, with which Fortran opens the files that it only reads.
  std::string scratch_path;
  METACOMM_FIELDS(paths, copies_for_update, scratch_path)
};

// What a checkpoint of the running attempt would depend on.
struct AttemptSnapshot {
  std::map<std::string, uint64_t>
      input_digests;                       // Of the files that it has read or executed, by absolute path.
  std::vector<std::string> program_paths;  // The latter.
  bool is_disturbed = false;               // Its result will be discarded.
  // The files that a process still had open for writing when it was killed or failed.
  std::set<FileVersion> abandoned_versions;
  std::map<std::string, Duration> data_change_times;  // Of the data files among input_digests.
  // When a signal from outside the job has first ended one of its processes, since the Unix epoch; or 0.
  Duration termination_time{};
  bool has_unobserved_process = false;  // A daemon has started it, so abandoned_versions lacks its files.
  // The private files that it has opened for writing so that they keep their contents.
  std::set<std::string> extended_paths;
  // By fence directory: the index of its first token, or of that of an attempt which it continues.
  std::map<std::string, uint32_t> token_indices;
  METACOMM_FIELDS(input_digests, program_paths, is_disturbed, abandoned_versions, data_change_times,
                  termination_time, has_unobserved_process, extended_paths, token_indices)
};

}  // namespace metacomm
