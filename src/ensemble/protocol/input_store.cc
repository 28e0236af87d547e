#include "ensemble/protocol/input_store.h"

#include <algorithm>

namespace metacomm {
namespace {

// Returns the offset in the payload at which the input of `unit_id` starts.
size_t GetOffset(const InputBlock& block, uint64_t unit_id) {
  const size_t index = unit_id - block.first_unit;
  if (block.end_offsets.empty()) return index * (block.payload.size() / block.unit_count);
  return index == 0 ? 0 : block.end_offsets[index - 1];
}

ByteView GetInputs(const InputBlock& block, uint64_t begin, uint64_t end) {
  const size_t offset = GetOffset(block, begin);
  return block.payload.view().subspan(offset, GetOffset(block, end) - offset);
}

}  // namespace

ByteView InputBlock::GetInput(uint64_t unit_id) const { return GetInputs(*this, unit_id, unit_id + 1); }

InputBlock InputBlock::Slice(uint64_t begin, uint64_t end) const {
  InputBlock part{begin, static_cast<uint32_t>(end - begin), {}, payload.Slice(GetInputs(*this, begin, end))};
  if (!end_offsets.empty()) {
    const size_t offset = GetOffset(*this, begin);
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      part.end_offsets.push_back(end_offsets[unit_id - first_unit] - offset);
    }
  }
  return part;
}

void InputBlock::Validate() const {
  const bool is_valid =
      unit_count > 0 && first_unit < (uint64_t{1} << 62) &&
      (end_offsets.empty() ? payload.size() % unit_count == 0
                           : end_offsets.size() == unit_count && std::ranges::is_sorted(end_offsets) &&
                                 end_offsets.back() == payload.size());
  if (!is_valid)
    throw Error(ErrorCode::kProtocol, "malformed input block: the offsets do not match the payload size");
}

RangeSet GetUnits(const std::vector<InputBlock>& blocks) {
  RangeSet units;
  for (const InputBlock& block : blocks) units.Insert(block.first_unit, block.GetEndUnit());
  return units;
}

void InputStore::InsertResident(const InputBlock& block, const RangeSet& units) {
  for (const auto& [begin, end] : units.ranges())
    resident_size_ += (blocks_[begin] = block.Slice(begin, end)).payload.size();
  resident_units_.Insert(units);
}

InputStore::BlockMap::iterator InputStore::EraseResident(BlockMap::iterator block) {
  resident_units_.Erase(block->first, block->second.GetEndUnit());
  resident_size_ -= block->second.payload.size();
  return blocks_.erase(block);
}

void InputStore::Insert(const InputBlock& block) {
  const RangeSet missing = RangeSet(block.first_unit, block.GetEndUnit()).Subtract(units_);
  InsertResident(block, missing);
  units_.Insert(missing);
}

std::vector<InputBlock> InputStore::Select(const RangeSet& units) const {
  std::vector<InputBlock> selection;
  const RangeSet stored = units.Intersect(units_);
  for (const auto& [begin, end] : stored.ranges()) {
    auto block = blocks_.upper_bound(begin);
    if (resident_units_.Contains(begin)) --block;
    for (uint64_t unit_id = begin; unit_id < end; unit_id = selection.back().GetEndUnit()) {
      if (block != blocks_.end() && block->first <= unit_id) {
        selection.push_back(block->second.Slice(unit_id, std::min(end, block->second.GetEndUnit())));
        ++block;
      } else {
        const uint64_t count = (block == blocks_.end() ? end : std::min(end, block->first)) - unit_id;
        selection.push_back({.first_unit = unit_id,
                             .unit_count = static_cast<uint32_t>(std::min<uint64_t>(count, UINT32_MAX)),
                             .is_placeholder = true});
      }
    }
  }
  return selection;
}

void InputStore::Erase(const RangeSet& units) {
  for (const auto& [begin, end] : units.ranges()) Evict(begin, end);
  units_.Erase(units);
}

// Scattered units have a block each, so only those of the other units are visited.
void InputStore::Prune(const RangeSet& live_units) {
  const RangeSet dead_units = units_.Subtract(live_units);
  for (const auto& [begin, end] : dead_units.ranges()) {
    for (auto block = blocks_.lower_bound(begin);
         block != blocks_.end() && block->second.GetEndUnit() <= end;)
      block = EraseResident(block);
  }
  EraseSpooled(dead_units);
}

void InputStore::Evict(uint64_t begin, uint64_t end) {
  auto block = blocks_.upper_bound(begin);
  if (resident_units_.Contains(begin)) --block;
  while (block != blocks_.end() && block->first < end) {
    const InputBlock evicted = block->second;
    block = EraseResident(block);
    InsertResident(evicted, RangeSet(evicted.first_unit, evicted.GetEndUnit()).Subtract({begin, end}));
  }
}

void InputStore::Restore(const InputBlock& block) {
  InsertResident(block,
                 RangeSet(block.first_unit, block.GetEndUnit()).Intersect(units_).Subtract(resident_units_));
}

}  // namespace metacomm
