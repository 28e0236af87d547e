// What the log holds of a fold: its plan, in the record that adds its unit, and its outcome
// (docs/internals/folds.md).
#pragma once

#include "base/range_set.h"
#include "base/serialization.h"
#include "wire/job_description.h"

namespace metacomm {

struct FoldPlan {
  enum class Kind : uint8_t {
    kStatistics,    // Gives a partial, which stays in the site's store.
    kGroupMaximum,  // Gives a partial with the maximum of some members of one group of maximum_by.
    kTransfer,      // Has one chunk of a partial as its result, which so reaches the log.
    kFloor,         // Gives a partial that counts no member: it merges those that its site has sent.
  };

  Kind kind = Kind::kStatistics;
  uint64_t summary_key = 0;
  SiteIndex site = 0;                         // That has its inputs.
  RangeSet members;                           // Whose fields it reads, as units of the summary's stage.
  std::vector<uint64_t> member_unit_ids;      // The job's units that have those fields, in the same order.
  uint64_t member_checksum = 0;               // The sum over `members` of a hash of digest, weight and group.
  std::vector<uint64_t> input_unit_ids;       // The earlier folds whose partials it reads.
  uint64_t chunk_index = 0, chunk_count = 0;  // Of kTransfer.
  // Of kStatistics: the kFloor below which it omits values, and the partials that have that floor's members.
  std::optional<uint64_t> floor_unit_id;
  std::vector<uint64_t> basis_unit_ids;
  METACOMM_FIELDS(kind, summary_key, site, members, member_unit_ids, member_checksum, input_unit_ids,
                  chunk_index, chunk_count, floor_unit_id, basis_unit_ids)
};

// Of a fold whose result is saved.
struct FoldOutcome {
  SiteIndex site = 0;   // That has the partial.
  uint64_t size = 0;    // Of the partial.
  std::string refusal;  // Why the members cannot be summarized. There is then no partial.
  METACOMM_FIELDS(site, size, refusal)
};

}  // namespace metacomm
