// With takeover, the directory of each holder of the log has a supervisor: a process for the output
// directory, and a thread of the agent for a replica. That of the master's holder is active. The others stand
// by: they keep only the agents of the output directory's host, if that is theirs. While there is no master,
// each of them also restarts the agents of silent holders, which can then elect one. With replica_sites, the
// origin's also restarts the gateways of a site that is unheard, because it alone has ssh access to all.
#pragma once

#include "launcher/plan/launch_plan.h"
#include "launcher/takeover/holder_directory.h"

namespace metacomm {

class SupervisorRole {
 public:
  // Rewrites `plan`, which is the origin's, for a supervisor in `directory`.
  SupervisorRole(Path directory, LaunchPlan& plan);

  // Reads the state of the holder, at most a few times a second unless `is_forced`.
  void RefreshState(TimePoint now, bool is_forced);

  HolderIndex holder_index() const { return state_.index; }
  uint64_t takeover_count() const { return state_.takeover_count; }
  bool IsOrigin() const { return state_.index == kOriginHolder; }
  bool IsStandby() const { return state_.IsStandby(); }
  bool IsOwnAgent(const AgentPlan& agent) const { return agent.name == state_.agent_name; }
  bool HasMasterMoved() const { return has_master_moved_; }
  // Whether this supervisor is to keep a connection to the agent.
  bool IsResponsibleFor(const AgentPlan& agent) const;
  // Without a master, only holders are started: the run may have ended elsewhere, and they would know.
  bool MayStartAgent(const AgentPlan& agent) const;
  bool HasReplicaSites() const { return job_.HasReplicaSites(); }
  // With replica_sites, those other than the origin's.
  std::set<std::string> ListDispensableSites() const;
  // Set once the run has ended.
  std::optional<JobOutcome> GetOutcome() const {
    return state_.session == session_ ? state_.outcome : std::nullopt;
  }

 private:
  bool IsAtOriginSite(HolderIndex index) const { return job_.GetHolderSite(index) == job_.origin_site; }
  // Whether the holders of a site may be unheard only because it has no gateway, which `agent` would run.
  bool MayLackGateway(const AgentPlan& agent) const;

  const Path directory_;
  const JobDescription job_;
  const uint64_t session_;
  HolderState state_;
  TimePoint next_read_time_;
  TimePoint master_time_;  // When the holder last heard a master.
  bool has_lost_master_ = false;
  bool has_master_moved_ = false;
};

}  // namespace metacomm
