#pragma once

#include "ensemble/master/leases/site_record.h"
#include "result_log/state/log_state.h"

namespace metacomm {

// Decides which execution of a unit may overwrite the files of another, and which results that outranks
// (docs/internals/fences.md). No I/O.
class FenceArbiter {
 public:
  // The references must outlive the arbiter.
  FenceArbiter(const LogState& log, const std::vector<SiteRecord>& sites) : log_(log), sites_(sites) {}

  struct Grant {
    uint32_t epoch = 0;
    // That of a check rejects no result, and only marks the unit. The check discards its executions itself.
    uint32_t logged_epoch = 0;
  };
  // The caller logs a grant before any other call, and sends it once that is durable.
  std::optional<Grant> GrantEpoch(SiteIndex site, const FenceRequest& request, TimePoint now);
  // Returns the units of `batch` whose files a later execution may have overwritten. Their results must not
  // be saved.
  RangeSet RejectOutrankedResults(const ResultBatch& batch, TimePoint now);
  // Returns those of `units` that `site` must keep: its result was rejected, and another connected site has
  // the lease. The unit may never end there, and no copy of it is leased.
  RangeSet SelectContestedUnits(SiteIndex site, const RangeSet& units) const;
  // The units have an outcome.
  void EraseRecords(const RangeSet& units);

 private:
  struct UnitRecord {
    uint64_t execution_id = 0;  // Of the latest grant.
    // A site whose result was rejected since, and when the granted execution has had as long as that took.
    std::optional<SiteIndex> rejected_site;
    TimePoint overdue_time;
  };

  // Is below the first epoch if the unit has had no grant since it was last discarded.
  uint32_t GetLoggedEpoch(uint64_t unit_id) const;

  const LogState& log_;
  const std::vector<SiteRecord>& sites_;
  std::map<uint64_t, UnitRecord> records_;
};

}  // namespace metacomm
