#include "result_log/replication/command_poller.h"

#include <utility>

namespace metacomm {

void CommandPoller::SetCommitted(SteeringState steering) {
  committed_ = std::make_shared<const SteeringState>(std::move(steering));
  StartPoll();
}

void CommandPoller::StartPoll() {
  if (std::exchange(is_polling_, true)) return;
  const auto commands = std::make_shared<std::vector<SteeringCommand>>();
  executor_.Submit(
      Executor::Queue::kRead,
      [this, commands, committed = committed_, is_stored = committed_ == stored_] {
        *commands = directory_.ListCommands();
        if (!committed) return;
        const auto is_committed = [&](const SteeringCommand& command) {
          return committed->Contains(command);
        };
        if (std::erase_if(*commands, is_committed) > 0 || !is_stored)
          directory_.WriteCommittedSteering(*committed);
      },
      [this, commands, committed = committed_](const std::optional<Error>& error) {
        is_polling_ = false;
        if (!error) stored_ = committed;
        if (*commands == commands_) return;
        commands_ = std::move(*commands);
        on_changed_();
      });
}

}  // namespace metacomm
