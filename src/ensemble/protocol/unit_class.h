// What a unit needs of a host, and where and when it may run (docs/internals/resources.md).
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

constexpr uint32_t kMaxCoreCount = 4096, kMaxGpuCount = 64, kMaxNodeCount = 1024;

// What a host has, has free, or gives to one unit.
struct ResourceAmounts {
  uint64_t core_count = 0, memory_size = 0, gpu_count = 0;
  auto operator<=>(const ResourceAmounts&) const = default;
  METACOMM_FIELDS(core_count, memory_size, gpu_count)

  bool Covers(const ResourceAmounts& other) const {
    return core_count >= other.core_count && memory_size >= other.memory_size && gpu_count >= other.gpu_count;
  }
  // Returns how many times `part`, which has at least one core, fits into these amounts.
  uint64_t CountFitting(const ResourceAmounts& part) const;
  void Add(const ResourceAmounts& other, uint64_t count = 1);
  // No amount falls below zero.
  void Subtract(const ResourceAmounts& other, uint64_t count = 1);
};

// The values are per node.
struct ResourceNeeds {
  uint32_t core_count = 0;            // 0 stands for the site's cores_per_worker.
  uint64_t memory_size = 0;           // Bytes. With 0, only the host's size limits the unit.
  std::optional<uint32_t> gpu_count;  // Without a value, the unit sees all GPUs and reserves none.
  uint32_t node_count = 0;            // 0 is one node without a host file.
  auto operator<=>(const ResourceNeeds&) const = default;
  METACOMM_FIELDS(core_count, memory_size, gpu_count, node_count)

  ResourceAmounts GetAmounts(uint32_t cores_per_worker) const {
    return {core_count > 0 ? core_count : cores_per_worker, memory_size, gpu_count.value_or(0)};
  }
  uint32_t GetHostCount() const { return std::max<uint32_t>(node_count, 1); }
};

// Examples: "512 MiB", "14.5 GiB".
std::string DescribeMemory(uint64_t memory_size);
// Examples: "4 cores, 16 GiB and 1 GPU"; "2 nodes with 32 cores each".
std::string DescribeAmounts(const ResourceAmounts& amounts, uint32_t host_count = 1);

// A unit without a class has the default values. Classes compare in the order in which their units start.
struct UnitClass {
  ResourceNeeds needs;
  int32_t priority = 0;  // The user's. A higher one starts first, and preempts nothing.
  // The program's order within a priority, the highest first. Durations are learned for each rank.
  int32_t rank = 0;
  std::set<uint16_t> allowed_sites;  // By SiteIndex; empty for all. Not even a copy runs elsewhere.
  // Another site gets the unit only if that site would be idle while the unit waits for longer than it runs,
  // or if the preferred site is unreachable or has no host for it.
  std::optional<uint16_t> preferred_site;
  // Its result is large, and only uses the link's spare capacity. It lifts the site's result window.
  bool is_transfer = false;
  METACOMM_FIELDS(needs, priority, rank, allowed_sites, preferred_site, is_transfer)

  bool operator==(const UnitClass&) const = default;
  bool operator<(const UnitClass& other) const {
    return std::tie(other.priority, other.rank, other.needs, allowed_sites, preferred_site, is_transfer) <
           std::tie(priority, rank, needs, other.allowed_sites, other.preferred_site, other.is_transfer);
  }
  bool IsDefault() const { return *this == UnitClass(); }
  bool IsAllowedAt(uint16_t site) const { return allowed_sites.empty() || allowed_sites.contains(site); }
};

// For the units of one rank at one site, whose results stay in its store.
struct StoreLimit {
  uint64_t result_size = 0;
  // Such a unit starts only if the result sizes of the site's started units, of all ranks, then add up to at
  // most this.
  uint64_t max_reserved_size = 0;
  bool operator==(const StoreLimit&) const = default;
  METACOMM_FIELDS(result_size, max_reserved_size)
};
using StoreLimits = std::map<int32_t, StoreLimit>;  // By rank.

// The sets are disjoint.
using UnitClasses = std::map<UnitClass, RangeSet>;

// The classes of a set of units. An operation takes time in proportion to the ranges that it touches.
class UnitClassIndex {
 public:
  UnitClassIndex() = default;
  UnitClassIndex(const UnitClassIndex& other) { SetClasses(other.classes_); }
  UnitClassIndex& operator=(const UnitClassIndex& other) { return *this = UnitClassIndex(other); }
  UnitClassIndex(UnitClassIndex&&) = default;
  UnitClassIndex& operator=(UnitClassIndex&&) = default;
  ~UnitClassIndex() = default;

  // Adds `units`, or changes their class. No argument may refer to this index.
  void SetClass(const RangeSet& units, const UnitClass& unit_class);
  void SetClasses(const UnitClasses& classes);
  void Erase(const RangeSet& units);

  // These give the default class to a unit that the index lacks.
  const UnitClass& GetClass(uint64_t unit_id) const;
  UnitClasses SplitUnits(const RangeSet& units) const;

  // No set is empty.
  const UnitClasses& classes() const { return classes_; }
  const RangeSet& units() const { return units_; }
  size_t range_count() const { return intervals_.size(); }
  bool empty() const { return classes_.empty(); }

 private:
  struct Interval {
    uint64_t begin = 0;
    UnitClasses::iterator entry;
  };

  void EraseRange(uint64_t begin, uint64_t end);

  UnitClasses classes_;
  RangeSet units_;
  std::map<uint64_t, Interval> intervals_;  // By end.
};

}  // namespace metacomm
