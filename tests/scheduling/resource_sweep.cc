// Runs random mixes of resources, and compares each makespan with that of a list schedule that knows the
// durations (docs/internals/resources.md).
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <numeric>

#include "resource_mix.h"

namespace metacomm::scheduling {
namespace {

void PrintExecutions(const JobModel& model) {
  for (const Execution& execution : model.executions) {
    const ResourceNeeds& needs = model.shape.classes[execution.unit_id].needs;
    fmt::print("{:.1f} {:.1f} site {} unit {} attempt {} {}\n", execution.time,
               execution.end_time.value_or(-1), execution.site, execution.unit_id, execution.attempt_index,
               DescribeAmounts(needs.GetAmounts(1), needs.GetHostCount()));
  }
}

int RunResourceSweep(int argument_count, char** arguments) {
  CLI::App application("Compares random mixes of resources with a list schedule.");
  uint64_t first_seed = 0, mix_count = 100;
  MixOptions options;
  bool prints_executions = false;
  application.add_option("--first-seed", first_seed);
  application.add_option("--mix-count", mix_count)->check(CLI::PositiveNumber);
  application.add_option("--max-sites", options.max_site_count)->check(CLI::PositiveNumber);
  application.add_option("--explained", options.explained_share,
                         "The share of the times' variance that features explain");
  application.add_flag("--executions", prints_executions);
  CLI11_PARSE(application, argument_count, arguments);
  std::vector<double> shares;
  for (uint64_t seed = first_seed; seed < first_seed + mix_count; ++seed) {
    JobModel model(DrawResourceMix(seed, options), {.timing_scale = 2});
    const double list_seconds = ComputePackedListMakespan(model.shape);
    const bool has_ended = model.RunUntil(5 * list_seconds) && model.failures.empty();
    if (prints_executions) PrintExecutions(model);
    fmt::print(
        "seed {}: {:.1f}% ({:.0f} s against {:.0f} s; {} sites, {} with limits, {} units, {} executions)\n",
        seed, 100 * shares.emplace_back(has_ended ? list_seconds / model.GetTime() : 0), model.GetTime(),
        list_seconds, model.shape.sites.size(),
        std::ranges::count_if(model.shape.sites,
                              [](const SiteShape& site) { return site.allocation_seconds != kNever; }),
        model.shape.units.size(), model.executions.size());
    std::fflush(stdout);
  }
  std::ranges::sort(shares);
  fmt::print("mean {:.1f}%, median {:.1f}%, worst {:.1f}%\n",
             100 * std::reduce(shares.begin(), shares.end()) / static_cast<double>(shares.size()),
             100 * shares[shares.size() / 2], 100 * shares.front());
  return shares.front() > 0 ? 0 : 1;
}

}  // namespace
}  // namespace metacomm::scheduling

int main(int argument_count, char** arguments) {
  return metacomm::scheduling::RunResourceSweep(argument_count, arguments);
}
