#include "ensemble/protocol/duration_index.h"

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr double kMinSeconds = 1e-3, kClassesPerDoubling = 8;

double GetClassSeconds(uint8_t duration_class) {
  return kMinSeconds * std::exp2(duration_class / kClassesPerDoubling);
}

}  // namespace

uint8_t DurationIndex::Classify(double seconds) {
  const double duration_class = kClassesPerDoubling * std::log2(std::max(kMinSeconds, seconds) / kMinSeconds);
  return static_cast<uint8_t>(std::clamp(std::round(duration_class), 1.0, 255.0));
}

void DurationIndex::SetClass(uint64_t unit_id, uint8_t duration_class) {
  if (duration_class == 0) return;
  Page& page = pages_[unit_id / kPageSize];
  page.classes[unit_id % kPageSize] = page.visible_classes[unit_id % kPageSize] = duration_class;
  if (!page.listing_classes[duration_class]) pages_by_class_[duration_class].push_back(unit_id / kPageSize);
  page.listing_classes.set(duration_class);
  ++entry_count_;
}

void DurationIndex::SetClasses(const DurationClasses& classes) {
  for (const auto& entry : classes)
    entry.second.ForEach([&](uint64_t unit_id) { SetClass(unit_id, entry.first); });
}

uint8_t DurationIndex::GetClass(uint64_t unit_id) const {
  const auto page = pages_.find(unit_id / kPageSize);
  return page == pages_.end() ? 0 : page->second.classes[unit_id % kPageSize];
}

std::optional<double> DurationIndex::FindSeconds(uint64_t unit_id) const {
  const uint8_t duration_class = GetClass(unit_id);
  return duration_class == 0 ? std::nullopt : std::optional(GetClassSeconds(duration_class));
}

RangeSet DurationIndex::SelectLongest(const RangeSet& candidates, double min_seconds, double max_seconds,
                                      uint64_t count) {
  RangeSet selection;
  const uint8_t min_class = Classify(min_seconds);
  uint8_t duration_class = empty() ? 0 : Classify(max_seconds);
  if (duration_class > 0 && GetClassSeconds(duration_class) > max_seconds) --duration_class;
  for (; duration_class >= min_class && selection.size() < count; --duration_class) {
    std::vector<uint64_t>& page_ids = pages_by_class_[duration_class];
    for (size_t index = page_ids.size(); index-- > 0 && selection.size() < count;) {
      Page& page = pages_.at(page_ids[index]);
      const uint64_t previous_size = selection.size();
      for (uint64_t offset = kPageSize; offset-- > 0 && selection.size() < count;) {
        if (page.visible_classes[offset] != duration_class) continue;
        if (const uint64_t unit_id = page_ids[index] * kPageSize + offset; candidates.Contains(unit_id)) {
          selection.Insert(unit_id);
        } else {
          page.visible_classes[offset] = 0;
        }
      }
      if (selection.size() > previous_size) continue;
      page.listing_classes.reset(duration_class);
      page_ids[index] = page_ids.back();
      page_ids.pop_back();
    }
  }
  return selection;
}

void DurationIndex::Prune(const RangeSet& live_units) {
  if (entry_count_ <= 2 * live_units.size()) return;
  DurationIndex pruned;
  live_units.ForEach([&](uint64_t unit_id) { pruned.SetClass(unit_id, GetClass(unit_id)); });
  *this = std::move(pruned);
}

}  // namespace metacomm
