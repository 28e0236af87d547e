#pragma once

#include <functional>

#include "ensemble/site/site_dispatcher.h"

namespace metacomm {

// Gives each ContextTask to a worker of its context, and returns the result to the master. If that worker
// exits, as it does to get a fresh process, the next one that connects gets the task. The master repeats a
// task that is lost.
class ContextRelay {
 public:
  ContextRelay(GatewayEnvironment& environment, std::optional<SiteDispatcher>& dispatcher,
               std::function<void(const ContextResult&)> send_to_master)
      : environment_(environment), dispatcher_(dispatcher), send_to_master_(std::move(send_to_master)) {}

  void HandleTask(const ContextTask& task);
  // Returns false unless `message` is a ContextAnnouncement or a ContextResult.
  bool HandleWorkerMessage(uint64_t connection, const std::string& host, const Message& message);
  void RemoveWorker(uint64_t connection);

 private:
  struct Context {
    std::set<uint64_t> connections;
    std::optional<ContextTask> task;
    uint64_t assigned_connection = 0;    // The latest that got a task.
    uint64_t exclusive_task_id = 0;      // The latest.
    int exit_count = 0;                  // Of the workers that had `task`.
    std::set<std::string> failed_hosts;  // Of earlier tasks too. They get one only if no other host is left.
  };

  WorkerActivity GetActivity(uint64_t connection) const;
  bool HasUntriedHost(const Context& context) const;
  // Assigns the task to the least active worker. Among equal ones, it starts at `first_connection`.
  void SelectWorker(Context& context, uint64_t first_connection);
  void AssignTask(Context& context, uint64_t connection);

  GatewayEnvironment& environment_;
  std::optional<SiteDispatcher>& dispatcher_;
  std::function<void(const ContextResult&)> send_to_master_;
  std::map<uint32_t, Context> contexts_;
  std::map<uint64_t, uint32_t> context_ids_;  // By connection.
  std::map<uint64_t, std::string> hosts_;     // Likewise.
};

}  // namespace metacomm
