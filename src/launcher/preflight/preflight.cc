#include "launcher/preflight/preflight.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/quantity.h"
#include "ensemble/context/value_sample.h"
#include "launcher/batch/slurm_commands.h"
#include "launcher/preflight/mpi_preflight.h"
#include "launcher/preflight/trial_connections.h"
#include "launcher/stores/run_stores.h"
#include "launcher/supervisor/job_monitor.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/takeover/command_queue.h"
#include "result_log/reader/result_reader.h"
#include "store/blob_disk_size.h"
#include "store/stored_field.h"
#include "wire/directory_layout.h"
#include "wire/trial_units.h"

namespace metacomm {
namespace {

// Once the first unit has an outcome, the remaining hosts and links get this long to connect.
constexpr Duration kConnectionTimeout = 5s;
// A trial that has ended before that is repeated without units, for at most this time.
constexpr Duration kPausedTrialTimeout = 20s;
// A remote site retains its results this long (BandwidthProbe), which does not count toward --wait.
constexpr Duration kLinkMeasurementTime = 5s;
// The durations of SelectTrialUnits stand for the others. A trial awaits them if its first results predict
// that they take at most its timeout over this divisor.
constexpr int kPredictionTimeDivisor = 10;
// Limit the results from which the compression is estimated.
constexpr size_t kMaxSampleCount = 200, kMaxSampleSize = size_t{16} << 20;

// Keeps every gateway, but workers only at `trial_site`: one per listed host, or a single one. Automatic
// workers fill those hosts.
Config ReduceConfig(Config config, SiteIndex trial_site) {
  for (SiteConfig& site : config.sites) {
    const size_t limit = &site == &config.sites[trial_site] ? std::max<size_t>(site.hosts.size(), 1) : 0;
    site.worker_count = std::min<size_t>(site.worker_count, limit);
    site.has_automatic_workers &= limit > 0;
    site.batch.node_count = 1;
  }
  config.settings.measures_links = true;
  return config;
}

// Adds the byte order, and the formats of the C types that differ between ABIs.
void CollectFormats(const Type& type, std::set<std::string>& formats) {
  for (const Field& field : type.fields()) CollectFormats(*field.type, formats);
  if (type.element()) CollectFormats(*type.element(), formats);
  if (type.kind() != Type::Kind::kScalar) return;
  const ScalarFormat format = type.format();
  if (format.size > 1) formats.insert(format.byte_order == ByteOrder::kBig ? "big-endian" : "little-endian");
  if (GetScalarFormat(type.c_type(), ParseAbi("ppc32")).size != GetScalarFormat(type.c_type(), Abi()).size)
    formats.insert(fmt::format("{} = {}", GetCTypeName(type.c_type()), GetFormatName(format)));
}

void ReadFirstOutcomes(const Path& directory, bool is_remote, SiteTrial& trial) {
  ResultReader reader(directory);
  const LogState& state = reader.state();
  const RangeSet trial_units = SelectTrialUnits(trial.status.unit_count);
  uint64_t failed_count = 0;
  trial_units.Intersect(state.failed_units).ForEach([&](uint64_t unit_id) {
    const bool is_problem =
        RecordTrialFailure(trial, fmt::format("unit {}", unit_id), reader.ReadFailure(unit_id).message);
    if (is_problem && ++failed_count > 1) trial.problems.pop_back();
  });
  if (failed_count > 1) {
    trial.problems.push_back(fmt::format("{} of {} sampled units failed", failed_count,
                                         failed_count + trial_units.Intersect(state.saved_units).size()));
  }
  if (!state.saved_units.Contains(0)) return;
  const StoredResult result = reader.ReadResult(0);
  trial.result = result.bytes;
  trial.result_type = ParseType(state.types.at(result.type_id));
  for (const StoredField& field : ListStoredFields(*trial.result_type, trial.result))
    (field.policy == StorePolicy::kSite ? trial.stored_size : trial.temporary_size) +=
        static_cast<double>(GetDiskSize(field.reference.id));
  trial.result_size = static_cast<double>(state.saved_size) / state.saved_units.size();
  if (const RangeSet units = trial_units.Subtract(state.failed_units);
      units.Subtract(state.saved_units).empty()) {
    double total_seconds = 0;
    reader.ScanResults(
        units, [&](uint64_t, const StoredResult& other) { total_seconds += ToSeconds(other.cost.duration); });
    if (total_seconds > 0)
      trial.status.sites[trial.site].predicted_unit_seconds =
          total_seconds / static_cast<double>(units.size());
  }
  if (!is_remote) return;
  std::vector<SharedBytes> sample;
  size_t sample_size = 0;
  RangeSet(state.saved_units).TakeFirst(kMaxSampleCount).ForEach([&](uint64_t unit_id) {
    if (sample_size >= kMaxSampleSize) return;
    const StoredResult other = reader.ReadResult(unit_id);
    if (other.type_id == result.type_id) sample_size += sample.emplace_back(other.bytes).size();
  });
  trial.compression = EstimateCompression(trial.result_type, sample);
}

bool IsSampleAffordable(const SiteStatus& site, Duration timeout) {
  return kTrialUnitCount * site.mean_unit_seconds <
         static_cast<double>(site.worker_count) * ToSeconds(timeout / kPredictionTimeDivisor);
}

uint64_t CountUnfinishedTrialUnits(const LogState& state, uint64_t unit_count) {
  return SelectTrialUnits(unit_count).Subtract(state.saved_units).Subtract(state.failed_units).size();
}

bool HasCompleteSample(const LogState& state, uint64_t unit_count) {
  // In a job with rounds, the sample is that of the open round.
  return CountUnfinishedTrialUnits(state, unit_count) == 0 || state.saved_units.size() >= kTrialUnitCount;
}

// Whether unit 0 has failed, or it and, if `awaits_sample`, all of SelectTrialUnits have an outcome.
bool HasTrialOutcomes(const Path& directory, uint64_t unit_count, bool awaits_sample) {
  const ResultReader reader(directory);
  const LogState& state = reader.state();
  if (!awaits_sample || !state.saved_units.Contains(0)) return state.HasOutcome(0);
  return HasCompleteSample(state, unit_count);
}

// Runs the job paused, so that it lasts until every hop is up. Returns false if the user interrupted it.
bool AwaitConnections(RunOptions options, TrialConnections& connections, Duration timeout) {
  const TemporaryDirectory directory(options.output_directory.parent_path());
  options.output_directory = directory.path();
  options.prepare = [prepare = options.prepare](const Path& output_directory) {
    if (prepare) prepare(output_directory);
    QueueCommand(output_directory, {SteeringCommand::Kind::kPause});
  };
  const TimePoint deadline = GetMonotonicTime() + std::min(timeout, kPausedTrialTimeout);
  bool has_stopped = false;
  options.should_stop = [&](const JobStatus&) {
    connections.RecordStatus(ReadJobStatus(directory.path(), /*includes_processes=*/true));
    return has_stopped = connections.ListProblems().empty() || GetMonotonicTime() >= deadline;
  };
  RunJob(options);
  return has_stopped || ReadRunStatus(directory.path()).message != kInterruptionMessage;
}

// Returns nullopt if the user interrupted it.
std::optional<SiteTrial> RunTrial(RunOptions options, SiteIndex site, Duration timeout, bool samples_units) {
  SiteTrial trial{.site = site,
                  .directory = std::make_shared<TemporaryDirectory>(
                      SelectTemporaryRunParent(options.config, options.output_directory))};
  const TemporaryDirectory& directory = *trial.directory;
  const bool is_remote = site != options.config.master_site;
  options.config = ReduceConfig(options.config, site);
  options.output_directory = directory.path();
  options.is_temporary = true;
  TimePoint deadline = GetMonotonicTime() + timeout + (is_remote ? kLinkMeasurementTime : 0s);
  bool has_stopped = false, has_outcomes = false;
  // It stays true: in a sorted table, a sample that ends when the durations grow has only the short units.
  std::optional<bool> awaits_sample;
  TrialConnections connections(options.config, site);
  options.should_stop = [&](const JobStatus& status) {
    const TimePoint now = GetMonotonicTime();
    trial.status = status;
    connections.RecordStatus(ReadJobStatus(directory.path(), /*includes_processes=*/true));
    trial.problems = connections.ListProblems();
    if (status.sites[site].mean_unit_seconds > 0 && awaits_sample != true)
      awaits_sample = IsSampleAffordable(status.sites[site], timeout);
    if (samples_units && status.saved_count + status.failed_count > 0 &&
        HasTrialOutcomes(directory.path(), status.unit_count, awaits_sample.value_or(true))) {
      has_outcomes = true;
      const bool is_measured = status.saved_count == 0 || status.sites[site].mean_unit_seconds > 0;
      deadline = std::min(deadline, trial.problems.empty() && is_measured ? now : now + kConnectionTimeout);
    }
    return has_stopped = now >= deadline || status.mode == JobMode::kMpi;
  };
  const int exit_status = RunJob(options);
  const std::string message = ReadRunStatus(directory.path()).message;
  if (!has_stopped) {
    if (message == kInterruptionMessage) return std::nullopt;
    // It ended by itself, perhaps before every hop was up.
    trial.status = ReadJobStatus(directory.path());
    if (trial.status.saved_count + trial.status.failed_count > 0) connections.RecordOutcome();
    if (exit_status != kExitSuccess && !message.empty()) {
      trial.problems = {message};
    } else if (trial.status.mode == JobMode::kEnsemble) {
      if (!connections.ListProblems().empty() && !AwaitConnections(options, connections, timeout))
        return std::nullopt;
      trial.problems = connections.ListProblems();
    } else {
      trial.problems.clear();
    }
  }
  trial.workers_per_host = connections.GetWorkersPerHost();
  if (!samples_units) return trial;
  if (trial.status.unit_count > 0) ReadFirstOutcomes(directory.path(), is_remote, trial);
  if (trial.result_type && has_stopped) {
    const ResultReader reader(directory.path());
    trial.has_timed_out = !has_outcomes;
    if (!HasCompleteSample(reader.state(), trial.status.unit_count))
      trial.unfinished_count = CountUnfinishedTrialUnits(reader.state(), trial.status.unit_count);
  }
  // Such a store is not below the trial's directories.
  if (!options.config.sites[site].store_directory.empty() && trial.status.unit_count > 0) {
    RunStores stores(directory.path());
    std::ranges::move(CleanStores(stores).errors, std::back_inserter(trial.problems));
  }
  trial.unit_seconds = trial.status.sites[site].mean_unit_seconds;
  if (!trial.result_type && trial.problems.empty() && has_stopped && !trial.unfit_units.contains("unit 0")) {
    trial.problems.push_back(
        fmt::format("unit 0 has no result after {}; see --wait", FormatDuration(timeout)));
  }
  return trial;
}

std::string FormatSeconds(double seconds) {
  return seconds < 1e9 ? FormatDuration(FromSeconds(seconds)) : "decades";
}

// Resumes the reference's trial with the workers of `site`, whose context the master then checks.
std::optional<ContextRecord> RunContextCheck(RunOptions options, const SiteTrial& reference, SiteIndex site,
                                             Duration timeout) {
  options.config = ReduceConfig(options.config, site);
  options.output_directory = reference.directory->path();
  options.is_temporary = true;
  const auto find_verdict = [&]() -> std::optional<ContextRecord> {
    const ResultReader reader(options.output_directory);
    for (const auto& [id, context] : reader.state().contexts.contexts()) {
      const ContextRecord& record = context.record;
      if (record.site == options.config.sites[site].name &&
          (record.verdict != ContextVerdict::kPending || !record.message.empty()))
        return record;
    }
    return std::nullopt;
  };
  // The unit runs three times.
  const TimePoint deadline = GetMonotonicTime() + 3 * timeout;
  options.should_stop = [&](const JobStatus&) { return GetMonotonicTime() >= deadline || find_verdict(); };
  RunJob(options);
  return find_verdict();
}

// The stores of a trial end with it, so a stored field has only its digest, as a file without numbers has.
ValueSample SampleTrialResult(const SiteTrial& trial) {
  ValueSample sample = SampleValues(*trial.result_type, trial.result);
  for (const StoredField& field : ListStoredFields(*trial.result_type, trial.result))
    (sample[field.name] = {}).checksum = field.reference.id.digest.low;
  return sample;
}

void CompareTrials(const RunOptions& options, const SiteTrial& reference, SiteTrial& trial,
                   Duration timeout) {
  const ValueSample expected = SampleTrialResult(reference);
  const ValueSample sample = SampleTrialResult(trial);
  const std::string& name = options.config.sites[reference.site].name;
  const auto differences = MeasureDifferences(expected, sample, options.config.settings.result_tolerance);
  const std::vector<std::string> files = ListDifferentFiles(expected, sample);
  if (differences.empty()) {
    const bool is_exact = MeasureDifferences(expected, sample, 0).empty();
    trial.comparison = files.empty() ? fmt::format("unit 0 has the same values as at site {}{}", name,
                                                   is_exact ? "" : ", within result_tolerance")
                                     : fmt::format("warning: unit 0 differs from site {} in {}", name,
                                                   fmt::join(files, ", "));
    return;
  }
  const std::optional<ContextRecord> record = RunContextCheck(options, reference, trial.site, timeout);
  if (record && record->verdict == ContextVerdict::kFailed) return trial.problems.push_back(record->message);
  trial.comparison =
      fmt::format("warning: unit 0 differs from site {} in {}; {}", name, FormatDifferences(differences),
                  !record               ? "the check has not ended, see --wait"
                  : record->IsTrusted() ? "a run accepts that as rounding or randomness"
                                        : record->message);
}

std::string FormatStoreSpace(const SiteConfig& site, const SiteTrial& trial, double unit_count) {
  if (trial.stored_size == 0) return "";
  const double size = unit_count * trial.stored_size;
  const auto capacity =
      static_cast<double>(trial.status.sites[trial.site].store_capacity_bytes.value_or(site.store_size));
  return fmt::format("  store of {}: {}{}\n", site.name, FormatSize(size),
                     capacity == 0 ? ""
                     : size > capacity
                         ? fmt::format(", but it has room for only {}; see store_size", FormatSize(capacity))
                         : fmt::format(" of {}", FormatSize(capacity)));
}

std::string FormatPrecisionAdvice(const CompressionEstimate& estimate, double seconds) {
  std::vector<std::string> steps;
  steps.reserve(estimate.precisions.size());
  for (const auto& [name, step] : estimate.precisions)
    steps.push_back(fmt::format("{:g} for {}", step, name));
  return fmt::format(
      "  a link is the limit; a declared precision of {} would send {:.1f} times fewer bytes, and take {}\n",
      fmt::join(steps, ", "), estimate.ratio_with_precisions / estimate.ratio, FormatSeconds(seconds));
}

}  // namespace

std::vector<SiteIndex> SelectTrialSites(const Config& config) {
  if (config.sites[config.master_site].launcher == LauncherKind::kManual) {
    throw Error(ErrorCode::kInvalidArgument,
                R"(preflight cannot start a master's site with launcher = "manual")");
  }
  std::vector<SiteIndex> sites;
  for (size_t index = 0; index < config.sites.size(); ++index) {
    const SiteConfig& site = config.sites[index];
    if (site.launcher != LauncherKind::kManual && site.worker_count > 0) {
      sites.push_back(index);
    } else {
      fmt::print("site {}: no trial, because it {}\n", site.name,
                 site.worker_count == 0 ? "has no workers" : "is started manually");
    }
  }
  return sites;
}

std::optional<SiteTrial> RunWholeTrial(const RunOptions& options, SiteIndex site, Duration timeout) {
  return RunTrial(options, site, timeout, /*samples_units=*/false);
}

double GetLinkBandwidth(const SiteTrial& trial) {
  for (const PeerLinkStatus& link : trial.status.sites.at(trial.site).links) {
    if (link.outbound_bandwidth) return *link.outbound_bandwidth;
  }
  return 0;
}

bool RecordTrialFailure(SiteTrial& trial, const std::string& unit_name, const std::string& message) {
  if (message.starts_with("fits no host")) {
    trial.unfit_units[unit_name] = message;
    return false;
  }
  trial.problems.push_back(fmt::format("{} failed: {}", unit_name, message));
  return true;
}

bool ReportOversizedUnits(const std::vector<SiteTrial>& trials) {
  if (trials.empty()) return false;
  for (const auto& [name, message] : trials.front().unfit_units) {
    const auto is_unfit = [&name = name](const SiteTrial& trial) { return trial.unfit_units.contains(name); };
    // A trial requests only one node of a batch system.
    if (message.find(" nodes with ") != std::string::npos || !std::ranges::all_of(trials, is_unfit)) continue;
    fmt::print("problem: {} fits no host of any site\n", name);
    return true;
  }
  return false;
}

std::string FormatTrial(const Config& config, const SiteTrial& trial) {
  std::string text =
      fmt::format("site {}: {}\n", config.sites[trial.site].name, trial.problems.empty() ? "ok" : "FAILED");
  for (const std::string& problem : trial.problems) text += fmt::format("  problem: {}\n", problem);
  if (const auto unit = trial.unfit_units.begin(); unit != trial.unfit_units.end())
    text += fmt::format("  warning: {} was not tried, because it {}\n", unit->first, unit->second);
  for (const PeerLinkStatus& link : trial.status.sites[trial.site].links) {
    if (!link.is_up) continue;
    text += fmt::format("  link to {}: round trip {}{}\n", link.peer,
                        FormatDuration(FromSeconds(link.round_trip_seconds)),
                        link.is_detoured ? ", through another site" : "");
    if (link.outbound_bandwidth && link.inbound_bandwidth) {
      text += fmt::format("  bandwidth: {:.1f} Mbit/s to {}, {:.1f} Mbit/s from it\n",
                          *link.outbound_bandwidth * 8e-6, link.peer, *link.inbound_bandwidth * 8e-6);
    }
  }
  if (!trial.result_type) return text;
  std::set<std::string> formats;
  CollectFormats(*RestoreType(trial.result_type), formats);
  text += fmt::format("  one unit: {}, {}\n", FormatDuration(FromSeconds(trial.unit_seconds)),
                      FormatSize(trial.result_size));
  if (const double size = trial.stored_size + trial.temporary_size; size > 0)
    text += fmt::format("  in the site's store: {} for each unit\n", FormatSize(size));
  if (const std::optional<double> seconds = trial.status.sites[trial.site].predicted_unit_seconds)
    text += fmt::format("  the mean unit, predicted from a sample: {}\n", FormatSeconds(*seconds));
  if (trial.has_timed_out && trial.unfinished_count > 0) {
    text += fmt::format(
        "  warning: {} sampled units have no result, so they are long or hang, and the projection is only a "
        "lower bound; see --wait\n",
        trial.unfinished_count);
  } else if (trial.unfinished_count > 0) {
    text += fmt::format(
        "  {} sampled units were not awaited, so the projection assumes that they are like the first ones; "
        "raise --wait to run them\n",
        trial.unfinished_count);
  }
  if (!formats.empty()) text += fmt::format("  formats: {}\n", fmt::join(formats, ", "));
  if (const uint64_t count = trial.status.conversion_refusal_count) {
    text += fmt::format(
        "  warning: the master's ABI cannot hold {} results; they are saved exactly, but handle_result gets "
        "MC_ERR_CONVERSION\n",
        count);
  }
  return text + (trial.comparison.empty() ? "" : fmt::format("  {}\n", trial.comparison));
}

std::string FormatFreeSpace(const RunOptions& options) {
  const Path directory = options.output_directory.empty() ? "." : options.output_directory;
  return fmt::format("free space for {}: {}\n", directory.string(),
                     FormatSize(std::filesystem::space(FindExistingAncestor(directory)).available));
}

std::string FormatProjection(const Config& config, const std::vector<SiteTrial>& trials) {
  std::string links;
  double total_rate = 0;
  double total_rate_with_precisions = 0;
  double total_byte_rate = 0;
  uint64_t unit_count = 0;
  const CompressionEstimate* limiting_estimate = nullptr;
  bool is_link_limit = false;
  std::vector<std::pair<const SiteTrial*, double>> rates;
  for (const SiteTrial& trial : trials) {
    if (trial.unit_seconds == 0 || trial.result_size == 0) continue;
    const SiteConfig& site = config.sites[trial.site];
    const std::optional<double> predicted_seconds = trial.status.sites[trial.site].predicted_unit_seconds;
    // With automatic workers, worker_count is the number of hosts.
    const double worker_count = site.worker_count * (site.has_automatic_workers ? trial.workers_per_host : 1);
    const double computation_rate = worker_count / predicted_seconds.value_or(trial.unit_seconds);
    double rate = computation_rate;
    double rate_with_precisions = computation_rate;
    if (trial.site != config.master_site) {
      const CompressionEstimate estimate =
          config.settings.compression ? trial.compression : CompressionEstimate();
      const double byte_rate = computation_rate * trial.result_size;
      links += fmt::format("  link from {}: {:.2f} Mbit/s before compression, {:.2f} after", site.name,
                           byte_rate * 8e-6, byte_rate / estimate.ratio * 8e-6);
      if (const double bandwidth = GetLinkBandwidth(trial); bandwidth > 0) {
        links += fmt::format(", {:.0f}% of its bandwidth", 100 * byte_rate / estimate.ratio / bandwidth);
        rate *= std::min(1.0, bandwidth * estimate.ratio / byte_rate);
        rate_with_precisions *= std::min(1.0, bandwidth * estimate.ratio_with_precisions / byte_rate);
      }
      links += "\n";
      if (rate_with_precisions > rate) limiting_estimate = &trial.compression;
    }
    is_link_limit |= rate < computation_rate;
    rates.emplace_back(&trial, rate);
    total_rate += rate;
    total_rate_with_precisions += rate_with_precisions;
    total_byte_rate += rate * trial.result_size;
    unit_count = trial.status.unit_count;
  }
  if (total_rate == 0) return "";
  if (limiting_estimate != nullptr)
    links += FormatPrecisionAdvice(*limiting_estimate, unit_count / total_rate_with_precisions);
  if (is_link_limit)
    links += "  the links keep workers idle; an output with store=site does not cross them\n";
  const double seconds = unit_count / total_rate;
  for (const auto& [trial, rate] : rates)
    links += FormatStoreSpace(config.sites[trial->site], *trial, seconds * rate);
  const bool is_lower_bound = std::ranges::any_of(
      trials, [](const SiteTrial& trial) { return trial.has_timed_out && trial.unfinished_count > 0; });
  return fmt::format(
      "projection for {} units:\n  time: {}{} at {:.1f} units/s\n  disk: {} for the log{}\n{}", unit_count,
      is_lower_bound ? "at least " : "", FormatSeconds(seconds), total_rate,
      FormatSize(seconds * total_byte_rate),
      config.replica_count > 0 || config.settings.HasReplicaSites() ? " and for each replica" : "", links);
}

int RunPreflight(const RunOptions& options, Duration timeout) {
  const Config& config = options.config;
  std::vector<SiteTrial> trials;
  for (const SiteIndex site : SelectTrialSites(config)) {
    std::optional<SiteTrial> trial = RunTrial(options, site, timeout, /*samples_units=*/true);
    if (!trial) return kExitInterrupted;
    if (trial->status.mode == JobMode::kMpi) return RunMpiPreflight(options, timeout);
    const auto reference =
        std::ranges::find_if(trials, [](const SiteTrial& other) { return other.result_type != nullptr; });
    if (reference != trials.end() && trial->result_type) CompareTrials(options, *reference, *trial, timeout);
    if (reference != trials.end()) trial->directory.reset();
    fmt::print("{}", FormatTrial(config, *trial));
    std::fflush(stdout);
    trials.push_back(std::move(*trial));
  }
  const bool has_oversized_unit = ReportOversizedUnits(trials);
  fmt::print("{}{}", FormatProjection(config, trials), FormatFreeSpace(options));
  return !has_oversized_unit &&
                 std::ranges::all_of(trials, [](const SiteTrial& trial) { return trial.problems.empty(); })
             ? kExitSuccess
             : kExitFailure;
}

}  // namespace metacomm
