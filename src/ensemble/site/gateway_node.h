#pragma once

#include "ensemble/site/admission_relay.h"
#include "ensemble/site/context_relay.h"
#include "ensemble/site/result_relay.h"
#include "ensemble/site/site_dispatcher.h"
#include "ensemble/site/site_inputs.h"
#include "wire/run_state.h"

namespace metacomm {

// The ensemble protocol of one gateway, without I/O. It elects the site's dispatcher, keeps the site's state
// mirrored, selects the path to the master, and passes each message to the relay or the dispatcher.
// Call Flush after each group of other calls, and Tick within kTickInterval of them. A kProtocol exception
// concerns only the message being handled. Times are on the process's RunningClock.
class GatewayNode {
 public:
  static constexpr Duration kTickInterval = 10ms;

  GatewayNode(const ProcessContext& context, GatewayEnvironment& environment, PersistentGatewayState state,
              TimePoint now);

  void HandleClientConnected(uint64_t connection, const ClientIdentity& identity, TimePoint now);
  void HandleClientMessage(uint64_t connection, Message message, TimePoint now);
  void HandleClientDisconnected(uint64_t connection, TimePoint now);
  void HandleRankDeath(const ProcessId& id, const std::optional<ExitNotice>& notice, TimePoint now);

  // First contact with this incarnation of `gateway`.
  void HandleGatewaySession(GatewayId gateway, TimePoint now);
  void HandleGatewayMessage(GatewayId gateway, Message message, TimePoint now);
  void HandleReachabilityChange(GatewayId gateway, TimePoint now);

  void Flush(TimePoint now);
  void Tick(TimePoint now);
  // This process has just resumed after a pause.
  void HandlePause(Duration duration, TimePoint now);

  ResultRelay& relay() { return relay_; }
  // Blocks. Restores what the site needs to go on without the master.
  void RecoverWork(FileSystem& file_system) {
    inputs_.RecoverInputs(file_system);
    admissions_.RecoverAdmissions(file_system);
  }
  bool has_master() const {
    return ingress_master_connection_ != 0 && (ingress_ == id_ || environment_.IsReachable(*ingress_));
  }
  // Returns nullopt unless this is the dispatcher.
  std::optional<SiteWork> GetSiteWork() const;
  bool is_finished() const { return state_.is_finished; }
  bool is_aborted() const { return state_.is_aborted; }

 private:
  struct OtherGateway {
    std::optional<GatewayState> state;
    std::optional<TimePoint> unreachable_since;
  };

  template <typename Function>
  void ForEachReachableSibling(Function&& function);
  std::optional<GatewayId> FindOtherDispatcher();
  void RunElection(TimePoint now);
  void ResignIfDiskHangs(TimePoint now);
  LeaseMirror OmitLargeInputs(LeaseMirror mirror) const;
  void SendMirrorSnapshot(GatewayId sibling);
  void ShareChanges();
  void ShareFinishedUnits(const RangeSet& units);
  void ApplyBacklogUpdate(uint16_t gateway_index, BacklogUpdate update);
  void PublishState();
  void SendMasterCheck(uint64_t connection);
  void FenceMastersBefore(uint64_t epoch);
  void AdmitMaster(uint64_t connection, uint64_t epoch, TimePoint now);
  uint64_t GetMasterConnection(GatewayId gateway);
  void SelectIngress(TimePoint now);
  void SetIngress(std::optional<GatewayId> ingress, TimePoint now);
  void SendToMaster(const SessionId& session, const Message& message);
  void SendOutsideSession(const Message& message);
  void RouteEnvelope(const SiteEnvelope& envelope, TimePoint now);
  void HandleGatewayState(GatewayId gateway, const GatewayState& state, TimePoint now);

  const ProcessContext& context_;
  const GatewayId id_;
  GatewayEnvironment& environment_;
  const bool has_run_before_;
  ResultRelay relay_;
  AdmissionRelay admissions_;
  ContextRelay contexts_;
  SiteState site_state_;
  SiteInputs inputs_;

  std::optional<SiteDispatcher> dispatcher_;
  struct Death {
    ProcessId id;
    std::optional<ExitNotice> notice;
    TimePoint time;
  };
  // Those that the site's dispatcher, if it has one, may not have handled yet.
  std::vector<Death> recent_deaths_;

  std::unordered_map<uint64_t, ClientIdentity> workers_;
  std::map<GatewayId, OtherGateway> gateways_;
  GatewayState state_, published_state_;

  // The gateway of the master's site through which this one reaches the master; possibly itself.
  std::optional<GatewayId> ingress_;
  uint64_t ingress_master_connection_ = 0;
  std::optional<TimePoint> ingress_alternative_since_;

  TimePoint start_time_, share_time_, prune_time_;
  TimePoint earliest_election_time_;
  uint64_t pruned_size_ = 0;  // The least size of the resident inputs since Flush last pruned them.
};

}  // namespace metacomm
