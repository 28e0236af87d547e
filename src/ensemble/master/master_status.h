// The file through which the master reports to the commands (docs/status.md).
#pragma once

#include <future>

#include "ensemble/master/master_node.h"
#include "status/eta_gate.h"
#include "status/job_status.h"
#include "status/rate_window.h"
#include "status/stall_detector.h"

namespace metacomm {

class MasterStore;

// Builds master_status.json. Counters that the log does not have continue from the previous master's file.
class MasterStatus {
 public:
  explicit MasterStatus(const ProcessContext& context);

  void RecordSave();
  // False for a while after a slow Format: thousands of running units or links must not occupy the master.
  bool IsDue() const { return GetMonotonicTime() >= next_format_time_; }
  // `node` and `state` are null until the log is open.
  std::string Format(JobState job_state, const std::string& message, const MasterNode* node,
                     const LogState* state, TimePoint now);
  // Logs a failure instead of throwing: the run does not depend on the file.
  // A synced copy is written every few seconds, and with `must_sync`. May run beside the other methods.
  void Write(const std::string& contents, bool must_sync);

  std::vector<std::string> rejected_workers;
  std::vector<std::string> observation_warnings;
  std::string resume_warning;
  uint64_t conversion_refusal_count = 0;
  bool is_disk_full = false;
  bool is_audit_pending = false;  // Nothing may be saved meanwhile, which is no stall.
  const MasterStore* store = nullptr;
  std::function<void(JobStatus&)> amend_status;  // Optional; see UnitSource.

 private:
  // The keys of master_status.json that only the next master reads.
  struct CarriedCounters {
    uint64_t master_reissue_count = 0;
    std::map<std::string, std::pair<uint64_t, uint64_t>> dispatcher_counters;  // Deaths and re-issues.
    // The fields of DispatcherTotals that the status includes.
    std::map<std::string, std::tuple<double, double, double, int64_t>> dispatcher_totals;
    METACOMM_JSON_FIELDS(CarriedCounters, master_reissue_count, dispatcher_counters, dispatcher_totals)
  };

  SiteStatus BuildSiteStatus(size_t index, const LeaseScheduler& scheduler, TimePoint now);
  // Returns what the dispatchers of a site have reported beyond the previous master's status.
  DispatcherTotals SumNewTotals(size_t index, const SiteRecord& site) const;
  void SetWorkerSeconds(const LeaseScheduler& scheduler, const LogState& state, JobStatus& status) const;
  // Returns the latest count, by site, of the saved results beyond the limit. Another thread reads the log
  // for it.
  const std::map<SiteIndex, uint64_t>& CountHiddenResults(const LogState& state, Duration timeout);
  void SetSiteSavedCounts(const MasterNode& node, const LogState& state, JobStatus& status);
  void AddSchedulerStatus(const MasterNode& node, JobStatus& status, TimePoint now);

  const ProcessContext& context_;
  EtaGate eta_gate_;
  StallDetector stall_detector_{context_.job.reissue_timeout};

  JobStatus previous_status_;  // The last one of the previous master.
  CarriedCounters counters_, previous_counters_;
  std::optional<double> first_saved_at_, last_saved_at_;
  std::map<size_t, RateWindow> site_rates_;
  // By site: the results that a log of format version 1 has not counted.
  std::optional<std::vector<uint64_t>> uncounted_results_;
  TimePoint next_format_time_, next_sync_time_;
  RangeSet hidden_units_;
  std::future<std::map<SiteIndex, uint64_t>> hidden_scan_;
  std::map<SiteIndex, uint64_t> hidden_counts_;
};

}  // namespace metacomm
