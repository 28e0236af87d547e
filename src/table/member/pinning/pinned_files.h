// The version of the command's files that a run started with, whatever happens to the originals afterwards.
#pragma once

#include "ensemble/identity/fingerprint.h"
#include "table/member/pinning/installed_code.h"
#include "table/member/staging/named_files.h"

namespace metacomm {

// Digests the named and the installed files of a site's command. Throws kSystem and
// kInvalidArgument.
CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const std::filesystem::path& working_directory);

// Returns the SHA-256 of each file, by a name such as "executable", "file TARGET" or "library NAME".
std::map<std::string, std::string> ListDigests(const CommandFiles& files);

// The files of one run, revision and site on this host. The first worker decides them.
class PinnedFiles {
 public:
  // `key` names the run's revision. Without a `cache`, the files are those of today.
  PinnedFiles(const MemberDefinition& definition, std::string site_name,
              std::filesystem::path working_directory, const FileCache* cache, uint64_t key);

  // Pins the files unless that is done. Throws kSystem; files() is valid if only storing them failed.
  void PinFiles();
  // Adds the code that is not pinned yet, unless it is the member's own. Returns false if some was written
  // since the run or the attempt started, which must then be repeated. `start_time` is the attempt's, on the
  // clock of FileStamp. Throws kSystem or filesystem_error.
  bool PinObservedCode(ObservedCode observed, const Observation& observation, Duration start_time);
  // Call after each attempt. What PinObservedCode has found written is the member's build if it was written
  // again, and is pinned otherwise. Returns a build that both this attempt and another unit's have written.
  // Throws likewise.
  std::optional<std::string> CheckMemberBuilds(const WriterRegistry& writers);
  // Notes, and tells, whether any attempt on this host has ended without a write to the pinned files.
  void RecordUndisturbedAttempt();
  bool HasUndisturbedAttempt() const;
  // Whether the file at `path`, which is not pinned, was written after the others were.
  bool IsModified(const std::string& path) const;
  // The components of the observed files, with their locations.
  const Fingerprint& observed_components() const { return observed_components_; }
  const CommandFiles& files() const { return files_; }
  InstalledCode& installed_code() { return installed_code_; }

 private:
  void DescribeStagedFiles();
  std::string GetRecordPath() const;
  std::vector<InstalledFile> FindCode(const ObservedCode* observed) const;
  void PinObservedFile(InstalledFile installed);
  bool IsCopyOfKnownFile(const InputFile& file) const;
  FileStamp StoreInstalledFile(const InputFile& file) const;

  const MemberDefinition& definition_;
  const std::string site_name_;
  const std::filesystem::path working_directory_;
  const FileCache* cache_;
  const uint64_t key_;
  CommandFiles files_;
  InstalledCode installed_code_;
  std::map<std::string, FileStamp> build_stamps_;                   // By path, as of the previous attempt.
  std::vector<std::pair<InstalledFile, FileStamp>> written_files_;  // Neither pinned nor builds yet.
  Fingerprint observed_components_;
  bool has_undisturbed_attempt_ = false;
  bool is_pinned_ = false;
  time_t pin_time_ = 0;
};

}  // namespace metacomm
