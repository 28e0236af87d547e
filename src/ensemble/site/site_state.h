#pragma once

#include "ensemble/protocol/messages.h"

namespace metacomm {

// What every gateway of a site knows, so that any of them can become the dispatcher: the site's leases, which
// the dispatcher changes and the others mirror, and the results that each gateway holds.
class SiteState {
 public:
  // ---- Changes by the dispatcher. ----
  void SetEnsemble(EnsembleDescription ensemble);
  void AddLease(const RangeSet& units, const std::vector<InputBlock>& inputs = {});
  // Ends the lease on `units`.
  void RemoveLease(const RangeSet& units);
  void Enqueue(const RangeSet& units);
  void Dequeue(const RangeSet& units);
  RangeSet TakeFirstQueued(uint64_t count);
  RangeSet TakeLastQueued(uint64_t count);
  AttemptRecord& ModifyAttempts(uint64_t unit_id);
  void ClearAttempts(const RangeSet& units);
  // Returns the changes since the previous call.
  std::optional<LeaseMirror> TakeMirrorUpdate();
  // Returns the whole state of the leases, in messages of bounded size.
  std::vector<LeaseMirror> GetMirrorSnapshot() const;

  // ---- On every gateway. ----
  void ApplyMirror(const LeaseMirror& mirror);
  void ApplyBacklogUpdate(uint16_t gateway_index, const BacklogUpdate& update);
  void ForgetBacklog(uint16_t gateway_index) { backlogs_.erase(gateway_index); }
  // Frees the inputs and attempt records of units that are no longer leased.
  void Prune();

  // Returns those of `units` whose results no gateway holds.
  RangeSet SubtractHeld(RangeSet units) const;
  RangeSet GetHeldUnits() const;
  uint64_t GetBacklogSize() const;
  uint64_t GetBacklogCount() const;

  const EnsembleDescription& ensemble() const { return ensemble_; }
  const RangeSet& leased_units() const { return leased_units_; }
  const RangeSet& queued_units() const { return queued_units_; }
  const InputStore& inputs() const { return inputs_; }
  const AttemptMap& attempts() const { return attempts_; }

 private:
  struct Backlog {
    RangeSet units;
    uint64_t size = 0;
  };

  EnsembleDescription ensemble_;
  RangeSet leased_units_;
  RangeSet queued_units_;  // Leased, with an input, and never started.
  InputStore inputs_;
  AttemptMap attempts_;
  LeaseMirror pending_mirror_;
  std::map<uint16_t, Backlog> backlogs_;
};

}  // namespace metacomm
