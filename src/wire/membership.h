#pragma once

#include "base/range_set.h"
#include "wire/job_description.h"

namespace metacomm {

struct AbortNotice {
  Rank rank = 0;
  int exit_status = 0;
  METACOMM_FIELDS(rank, exit_status)
};

// The latest process of a rank that [mpi_reissue] has restarted.
struct RankLocation {
  Incarnation incarnation = 0;
  SiteIndex site = 0;
  METACOMM_FIELDS(incarnation, site)
};

// What is known about the ranks of an MPI job. It only grows, so ranks and gateways pass on what is new to
// them and exchange all of it when they connect; the loss of any gateway, or of all, loses nothing.
struct Membership {
  RangeSet joined;
  RangeSet finalized;
  RangeSet dead;
  std::optional<AbortNotice> abort;
  std::map<Rank, RankLocation> locations;
  METACOMM_FIELDS(joined, finalized, dead, abort, locations)

  // Adds `other`, and returns the part of it that was new.
  Membership Merge(const Membership& other);
  bool HasEnded(Rank rank) const { return finalized.Contains(rank) || dead.Contains(rank); }
  bool empty() const {
    return joined.empty() && finalized.empty() && dead.empty() && !abort && locations.empty();
  }
};

}  // namespace metacomm
