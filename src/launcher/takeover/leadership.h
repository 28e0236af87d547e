// Decides whether a holder of the log runs the master (docs/internals/replication.md). No I/O.
// A wrong decision costs only time: the log itself admits one master at a time.
#pragma once

#include <random>
#include <tuple>

#include "launcher/config/job_outcome.h"
#include "liveness/running_clock.h"
#include "result_log/replication/holder_sites.h"
#include "result_log/state/steering.h"
#include "wire/process_record.h"

namespace metacomm {

enum class HolderPhase : uint8_t {
  kUndecided,  // An origin that has just started, and looks for a master.
  kFollowing,
  kStartingMaster,  // Its master process has not committed yet.
  kServingMaster,
  kStopping,
};

// The takeover count, the epoch and the position. A given-up site goes on with epochs of its own, so epochs
// are ordered only within one takeover count.
using LogEnd = std::tuple<uint64_t, uint64_t, uint64_t>;

// Ends the run on every holder, each of which passes it on.
struct OutcomeNotice {
  JobOutcome outcome;
  uint64_t epoch = 0;                              // A master of a later one makes it void.
  uint64_t synced_epoch = 0, synced_position = 0;  // A log that ends before this lacks results.
  uint64_t takeover_count = 0;                     // A log with a higher one makes it void.
  METACOMM_FIELDS(outcome, epoch, synced_epoch, synced_position, takeover_count)
};

// What the agent of each holder tells the others, several times a second.
struct HolderReport {
  HolderIndex index = kOriginHolder;
  uint64_t start_time = 0;  // Unix time in microseconds. Of two origins, the later one replaces the earlier.
  uint64_t session = 0;     // Of the launch plan; 0 for a manual start.
  std::string host;
  std::string origin_location;  // See JobDescription::GetOriginLocation.
  HolderPhase phase = HolderPhase::kFollowing;
  uint64_t epoch = 0;  // The promised one. For a master, at least the one that it was elected for.
  uint64_t synced_epoch = 0;
  uint64_t synced_position = 0;
  uint32_t voter_mask = 0;  // See HolderMemory.
  bool is_voter = false;
  bool is_disk_full = false;
  bool is_current = false;  // It has what a serving master had less than a timeout ago.
  FileDigests file_digests;
  uint64_t appended_table_digest = 0;  // See InputMirror.
  std::string ineligibility;           // Why it cannot run the master; empty if it can.
  // Of a master: since its latest commit or, while it starts, since the end of the time that it has for that.
  Duration idle_time{};
  Duration start_duration{};        // The longest that it knows a master to have taken.
  uint32_t failed_start_count = 0;  // Of its own masters, since it last heard of a commit.
  bool was_refused = false;         // One of its masters has exited with kRefusal.
  bool has_seen_master = false;     // A master has served in this launch.
  bool has_timed_out = false;       // Its pre-vote: it has heard of no live master for the timeout.
  uint64_t latest_origin_start_time = 0;
  bool has_launcher = false;  // `metacomm run` is attached to its directory.
  std::optional<OutcomeNotice> notice;
  bool lacks_results = false;  // It is the origin, and its log ends before that of the run that has ended.
  // The latest master that is known to have served, by whatever holder. Its site is the master's site.
  uint64_t last_master_epoch = 0;
  HolderIndex last_master_index = kOriginHolder;
  bool has_site_timed_out = false;       // Its pre-vote for a holder at another site than that.
  bool needs_origin_site = false;        // The job's master cannot run at another one.
  Duration sync_duration{};              // See ProcessRecord.
  std::optional<HolderIndex> successor;  // It has just given up the master, for this holder.
  uint64_t takeover_count = 0;           // Of its log.
  uint64_t last_master_takeover_count = 0;
  METACOMM_FIELDS(index, start_time, session, host, origin_location, phase, epoch, synced_epoch,
                  synced_position, voter_mask, is_voter, is_disk_full, is_current, file_digests,
                  appended_table_digest, ineligibility, idle_time, start_duration, failed_start_count,
                  was_refused, has_seen_master, has_timed_out, latest_origin_start_time, has_launcher, notice,
                  lacks_results, last_master_epoch, last_master_index, has_site_timed_out, needs_origin_site,
                  sync_duration, successor, takeover_count, last_master_takeover_count)

