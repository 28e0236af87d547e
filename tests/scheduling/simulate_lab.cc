// Runs the lab's run (docs/benchmarks.md) on a simulated clock, with its allocations, host deaths, cut and
// takeover, and prints its share of work over capacity and its re-issue delays.
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <random>

#include "job_model.h"

namespace metacomm::scheduling {
namespace {

struct LabOptions {
  std::string member_path = "benchmarks/lab/member_times/anuga.csv";
  uint64_t seed = 0, unit_count = 2'000'000, input_size = 150;
  uint32_t cores_per_host = 32;
  double report_jitter = 0.1, timeline_seconds = 0;
  bool is_retry = false;
};

std::vector<SiteShape> MakeLabSites(const LabOptions& options, std::mt19937_64& random) {
  std::vector<SiteShape> sites = {{170}, MakeRemoteSite(300), MakeRemoteSite(170)};
  for (SiteShape& site : sites) {
    const uint32_t host_count = std::exchange(site.worker_count, site.worker_count * options.cores_per_host);
    site.host_size = {options.cores_per_host};
    site.allocation_seconds = 370;
    site.hosts_per_allocation = 1;
    site.staggers_allocations = true;
    site.report_jitter = options.report_jitter;
    // The links shrink with the hosts. Legacy's includes its detour through arm.
    site.bytes_per_second *= (host_count == 300 ? 1.2 : 1) * options.cores_per_host / 32;
    for (uint32_t index = 0; index < host_count / 13; ++index) {
      const auto time = static_cast<double>(50 + random() % 1350);
      site.host_losses.push_back({static_cast<uint32_t>(random() % host_count), time, time + 40});
    }
  }
  sites[1].cut_start = 250;
  sites[1].cut_end = 310;
  return sites;
}

void PrintSites(JobModel& model) {
  fmt::print("{:6.0f} s", model.GetTime());
  for (const SiteRecord& site : model.scheduler().sites()) {
    const PathRate rate = site.input_path.GetRate();
    fmt::print(" | {:5} idle {:6} queued in {:6} ranges, {}{:7.0f} kB/s", site.load.idle_count,
               site.leases[LeaseState::kQueued].size(), site.leases[LeaseState::kQueued].ranges().size(),
               rate.is_capacity ? '=' : '>', rate.bytes_per_second / 1e3);
  }
  fmt::print("\n");
}

void SimulateLab(const LabOptions& options) {
  std::mt19937_64 random(options.seed);
  const uint64_t id_count = options.unit_count * (options.is_retry ? 2 : 1);
  JobShape shape = DrawSkewedShape(options.seed, ReadMembers(options.member_path),
                                   MakeLabSites(options, random), id_count, 15);
  ModelOptions model_options{.input_production_time = 2us, .delays_inputs = true};
  double seconds = 0;
  for (uint64_t unit_id = 0; unit_id < id_count; ++unit_id) {
    shape.units[unit_id].input_size = options.input_size;
    shape.units[unit_id].result_size = 4000;  // After compression.
    if (options.is_retry && random() % 2 == 0) {
      model_options.saved_units.Insert(unit_id);
    } else {
      seconds += shape.units[unit_id].seconds;
    }
  }
  const double limit = seconds / (640.0 * options.cores_per_host);
  JobModel model(std::move(shape), std::move(model_options));
  model.events.ScheduleAt(model.ToTimePoint(587), [&] { model.RestartMaster(); });
  const double step_seconds = options.timeline_seconds > 0 ? options.timeline_seconds : 3 * limit;
  while (!model.RunUntil(model.GetTime() + step_seconds) && model.GetTime() < 3 * limit) PrintSites(model);
  const std::vector<double> delays = model.ListReissueDelays();
  fmt::print(
      "{:.0f} s, {:.1f}% of {:.0f} s; {} re-issues, {} after more than 30 s, the worst after {:.1f} s\n",
      model.GetTime(), 100 * limit / model.GetTime(), limit, delays.size(),
      delays.end() - std::ranges::upper_bound(delays, 30), delays.empty() ? 0 : delays.back());
}

}  // namespace
}  // namespace metacomm::scheduling

int main(int argument_count, char** arguments) {
  metacomm::scheduling::LabOptions options;
  CLI::App application("Runs the lab's run on a simulated clock.");
  application.add_option("--members", options.member_path, "CSV file of parameters and, last, seconds")
      ->check(CLI::ExistingFile);
  application.add_option("--seed", options.seed);
  application.add_option("--unit-count", options.unit_count)->check(CLI::PositiveNumber);
  application.add_option("--cores-per-host", options.cores_per_host)->check(CLI::PositiveNumber);
  application.add_option("--input-size", options.input_size, "In bytes");
  application.add_option("--report-jitter", options.report_jitter, "Seconds by which a report can be late");
  application.add_option("--timeline", options.timeline_seconds, "Seconds between lines about the sites");
  application.add_flag("--retry", options.is_retry, "A random half of twice as many units is already saved");
  CLI11_PARSE(application, argument_count, arguments);
  metacomm::scheduling::SimulateLab(options);
}
