#include "result_log/reader/result_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <unordered_map>
#include <utility>

#include "result_log/reader/log_view.h"
#include "result_log/reader/result_source.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Batches of different workers interleave in unit order, so recently read ones are kept.
constexpr size_t kCacheSize = size_t{32} << 20;
constexpr size_t kCacheEntryOverhead = 512;
// A scan in unit order requests the log in aligned blocks, this many ahead of the one that it needs.
constexpr uint64_t kPrefetchBlockSize = uint64_t{256} << 10;
constexpr size_t kPrefetchBlockCount = 128;
constexpr size_t kMaxPrefetchEntryCount = 65536;

// A parsed batch record with random access to its results.
class IndexedBatch {
 public:
  IndexedBatch(std::shared_ptr<PositionReaderPool> pool, uint64_t position, BatchHead head)
      : pool_(std::move(pool)), position_(position), head_(std::make_shared<BatchHead>(std::move(head))) {
    uint64_t index = 0;
    for (const auto& [begin, end] : batch_.units.ranges()) {
      runs_.push_back({begin, end, index});
      index += end - begin;
    }
    uint32_t offset = 0;
    for (const uint32_t size : batch_.result_sizes) offsets_.push_back(std::exchange(offset, offset + size));
  }

  const std::shared_ptr<const BatchHead>& head() const { return head_; }

  // Visits the results from `unit_id` up to `end_unit_id` or the end of its run of consecutive units.
  // Returns the next unit id, which is `unit_id` if the batch lacks that unit.
  uint64_t VisitRun(uint64_t unit_id, uint64_t end_unit_id, const auto& visit_result) {
    const auto run = std::partition_point(runs_.begin(), runs_.end(),
                                          [&](const Run& other) { return other.end <= unit_id; });
    if (run == runs_.end() || run->begin > unit_id) return unit_id;
    const size_t uniform_size = head_->payload_size / batch_.units.size();
    for (; unit_id < std::min(end_unit_id, run->end); ++unit_id) {
      const size_t index = run->first_index + (unit_id - run->begin);
      const size_t offset = offsets_.empty() ? index * uniform_size : offsets_[index];
      const size_t size = offsets_.empty() ? uniform_size : batch_.result_sizes[index];
      ResultSource source = head_->blocks.empty() ? ResultSource(batch_.payload.Slice(offset, size))
                                                  : ResultSource(pool_, position_, head_, offset, size);
      if (batch_.cost.duration_codes.size() > 1) result_.cost = batch_.cost.GetResultCost(index);
      visit_result(unit_id, result_, source);
      result_.bytes = {};
    }
    return unit_id;
  }

 private:
  struct Run {
    uint64_t begin;
    uint64_t end;
    uint64_t first_index;
  };

  std::shared_ptr<PositionReaderPool> pool_;
  uint64_t position_;
  std::shared_ptr<const BatchHead> head_;
  const ResultBatch& batch_ = head_->batch;
  StoredResult result_ = DescribeResult(batch_);
  std::vector<Run> runs_;
  std::vector<uint32_t> offsets_;
};

// Keeps the disk busy with the blocks that the next index entries refer to.
class Prefetcher {
 public:
  using Iterator = LogIndex::Entries::const_iterator;

  explicit Prefetcher(Storage& storage) : storage_(storage) {}

  // `entry` is about to be read, and the entries up to `end` will follow.
  void Advance(const Iterator& entry, const Iterator& end) {
    if (!next_ || *next_ < entry) next_ = entry;
    while (!pending_.empty() && pending_.front() <= entry) pending_.pop_front();
    for (Iterator& next = *next_; next < end && pending_.size() < kPrefetchBlockCount &&
                                  static_cast<size_t>(next - entry) < kMaxPrefetchEntryCount;
         ++next) {
      // The record's size is unknown, so the following block is requested too.
      const uint64_t block = next->position / kPrefetchBlockSize;
      for (const uint64_t number : {block, block + 1}) {
        if (requested_blocks_.Contains(number)) continue;
        requested_blocks_.Insert(number);
        storage_.StartPrefetch(number * kPrefetchBlockSize, kPrefetchBlockSize);
        pending_.push_back(next);
      }
    }
  }

 private:
  Storage& storage_;
  std::optional<Iterator> next_;
  std::deque<Iterator> pending_;  // The first entry that needs each requested block.
  RangeSet requested_blocks_;
};

RangeSet SelectSavedUnit(const LogState& state, uint64_t unit_id) {
  if (!state.saved_units.Contains(unit_id))
    throw Error(ErrorCode::kNotFound, fmt::format("unit {} has no saved result", unit_id));
  return RangeSet::Of(unit_id);
}

}  // namespace

class ResultReader::Implementation {
 public:
  explicit Implementation(std::shared_ptr<const LogView> view)
      : view_(std::move(view)),
        reader_(view_->directory(), view_->state().end_position),
        pool_(std::make_shared<PositionReaderPool>(view_->directory(), view_->state().end_position)) {}

