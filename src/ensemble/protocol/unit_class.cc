#include "ensemble/protocol/unit_class.h"

#include <fmt/format.h>

namespace metacomm {

uint64_t ResourceAmounts::CountFitting(const ResourceAmounts& part) const {
  uint64_t count = core_count / part.core_count;
  if (part.memory_size > 0) count = std::min(count, memory_size / part.memory_size);
  if (part.gpu_count > 0) count = std::min(count, gpu_count / part.gpu_count);
  return count;
}

void ResourceAmounts::Add(const ResourceAmounts& other, uint64_t count) {
  core_count += count * other.core_count;
  memory_size += count * other.memory_size;
  gpu_count += count * other.gpu_count;
}

void ResourceAmounts::Subtract(const ResourceAmounts& other, uint64_t count) {
  core_count -= std::min(core_count, count * other.core_count);
  memory_size -= std::min(memory_size, count * other.memory_size);
  gpu_count -= std::min(gpu_count, count * other.gpu_count);
}

std::string DescribeMemory(uint64_t memory_size) {
  const double mebibytes = static_cast<double>(memory_size) / (1 << 20);
  return mebibytes < 1024 ? fmt::format("{:.4g} MiB", mebibytes)
                          : fmt::format("{:.6g} GiB", mebibytes / 1024);
}

std::string DescribeAmounts(const ResourceAmounts& amounts, uint32_t host_count) {
  std::string text = fmt::format("{} core{}", amounts.core_count, amounts.core_count == 1 ? "" : "s");
  if (amounts.memory_size > 0)
    text += (amounts.gpu_count > 0 ? ", " : " and ") + DescribeMemory(amounts.memory_size);
  if (amounts.gpu_count > 0)
    text += fmt::format(" and {} GPU{}", amounts.gpu_count, amounts.gpu_count == 1 ? "" : "s");
  return host_count > 1 ? fmt::format("{} nodes with {} each", host_count, text) : text;
}

void UnitClassIndex::SetClass(const RangeSet& units, const UnitClass& unit_class) {
  if (units.empty()) return;
  Erase(units);
  const UnitClasses::iterator entry = classes_.try_emplace(unit_class).first;
  entry->second.Insert(units);
  units_.Insert(units);
  for (auto [begin, end] : units.ranges()) {
    if (const auto previous = intervals_.find(begin);
        previous != intervals_.end() && previous->second.entry == entry) {
      begin = previous->second.begin;
      intervals_.erase(previous);
    }
    intervals_[end] = {begin, entry};
  }
}

void UnitClassIndex::SetClasses(const UnitClasses& classes) {
  for (const auto& [unit_class, units] : classes) SetClass(units, unit_class);
}

void UnitClassIndex::Erase(const RangeSet& units) {
  if (empty()) return;
  const RangeSet known_units = units.Intersect(units_);
  for (const auto& [begin, end] : known_units.ranges()) EraseRange(begin, end);
  units_.Erase(known_units);
}

void UnitClassIndex::EraseRange(uint64_t begin, uint64_t end) {
  for (auto position = intervals_.upper_bound(begin);
       position != intervals_.end() && position->second.begin < end;) {
    const auto [interval_end, interval] = *position;
    if (interval.begin < begin) intervals_.emplace_hint(position, begin, interval);
    interval.entry->second.Erase(std::max(begin, interval.begin), std::min(end, interval_end));
    if (interval.entry->second.empty()) classes_.erase(interval.entry);
    if (interval_end > end) {
      position->second.begin = end;
      return;
    }
    position = intervals_.erase(position);
  }
}

const UnitClass& UnitClassIndex::GetClass(uint64_t unit_id) const {
  static const UnitClass default_class;
  const auto position = intervals_.upper_bound(unit_id);
  return position != intervals_.end() && position->second.begin <= unit_id ? position->second.entry->first
                                                                           : default_class;
}

UnitClasses UnitClassIndex::SplitUnits(const RangeSet& units) const {
  UnitClasses classes;
  for (const auto& [begin, end] : units.ranges()) {
    for (auto position = intervals_.upper_bound(begin);
         position != intervals_.end() && position->second.begin < end; ++position) {
      classes[position->second.entry->first].Insert(std::max(begin, position->second.begin),
                                                    std::min(end, position->first));
    }
  }
  if (const RangeSet unknown_units = units.Subtract(units_); !unknown_units.empty())
    classes[{}].Insert(unknown_units);
  return classes;
}

}  // namespace metacomm
