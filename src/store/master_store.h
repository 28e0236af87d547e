// The master's view of the sites' stores (docs/internals/store.md).
#pragma once

#include "base/range_set.h"
#include "store/blob_reference.h"

namespace metacomm {

// As of the site's latest report, which follows a change within about a second while the site is connected.
struct StoreUsage {
  uint64_t used_size = 0;  // Originals, copies and writes in progress.
  uint64_t copy_size = 0;  // Of those, the copies of other sites' blobs. A write that needs room evicts them.
  // The site's store_size, or less if its disk is smaller. Without the setting, it is unlimited until the
  // store's first use.
  uint64_t capacity = UINT64_MAX;
  uint64_t blob_count = 0;
  uint64_t fetched_size = 0;  // Received from other sites since its gateways started, before compression.
  std::string refused_field;  // Its latest write found no room, and would still find none.
  uint64_t refused_size = 0;  // Of that write.
  bool is_reported = false;
  METACOMM_FIELDS(is_reported, used_size, copy_size, capacity, blob_count, fetched_size, refused_field,
                  refused_size)
};

// Used on the master's progress thread, on which it also runs the callbacks.
//
// It deletes by itself the blobs of executions that were not saved, and of outcomes that a generation has
// discarded. A worker whose write finds no room waits a few seconds, and then reports a host fault.
class MasterStore {
 public:
  virtual ~MasterStore() = default;

  // Deletes these blobs of saved results, and their copies, at all sites, once everything that is in the log
  // now is committed; also at a site that returns later. A release is not stored, so a new master must repeat
  // those that follow from its log. It cannot be undone: discard the unit's outcome to get the data again.
  virtual void ReleaseBlobs(const std::vector<BlobReference>& references) = 0;
  // The same for one stored field (BlobId::field_index) or all, of every execution of `units` until a
  // generation discards them.
  virtual void ReleaseUnits(const RangeSet& units, std::optional<uint32_t> field_index) = 0;
  // Call it once, after the log's first commit. The results of earlier masters are read for their blobs,
  // apart from those of these units, whose files are deleted only by a release.
  virtual void ScanEarlierResults(const RangeSet& skipped_units) = 0;
  // Reads a blob to the master. The callback gets nullopt if it is lost, or if its site has been out of reach
  // for reissue_timeout.
  virtual void FetchBlob(const BlobReference& reference,
                         std::function<void(std::optional<SharedBytes>)> handle_contents) = 0;
  virtual StoreUsage GetUsage(SiteIndex site) const = 0;
  // `handle_loss` is called when a read anywhere has found no intact copy of a blob that a saved result
  // references and that is not released. It may be called again for the same blob. Unless `is_lost`, a store
  // of its site has not answered or cannot read it, so it may still be intact.
  using LossHandler = std::function<void(const BlobReference& reference, bool is_lost)>;
  virtual void SetLossHandler(LossHandler handle_loss) = 0;
};

}  // namespace metacomm
