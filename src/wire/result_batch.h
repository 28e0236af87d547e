// Results in transit and at rest. A worker encodes a batch once, and the log stores a small one as it is.
#pragma once

#include "base/range_set.h"
#include "wire/job_description.h"
#include "wire/result_cost.h"

namespace metacomm {

// A worker closes a batch at this payload size, and cuts a larger result into fragments of this size.
constexpr size_t kMaxBatchPayloadSize = size_t{1} << 20;
constexpr uint64_t kMaxResultSize = uint64_t{2} << 30;

// Locates a batch's payload in one large result. Fragments with equal unit, rank, incarnation and
// execution_id belong together; they may arrive in any order and more than once.
struct Fragment {
  uint64_t execution_id = 0;
  uint64_t offset = 0;  // A multiple of kMaxBatchPayloadSize.
  uint64_t result_size = 0;
  METACOMM_FIELDS(execution_id, offset, result_size)
};

struct ResultBatch {
  uint64_t type_id = 0;  // ComputeChecksum of the serialized type that describes the packed results.
  SiteIndex site = 0;
  Rank rank = 0;
  Incarnation incarnation = 0;
  std::string host;
  RangeSet units;                      // Not empty. The payload has their results in ascending order.
  std::vector<uint32_t> result_sizes;  // One per unit, or empty if all results have the same size.
  std::optional<Fragment> fragment;    // If set, `units` has one element.
  SharedBytes payload;
  uint64_t generation = 0;  // Of the EnsembleDescription under which the units were started.
  // The files that the units have used, for the master (ensemble/observer/observed_files.h). May be empty.
  SharedBytes observation;
  uint32_t context_id = 0;  // Of the worker; 0 in the results of release 0.2.0 and earlier.
  BatchCost cost;
  // Of executions that have had side effects, and otherwise 0 (docs/internals/fences.md). It is not logged.
  uint32_t fence_epoch = 0;
  METACOMM_FIELDS(type_id, site, rank, incarnation, host, units, result_sizes, fragment, payload)

  // Calls function(unit_id, ByteView result) for each unit.
  template <typename Function>
  void ForEachResult(Function&& function) const {
    const size_t uniform_size = payload.size() / units.size();
    size_t index = 0;
    size_t offset = 0;
    units.ForEach([&](uint64_t unit_id) {
      const size_t size = result_sizes.empty() ? uniform_size : result_sizes[index++];
      function(unit_id, payload.view().subspan(offset, size));
      offset += size;
    });
  }
};

// Encoding: the fields in order, the trailer, and the checksum of all preceding bytes.
SharedBytes EncodeResultBatch(const ResultBatch& batch);
// The trailer has the members after the payload, up to the last one that is not 0 or empty.
void WriteBatchTrailer(const ResultBatch& batch, ByteWriter& writer);
// Checks the structure but not the checksum; throws kProtocol. The payload shares `encoded`.
// `payload_size` is that of a payload that is stored elsewhere.
ResultBatch ParseResultBatch(const SharedBytes& encoded, std::optional<size_t> payload_size = {});
bool HasValidChecksum(ByteView encoded_batch);
// Returns the batch with only the results of `units`, a non-empty subset of batch.units.
ResultBatch SelectResults(const ResultBatch& batch, const RangeSet& units);

// A durable position in the result log. Gateways keep the latest one, to detect a master with an old disk.
struct CommitPoint {
  uint64_t epoch = 0;
  uint64_t position = 0;
  uint64_t chained_hash = 0;
  auto operator<=>(const CommitPoint&) const = default;
  METACOMM_FIELDS(epoch, position, chained_hash)
};

}  // namespace metacomm