  bool IsMaster() const {
    return phase == HolderPhase::kStartingMaster || phase == HolderPhase::kServingMaster;
  }
  LogEnd GetLogEnd() const { return {takeover_count, synced_epoch, synced_position}; }
};

enum class MasterExit : uint8_t {
  kOrdinary,  // At the end of the run, on request, or by an outside signal.
  kFailedStart,
  kError,    // It has stopped the run.
  kRefusal,  // The program or an input file differs from the job's.
};

// For a job with replica_sites.
struct SiteTakeoverRules {
  HolderSites sites;
  Duration timeout{};  // site_takeover_timeout.
  // Set for an agent that is restarted in a running launch: the holder that had the master before that.
  std::optional<HolderIndex> previous_master_index;
};

class Leadership {
 public:
  static constexpr Duration kReportInterval = 100ms;
  static constexpr Duration kRemoteReportInterval = 500ms;  // To a holder at another site.

  // `identity` has the index, start_time, session and host.
  Leadership(HolderReport identity, size_t holder_count, Duration timeout, TimePoint now,
             SiteTakeoverRules site_rules = {});

  void HandleReport(const HolderReport& report);
  // Bytes have arrived from a holder, or a connection has failed. `start_time` is that of its report, or 0.
  void HandleTraffic(HolderIndex index, uint64_t start_time);
  void HandleUnreachable(HolderIndex index, uint64_t start_time);
  // The agents of another session are about to be replaced.
  bool IsSameSession(const HolderReport& report) const {
    return report.session == own_.session || report.session == 0 || own_.session == 0;
  }

  // The state of this holder's process. `commit_count` is 0 until a master serves, and changes when it
  // commits. After the ensemble `is_finished` is set, and the program may work for as long as it likes.
  void SetProcessState(const HolderMemory& memory, uint8_t commit_count, bool is_finished);
  // The committed end that this holder's log has, perhaps from an earlier launch.
  void SetCommittedEnd(const RunEnd& end);
  void SetFileDigests(FileDigests digests) { own_.file_digests = std::move(digests); }
  void SetAppendedTableDigest(uint64_t digest) { own_.appended_table_digest = digest; }
  void SetIneligibility(std::string ineligibility) { ineligibility_ = std::move(ineligibility); }
  void SetLauncher(bool has_launcher) { own_.has_launcher = has_launcher; }
  // The process notices the removal of its log later than the agent.
  void SetLogPresent(bool has_log) { has_log_ = has_log; }
  void SetSyncDuration(Duration duration) { own_.sync_duration = duration; }
  void SetNeedsOriginSite() { own_.needs_origin_site = true; }
  void SetDrainedSites(std::set<SiteIndex> sites) { drained_sites_ = std::move(sites); }
  // Whether `metacomm takeover` has been confirmed for this holder.
  void SetTakeoverRequest(bool is_requested) { is_takeover_requested_ = is_requested; }
  // The first master of the launch is blocked, and this holder has stored the commands that it would have
  // applied.
  void AcceptLaunch() { has_launch_ = own_.synced_position > 0; }
  bool has_launch() const { return has_launch_; }
  // Returns true if this holder has given up the master, so that the exit says nothing about the job.
  bool HandleMasterExit(MasterExit exit, MasterFault fault, const std::string& failure);
  // `outcome` goes to the other holders. Without it they go on, and elect another master if needed.
  void AnnounceStop(const std::optional<JobOutcome>& outcome);
  // Call it about every kReportInterval, and after each event.
  void AdvanceTime(TimePoint now);

