#include "launcher/ownership/replica_runs.h"

#include "base/files/file_system.h"
#include "launcher/takeover/holder_directory.h"

namespace metacomm {

std::vector<ReplicaRun> ListReplicaRuns(const Path& replicas_directory, uint64_t job_id) {
  std::vector<ReplicaRun> runs;
  for (const StoredRun& stored : ListStoredRuns(replicas_directory, job_id)) runs.push_back({stored});
  const Path holders_directory = replicas_directory.parent_path() / kHoldersDirectory;
  for (const std::string& name : GetPosixFileSystem().ListDirectory(holders_directory)) {
    const Path holder = holders_directory / name;
    const std::optional<MasterCommand> master = ReadMasterCommand(holder);
    const uint64_t run_id = ReadRunFile(holder).value_or(RunFile()).run.id;
    for (ReplicaRun& run : runs) {
      if (!master || run.stored.run.id != run_id) continue;
      run.origin_directory = master->output_directory;
      run.has_outlived_origin = std::filesystem::exists(holder / kAwaitsOriginFile) &&
                                ReadHolderState(holder).master_index.value_or(kOriginHolder) != kOriginHolder;
    }
  }
  return runs;
}

}  // namespace metacomm
