#include "result_log/reader/stored_runs.h"

#include <fmt/format.h>

#include "result_log/storage/log_directory.h"

namespace metacomm {

std::vector<StoredRun> ListStoredRuns(const std::string& replicas_directory, uint64_t job_id) {
  std::vector<StoredRun> runs;
  for (const std::string& name : GetPosixFileSystem().ListDirectory(replicas_directory)) {
    const std::string directory = fmt::format("{}/{}", replicas_directory, name);
    const std::optional<Promise> promise = LogDirectory(GetPosixFileSystem(), directory).ReadPromise();
    if (!promise) continue;
    // Release 0.1.0 wrote no run files, and its run id is the job id.
    const RunFile file = ReadRunFile(directory).value_or(RunFile{promise->run_id, {promise->run_id}});
    if (file.job_id == job_id) runs.push_back({file.run, promise->epoch});
  }
  return runs;
}

}  // namespace metacomm
