#pragma once

#include "ensemble/site/result_relay.h"
#include "spool/spool.h"

namespace metacomm {

// A gateway's spooled batches, addressed by batch id. Consecutive batches of one write are compressed
// together, into one entry of the Spool, so its memory grows with the writes and not with the batches. Calls
// block, and log a failure instead of throwing: a gateway works without its disk, within its memory.
class ResultSpool {
 public:
  // Throws as the constructor of Spool does.
  ResultSpool(FileSystem& file_system, const std::string& directory, uint64_t run_id, bool compresses);

  // Adds the stored batches to `relay`.
  void RecoverBatches(ResultRelay& relay);
  // Batches of these types are compressed field by field.
  void SetTypes(TypeRegistry types) { types_ = std::move(types); }
  // The ids ascend. Returns whether all of `batches` are durable.
  bool WriteBatches(const std::vector<std::pair<uint64_t, SharedBytes>>& batches);
  // Returns no bytes if the entry is damaged.
  SharedBytes ReadBatch(uint64_t batch_id);
  // Omits the batches whose entries are damaged.
  std::map<uint64_t, BatchSummary> ReadSummaries(const RangeSet& batch_ids);
  void ReleaseBatches(const RangeSet& batch_ids);
  SpoolUsage MeasureUsage();

 private:
  struct Bundle {
    uint64_t entry_id = 0;
    uint32_t batch_count = 0;
    uint32_t stored_size = 0, batch_size = 0;
  };
  using BundleMap = std::map<uint64_t, Bundle>;  // By the id of the first batch.

  Bytes EncodeBundle(const std::vector<SharedBytes>& batches) const;
  std::vector<BatchSummary> DecodeSummaries(uint64_t entry_id, const SharedBytes& entry) const;
  std::vector<SharedBytes> DecodeBatches(uint64_t entry_id);
  void AddBundle(uint64_t first_batch_id, const Bundle& bundle);
  // Calls `visit` for each bundle that has one of `batch_ids`, which must be live. It may erase the bundle.
  void VisitBundles(RangeSet batch_ids, const std::function<void(BundleMap::iterator)>& visit);

  const std::string directory_;
  const bool compresses_;
  Spool spool_;
  TypeRegistry types_;
  BundleMap bundles_;
  RangeSet live_batches_;                      // Written and not released.
  uint64_t stored_size_ = 0, batch_size_ = 0;  // Of bundles_.
  double compression_ratio_ = 1;
  std::optional<uint64_t> decoded_entry_id_;
  std::vector<SharedBytes> decoded_batches_;
};

}  // namespace metacomm
