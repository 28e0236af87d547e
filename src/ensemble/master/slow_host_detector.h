#pragma once

#include <map>

#include "ensemble/protocol/unit_class.h"
#include "wire/job_description.h"

namespace metacomm {

// Finds the hosts whose units take many times as long as the same class of units on the other hosts of their
// site. It only informs the status. No I/O.
class SlowHostDetector {
 public:
  static constexpr double kMinFactor = 3;

  struct SlowHost {
    SiteIndex site = 0;
    std::string host;
    double factor = 0;  // Of the geometric mean of its recent durations, to the median of its peers' means.
  };

  void RecordDuration(SiteIndex site, const UnitClass& unit_class, const std::string& host,
                      Duration duration);
  // The slowest comes first. Chance does not explain any of them, however unequal the units are.
  std::vector<SlowHost> ListSlowHosts() const;
  // Names the first few of them.
  std::vector<std::string> ListWarnings(const JobDescription& job) const;

 private:
  // Of the logarithms of the durations, with more weight on the recent ones.
  struct Moments {
    double count = 0, mean = 0, variance = 0;
  };
  using GroupKey = std::tuple<SiteIndex, int32_t, ResourceNeeds>;

  std::map<GroupKey, std::map<std::string, Moments>> groups_;
};

}  // namespace metacomm
