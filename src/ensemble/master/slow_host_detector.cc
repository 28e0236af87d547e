#include "ensemble/master/slow_host_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr double kMinHostSampleCount = 4, kMaxHostSampleCount = 64;
// A host among thousands exceeds this many standard errors by chance in fewer than 1% of the checks.
constexpr double kStandardErrorCount = 5;
// Shorter durations are mostly the noise of starting a unit.
constexpr double kMinComparedSeconds = 0.1;
// Units may all have different needs. Such units have no peers.
constexpr size_t kMaxHostGroupCount = 1024;

}  // namespace

void SlowHostDetector::RecordDuration(SiteIndex site, const UnitClass& unit_class, const std::string& host,
                                      Duration duration) {
  const GroupKey key{site, unit_class.rank, unit_class.needs};
  if (groups_.size() == kMaxHostGroupCount && !groups_.contains(key)) return;
  Moments& moments = groups_[key][host];
  moments.count = std::min(moments.count + 1, kMaxHostSampleCount);
  const double deviation = std::log(std::max(ToSeconds(duration), kMinComparedSeconds)) - moments.mean;
  moments.mean += deviation / moments.count;
  moments.variance = (1 - 1 / moments.count) * (moments.variance + deviation * deviation / moments.count);
}

std::vector<SlowHostDetector::SlowHost> SlowHostDetector::ListSlowHosts() const {
  std::map<std::pair<SiteIndex, std::string>, double> factors;
  for (const auto& [key, hosts] : groups_) {
    std::vector<double> means;
    double square_sum = 0, freedom_count = 0;
    for (const auto& [host, moments] : hosts) {
      if (moments.count < kMinHostSampleCount) continue;
      means.push_back(moments.mean);
      square_sum += moments.variance * moments.count;
      freedom_count += moments.count - 1;
    }
    if (means.size() < 2) continue;
    const auto median = means.begin() + (std::ssize(means) - 1) / 2;
    std::ranges::nth_element(means, median);
    for (const auto& [host, moments] : hosts) {
      const double excess = moments.mean - *median;
      if (moments.count < kMinHostSampleCount || excess < std::log(kMinFactor) ||
          excess < kStandardErrorCount * std::sqrt(square_sum / freedom_count / moments.count))
        continue;
      double& factor = factors[{std::get<SiteIndex>(key), host}];
      factor = std::max(factor, std::exp(excess));
    }
  }
  std::vector<SlowHost> slow_hosts;
  slow_hosts.reserve(factors.size());
  for (const auto& [key, factor] : factors) slow_hosts.push_back({key.first, key.second, factor});
  std::ranges::stable_sort(slow_hosts, std::greater(), &SlowHost::factor);
  return slow_hosts;
}

std::vector<std::string> SlowHostDetector::ListWarnings(const JobDescription& job) const {
  constexpr size_t kMaxNamedHostCount = 5;
  const std::vector<SlowHost> slow_hosts = ListSlowHosts();
  std::vector<std::string> warnings;
  for (const SlowHost& slow : slow_hosts) {
    if (warnings.size() == kMaxNamedHostCount) {
      warnings.push_back(fmt::format("{} more hosts are slow", slow_hosts.size() - kMaxNamedHostCount));
      break;
    }
    warnings.push_back(
        fmt::format("host {} takes {:.0f} times as long per unit as the other hosts of site {}; "
                    "`metacomm exclude` gives it no more units",
                    slow.host, slow.factor, job.sites.at(slow.site).name));
  }
  return warnings;
}

}  // namespace metacomm
