#include "ensemble/master/resource_report.h"

namespace metacomm {

void DescribeSiteResources(const LeaseScheduler& scheduler, SiteIndex index, SiteStatus& status) {
  status.resources.reset();
  status.waiting_classes.clear();
  if (!scheduler.classes().is_used()) return;
  const SiteResources& resources = scheduler.sites()[index].load.resources;
  ResourceAmounts capacity;
  uint64_t host_count = 0;
  for (const auto& [size, count] : resources.hosts) {
    capacity.Add(size, count);
    host_count += count;
  }
  status.resources = {host_count,
                      resources.reserved_host_count,
                      capacity.core_count,
                      capacity.memory_size,
                      capacity.gpu_count,
                      resources.used.core_count,
                      resources.used.memory_size,
                      resources.used.gpu_count};
  for (const WaitingUnits& units : scheduler.ListWaitingUnits(index)) {
    const ResourceAmounts& amounts = units.amounts;
    status.waiting_classes.push_back({static_cast<uint32_t>(amounts.core_count), amounts.memory_size,
                                      static_cast<uint32_t>(amounts.gpu_count), units.host_count,
                                      units.unit_count, units.first_unit,
                                      DescribeAmounts(amounts, units.host_count), units.reason});
  }
}

}  // namespace metacomm
