// A command's connections to the agents of the replicas, for use while no master serves its own directory.
#pragma once

#include <set>

#include "launcher/takeover/command_queue.h"
#include "launcher/takeover/holder_network.h"

namespace metacomm {

class ReplicaSession {
 public:
  // Returns once each agent has reported or refused the connection, or after two seconds. The directory has a
  // run.
  explicit ReplicaSession(const Path& holder_directory);

  // Whether an agent takes part in a launch that has had a master, and has not heard of its end.
  bool HasActiveHolder() const;
  // Whether none does, and too few holders are silent to have a master.
  bool IsJobStopped() const;

  // Sends `transfer` to each agent that has reported, and returns whether one has applied it.
  bool SendTransfer(const CommandTransfer& transfer);
  // Whether an agent has answered that the awaited command of a transfer is committed.
  bool is_committed() const { return is_committed_; }

 private:
  void HandleFrame(HolderNetwork::Peer& peer, FrameType type, const SharedBytes& frame);
  void HandleClose(const HolderNetwork::Peer& peer, const Error& error);
  void WaitForAnswers(const std::function<bool()>& is_complete);

  const Path directory_;
  const ProcessContext context_;
  const bool is_origin_, is_relocated_;
  EventLoop loop_;
  HolderNetwork network_;
  std::map<HolderIndex, HolderReport> reports_;
  std::set<HolderIndex> stopped_holders_;  // Their hosts answer, and have no agent for this directory.
  std::set<HolderIndex> failed_holders_;
  std::set<HolderIndex> awaited_holders_;
  bool is_applied_ = false, is_committed_ = false;
};

}  // namespace metacomm
