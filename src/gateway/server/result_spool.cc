#include "gateway/server/result_spool.h"

#include "codec/result_codec.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

// A bundle takes no further batch once it has this many bytes. A read decompresses all of it.
constexpr size_t kTargetBundleSize = 1 << 20;
constexpr size_t kBundleHistorySize = 2 * kTargetBundleSize;
// A type is stored only with batches that are this many times as large.
constexpr size_t kMinBundleSizePerTypeSize = 8;
// The spool leaves one byte of its disk free for this many that it stores.
constexpr uint64_t kStoredSizePerFreeSize = 4;

// The body of a spool entry (docs/internals/log-format.md).
struct StoredBundle {
  std::vector<BatchSummary> summaries;
  std::vector<SharedBytes> types;
  SharedBytes group;  // From EncodeGroup of a new BatchEncoder with `types`.
  METACOMM_FIELDS(summaries, types, group)
};

}  // namespace

ResultSpool::ResultSpool(FileSystem& file_system, const std::string& directory, uint64_t run_id,
                         bool compresses)
    : directory_(directory), compresses_(compresses), spool_(file_system, directory, run_id) {}

Bytes ResultSpool::EncodeBundle(const std::vector<SharedBytes>& batches) const {
  StoredBundle bundle;
  std::map<uint64_t, size_t> sizes_by_type;
  for (const SharedBytes& batch : batches)
    sizes_by_type[bundle.summaries.emplace_back(BatchSummary::Of(batch)).type_id] += batch.size();
  BatchEncoder encoder(kBundleHistorySize);
  for (const auto& [type_id, size] : sizes_by_type) {
    const auto type = types_.find(type_id);
    if (!compresses_ || type == types_.end() || size < kMinBundleSizePerTypeSize * type->second.size())
      continue;
    // The master refuses a type that is malformed, but it must get the batches to do so.
    if (TryStorageOperation([&] { encoder.AddType(ParseType(type->second)); }))
      bundle.types.push_back(type->second);
  }
  bundle.group =
      encoder.EncodeGroup(batches, compresses_ ? CompressionLevel::kDelta : CompressionLevel::kNone);
  return Serialize(bundle);
}

std::vector<BatchSummary> ResultSpool::DecodeSummaries(uint64_t entry_id, const SharedBytes& entry) const {
  if (spool_.IsUncompressed(entry_id)) return {BatchSummary::Of(entry)};
  return Deserialize<StoredBundle>(entry).summaries;
}

std::vector<SharedBytes> ResultSpool::DecodeBatches(uint64_t entry_id) {
  const SharedBytes entry = spool_.Read(entry_id);
  if (spool_.IsUncompressed(entry_id)) return {entry};
  const auto bundle = Deserialize<StoredBundle>(entry);
  BatchDecoder decoder;
  for (const SharedBytes& type : bundle.types) decoder.AddType(ParseType(type));
  return decoder.DecodeGroup(bundle.group);
}

void ResultSpool::AddBundle(uint64_t first_batch_id, const Bundle& bundle) {
  bundles_.emplace(first_batch_id, bundle);
  live_batches_.Insert(first_batch_id, first_batch_id + bundle.batch_count);
  stored_size_ += bundle.stored_size;
  batch_size_ += bundle.batch_size;
  compression_ratio_ = std::max(static_cast<double>(batch_size_) / static_cast<double>(stored_size_), 1.0);
}

void ResultSpool::RecoverBatches(ResultRelay& relay) {
  for (uint64_t id = 0; id < spool_.recovered_count(); ++id) {
    Bundle bundle{id};
    uint64_t last_batch_id = 0;
    TryStorageOperation([&] {
      const SharedBytes entry = spool_.Read(id);
      bundle.stored_size = entry.size();
      for (BatchSummary& summary : DecodeSummaries(id, entry)) {
        bundle.batch_size += summary.size;
        last_batch_id = relay.RecoverBatch(std::move(summary));
        ++bundle.batch_count;
      }
    });
    if (bundle.batch_count > 0) {
      AddBundle(last_batch_id + 1 - bundle.batch_count, bundle);
    } else {
      TryStorageOperation([&] { spool_.ReleaseEntry(id); });
    }
  }
}

