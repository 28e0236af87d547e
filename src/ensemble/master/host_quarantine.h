#pragma once

#include <map>
#include <set>

#include "base/range_set.h"
#include "wire/job_description.h"

namespace metacomm {

// Finds hosts that fail every unit. The evidence is that units which failed on a host were then saved from
// another, with no success on the host in between; so units that fail everywhere quarantine nobody.
class HostQuarantine {
 public:
  using HostKey = std::pair<SiteIndex, std::string>;

  void RecordFailure(const HostKey& host, uint64_t unit_id);
  void RecordSuccess(const HostKey& host, const RangeSet& units, TimePoint now);
  // Gives hosts another trial after their quarantine has expired.
  void ReleaseExpired(TimePoint now);

  // Maps each quarantined host to the end of its quarantine.
  const std::map<HostKey, TimePoint>& hosts() const { return quarantined_; }

 private:
  struct Suspect {
    RangeSet failed_units;
    uint64_t saved_elsewhere_count = 0;
  };

  std::map<HostKey, Suspect> suspects_;
  std::map<HostKey, TimePoint> quarantined_;
};

}  // namespace metacomm
