#include "ensemble/worker/changed_versions.h"

#include <filesystem>

#include "ensemble/observer/host_files.h"
#include "ensemble/observer/observer.h"

namespace metacomm {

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
    } else if (state.type == FileState::Type::kRegular && state.stamp != file.stamp) {
      digest = host_files.ComputeDigest(state);
    }
    if (digest != file.digest)
      changed_files.push_back({file.kind, file.path, digest, state.stamp, host_files.ReadPathTime(path)});
  }
  return changed_files;
}

}  // namespace metacomm
