#include "gateway/server/link_totals.h"

namespace metacomm {

LinkTotals::LinkTotals(EventScheduler& scheduler, const ProcessContext& context, Router& router)
    : context_(context),
      router_(router),
      totals_(context.job.sites.size()),
      rate_windows_(totals_.size()),
      sending_rates_(totals_.size()),
      own_counts_(totals_),
      shared_counts_(totals_) {
  router.SetHandlers(Service::kLinkTotals,
                     {.on_message = [this](GatewayId, TrafficClass, const SharedBytes& message) {
                       AddIncrements(Deserialize<std::map<SiteIndex, Counts>>(message));
                     }});
  scheduler.StartPeriodicTimer(1s, [this, &scheduler] {
    ShareIncrements();
    UpdateRates(scheduler.GetTime());
  });
}

void LinkTotals::UpdateRates(TimePoint now) {
  for (size_t site = 0; site < totals_.size(); ++site)
    sending_rates_[site] =
        static_cast<uint64_t>(rate_windows_[site].AddSample(totals_[site].sent_bytes, 5s, now));
}

void LinkTotals::RecordCompression(SiteIndex site, uint64_t size, uint64_t compressed_size) {
  own_counts_[site].result_bytes += size;
  own_counts_[site].compressed_result_bytes += compressed_size;
}

void LinkTotals::ShareIncrements() {
  std::map<SiteIndex, Counts> increments;
  for (size_t site = 0; site < totals_.size(); ++site) {
    const LinkStatistics link = router_.GetLinkStatistics(site);
    Counts& own = own_counts_[site];
    own.sent_bytes = link.sent_bytes;
    own.received_bytes = link.received_bytes;
    const Counts shared = std::exchange(shared_counts_[site], own);
    if (site == context_.site || own.GetFields() == shared.GetFields()) continue;
    increments[site] = {own.sent_bytes - shared.sent_bytes, own.received_bytes - shared.received_bytes,
                        own.result_bytes - shared.result_bytes,
                        own.compressed_result_bytes - shared.compressed_result_bytes};
  }
  if (increments.empty()) return;
  AddIncrements(increments);
  for (size_t index = 0; index < context_.job.sites[context_.site].gateways.size(); ++index) {
    const GatewayId sibling{context_.site, static_cast<uint16_t>(index)};
    if (router_.IsReachable(sibling))
      router_.SendMessage(sibling, Service::kLinkTotals, TrafficClass::kControl, Serialize(increments));
  }
}

void LinkTotals::AddIncrements(const std::map<SiteIndex, Counts>& increments) {
  for (const auto& [site, increment] : increments) {
    if (site >= totals_.size())
      throw Error(ErrorCode::kProtocol, "link totals for unknown site " + std::to_string(site));
    Counts& total = totals_[site];
    total.sent_bytes += increment.sent_bytes;
    total.received_bytes += increment.received_bytes;
    total.result_bytes += increment.result_bytes;
    total.compressed_result_bytes += increment.compressed_result_bytes;
  }
}

std::vector<LinkReport> LinkTotals::GetReports() const {
  std::vector<LinkReport> reports;
  for (size_t index = 0; index < totals_.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (site == context_.site) continue;
    const LinkStatistics link = router_.GetLinkStatistics(site);
    const Counts& total = totals_[site];
    LinkReport& report =
        reports.emplace_back(LinkReport{site, link.is_up, link.is_detoured, link.round_trip_time});
    report.sent_bytes = total.sent_bytes;
    report.received_bytes = total.received_bytes;
    report.sent_bytes_per_second = sending_rates_[site];
    if (total.compressed_result_bytes > 0)
      report.compression_percentage = 100 * total.result_bytes / total.compressed_result_bytes;
  }
  return reports;
}

}  // namespace metacomm
