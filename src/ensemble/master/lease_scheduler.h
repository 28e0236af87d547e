#pragma once

#include "ensemble/master/host_quarantine.h"
#include "ensemble/master/lease_balancer.h"
#include "result_log/replication/result_log.h"

namespace metacomm {

// A request for the inputs of units that are being leased.
struct InputRequest {
  SessionId session;
  RangeSet units;
  bool is_duplicate = false;
};

struct DispatcherCounters {
  uint64_t death_count = 0, reissue_count = 0;
};

// The master's decisions about which site runs which unit, without I/O. Each open unit without an outcome is
// unleased or leased to one site; it is leased to a second one only to occupy a worker that would be idle.
class LeaseScheduler {
 public:
  class Environment {
   public:
    virtual ~Environment() = default;
    // `portal` is the index of the gateway through which the site's messages arrive.
    virtual void SendToSite(uint16_t portal, const SessionId& session, const Message& message) = 0;
    // Ends in HandleInputs. Requests are answered in order.
    virtual void MakeInputs(InputRequest request) = 0;
    // The log has appended the failure with sequence number `sequence`.
    virtual void HandleFailureAppended(uint64_t sequence, const UnitFailure& failure) = 0;
  };

  struct Site {
    std::optional<SessionId> session;
    uint16_t portal = 0;
    uint64_t term = 0;
    bool was_heard = false;
    TimePoint contact_time;
    SiteReport report;
    RangeSet leased_units;
    RangeSet released_units;  // To be announced in the next Guidance.
    RangeSet refused_units;   // Units whose input or result this site cannot hold.
    uint64_t sent_lease_size = 0, sent_recall_count = 0;
    uint32_t pending_request_count = 0;
    uint64_t pending_unit_count = 0;
    double lease_rate = 0;  // Bytes per second that the site has recently confirmed.
    TimePoint guidance_time;
    uint64_t saved_count = 0;
    // The latest counters of each dispatcher that the site has had, by its incarnation and term.
    std::map<std::pair<Incarnation, uint64_t>, DispatcherCounters> counters;
  };

  LeaseScheduler(const JobDescription& job, ResultLog& log, EnsembleDescription ensemble,
                 Environment& environment, TimePoint now);

  // Makes the units below `unit_count` available.
  void OpenUnits(uint64_t unit_count);
  // The log has begun a generation that discards the outcomes and attempts of `units`.
  void HandleGeneration(const RangeSet& units);
  void SetControl(bool is_paused, std::set<std::string> excluded_hosts);

  void HandleSiteMessage(uint16_t portal, const SessionId& session, const Message& message, TimePoint now);
  void HandlePortalLost(uint16_t portal);
  // `production_time` is how long the inputs took to make.
  void HandleInputs(const InputRequest& request, std::vector<InputBlock> inputs, Duration production_time);
  void HandleSaved(const RangeSet& units, SiteIndex site, const std::string& host, TimePoint now);
  // The units have a durable outcome.
  void Release(const RangeSet& units);

  // Leases, recalls and duplicates units as needed.
  void Balance(TimePoint now);
  // This process did not run for `duration`, which does not count as any site's silence.
  void HandlePause(Duration duration, TimePoint now);

  bool IsReachable(const Site& site, TimePoint now) const;
  const std::vector<Site>& sites() const { return sites_; }
  const HostQuarantine& quarantine() const { return quarantine_; }
  std::optional<Duration> remaining_time() const { return remaining_time_; }
  // Re-issues by the master itself. Site::counters has those by the dispatchers.
  uint64_t reissue_count() const { return reissue_count_; }

 private:
  void HandleHello(SiteIndex index, uint16_t portal, const SessionId& session, const SiteHello& hello,
                   TimePoint now);
  void HandleReport(Site& site, const SiteReport& report, TimePoint now);
  void HandleReturn(SiteIndex index, const UnitReturn& unit_return);
  void MergeAttempts(SiteIndex index, uint64_t unit_id, const AttemptRecord& record);
  void ClaimUnits(Site& site, const RangeSet& units);
  RangeSet SelectWithoutOutcome(const RangeSet& units) const;
  // Makes those of `units` that no site has and that have no outcome available, or fails them.
  void Requeue(const RangeSet& units);
  void Fail(const UnitFailure& failure);
  void ResolveUnclaimedUnits(TimePoint now);
  uint64_t GetLeaseCapacity(const Site& site) const;
  RangeSet TakeRestrictedUnits(SiteIndex index, uint64_t count, bool has_other_site);
  void LeaseUnits(Site& site, RangeSet units, bool is_duplicate);
  void DuplicateOntoIdleWorkers(const std::vector<SiteIndex>& active_sites, TimePoint now);
  void SendGuidance(SiteIndex index, TimePoint now);
  void Send(const Site& site, const Message& message);

  const JobDescription& job_;
  ResultLog& log_;
  EnsembleDescription ensemble_;
  Environment& environment_;
  std::vector<Site> sites_;
  HostQuarantine quarantine_;

  uint64_t open_unit_count_ = 0;
  RangeSet unleased_units_;
  // Unleased units that a site has refused, or that have failed attempts. They are leased first.
  RangeSet restricted_units_;
  // After a restart: units that a site which has not yet been heard may have leased from the previous master.
  RangeSet unclaimed_units_;
  bool is_waiting_for_sites_;
  TimePoint start_time_;
  RangeSet duplicated_units_;
  UnitFailure latest_refusal_;

  struct UnitAttempts {
    AttemptRecord record;
    std::optional<SiteIndex> site;  // Of the latest attempt.
  };
  std::map<uint64_t, UnitAttempts> attempts_;

  double input_size_ = 0;  // Mean bytes per unit; zero until an input has been made.
  Duration input_time_{};
  bool is_paused_ = false;
  std::set<std::string> excluded_hosts_;
  std::optional<Duration> remaining_time_;
  uint64_t reissue_count_ = 0;
};

}  // namespace metacomm
