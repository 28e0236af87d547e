#pragma once

#include "base/system/event_loop.h"
#include "ensemble/context/variable_scan.h"
#include "ensemble/master/master_node.h"
#include "store/master_store.h"

namespace metacomm {

struct CheckedStage;
struct JobStatus;

struct UnitSourceMaster {
  EventLoop& loop;
  const ProcessContext& context;
  ResultLog& log;
  MasterNode& node;
  // Lets the units below a count run. Also call it after a change to `node`, or of IsClosed.
  std::function<void(uint64_t unit_count)> open_units;
  MasterStore& store;
  // See ExperimentGuard::CheckNewCode.
  std::function<void(const CodeScanner& scan_new_code, CodeScanner scan_all_code)> check_new_code;
  // As of the log's end, which has the side effects of a study's result before the result.
  std::function<bool(uint32_t stage_index)> has_side_effects;
};

// Adds units to a running job from outside of the master, and stores their inputs in the log. They depend on
// no outcome. It lives on the progress thread.
class UnitSource {
 public:
  virtual ~UnitSource() = default;
  virtual void HandleCommit() = 0;
  // Whether the job ends with the open units. It never becomes false again.
  virtual bool IsClosed() const = 0;
  // Whether the job is complete although units have failed.
  virtual bool AllowsFailures() const { return false; }
  // May replace the counts of units and the estimate.
  virtual void AmendStatus(JobStatus& /*status*/) const {}
  // Returns the stages of a study, for the site check. The vector lasts as long as this object.
  virtual const std::vector<CheckedStage>* GetCheckedStages() const { return nullptr; }
  // Likewise. Returns nullopt for a fold, and for a unit that it does not know yet.
  virtual std::optional<uint32_t> FindUnitStage(uint64_t /*unit_id*/) const { return std::nullopt; }
  // Called once every outcome is final and checked.
  virtual void HandleEnd() {}
  // Called on another thread after that, before the job ends.
  virtual void WriteFinalFiles() const {}
};

}  // namespace metacomm