  const HolderSites& sites() const { return site_rules_.sites; }
  const HolderReport& report() const { return own_; }
  // It stays true while the holder stops.
  bool IsMaster() const { return is_master_; }
  // Whether it has the master by an election, and not because it is the origin.
  bool was_elected() const { return was_elected_; }
  // The master that every other one gives way to, this holder's included; otherwise null.
  const HolderReport* FindMaster() const;
  // Whether `holder` has a master that commits, or still has time to start, and that no follower refuses and
  // no takeover has given up.
  bool IsLiveMaster(const HolderReport& holder) const;
  // This holder and those that it hears, by index.
  std::map<HolderIndex, const HolderReport*> GetHolders() const;
  // Whether another voter stops with this holder, and has promised nothing to a later master.
  bool IsStopConfirmed() const;
  // Whether this is an origin, and a later one has joined the job.
  bool IsSuperseded() const;
  // As it is committed, or as a holder has announced it. A later master clears it.
  const std::optional<JobOutcome>& outcome() const { return outcome_; }

 private:
  struct Peer {
    HolderReport report;
    TimePoint heard_time;  // On clock_, like all times below.
  };

  void AcceptNotice(const OutcomeNotice& notice);
  void DiscardNotice();
  // Whether `metacomm takeover` has given up the logs with `takeover_count`, as far as this holder has heard.
  bool IsGivenUp(uint64_t takeover_count) const;
  void UpdateLastMaster(uint64_t takeover_count, uint64_t epoch, HolderIndex index);
  // Whether it hears no holder of the origin's site, whose files are the reference for a refusal.
  bool AwaitsOriginSite() const;
  // Whether the master of another holder might succeed where this holder's has exited.
  bool MayBeHostFault(MasterExit exit) const;
  void UpdateOwnMaster();
  void FollowMasters();
  void UpdateCurrency(const HolderReport& master);
  Duration GetReportLifetime(HolderIndex index) const;
  bool IsAtMasterSite(HolderIndex index) const {
    return sites().AreAtSameSite(index, own_.last_master_index);
  }
  bool IsDrained(HolderIndex index) const;
  // Whether the holder's site may have the master now.
  bool MaySiteLead(const HolderReport& holder) const;
  // Returns the holder that should replace this one's serving master, or null.
  const HolderReport* FindSuccessor() const;
  void UpdateHandover();
  bool HasPreVoteQuorum() const;
  bool IsOutranked() const;
  bool IsElected() const;
  void StartMaster(bool is_elected);
  void Resign();

  HolderReport own_;
  const Duration timeout_;
  const SiteTakeoverRules site_rules_;
  RunningClock clock_;
  std::mt19937_64 random_;
  std::map<HolderIndex, Peer> peers_;
  std::map<HolderIndex, bool> is_discovered_;
  const TimePoint start_time_;
  TimePoint master_time_;                 // The latest time at which a master is known to have been live.
  TimePoint serving_time_;                // The same, for a master that serves.
  std::optional<TimePoint> quorum_time_;  // Since when it has had enough pre-votes.
  Duration election_delay_{};             // Random, after quorum_time_.
  uint64_t served_epoch_ = 0;             // The latest one in which it has heard a master serve.
  std::optional<JobOutcome> outcome_;
  uint64_t void_end_epoch_ = 0;  // A committed end up to this epoch belongs to an earlier launch.

  // It is current as of target_time_ once its log ends at target_log_end_ or later.
  std::optional<LogEnd> target_log_end_;
  TimePoint target_time_;
  std::optional<TimePoint> current_time_;
  TimePoint resumption_time_;  // After the latest pause of this process.

  std::set<SiteIndex> drained_sites_;
  bool is_takeover_requested_ = false;
  TimePoint healthy_disk_time_;  // The latest time at which this holder had no master with a slow disk.
  TimePoint handover_time_;      // When own_.successor was set.
  uint64_t accepted_handover_epoch_ = 0;

  bool has_launch_ = false;
  std::string ineligibility_;
  std::string failure_;  // Of its latest master; it makes this holder ineligible until failure_expiry_.
  TimePoint failure_expiry_;

  // Of this holder's master.
  uint64_t promised_epoch_ = 0, elected_epoch_ = 0;
  TimePoint progress_time_;  // Of its latest commit, or the beginning of its start.
  Duration start_timeout_{};
  uint8_t commit_count_ = 0;
  bool has_committed_ = false;  // Since the last call of AdvanceTime.
  bool has_log_ = true;
  bool is_finished_ = false;
  bool is_master_ = false;
  bool was_elected_ = false;
};

}  // namespace metacomm
