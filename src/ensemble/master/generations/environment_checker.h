#pragma once

#include <functional>

#include "ensemble/context/variable_scan.h"
#include "ensemble/protocol/admission.h"
#include "result_log/state/log_state.h"
#include "wire/job_description.h"

namespace metacomm {

// Scripts and static executables name these whatever they compute.
bool IsSearchOrLocaleVariable(const std::string& name);
// Those of terminals, desktops, editors and Python. Installed packages name them, and no result depends on
// them.
bool IsToolVariable(const std::string& name);
std::string FormatVariableNames(const std::set<std::string>& names);
// `patterns` are the configuration's live_variables.
std::string FormatLiveVariableRemedy(const std::set<std::string>& names,
                                     const std::vector<std::string>& patterns);

// Keeps the workers of each site in the environment that it has recorded for the revision
// (docs/internals/environment.md). No I/O.
class EnvironmentChecker {
 public:
  struct Decision {
    enum class Kind : uint8_t {
      kAdmit,
      kRestart,        // In the environment with environment_id, or in the agent's own if that is 0.
      kBeginRevision,  // Then check the worker again.
      kRefuse,
    };
    Kind kind = Kind::kAdmit;
    std::string message;
    uint64_t environment_id = 0;
  };

  // `state` may change between calls. Without
  // `restores_values`, workers keep their current values, and only the named variables must agree.
  // `scan_used_code` passes what units of earlier launches have run, which only a resume consults.
  EnvironmentChecker(const JobDescription& job, const LogState& state, CodeScanner scan_code,
                     bool restores_values = true, CodeScanner scan_used_code = {})
      : job_(job),
        state_(state),
        named_variables_(std::move(scan_code)),
        used_variables_(std::move(scan_used_code)),
        restores_values_(restores_values) {}

  // `request` must have a launch_environment.
  Decision CheckWorker(SiteIndex site, const AdmissionRequest& request);
  // For a job with side effects, in which no saved unit can be repeated. Refuses the first worker of a resume
  // if it has other values than the site has recorded, and its agent could not restore those.
  Decision CheckUnrestoredWorker(SiteIndex site, const AdmissionRequest& request);
  // For code that joins the running job, whose variables must agree only between sites. The arguments are
  // those of NamedVariables::AddCode. Returns kAdmit or kRefuse.
  Decision CheckNewCode(const CodeScanner& scan_new_code, CodeScanner scan_all_code);
  // Call when a worker has been admitted after kAdmit. Returns the record to append, if any.
  std::optional<EnvironmentRecord> AdmitWorker(SiteIndex site, const AdmissionRequest& request,
                                               uint64_t epoch);

  // Names the variables whose current values workers have not got, and the `option` that applies them,
  // or is empty.
  std::string FormatWarning(std::string_view option) const;

  using Names = std::set<std::string>;
  // Omits live_variables.
  Names ListDifferences(const VariableDigests& first, const VariableDigests& second) const;

 private:
  // `is_resume` is true if an earlier launch has had the other values.
  Names SelectNamedVariables(Names names, bool is_resume);
  // For a site whose results are of a release that has recorded only its contexts.
  Decision CompareWithContexts(const std::string& site_name, const AdmissionRequest& request);
  Decision RefuseNamedVariables(const std::string& site_name, const AdmissionRequest& request,
                                const Names& names) const;
  // Whether results of the current revision have its values, or may get them in this launch.
  bool IsInUse(const EnvironmentRecord& record) const;
  // Returns the record that the worker must follow, or null.
  const EnvironmentRecord* FindBindingRecord(const std::string& site_name, const AdmissionRequest& request);
  bool AcceptsChanges(const EnvironmentRecord& record) const;
  Decision CompareSites(const std::string& site_name, const VariableDigests& digests);

  const JobDescription& job_;
  const LogState& state_;
  NamedVariables named_variables_, added_variables_;  // Of the code at the start, and of CheckNewCode.
  NamedVariables used_variables_;
  const bool restores_values_;
  std::string kept_values_;  // The subject of FormatWarning.
};

}  // namespace metacomm
