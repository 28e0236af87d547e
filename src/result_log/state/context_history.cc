#include "result_log/state/context_history.h"

#include <utility>

namespace metacomm {

void ContextHistory::AddReferenceUnits(RangeSet units) {
  reference_units_.Insert(units.TakeFirst(kReferenceUnitCount - reference_units_.size()));
}

void ContextHistory::ApplyRecord(const ContextRecord& record) {
  Context& context = contexts_[record.id];
  context.record = record;
  if (record.verdict == ContextVerdict::kPending || record.verdict == ContextVerdict::kFailed) return;
  RangeSet units = std::exchange(context.units, {});
  if (record.verdict == ContextVerdict::kReference) AddReferenceUnits(std::move(units));
}

void ContextHistory::AddResults(uint32_t context_id, const RangeSet& units, uint64_t round_begin) {
  const auto entry = contexts_.find(context_id);
  if (entry == contexts_.end()) return;
  Context& context = entry->second;
  if (!context.record.IsTrusted()) {
    if (context.record.verdict != ContextVerdict::kUnchecked) context.units.Insert(units);
    return;
  }
  if (units.front() >= round_begin) reference_units_.Erase(0, round_begin);
  if (reference_units_.size() < kReferenceUnitCount) AddReferenceUnits(units);
}

void ContextHistory::ApplyGeneration(const RangeSet& discarded_units, bool is_new_revision) {
  reference_units_.Erase(discarded_units);
  for (auto& [id, context] : contexts_) context.units.Erase(discarded_units);
  if (!is_new_revision) return;
  reference_units_ = {};
  std::erase_if(contexts_, [](const auto& entry) {
    return entry.second.record.verdict != ContextVerdict::kFailed || entry.second.units.empty();
  });
}

const ContextHistory::Context* ContextHistory::FindContext(uint32_t id) const {
  const auto entry = contexts_.find(id);
  return entry == contexts_.end() ? nullptr : &entry->second;
}

bool ContextHistory::IsStale(uint32_t context_id, uint64_t generation) const {
  const Context* context = FindContext(context_id);
  return context != nullptr && generation < context->record.min_generation;
}

}  // namespace metacomm
