// Generations and revisions: which computations of a unit the log still accepts.
#pragma once

#include <vector>

#include "base/range_set.h"
#include "base/serialization.h"
#include "wire/identity.h"

namespace metacomm {

// Begins a generation, for a retry or a new revision. A job begins in generation 0 of revision 1.
struct GenerationRecord {
  uint64_t id = 0;  // Above every earlier id.
  uint32_t revision = 1;
  // They lose their outcomes and attempts, and accept no result of an earlier generation.
  RangeSet discarded_units;
  uint64_t round_count = 0;  // If nonzero, the job keeps only this many rounds.
  uint64_t request_id = 0;   // If nonzero, it applies the `metacomm retry` request with this id.
  uint64_t gap_count = 0;    // If nonzero, it discards what depended on this many gaps.
  // The discarded results by the site that computed them. It applies only if it has the right sum.
  std::map<SiteIndex, uint64_t> site_counts;
  METACOMM_FIELDS(id, revision, discarded_units, round_count, request_id, gap_count, site_counts)
};

struct Generation {
  GenerationRecord record;
  uint64_t position = 0;  // Of the record.
  // The saved units that directly followed a discarded one. Each begins a run of the index.
  RangeSet split_units;
  METACOMM_FIELDS(record, position, split_units)
};

class GenerationHistory {
 public:
  // `saved_units` and `failed_units` are the outcomes before the record.
  void AddGeneration(GenerationRecord record, uint64_t position, const RangeSet& saved_units,
                     const RangeSet& failed_units);

  uint64_t GetGeneration() const { return generations_.empty() ? 0 : generations_.back().record.id; }
  uint32_t GetRevision() const { return generations_.empty() ? 1 : generations_.back().record.revision; }
  // Requests reach a master in any order, so a higher id in the log says nothing about `request_id`.
  bool HasAppliedRequest(uint64_t request_id) const;

  // Returns those of `units` that accept no result of `generation`: all of them if it is unknown or belongs
  // to an earlier revision.
  RangeSet SelectStaleUnits(const RangeSet& units, uint64_t generation) const;
  // Returns those of `units` that a record after `position` has discarded.
  RangeSet SelectDiscardedAfter(const RangeSet& units, uint64_t position) const;

  // Returns the revision that computed the unit's outcome, or that will compute it.
  uint32_t GetUnitRevision(uint64_t unit_id) const;
  // Returns those of `units` for which GetUnitRevision returns `revision`.
  RangeSet SelectUnitsOfRevision(RangeSet units, uint32_t revision) const;

  // Passes the outcomes of each earlier revision to `visit`, which may renumber them.
  void VisitOutcomes(const auto& visit) {
    for (auto& [revision, units] : outcomes_by_revision_) visit(units);
  }

  const std::vector<Generation>& generations() const { return generations_; }

 private:
  std::vector<Generation> generations_;
  std::map<uint32_t, RangeSet> outcomes_by_revision_;  // Of the revisions before the current one.

 public:
  METACOMM_FIELDS(generations_, outcomes_by_revision_)
};

}  // namespace metacomm
