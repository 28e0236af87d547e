#pragma once

#include "ensemble/protocol/messages.h"
#include "gateway/routing/router.h"
#include "status/rate_window.h"

namespace metacomm {

// Sums the traffic of all gateways of a site on each of its links, for the job's status. The gateways
// exchange their counts once a second.
class LinkTotals {
 public:
  // Installs the router's handlers for Service::kLinkTotals.
  LinkTotals(EventScheduler& scheduler, const ProcessContext& context, Router& router);

  // Results of `size` bytes went to `site` as `compressed_size` bytes.
  void RecordCompression(SiteIndex site, uint64_t size, uint64_t compressed_size);
  // One for each other site.
  std::vector<LinkReport> GetReports() const;

 private:
  struct Counts {
    uint64_t sent_bytes = 0, received_bytes = 0, result_bytes = 0, compressed_result_bytes = 0;
    METACOMM_FIELDS(sent_bytes, received_bytes, result_bytes, compressed_result_bytes)
  };

  void ShareIncrements();
  void UpdateRates(TimePoint now);
  void AddIncrements(const std::map<SiteIndex, Counts>& increments);

  const ProcessContext& context_;
  Router& router_;
  std::vector<Counts> totals_;  // By site.
  std::vector<RateWindow> rate_windows_;
  std::vector<uint64_t> sending_rates_;
  // This gateway's counts since it started, and their values at the last ShareIncrements.
  std::vector<Counts> own_counts_, shared_counts_;
};

}  // namespace metacomm
