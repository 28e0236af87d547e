#pragma once

#include "ensemble/master/contexts/checked_stage.h"
#include "ensemble/master/contexts/context_registry.h"

namespace metacomm {

struct StageServices {
  std::function<std::optional<uint32_t>(uint64_t unit_id)> find_unit_stage;  // As in UnitSource.
  std::function<bool(uint32_t stage_index)> has_side_effects;
  const std::vector<CheckedStage>* stages = nullptr;  // Null unless the job is a study.
};

// The units of which a context must reproduce one: a stage of a study, or all units of another job. It is a
// view of the current state.
class CheckScope {
 public:
  CheckScope(const ContextRegistry& registry, const StageServices& services, uint32_t context_id,
             uint32_t index)
      : registry_(&registry), services_(&services), context_id_(context_id), index_(index) {}

  uint32_t index() const { return index_; }
  // Null unless the job is a study.
  const CheckedStage* stage() const { return services_->stages ? &services_->stages->at(index_) : nullptr; }
  std::string GetName() const { return stage() != nullptr ? stage()->name : ""; }
  std::string DescribeUnit(uint64_t unit_id) const;
  bool Contains(uint64_t unit_id) const;

  bool HasSideEffects() const;
  // Whether no saved unit may serve to check the context.
  bool NeedsUnsavedUnit() const;
  // Whether the inputs of the stage's saved rows are deleted, or will be.
  bool LacksRepeatableRow() const;
  // Whether the context's site has saved a result in this revision.
  bool HasRunAtSite() const;
  bool HasRunAtOtherSite() const;
  // Whether both the context and another one have saved results. It may visit every unit.
  bool MixesResults() const;

  // These two return saved units whose inputs exist.
  RangeSet SelectOwnUnits() const;
  RangeSet SelectUnitsOfOthers() const;
  const ContextRecord* FindPeer() const { return registry_->FindPeer(context().record, GetName()); }

 private:
  const ContextHistory::Context& context() const { return *registry_->FindContext(context_id_); }
  RangeSet ListRepeatableRows() const;
  bool ContainsAny(const RangeSet& units) const;

  const ContextRegistry* registry_;
  const StageServices* services_;
  uint32_t context_id_, index_;
};

}  // namespace metacomm