  const std::shared_ptr<const LogView>& view() const { return view_; }

  void ScanResults(const RangeSet& units, const LoggedVisitor& visit_result, bool reads_ahead) {
    const LogIndex& index = view_->GetIndex();
    const RangeSet saved_units = units.Intersect(view_->state().saved_units);
    Prefetcher prefetcher(reader_.segments());
    for (const auto& [begin, end] : saved_units.ranges()) {
      auto [entry, next_entry] = index.FindResult(begin);
      const auto end_entry = end - begin == 1 ? next_entry : index.FindResult(end - 1).second;
      for (uint64_t unit_id = begin; unit_id < end; entry = next_entry) {
        if (entry == end_entry) reader_.ThrowIndexError(unit_id);
        next_entry = std::find_if(
            entry, end_entry, [&](const LogIndex::Entry& other) { return other.unit_id != entry->unit_id; });
        if (end - begin > 1 && (reads_ahead || has_read_whole_batch_)) prefetcher.Advance(entry, end_entry);
        const auto batch = GetBatch(entry->position);
        if (batch->head()->batch.fragment) {
          if (batch->head()->batch.units.front() != unit_id) reader_.ThrowIndexError(unit_id);
          std::vector<uint64_t> positions;
          for (; entry != next_entry; ++entry) positions.push_back(entry->position);
          ResultSource source(pool_, std::move(positions), batch->head());
          StoredResult result = DescribeResult(batch->head()->batch);
          visit_result(unit_id, result, source);
          ++unit_id;
        } else {
          // A retry may have replaced a part of the batch's run.
          const uint64_t run_end = next_entry == end_entry ? end : next_entry->unit_id;
          const uint64_t next_unit_id = batch->VisitRun(unit_id, run_end, visit_result);
          if (next_unit_id == unit_id) reader_.ThrowIndexError(unit_id);
          unit_id = next_unit_id;
        }
      }
    }
  }

  UnitFailure ReadFailure(uint64_t unit_id, uint64_t position) {
    if (position == UINT64_MAX) reader_.ThrowIndexError(unit_id);
    auto failure = Deserialize<UnitFailure>(reader_.ReadRecord(position, RecordType::kFailure).body);
    if (failure.unit_id != unit_id) reader_.ThrowIndexError(unit_id);
    return failure;
  }

 private:
  std::shared_ptr<IndexedBatch> GetBatch(uint64_t position) {
    if (const auto entry = cache_.find(position); entry != cache_.end()) return entry->second;
    const size_t previous_read_size = reader_.read_size();
    BatchHead head = reader_.ReadBatchHead(position);
    const uint64_t unit_count = head.batch.units.size();
    // Small results share their blocks.
    if (!head.batch.fragment && head.payload_size / unit_count <= kMaxLogBlockSize)
      reader_.ReadPayload(position, head);
    has_read_whole_batch_ = head.blocks.empty() && !head.batch.fragment;
    const size_t memory_size =
        std::max({previous_read_size, 2 * sizeof(LogBlock) * head.blocks.size(), head.batch.payload.size()});
    auto batch = std::make_shared<IndexedBatch>(pool_, position, std::move(head));
    if (unit_count == 1) return batch;
    cache_[position] = batch;
    cache_order_.emplace_back(position, std::max(memory_size, reader_.read_size()) + kCacheEntryOverhead);
    cache_size_ += cache_order_.back().second;
    for (; cache_size_ > kCacheSize; cache_order_.pop_front()) {
      cache_size_ -= cache_order_.front().second;
      cache_.erase(cache_order_.front().first);
    }
    return batch;
  }

  std::shared_ptr<const LogView> view_;
  PositionReader reader_;
  std::shared_ptr<PositionReaderPool> pool_;
  bool has_read_whole_batch_ = false;  // Then the next ones will probably be read whole too.
  std::unordered_map<uint64_t, std::shared_ptr<IndexedBatch>> cache_;  // By position.
  std::deque<std::pair<uint64_t, size_t>> cache_order_;                // Positions and sizes, oldest first.
  size_t cache_size_ = 0;
};

ResultReader::ResultReader(const std::string& output_directory, UnitScope scope)
    : ResultReader(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory, scope) {}

ResultReader::ResultReader(FileSystem& file_system, const std::string& log_directory, UnitScope scope)
    : implementation_(std::make_unique<Implementation>(std::make_shared<LogView>(
          LogDirectory(file_system, log_directory), scope == UnitScope::kBelowLimit))) {}

ResultReader::ResultReader(const ResultReader& other)
    : implementation_(std::make_unique<Implementation>(other.implementation_->view())),
      renumbering_(other.renumbering_),
      transform_(other.transform_) {}

