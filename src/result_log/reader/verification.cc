#include "result_log/reader/verification.h"

#include <fmt/format.h>

#include <algorithm>

#include "result_log/reader/log_view.h"
#include "result_log/state/completeness.h"
#include "result_log/storage/compressed_batch.h"
#include "result_log/storage/log_replay.h"

namespace metacomm {
namespace {

// Sets the units of `ranges`, which ascend, from the index. Returns false if the index is damaged.
bool FindDamagedUnits(const LogDirectory& directory, const LogSnapshot& snapshot,
                      std::vector<DamagedRange>& ranges) {
  if (ranges.empty()) return directory.ReadIndex(snapshot.index, nullptr);
  LogIndex index;
  if (!directory.ReadIndex(snapshot.index, &index)) return false;
  index.SortEntries(snapshot.state.generations);
  const auto find_range = [&](uint64_t position) -> DamagedRange* {
    const auto range = std::partition_point(ranges.begin(), ranges.end(),
                                            [&](const DamagedRange& other) { return other.end <= position; });
    return range != ranges.end() && range->begin <= position ? &*range : nullptr;
  };
  for (const LogIndex::Entry& entry : index.results()) {
    DamagedRange* range = find_range(entry.position);
    if (range == nullptr) continue;
    const auto next = index.FindResult(entry.unit_id).second;
    const RangeSet units(entry.unit_id, next == index.results().end() ? INT64_MAX : next->unit_id);
    range->units.Insert(units.Intersect(snapshot.state.saved_units));
  }
  for (const LogIndex::Entry& entry : index.failures()) {
    DamagedRange* range = find_range(entry.position);
    if (range != nullptr && snapshot.state.failed_units.Contains(entry.unit_id)) {
      range->units.Insert(entry.unit_id);
    }
  }
  return true;
}

// Damage that has left the segment's stamp unchanged is then repaired by the next master.
DamagedRange SkipDamagedRange(const LogDirectory& directory, const SegmentedStorage& segments,
                              RecordScanner& scanner) {
  const uint64_t begin = scanner.position();
  directory.RemoveCheckedRecords(segments.FindExtent(begin).begin);
  scanner.SkipDamage();
  return {begin, scanner.position(), segments.DescribePosition(begin)};
}

class RecordChecker {
 public:
  explicit RecordChecker(VerificationReport& report) : report_(report) {}

  void CheckRecord(const Record& record) {
    std::optional<ResultBatch> batch;
    if (IsBatchRecord(record.header.type)) {
      batch = ParseBatchHead(record.header.type, record.body).batch;
      const RangeSet duplicate_units = batch->units.Intersect(report_.state.saved_units);
      report_.duplicate_units.Insert(duplicate_units);
      if (report_.state.gap_count > 0 &&
          (!duplicate_units.empty() || !IsKnownGeneration(batch->generation))) {
        report_.doubtful_units.Insert(report_.state.saved_units);
        report_.doubtful_units.Insert(report_.state.failed_units);
        report_.doubtful_units.Insert(batch->units);
      }
      if (!report_.state.types.contains(batch->type_id))
        units_by_unknown_type_[batch->type_id].Insert(batch->units);
    }
    IndexBuilder unused_index;
    ApplyRecord(record, nullptr, report_.state, unused_index);
    ++report_.record_count;
    if (record.header.type != RecordType::kGeneration) return;
    const RangeSet& discarded_units = report_.state.generations.generations().back().record.discarded_units;
    report_.duplicate_units.Erase(discarded_units);
    report_.doubtful_units.Erase(discarded_units);
    for (auto& [type_id, units] : units_by_unknown_type_) units.Erase(discarded_units);
  }

  void CheckUnits() {
    const LogState& state = report_.state;
    const RangeSet all_units(0, state.job ? std::min<uint64_t>(state.job->unit_count, INT64_MAX) : 0);
    report_.missing_units = AssessCompleteness(state).missing_units;
    if (state.job) report_.invalid_units = state.saved_units.Subtract(all_units);
    for (const auto& [type_id, units] : units_by_unknown_type_) {
      if (!state.types.contains(type_id)) report_.invalid_units.Insert(units);
    }
  }

