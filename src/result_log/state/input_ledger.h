// The hashes of the inputs that the masters have made, so that a later master can check its own.
#pragma once

#include <map>

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

// The units [begin, end), and the sum of HashInput over them.
struct InputHash {
  uint64_t begin = 0, end = 0;
  uint64_t sum = 0;
  METACOMM_FIELDS(begin, end, sum)
};

uint64_t HashInput(uint64_t unit_id, ByteView input);
// Returns the sum of HashInput for `unit_count` consecutive inputs of equal size.
uint64_t HashUniformInputs(uint64_t first_unit, uint64_t unit_count, ByteView inputs);

struct InputsRecord {
  RangeSet forgotten_units;  // Applied first.
  std::vector<InputHash> hashes;
  std::optional<uint64_t> verified_version;  // Replaces InputLedger::verified_version.
  METACOMM_FIELDS(forgotten_units, hashes, verified_version)
};

class InputLedger {
 public:
  // Ignores a hash that overlaps a stored one. Neighbours are merged, but not across one of `round_ends`, so
  // that the number of entries grows with the logarithm of the unit count.
  void AddHash(InputHash hash, const std::vector<uint64_t>& round_ends);
  // Removes each entry that has one of `units`.
  void ForgetUnits(const RangeSet& units);

  // Returns those of [begin, end) that no entry has.
  RangeSet SelectUnrecorded(uint64_t begin, uint64_t end) const;
  // Returns the entries that begin in [begin, end).
  std::vector<InputHash> ListHashes(uint64_t begin, uint64_t end) const;

  // Every entry is known to match the inputs of this EnsembleDefinition::input_version, unless it is 0.
  uint64_t verified_version = 0;

 private:
  std::map<uint64_t, InputHash> hashes_;  // By end.

 public:
  METACOMM_FIELDS(hashes_, verified_version)
};

}  // namespace metacomm
