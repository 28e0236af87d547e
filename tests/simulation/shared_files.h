// The files that simulated units write outside their scratch directories, and the tokens of their fences.
#pragma once

#include <vector>

#include "ensemble/observer/unit_fence.h"
#include "testing/fence_table.h"
#include "workload.h"

namespace metacomm::simulation {

// Each unit has one file in each file system that it uses. Methods throw Violation unless the saved execution
// of a unit is the last writer of its files.
class SharedFiles {
 public:
  explicit SharedFiles(const Workload& workload) : workload_(workload) {}

  // Returns the fence directories of the file systems that the execution writes, in order.
  const std::vector<std::string>& BeginExecution(uint64_t execution_id, uint64_t unit_id, uint64_t generation,
                                                 SiteIndex site);
  void TruncateFile(uint64_t execution_id, const std::string& directory);
  void WriteFile(uint64_t execution_id, const std::string& directory);
  // The execution's result is saved. Only the first call has an effect.
  void RecordResult(uint64_t execution_id);
  void CheckFiles(uint64_t execution_id) const;

  FenceTable tokens;

 private:
  struct Execution {
    uint64_t unit_id = 0, generation = 0;
    std::vector<std::string> directories;
    bool is_saved = false;
  };
  struct File {
    uint64_t execution_id = 0;  // It has last truncated the file.
    bool is_damaged = false;    // Another has written since.
  };

  File& ModifyFile(uint64_t execution_id, const std::string& directory);

  const Workload& workload_;
  std::map<uint64_t, Execution> executions_;
  std::map<std::pair<std::string, uint64_t>, File> files_;  // By directory and unit.
};

}  // namespace metacomm::simulation
