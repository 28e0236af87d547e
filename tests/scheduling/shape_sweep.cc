// Runs seeded random jobs, and compares each makespan with a bound (docs/internals/scheduling.md).
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <nlohmann/json.hpp>

#include "job_model.h"
#include "makespan_bound.h"

namespace metacomm::scheduling {
namespace {

// Starting the processes takes this long, whatever the schedule. It is added to the makespan and the bound.
constexpr double kLaunchSeconds = 0.5;
// A longer job runs with slower timings, in proportion.
constexpr double kUnscaledSeconds = 1200;

struct ShapeOutcome {
  double share = 0;           // Of the bound.
  double unpadded_share = 0;  // Without the launch.
  double physical_share = 0;  // Of ComputePhysicalLimit, with the launch.
  bool has_lower_bound = false;
  double executions_per_unit = 0;
  bool is_valid = false;
};

ShapeOutcome RunShape(uint64_t seed, double report_share, bool prints_executions) {
  const JobShape shape = DrawShape(seed);
  const double bound = ComputeReferenceMakespan(shape);
  JobModel model(shape, {.timing_scale = std::max(1.0, bound / kUnscaledSeconds)});
  const bool has_ended = model.RunUntil(std::min(100 + 20 * bound, 4e9));
  const double share = (kLaunchSeconds + bound) / (kLaunchSeconds + model.GetTime());
  const ShapeOutcome outcome{
      std::min(share, 1.0),
      std::min(bound / model.GetTime(), 1.0),
      (kLaunchSeconds + ComputePhysicalLimit(shape)) / (kLaunchSeconds + model.GetTime()),
      shape.HasEqualUnits(),
      static_cast<double>(model.executions.size()) / static_cast<double>(shape.units.size()),
      has_ended && model.failures.empty() && (share <= 1 + 1e-6 || !shape.HasEqualUnits())};
  if (share < report_share || !outcome.is_valid) {
    fmt::print("seed {}: {:.1f}%{} ({:.4g} s, bound {:.4g} s), {:.2f} executions per unit; {}\n", seed,
               100 * share, outcome.is_valid ? "" : " INVALID", model.GetTime(), bound,
               outcome.executions_per_unit, shape.Describe());
  }
  for (const Execution& execution : prints_executions ? model.executions : std::vector<Execution>()) {
    fmt::print("{:.3f} s: unit {} ({:.3g} s), attempt {}, site {}, worker {}\n", execution.time,
               execution.unit_id, shape.units[execution.unit_id].seconds, execution.attempt_index,
               execution.site, execution.worker_index);
  }
  return outcome;
}

// Sorts `shares`.
void PrintShares(std::string_view label, std::vector<double>& shares) {
  if (shares.empty()) return;
  std::ranges::sort(shares);
  const auto get_percentage = [&](size_t percentile) {
    return 100 * shares[shares.size() * percentile / 100];
  };
  fmt::print(
      "{} shapes{}: median {:.1f}%, 10th percentile {:.1f}%, 1st {:.1f}%, worst {:.1f}%; {} below 80%\n",
      shares.size(), label, get_percentage(50), get_percentage(10), get_percentage(1), get_percentage(0),
      std::ranges::lower_bound(shares, 0.8) - shares.begin());
}

// For `python3 -m benchmarks.shapes`, which injects no faults.
void PrintShape(uint64_t seed) {
  JobShape shape = DrawShape(seed);
  nlohmann::json document = {{"round_count", shape.round_count},
                             {"shared_input_size", shape.shared_input_size}};
  for (SiteShape& site : shape.sites) {
    site = {site.worker_count, site.slowdown, site.bytes_per_second, site.delay};
    document["sites"].push_back({{"worker_count", site.worker_count},
                                 {"slowdown", site.slowdown},
                                 {"bytes_per_second", site.bytes_per_second},
                                 {"delay", site.delay}});
  }
  for (const UnitShape& unit : shape.units)
    document["units"].push_back({unit.seconds, unit.input_size, unit.result_size});
  document["bound"] = kLaunchSeconds + ComputeReferenceMakespan(shape);
  document["description"] = shape.Describe();
  fmt::print("{}\n", document.dump());
}

}  // namespace
}  // namespace metacomm::scheduling

int main(int argument_count, char** arguments) {
  using namespace metacomm::scheduling;
  CLI::App application("Compares the makespans of random modelled jobs with their bounds.");
  uint64_t first_seed = 0, shape_count = 2000;
  double report_share = 0, min_median = 0, min_share = 0;
  bool prints_executions = false, prints_shape = false;
  application.add_option("--first-seed", first_seed);
  application.add_option("--shape-count", shape_count)->check(CLI::PositiveNumber);
  application.add_option("--report-below", report_share, "Describe each shape below this share of its bound");
  application.add_option("--min-median", min_median, "Fail if the median share is lower");
  application.add_option("--min-share", min_share, "Fail if any share is lower");
  application.add_flag("--executions", prints_executions, "Print every execution");
  application.add_flag("--print-shape", prints_shape,
                       "Only print the first shape as JSON, without its faults");
  CLI11_PARSE(application, argument_count, arguments);
  if (prints_shape) {
    PrintShape(first_seed);
    return 0;
  }
  if (std::freopen("/dev/null", "w", stderr) == nullptr) return 2;

  std::vector<double> shares, unpadded_shares, bounded_shares, physical_shares, execution_ratios;
  bool is_valid = true;
  for (uint64_t seed = first_seed; seed < first_seed + shape_count; ++seed) {
    const ShapeOutcome outcome = RunShape(seed, std::max(report_share, min_share), prints_executions);
    shares.push_back(outcome.share);
    unpadded_shares.push_back(outcome.unpadded_share);
    if (outcome.has_lower_bound) bounded_shares.push_back(outcome.share);
    if (!outcome.has_lower_bound) physical_shares.push_back(outcome.physical_share);
    execution_ratios.push_back(outcome.executions_per_unit);
    is_valid = is_valid && outcome.is_valid;
  }
  PrintShares("", shares);
  PrintShares(" without the launch", unpadded_shares);
  PrintShares(" with a lower bound", bounded_shares);
  PrintShares(" with unequal units, of the physical limit", physical_shares);
  std::ranges::sort(execution_ratios);
  fmt::print("executions per unit: median {:.3f}, 90th percentile {:.2f}, worst {:.2f}\n",
             execution_ratios[shape_count / 2], execution_ratios[shape_count * 9 / 10],
             execution_ratios.back());
  return is_valid && shares[shape_count / 2] >= min_median && shares.front() >= min_share ? 0 : 1;
}