ResultReader::~ResultReader() = default;

void ResultReader::RenumberUnits(std::vector<uint64_t> unit_ids, const RangeSet& withdrawn_units) {
  METACOMM_CHECK(!renumbering_);
  const auto renumber = [&](RangeSet& units) {
    RangeSet indices;
    for (uint64_t index = 0; index < unit_ids.size() && !units.empty(); ++index) {
      if (unit_ids[index] != kNoUnitId && units.Contains(unit_ids[index])) indices.Insert(index);
    }
    units = std::move(indices);
  };
  LogState renumbered = state();
  RangeSet rewritten_units = renumbered.ListPendingRewrites();
  for (RangeSet* units : {&renumbered.saved_units, &renumbered.failed_units, &rewritten_units})
    renumber(*units);
  renumbered.generations.VisitOutcomes(renumber);
  renumbered.contexts.VisitResults(renumber);
  renumbered.attempts.clear();
  rewritten_units.ForEach([&](uint64_t index) { renumbered.attempts[index].loss_count = 1; });
  renumbered.job.value().unit_count = unit_ids.size();
  renumbered.withdrawn_units = withdrawn_units;
  renumbering_ = std::make_shared<Renumbering>(Renumbering{std::move(unit_ids), std::move(renumbered)});
}

void ResultReader::Refresh() {
  renumbering_.reset();
  implementation_ = std::make_unique<Implementation>(std::make_shared<LogView>(
      implementation_->view()->directory(), implementation_->view()->applies_limit()));
}

const LogState& ResultReader::state() const {
  return renumbering_ ? renumbering_->state : implementation_->view()->state();
}

const LogDirectory& ResultReader::directory() const { return implementation_->view()->directory(); }

StoredResult ResultReader::ReadResult(uint64_t unit_id) {
  StoredResult result;
  ScanResults(SelectSavedUnit(state(), unit_id),
              [&](uint64_t, const StoredResult& stored) { result = stored; });
  return result;
}

StoredResult ResultReader::ReadDescription(uint64_t unit_id) {
  StoredResult result;
  ScanDescriptions(SelectSavedUnit(state(), unit_id),
                   [&](uint64_t, const StoredResult& stored) { result = stored; });
  return result;
}

UnitFailure ResultReader::ReadFailure(uint64_t unit_id) {
  if (!state().failed_units.Contains(unit_id)) {
    throw Error(ErrorCode::kNotFound, fmt::format("unit {} has no recorded failure", unit_id));
  }
  const uint64_t logged_id = renumbering_ ? renumbering_->unit_ids[unit_id] : unit_id;
  UnitFailure failure =
      implementation_->ReadFailure(logged_id, implementation_->view()->GetIndex().FindFailure(logged_id));
  failure.unit_id = unit_id;
  return failure;
}

void ResultReader::ScanResults(const RangeSet& units, const ResultVisitor& visit_result) {
  ScanLoggedResults(
      units,
      [&](uint64_t unit_id, StoredResult& result, ResultSource& source) {
        result.bytes = source.ReadAll();
        if (transform_) result.bytes = transform_(unit_id, result);
        visit_result(unit_id, result);
      },
      true);
}

void ResultReader::ScanSources(const RangeSet& units, const SourceVisitor& visit_source, bool reads_ahead) {
  if (!transform_) return ScanLoggedResults(units, visit_source, reads_ahead);
  ScanResults(units, [&](uint64_t unit_id, StoredResult result) {
    ResultSource source(std::exchange(result.bytes, {}));
    visit_source(unit_id, result, source);
  });
}

void ResultReader::ScanDescriptions(const RangeSet& units, const ResultVisitor& visit_result) {
  ScanLoggedResults(
      units, [&](uint64_t unit_id, StoredResult& result, ResultSource&) { visit_result(unit_id, result); },
      false);
}

void ResultReader::ScanLoggedResults(const RangeSet& units, const LoggedVisitor& visit_result,
                                     bool reads_ahead) {
  if (!renumbering_) return implementation_->ScanResults(units, visit_result, reads_ahead);
  // Units whose order is that of the log are read in one scan.
  RangeSet logged_units;
  std::vector<uint64_t> indices;
  const auto scan_units = [&] {
    size_t count = 0;
    implementation_->ScanResults(
        logged_units,
        [&](uint64_t, StoredResult& result, ResultSource& source) {
          visit_result(indices[count++], result, source);
        },
        reads_ahead);
    logged_units = {};
    indices.clear();
  };
  units.Intersect(state().saved_units).ForEach([&](uint64_t index) {
    const uint64_t logged_id = renumbering_->unit_ids[index];
    if (!indices.empty() && logged_id < logged_units.back()) scan_units();
    logged_units.Insert(logged_id);
    indices.push_back(index);
  });
  if (!indices.empty()) scan_units();
}

}  // namespace metacomm
