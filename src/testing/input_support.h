#pragma once

#include <deque>

#include "ensemble/input/input_environment.h"
#include "testing/simulated_file_system.h"

namespace metacomm {

// Records messages, and runs storage tasks on a simulated disk when asked to.
class ManualInputEnvironment : public InputEnvironment {
 public:
  void Send(const Peer& peer, TrafficClass /*traffic_class*/, const Message& message) override {
    messages.emplace_back(peer, message);
  }
  void RunStorageTask(StorageTask task) override { tasks.push_back(std::move(task)); }

  void FinishTasks() {
    for (; !tasks.empty(); tasks.pop_front()) {
      if (const std::function<void()> complete = tasks.front()(disk)) complete();
    }
  }

  SimulatedFileSystem disk;
  std::deque<StorageTask> tasks;
  std::deque<std::pair<Peer, Message>> messages;
};

}  // namespace metacomm