 private:
  bool IsKnownGeneration(uint64_t id) const {
    return id == 0 ||
           std::ranges::any_of(report_.state.generations.generations(),
                               [id](const Generation& generation) { return generation.record.id == id; });
  }

  VerificationReport& report_;
  std::map<uint64_t, RangeSet> units_by_unknown_type_;
};

}  // namespace

bool VerificationReport::IsSuccess() const {
  return state.job && damaged_ranges.empty() && AssessCompleteness(state).HasAllResults() &&
         duplicate_units.empty() && invalid_units.empty() && doubtful_units.empty() && is_snapshot_consistent;
}

VerificationReport VerifyLog(const LogDirectory& directory) {
  const LogBounds bounds = ReadLogBounds(directory);
  SegmentedStorage segments = directory.OpenSegments();
  const uint64_t end_position = std::min(bounds.commit_position, segments.GetSize());
  const uint64_t snapshot_position = bounds.snapshot.state.end_position;
  VerificationReport report;
  RecordChecker checker(report);
  RecordScanner scanner(segments, 0, end_position);
  while (scanner.position() < end_position) {
    const auto record = scanner.ReadRecord();
    if (!record) {
      report.damaged_ranges.push_back(SkipDamagedRange(directory, segments, scanner));
      continue;
    }
    try {
      checker.CheckRecord(*record);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kInvalidArgument) throw;
      report.damaged_ranges.push_back(
          {record->position, scanner.position(), segments.DescribePosition(record->position)});
    }
    if (record->position < snapshot_position && scanner.position() >= snapshot_position &&
        report.damaged_ranges.empty()) {
      LogState expected_state = bounds.snapshot.state;
      // Version 1 did not count these.
      expected_state.gap_count = report.state.gap_count;
      expected_state.site_saved_counts = report.state.site_saved_counts;
      if (expected_state.discard_position == 0)
        expected_state.discard_position = report.state.discard_position;
      report.is_snapshot_consistent = Serialize(report.state) == Serialize(expected_state);
    }
  }
  report.uncommitted_size = segments.GetSize() - end_position;
  if (end_position < bounds.commit_position) {
    auto& ranges = report.damaged_ranges;
    if (ranges.empty() || ranges.back().end != end_position) {
      ranges.push_back({end_position, end_position, segments.DescribePosition(end_position)});
    }
    ranges.back().end = bounds.commit_position;
  }
  report.is_index_intact = FindDamagedUnits(directory, bounds.snapshot, report.damaged_ranges);
  report.state.HideUnitsFrom(ReadUnitLimit(directory, report.state));
  checker.CheckUnits();
  return report;
}

std::string FormatUnitIds(const RangeSet& units) {
  constexpr size_t kMaxRangeCount = 20;
  std::vector<std::string> parts;
  uint64_t remaining_count = units.size();
  for (const auto& [begin, end] : units.ranges()) {
    if (parts.size() == kMaxRangeCount)
      return fmt::format("{} and {} more", fmt::join(parts, ", "), remaining_count);
    parts.push_back(end - begin == 1 ? std::to_string(begin) : fmt::format("{}-{}", begin, end - 1));
    remaining_count -= end - begin;
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string DescribeDamage(const DamagedRange& range) {
  return fmt::format("saved records are damaged or missing in {} ({} bytes at log position {}){}",
                     range.location, range.end - range.begin, range.begin,
                     range.units.empty() ? "" : ", affecting unit ids " + FormatUnitIds(range.units));
}

std::string DescribeDamageAt(const LogDirectory& directory, uint64_t position) {
  SegmentedStorage segments = directory.OpenSegments();
  const LogSnapshot snapshot = directory.ReadSnapshot().value_or(LogSnapshot{});
  const uint64_t commit_position =
      std::max(directory.ReadCommitPoint().position, snapshot.state.end_position);
  RecordScanner scanner(segments, position, std::max(segments.GetSize(), commit_position));
  std::vector<DamagedRange> ranges = {SkipDamagedRange(directory, segments, scanner)};
  if (ranges[0].end == position) return "saved records are missing after " + ranges[0].location;
  FindDamagedUnits(directory, snapshot, ranges);
  return DescribeDamage(ranges[0]) +
         (ranges[0].units.empty() ? " (`metacomm verify` lists the unit ids)" : "");
}

}  // namespace metacomm