bool ResultSpool::WriteBatches(const std::vector<std::pair<uint64_t, SharedBytes>>& batches) {
  if (stored_size_ > 0 && MeasureUsage().free_size == 0) return false;
  RangeSet appended_ids;
  std::vector<SharedBytes> pending_batches;
  size_t pending_size = 0;
  uint64_t end_id = 0;
  const auto append_bundle = [&] {
    if (pending_batches.empty()) return;
    const Bytes entry = EncodeBundle(pending_batches);
    const auto count = static_cast<uint32_t>(pending_batches.size());
    AddBundle(end_id - count, {spool_.Append(entry), count, static_cast<uint32_t>(entry.size()),
                               static_cast<uint32_t>(std::exchange(pending_size, 0))});
    appended_ids.Insert(end_id - count, end_id);
    pending_batches.clear();
  };
  const bool is_durable = TryStorageOperation([&] {
    for (const auto& [batch_id, encoded] : batches) {
      // A write that follows a failed one repeats the batches of those in between.
      const auto next = bundles_.upper_bound(batch_id);
      if (next != bundles_.begin() && batch_id < std::prev(next)->first + std::prev(next)->second.batch_count)
        continue;
      if (batch_id != end_id || pending_size >= kTargetBundleSize) append_bundle();
      pending_batches.push_back(encoded);
      pending_size += encoded.size();
      end_id = batch_id + 1;
    }
    append_bundle();
    spool_.Sync();
  });
  if (!is_durable) ReleaseBatches(appended_ids);
  return is_durable;
}

void ResultSpool::VisitBundles(RangeSet batch_ids, const std::function<void(BundleMap::iterator)>& visit) {
  while (!batch_ids.empty()) {
    const auto bundle = std::prev(bundles_.upper_bound(batch_ids.front()));
    batch_ids.Erase(0, bundle->first + bundle->second.batch_count);
    visit(bundle);
  }
}

SharedBytes ResultSpool::ReadBatch(uint64_t batch_id) {
  if (!live_batches_.Contains(batch_id)) return {};
  const auto& [first_id, bundle] = *std::prev(bundles_.upper_bound(batch_id));
  if (std::exchange(decoded_entry_id_, bundle.entry_id) != bundle.entry_id) {
    decoded_batches_.clear();
    TryStorageOperation([this] { decoded_batches_ = DecodeBatches(*decoded_entry_id_); });
  }
  return batch_id - first_id < decoded_batches_.size() ? decoded_batches_[batch_id - first_id]
                                                       : SharedBytes();
}

std::map<uint64_t, BatchSummary> ResultSpool::ReadSummaries(const RangeSet& batch_ids) {
  std::map<uint64_t, BatchSummary> summaries;
  VisitBundles(batch_ids.Intersect(live_batches_), [&](BundleMap::iterator bundle) {
    TryStorageOperation([&] {
      const uint64_t entry_id = bundle->second.entry_id;
      uint64_t batch_id = bundle->first;
      for (BatchSummary& summary : DecodeSummaries(entry_id, spool_.Read(entry_id))) {
        if (batch_ids.Contains(batch_id)) summaries.emplace(batch_id, std::move(summary));
        ++batch_id;
      }
    });
  });
  return summaries;
}

void ResultSpool::ReleaseBatches(const RangeSet& batch_ids) {
  const RangeSet released_ids = batch_ids.Intersect(live_batches_);
  live_batches_.Erase(released_ids);
  VisitBundles(released_ids, [this](BundleMap::iterator entry) {
    const Bundle bundle = entry->second;
    if (!RangeSet(entry->first, entry->first + bundle.batch_count).Intersect(live_batches_).empty()) return;
    bundles_.erase(entry);
    stored_size_ -= bundle.stored_size;
    batch_size_ -= bundle.batch_size;
    if (decoded_entry_id_ == bundle.entry_id) decoded_batches_.clear();
    TryStorageOperation([&] { spool_.ReleaseEntry(bundle.entry_id); });
  });
}

SpoolUsage ResultSpool::MeasureUsage() {
  const uint64_t capacity =
      (stored_size_ + GetAvailableSize(directory_)) / (kStoredSizePerFreeSize + 1) * kStoredSizePerFreeSize;
  return {compression_ratio_, capacity - std::min(capacity, stored_size_)};
}

}  // namespace metacomm
