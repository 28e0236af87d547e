#pragma once

#include "result_log/storage/log_directory.h"

namespace metacomm {

// Log positions [begin, end) that hold no intact record.
struct DamagedRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  std::string location;  // The file and offset of `begin`.
  RangeSet units;        // The units whose outcome the index locates there.
};

struct VerificationReport {
  LogState state;  // From the intact records.
  uint64_t record_count = 0;
  std::vector<DamagedRange> damaged_ranges;
  uint64_t uncommitted_size = 0;  // Bytes after the commit position, which are not read.
  RangeSet missing_units;         // Below the job's unit count and without an outcome.
  RangeSet duplicate_units;       // With more than one outcome.
  RangeSet invalid_units;         // Not below the job's unit count, or of a type that the log lacks.
  RangeSet doubtful_units;        // A record that was lost may have discarded their outcomes.
  bool is_index_intact = true;    // If not, readers scan the log instead.
  bool is_snapshot_consistent = true;

  // Each unit has exactly one intact saved result.
  bool IsSuccess() const;
};

// Reads and checks every saved record, also while a master writes. Throws kNotFound if there is no log.
VerificationReport VerifyLog(const LogDirectory& directory);

// Returns a list like "3, 7-9", shortened if it is long.
std::string FormatUnitIds(const RangeSet& units);
std::string DescribeDamage(const DamagedRange& range);
// Finds the extent and the units of the damage that begins at `position`.
std::string DescribeDamageAt(const LogDirectory& directory, uint64_t position);

}  // namespace metacomm
