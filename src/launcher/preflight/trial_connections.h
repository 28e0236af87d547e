// The hosts, workers and links that a preflight trial has reached.
#pragma once

#include <set>

#include "launcher/config/config.h"
#include "status/job_status.h"

namespace metacomm {

class TrialConnections {
 public:
  // `config` has workers only at `trial_site`.
  TrialConnections(Config config, SiteIndex trial_site)
      : config_(std::move(config)), trial_site_(trial_site) {}

  void RecordStatus(const JobStatus& status);
  // A short trial may end between two statuses, but an outcome shows that a worker has reached the master.
  void RecordOutcome() { has_outcome_ = true; }
  // Names each hop that no recorded status has shown to be up.
  std::vector<std::string> ListProblems() const;
  // The mean over the hosts that have started workers.
  double GetWorkersPerHost() const;

 private:
  const Config config_;
  const SiteIndex trial_site_;
  std::set<std::pair<std::string, std::string>> links_;  // The names of the reporting site and its peer.
  std::set<std::pair<std::string, uint32_t>> gateways_;  // The name of the site, and the index.
  std::set<std::string> worker_hosts_;
  std::set<Rank> started_ranks_;
  uint64_t connected_worker_count_ = 0;
  bool has_outcome_ = false;
};

}  // namespace metacomm
