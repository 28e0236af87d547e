// Commits the end of a run. Only the agent learns the exit status of the master's program, so it leads the
// log for a moment after that has exited.
#pragma once

#include <future>

#include "result_log/storage/log_store.h"

namespace metacomm {

class EndCommitter {
 public:
  // `context` has the job, the secret, the host, the run and the log's directory.
  EndCommitter(ProcessContext context, HolderIndex index, const HolderMemory& memory, RunEnd end,
               bool awaits_origin);
  ~EndCommitter();

  // Copies the state of the log to `record`, as a master's process would. Returns true once the end is
  // committed, or cannot be in time. If another master has taken over, the record then has that fault.
  // The commit stops the replicas, so it begins only once they `have_files`, or after a timeout.
  bool Poll(ProcessRecord& record, bool have_files);

 private:
  // The thread may hang on a file server, so it is detached, and shares this.
  struct State;

  const std::shared_ptr<State> state_;
  const Duration commit_timeout_;
  TimePoint deadline_;                                // For the files, and then for the commit.
  std::shared_ptr<std::packaged_task<void()>> task_;  // Null once its thread has started.
  std::future<void> completion_;
};

}  // namespace metacomm
