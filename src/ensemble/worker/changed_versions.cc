#include "ensemble/worker/changed_versions.h"

#include <filesystem>

#include "ensemble/observer/host_files.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

// The job's own files change the names in a directory too. Beside those, only a later entry shows a change.
bool HasForeignChange(const std::string& directory, Duration listing_time, const PathPatterns& ignored_paths,
                      HostFiles& host_files) {
  bool has_own_entry = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string path = entry->path();
    if (ignored_paths.Match(path) || host_files.HasJournalEntry(path, true) || host_files.ReadMark(path)) {
      has_own_entry = true;
    } else if (const FileState state = host_files.ReadState(path);
               state.type != FileState::Type::kDirectory && state.change_time > listing_time) {
      return true;
    }
  }
  return !has_own_entry;
}

}  // namespace

std::vector<ObservedFile> ListChangedVersions(const ProcessContext& context,
                                              const std::vector<ObservedFile>& files) {
  HostFiles host_files(GetFileTableDirectory(context.data_directory, false), context.run.id);
  const std::filesystem::path directory = Observer::GetInstance().working_directory();
  std::vector<ObservedFile> changed_files;
  for (const ObservedFile& file : files) {
    const std::string path = directory / file.GetFilePath();
    const FileState state = host_files.ReadState(host_files.ResolvePath(path, true));
    const bool exists = state.type != FileState::Type::kMissing;
    uint64_t digest = file.digest;
    if (file.kind == ObservedFile::Kind::kTestedPath) {
      if (exists != (file.digest != 0) && !host_files.HasJournalEntry(state.path, true))
        digest = exists ? 1 : 0;
    } else if (file.kind == ObservedFile::Kind::kListing) {
      if (state.type == FileState::Type::kDirectory &&
          HasForeignChange(state.path, file.change_time, {context.job.ignored_paths, directory}, host_files))
        digest = host_files.ComputeDigest(state);
    } else if (state.type == FileState::Type::kRegular && state.stamp != file.stamp) {
      digest = host_files.ComputeDigest(state);
    }
    if (digest != file.digest)
      changed_files.push_back({file.kind, file.path, digest, state.stamp, host_files.ReadPathTime(path)});
  }
  return changed_files;
}

}  // namespace metacomm
