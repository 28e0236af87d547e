#include "workload.h"

#include <algorithm>

#include "base/checksum.h"
#include "wire/result_batch.h"

namespace metacomm::simulation {
namespace {

// For one set of attempts of a unit, whatever the faults.
constexpr uint32_t kMaxExecutionCount = 25;

uint64_t Hash(uint64_t seed, uint64_t unit_id, uint64_t purpose) {
  uint8_t bytes[16];
  StoreBigEndian(bytes, unit_id);
  StoreBigEndian(bytes + 8, purpose);
  return ComputeChecksum(bytes, seed);
}

}  // namespace

TypePtr Workload::GetValueType() {
  return Type::MakeVariableArray(Type::MakeScalar(CType::kUnsignedChar, GetNativeAbi()));
}

Workload::Behaviour Workload::GetBehaviour(uint64_t unit_id) const {
  if (special_unit_period == 0 || Hash(seed, unit_id, 0) % special_unit_period != 0)
    return Behaviour::kSucceeds;
  return static_cast<Behaviour>(1 + Hash(seed, unit_id, 1) % 5);
}

bool Workload::MustFail(uint64_t unit_id) const {
  const Behaviour behaviour = GetBehaviour(unit_id);
  return behaviour == Behaviour::kFails || behaviour == Behaviour::kCrashes ||
         behaviour == Behaviour::kFitsNoSite;
}

// Uniform between a half and three halves of the site's mean. With slow units, the sites' speeds differ too.
Duration Workload::GetDuration(uint64_t unit_id, SiteIndex site) const {
  const Duration duration = unit_time / 2 + unit_time * (Hash(seed, unit_id, 2) % 1000) / 1000;
  if (slow_unit_period == 0) return duration;
  return duration * (Hash(seed, unit_id, 3) % slow_unit_period == 0 ? 30 : 1) * (2 + site % 3) / 2;
}

void Workload::MakeInput(uint64_t unit_id, Bytes& output) const {
  const uint64_t hash = Hash(seed, unit_id, 4);
  const size_t size = has_variable_sizes ? hash % 20 : 8;
  for (size_t index = 0; index < size; ++index) output.push_back(static_cast<uint8_t>(hash >> (3 * index)));
}

Bytes Workload::MakeResult(uint64_t unit_id, ByteView input, uint64_t execution_id) const {
  const uint64_t hash = ComputeChecksum(input, unit_id);
  const size_t size = unit_id == large_unit ? kMaxBatchPayloadSize * 7 / 2
                                            : result_size + (has_variable_sizes ? hash % result_size : 0);
  Bytes result(size);
  StoreBigEndian(result.data(), execution_id);
  for (size_t offset = 8; offset + 8 <= size; offset += 512)
    StoreBigEndian(&result[offset], hash + execution_id + offset);
  return result;
}

uint64_t History::RecordStart(uint64_t unit_id, TimePoint now) {
  CheckDeadlines(now);
  reissue_deadlines_.erase(unit_id);
  ++execution_counts_.at(unit_id);
  REQUIRE(++recent_counts_[unit_id] <= kMaxExecutionCount, "unit {} ran more than {} times without a retry",
          unit_id, kMaxExecutionCount);
  start_digest_ = Hash(start_digest_, unit_id, now.time_since_epoch().count());
  executed_units_.push_back(unit_id);
  return executed_units_.size() - 1;
}

uint64_t History::RecordResult(uint64_t unit_id, ByteView result) {
  REQUIRE(result.size() >= 8, "the result of unit {} has {} bytes", unit_id, result.size());
  const auto execution_id = LoadBigEndian<uint64_t>(result.data());
  REQUIRE(execution_id < executed_units_.size() && executed_units_[execution_id] == unit_id,
          "unit {} has another unit's result", unit_id);
  Bytes input;
  workload_.MakeInput(unit_id, input);
  REQUIRE(std::ranges::equal(result, workload_.MakeResult(unit_id, input, execution_id)),
          "unit {} has a wrong result", unit_id);
  REQUIRE(!retried_units.Contains(unit_id) || execution_id >= first_valid_executions_[unit_id],
          "unit {} has a result from before its retry", unit_id);
  REQUIRE(saved_executions_.emplace(unit_id, execution_id).first->second == execution_id,
          "the result of unit {} was replaced", unit_id);
  reissue_deadlines_.erase(unit_id);
  return execution_id;
}

void History::RecordFailure(uint64_t unit_id, const std::string& message) {
  REQUIRE(workload_.MustFail(unit_id), "the valid unit {} was failed: {}", unit_id, message);
  reissue_deadlines_.erase(unit_id);
}

void History::RecordGenerationStart(uint64_t generation, const RangeSet& units) {
  generations_[generation] = {executed_units_.size(), units.Intersect({0, workload_.unit_count})};
  generations_[generation].second.ForEach([&](uint64_t unit_id) { recent_counts_[unit_id] = 0; });
}

void History::RecordGenerationCommit(uint64_t generation) {
  if (generation <= retry_generation || !generations_.contains(generation)) return;
  retry_generation = generation;
  const uint64_t first_execution = generations_[generation].first;
  const RangeSet& units = generations_[generation].second;
  retried_units.Insert(units);
  acknowledged_units.Erase(units);
  units.ForEach([&](uint64_t unit_id) {
    saved_executions_.erase(unit_id);
    first_valid_executions_[unit_id] = first_execution;
  });
}

void History::PostponeReissue(const RangeSet& units, TimePoint deadline) {
  for (auto& [unit_id, unit_deadline] : reissue_deadlines_) {
    if (units.Contains(unit_id)) unit_deadline = std::max(unit_deadline, deadline);
  }
}

void History::CheckDeadlines(TimePoint now) const {
  for (const auto& [unit_id, deadline] : reissue_deadlines_)
    REQUIRE(now <= deadline, "unit {} was not re-issued within the bound", unit_id);
}

}  // namespace metacomm::simulation
