#include "shared_files.h"

#include <utility>

namespace metacomm::simulation {

const std::vector<std::string>& SharedFiles::BeginExecution(uint64_t execution_id, uint64_t unit_id,
                                                            uint64_t generation, SiteIndex site) {
  Execution& execution = executions_[execution_id] = {unit_id, generation};
  // In half of the jobs, the third site has a file system of its own.
  execution.directories = {site == 2 && workload_.seed / 4 % 2 == 0 ? "remote" : "project"};
  if (unit_id % 4 == 0) execution.directories.emplace_back("archive");
  return execution.directories;
}

SharedFiles::File& SharedFiles::ModifyFile(uint64_t execution_id, const std::string& directory) {
  const Execution& execution = executions_.at(execution_id);
  File& file = files_.try_emplace({directory, execution.unit_id}, File{execution_id}).first->second;
  // A retry's execution may start before its generation is committed.
  const Execution& owner = executions_.at(file.execution_id);
  REQUIRE(!owner.is_saved || owner.generation < execution.generation,
          "the file of the saved unit {} was overwritten", execution.unit_id);
  return file;
}

void SharedFiles::TruncateFile(uint64_t execution_id, const std::string& directory) {
  ModifyFile(execution_id, directory) = {execution_id};
}

void SharedFiles::WriteFile(uint64_t execution_id, const std::string& directory) {
  File& file = ModifyFile(execution_id, directory);
  file.is_damaged = file.is_damaged || file.execution_id != execution_id;
}

void SharedFiles::RecordResult(uint64_t execution_id) {
  const auto execution = executions_.find(execution_id);
  if (execution != executions_.end() && !std::exchange(execution->second.is_saved, true))
    CheckFiles(execution_id);
}

void SharedFiles::CheckFiles(uint64_t execution_id) const {
  if (!workload_.has_side_effects) return;
  const Execution& execution = executions_.at(execution_id);
  for (const std::string& directory : execution.directories) {
    const File& file = files_.at({directory, execution.unit_id});
    REQUIRE(file.execution_id == execution_id && !file.is_damaged,
            "the saved execution of unit {} is not the last writer of its file", execution.unit_id);
  }
}

}  // namespace metacomm::simulation
