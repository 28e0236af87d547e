#pragma once

#include <functional>
#include <optional>

#include "base/error.h"

namespace metacomm {

// Runs the log's blocking file operations. ThreadExecutor uses threads; ManualExecutor lets a simulator
// decide when each one runs.
class Executor {
 public:
  // The tasks of one queue run in order, one at a time.
  enum class Queue { kCommit, kSnapshot, kRead };
  static constexpr size_t kQueueCount = 3;

  // Receives the exception of the task, if it threw one.
  using Completion = std::function<void(const std::optional<Error>&)>;

  virtual ~Executor() = default;

  // Runs `task` on any thread, and afterwards `completion` on the submitting thread, but not within this
  // call.
  virtual void Submit(Queue queue, std::function<void()> task, Completion completion) = 0;
  // Returns when the queue has no task and no completion left.
  virtual void Drain(Queue queue) = 0;

 protected:
  static std::optional<Error> RunTask(const std::function<void()>& task) {
    try {
      task();
      return std::nullopt;
    } catch (const Error& error) {
      return error;
    } catch (const std::exception& exception) {
      return Error(ErrorCode::kSystem, exception.what());
    }
  }
};

}  // namespace metacomm
