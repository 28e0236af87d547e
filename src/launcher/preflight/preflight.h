// `metacomm preflight`: a short trial of a job at each site, in a temporary directory.
#pragma once

#include "launcher/config/host.h"
#include "launcher/preflight/result_sample.h"
#include "launcher/supervisor/run.h"

namespace metacomm {

// What the trial of one site showed.
struct SiteTrial {
  SiteIndex site = 0;
  std::vector<std::string> problems;
  std::map<std::string, std::string> unfit_units;  // By name: why no host of the trial fits it.
  JobStatus status;                                // The last status of the running trial.
  // The first unit's result, if it was saved.
  TypePtr result_type;
  SharedBytes result;
  double unit_seconds = 0;
  double result_size = 0;  // The mean, in bytes.
  double stored_size = 0,
         temporary_size = 0;  // Of the first unit's fields with store=site and store=temporary.
  CompressionEstimate compression;
  std::shared_ptr<TemporaryDirectory> directory;  // Its output directory.
  std::string comparison;                         // Of the first unit with that of the first site.
  double workers_per_host = 1;
  uint64_t unfinished_count = 0;  // Sampled units without an outcome.
  bool has_timed_out = false;     // Otherwise the trial has not awaited those units.
};

// Returns the sites that get a trial, and prints why the others get none. Throws kInvalidArgument.
std::vector<SiteIndex> SelectTrialSites(const Config& config);
// Runs the job with the workers of one site until it ends, or for `timeout`. It reads no result. Returns
// nullopt if the user interrupted it.
std::optional<SiteTrial> RunWholeTrial(const RunOptions& options, SiteIndex site, Duration timeout);
// Returns the measured bytes per second towards the master's site, or 0.
double GetLinkBandwidth(const SiteTrial& trial);

// A unit that fits no host of the trial is no problem of that site. Returns whether it is a problem.
bool RecordTrialFailure(SiteTrial& trial, const std::string& unit_name, const std::string& message);
// Prints the units of one node that fit no host of any trial. Returns whether there are any.
bool ReportOversizedUnits(const std::vector<SiteTrial>& trials);

std::string FormatTrial(const Config& config, const SiteTrial& trial);
std::string FormatFreeSpace(const RunOptions& options);
// Lists the projected run time, disk space and link use of the whole job, from the trials with a result.
std::string FormatProjection(const Config& config, const std::vector<SiteTrial>& trials);

// Prints a report, and returns 0 if every site computed the first unit within `timeout` and 1 otherwise.
int RunPreflight(const RunOptions& options, Duration timeout);

}  // namespace metacomm
