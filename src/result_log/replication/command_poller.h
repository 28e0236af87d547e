#pragma once

#include "result_log/storage/executor.h"
#include "result_log/storage/log_directory.h"

namespace metacomm {

// Watches the command queue of one holder, and stores what is committed, in the background.
class CommandPoller {
 public:
  // Reads the queue once, and blocks for that. `on_changed` is called when commands() has changed.
  CommandPoller(const LogDirectory& directory, Executor& executor, std::function<void()> on_changed)
      : directory_(directory),
        executor_(executor),
        on_changed_(std::move(on_changed)),
        commands_(directory.ListCommands()) {}

  const std::vector<SteeringCommand>& commands() const { return commands_; }
  // Blocking.
  void ReadQueue() { commands_ = directory_.ListCommands(); }
  // Call it about every 100 ms. After an error, the next call repeats the work.
  void StartPoll();
  void SetCommitted(SteeringState steering);

 private:
  const LogDirectory& directory_;
  Executor& executor_;
  std::function<void()> on_changed_;
  std::vector<SteeringCommand> commands_;
  std::shared_ptr<const SteeringState> committed_, stored_;
  bool is_polling_ = false;
};

}  // namespace metacomm
