// Checks in the background whether this host can read the files from which a table run's master makes inputs.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "launcher/config/host.h"

namespace metacomm {

class InputCheck {
 public:
  // Throws if a master in the given holder directory could not read its inputs.
  using Function = std::function<void(const Path& directory)>;

  // Builds that have table runs define one static instance.
  struct Registration {
    explicit Registration(Function function);
  };

  explicit InputCheck(Path directory) : directory_(std::move(directory)) {}

  // Returns the latest check's error, or an empty string after a success. Starts another check if it is due.
  std::string PollObstacle();

 private:
  // A check may hang on a file server, so its thread is detached, and shares this.
  struct State {
    std::mutex mutex;
    std::string obstacle = "the input files have not been checked yet";
    TimePoint next_check_time;
  };

  const Path directory_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace metacomm
