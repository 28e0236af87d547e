// The packed inputs of leased units.
#pragma once

#include <map>

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

constexpr size_t kMaxInputSize = size_t{256} << 20;

// The inputs of consecutive units.
struct InputBlock {
  uint64_t first_unit = 0;
  uint32_t unit_count = 0;
  std::vector<uint32_t> end_offsets;  // One per unit, or empty if all inputs have the same size.
  SharedBytes payload;
  bool is_placeholder = false;  // The inputs are only on the gateway's disk. Such a block is never sent.
  METACOMM_FIELDS(first_unit, unit_count, end_offsets, payload)

  uint64_t GetEndUnit() const { return first_unit + unit_count; }
  ByteView GetInput(uint64_t unit_id) const;
  // Returns the part for the units [begin, end), which shares the payload.
  InputBlock Slice(uint64_t begin, uint64_t end) const;
  // Throws kProtocol if the offsets do not match the payload.
  void Validate() const;
};

RangeSet GetUnits(const std::vector<InputBlock>& blocks);

// Calls make_input(unit_id, Bytes& output) for `units` in ascending order, until the inputs exceed
// `size_limit`.
template <typename Function>
std::vector<InputBlock> MakeInputBlocks(const RangeSet& units, Function&& make_input,
                                        uint64_t size_limit = UINT64_MAX) {
  std::vector<InputBlock> blocks;
  uint64_t total_size = 0;
  for (const auto& [begin, end] : units.ranges()) {
    for (uint64_t unit_id = begin; unit_id < end && total_size <= size_limit;) {
      InputBlock& block = blocks.emplace_back();
      block.first_unit = unit_id;
      Bytes payload;
      bool is_uniform = true;
      for (; unit_id < end && total_size <= size_limit && payload.size() < (size_t{1} << 20); ++unit_id) {
        const size_t offset = payload.size();
        make_input(unit_id, payload);
        const size_t size = payload.size() - offset;
        if (size > kMaxInputSize) {
          throw Error(ErrorCode::kInvalidArgument, "the input of unit " + std::to_string(unit_id) + " has " +
                                                       std::to_string(size) + " bytes; the limit is 256 MiB");
        }
        total_size += size;
        block.end_offsets.push_back(payload.size());
        is_uniform = is_uniform && size == block.end_offsets.front();
      }
      block.unit_count = block.end_offsets.size();
      if (is_uniform) block.end_offsets = std::vector<uint32_t>();
      block.payload = std::move(payload);
    }
  }
  return blocks;
}

// Each stored input is resident in memory, or else in the gateway's InputSpool.
class InputStore {
 public:
  // Keeps the parts of `block` that the store lacks. A unit's input is the same each time it is made.
  void Insert(const InputBlock& block);
  // Returns the stored inputs of `units`, in ascending order, with placeholders for those that are not
  // resident.
  std::vector<InputBlock> Select(const RangeSet& units) const;
  void Erase(const RangeSet& units);
  // Frees the blocks that have none of `live_units`.
  void Prune(const RangeSet& live_units);

  // ---- For the spool. ----
  void AddSpooled(const RangeSet& units) { units_.Insert(units); }
  // Has no effect on resident units.
  void EraseSpooled(const RangeSet& units) { units_.Erase(units.Subtract(resident_units_)); }
  // Frees the memory of the units [begin, end).
  void Evict(uint64_t begin, uint64_t end);
  // Makes the stored units of `block` resident.
  void Restore(const InputBlock& block);

  const RangeSet& units() const { return units_; }
  const RangeSet& resident_units() const { return resident_units_; }
  uint64_t resident_size() const { return resident_size_; }

 private:
  using BlockMap = std::map<uint64_t, InputBlock>;  // By first unit.

  void InsertResident(const InputBlock& block, const RangeSet& units);
  BlockMap::iterator EraseResident(BlockMap::iterator block);

  BlockMap blocks_;
  RangeSet units_, resident_units_;
  uint64_t resident_size_ = 0;
};

}  // namespace metacomm
