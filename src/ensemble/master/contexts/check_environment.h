#pragma once

#include <span>

#include "ensemble/observer/input_file_monitor.h"
#include "ensemble/protocol/messages.h"

namespace metacomm {

// A unit that a check executes.
struct CheckedUnit {
  uint64_t unit_id = 0;
  SharedBytes input;
  ValueSample sample;             // Of its saved result.
  std::optional<SiteIndex> site;  // That has computed that result.
};

// What the checks of contexts need from the master.
class CheckEnvironment {
 public:
  struct SiteView {
    std::optional<SessionId> session;  // Of its dispatcher, if it is connected.
    uint32_t worker_count = 0;
    Duration unit_time{};
    bool has_side_effects = false;
    TimePoint contact_time = TimePoint::max();  // Of its latest report.
  };

  virtual ~CheckEnvironment() = default;
  virtual SiteView GetSiteView(SiteIndex site) const = 0;
  // As in EnsembleDefinition.
  virtual bool AllowsFileChangesBetweenRounds() const = 0;
  // These two are as in InputFileMonitor.
  virtual bool HaveDifferentFiles(const std::string& trusted_site, const std::string& site,
                                  bool shares_files) const = 0;
  virtual bool HasSeveralVersions(const std::string& site, std::span<const ObservedFile> files) const = 0;
  // Returns those of `units` of which one node fits a host of the site.
  virtual RangeSet SelectFittingUnits(const std::string& /*site*/, RangeSet units) const { return units; }
  // Selects one of the saved `units`, as ReadReference does. Ends in ContextChecker::HandleReference.
  virtual void LoadReference(const RangeSet& units, const std::set<std::string>& sought_fields) = 0;
  // Ends in ContextChecker::HandleReference, without a sample.
  virtual void LoadInput(uint64_t unit_id) = 0;
  virtual void SendTask(SiteIndex site, const ContextTask& task) = 0;
  // Begins a generation, so that workers ask for admission again.
  virtual void RevokeAdmissions() = 0;
  // Begins a generation in which the results of the unit's earlier executions are stale. It has no outcome.
  virtual void DiscardExecutions(uint64_t unit_id) = 0;
  // Ends this master, once the log is durable: with status 2 or, if `is_restart`, to start again.
  virtual void EndMaster(bool is_restart, const std::string& message) = 0;
};

}  // namespace metacomm
