// Runs modelled jobs with unequal units, and compares each makespan with the physical limit
// (docs/internals/scheduling.md).
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "job_model.h"
#include "makespan_bound.h"

namespace metacomm::scheduling {
namespace {

struct Regime {
  std::string name;
  uint32_t worker_count = 0, units_per_worker = 0, round_count = 1;
  double mean_seconds = 0;
  double slowdown = 1;  // Of the largest of the three sites.
  double allocation_seconds = kNever;
};

const std::vector<Regime> kRegimes = {
    {"15-per-worker", 192, 15, 1, 5},  {"slow-site", 192, 15, 1, 5, 2},
    {"rounds", 200, 5, 8, 20},         {"rounds-slow-site", 200, 5, 8, 20, 2},
    {"one-per-worker", 192, 1, 1, 60}, {"allocations", 192, 30, 1, 5, 1, 60},
    {"lab", 20'000, 100, 1, 10}};

void RunRegime(const Regime& regime, const std::vector<Member>& members, uint64_t first_seed,
               uint64_t seed_count, bool keeps_id_order) {
  std::vector<SiteShape> sites = {{regime.worker_count / 4},
                                  MakeRemoteSite(regime.worker_count / 2),
                                  MakeRemoteSite(regime.worker_count / 4)};
  sites[1].slowdown = regime.slowdown;

  std::vector<double> shares, work_ratios;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    JobShape shape = DrawSkewedShape(
        seed, members, sites, size_t{regime.worker_count} * regime.units_per_worker * regime.round_count,
        regime.mean_seconds);
    shape.round_count = regime.round_count;
    const double longest_seconds = std::ranges::max(shape.units, {}, &UnitShape::seconds).seconds;
    for (SiteShape& site : shape.sites)
      site.allocation_seconds = std::max(regime.allocation_seconds, 1.2 * longest_seconds);
    const double limit = ComputePhysicalLimit(shape);
    JobModel model(std::move(shape), {.job = {.keeps_id_order = keeps_id_order}});
    shares.push_back(model.RunUntil(10 * limit) ? 100 * limit / model.GetTime() : 0);
    work_ratios.push_back(100 * std::max(model.ComputeWorkRatio() - 1, 0.0));
  }
  std::ranges::sort(shares);
  std::ranges::sort(work_ratios);
  fmt::print(
      "{:17} median {:5.1f}%, worst {:5.1f}% of the limit; repeated work: median {:4.1f}%, worst {:4.1f}%\n",
      regime.name, shares[seed_count / 2], shares.front(), work_ratios[seed_count / 2], work_ratios.back());
}

}  // namespace
}  // namespace metacomm::scheduling

int main(int argument_count, char** arguments) {
  using namespace metacomm::scheduling;
  CLI::App application("Compares the makespans of modelled jobs with unequal units with the physical limit.");
  std::string member_path, regime_name;
  double sigma = 1, explained_share = 0.9;
  uint64_t first_seed = 0, seed_count = 5;
  uint32_t worker_count = 0;
  bool keeps_id_order = false;
  application.add_option("--members", member_path, "CSV file of parameters and, last, seconds")
      ->check(CLI::ExistingFile);
  application.add_option("--sigma", sigma, "Without --members: of the logarithm of the times");
  application.add_option("--explained", explained_share,
                         "Without --members: the share of its square that the inputs explain");
  application.add_option("--regime", regime_name, "By default, all but `lab`");
  application.add_option("--first-seed", first_seed);
  application.add_option("--seed-count", seed_count)->check(CLI::PositiveNumber);
  application.add_option("--worker-count", worker_count, "In place of each regime's own")
      ->check(CLI::Range(4, 1'000'000));
  application.add_flag("--id-order", keeps_id_order);
  CLI11_PARSE(application, argument_count, arguments);
  const std::vector<Member> members =
      member_path.empty() ? DrawMembers(0, 2'000'000, sigma, explained_share) : ReadMembers(member_path);
  for (Regime regime : kRegimes) {
    if (worker_count > 0) regime.worker_count = worker_count;
    if (regime_name.empty() ? regime.name != "lab" : regime.name == regime_name)
      RunRegime(regime, members, first_seed, seed_count, keeps_id_order);
  }
}
