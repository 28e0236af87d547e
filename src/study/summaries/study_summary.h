// Computes a [[summary]] from the log alone: from its partials at the master, or from a field at the master.
#pragma once

#include "study/reader/stage_view.h"
#include "summary/fold/fold.h"
#include "summary/summary_export.h"

namespace metacomm {

class StudySummaryReader {
 public:
  // `snapshot` must outlive this object.
  StudySummaryReader(StudySnapshot& snapshot, size_t summary_index);

  // Its saved units are those that ComputeSummary counts. During a run, that may be only some.
  const SummaryUnits& units() const { return units_; }
  uint64_t committed_count() const { return committed_count_; }
  // Whether every member is decided and counted, and none is omitted without allow_failures.
  bool IsFinal() const;
  // Changes with anything that changes the summary.
  uint64_t ComputeChecksum() const;

  // `results` is the view of the summary's stage, and afterwards describes the summary's field. Needs a saved
  // unit. Throws kInvalidArgument if the members cannot be summarized.
  SummarySet ComputeSummary(RunResults& results, const SummaryResources& resources) const;

 private:
  ByteSource OpenPartial(const std::vector<uint64_t>& chunk_unit_ids) const;

  StudySnapshot& snapshot_;
  const StudySummary& summary_;
  std::optional<size_t> folded_index_;
  SummaryUnits units_;
  uint64_t committed_count_ = 0, pending_count_ = 0;
};

}  // namespace metacomm
