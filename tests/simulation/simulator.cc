// Runs seeded simulations of a whole job (docs/internals/testing.md).
#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "fault_injector.h"
#include "holder_faults.h"
#include "result_log/reader/result_reader.h"
#include "result_log/state/completeness.h"
#include "testing/log_scan.h"

namespace metacomm::simulation {
namespace {

JobDescription MakeJob(const std::vector<uint32_t>& worker_counts,
                       const std::function<size_t()>& get_gateway_count) {
  JobDescription job{.job_id = 77};
  job.compression = false;  // The codec runs on threads.
  Rank first_rank = 1;
  for (const uint32_t worker_count : worker_counts) {
    job.sites.push_back({fmt::format("site{}", job.sites.size()), first_rank, worker_count});
    job.sites.back().gateways.resize(get_gateway_count());
    first_rank += worker_count;
  }
  return job;
}

void ShapeLinks(World& world, uint64_t loss_period) {
  for (size_t source = 0; source < world.job.sites.size(); ++source) {
    for (size_t destination = 0; destination < world.job.sites.size(); ++destination) {
      if (source != destination) world.GetLink(source, destination) = {80ms, 2.4e6, loss_period};
    }
  }
}

// Reads every outcome back from a holder's disk.
void CheckLog(World& world, size_t log_node) {
  const ResultReader reader(world.log_cluster.GetNode(log_node).disk, "log");
  // The reader also applies a limit that is queued.
  const uint64_t unit_count = std::min(
      {world.workload.unit_count, reader.state().steering.GetUnitLimit(), reader.state().GetUnitLimit()});
  const LogState& state = reader.state();
  REQUIRE(state.fingerprints.at("").components.at("version") == std::to_string(world.program_version),
          "the job has ended with an earlier program");
  const RangeSet outdated_units = AssessCompleteness(state).outdated_units;
  REQUIRE(!state.steering.recomputes || outdated_units.empty(), "unit {} was not recomputed",
          outdated_units.front());
  uint64_t outcome_count = 0;
  ScanLog(
      world.log_cluster.GetNode(log_node).disk,
      [&](uint64_t unit_id, const StoredResult& result) {
        outcome_count += unit_id < unit_count;
        const uint64_t execution_id = world.history.RecordResult(unit_id, result.bytes);
        if (unit_id < unit_count) world.files.CheckFiles(execution_id);
      },
      [&](const UnitFailure& failure) {
        outcome_count += failure.unit_id < unit_count;
        world.history.RecordFailure(failure.unit_id, failure.message);
      });
  REQUIRE(outcome_count == unit_count, "the log has {} outcomes for {} units", outcome_count, unit_count);
}

struct SeedOptions {
  uint64_t first_seed = 0, seed_count = 400;
  bool adds_units = false, has_side_effects = false, prints_digests = false;
};

void RunSeed(uint64_t seed, const SeedOptions& options) {
  EventQueue random(~seed);
  const bool is_mild = seed % 4 == 0 && !options.has_side_effects;
  std::vector<uint32_t> worker_counts(1 + random.Draw(3));
  for (uint32_t& count : worker_counts) count = 2 + random.Draw(4);
  if (worker_counts.size() > 1 && random.Draw(4) == 0) worker_counts[0] = 0;
  JobDescription job = MakeJob(worker_counts, [&] { return random.Draw(4) == 0 ? 1 + random.Draw(3) : 2; });
  job.reissue_timeout = random.Draw(4) == 0 ? 30s : 2s;
  job.site_autonomy = random.Draw(4) == 0 && !is_mild ? Duration(5s) : 1h;
  const bool has_takeover = seed % 4 == 1;
  job.replicas.resize(has_takeover ? std::min<uint64_t>(2 + random.Draw(5), 5) : 2 * random.Draw(2));

  Workload workload{.seed = seed, .unit_time = Duration(2s) / (1 << random.Draw(9))};
  workload.unit_count = std::clamp<uint64_t>((job.GetWorldSize() - 1) * (20s / workload.unit_time), 1,
                                             random.Draw(20) == 0 ? 5 : 4000);
  workload.has_variable_sizes = random.Draw(2) == 0;
  workload.widest_site = job.sites.size() - 1;
  workload.has_side_effects = options.has_side_effects;
  if (!is_mild) {
    workload.slow_unit_period = random.Draw(3) == 0 ? 100 : 0;
    workload.special_unit_period = random.Draw(2) == 0 ? 40 : 0;
    if (random.Draw(16) == 0) workload.large_unit = random.Draw(workload.unit_count);
    if (random.Draw(32) == 0) {
      // These fill the workers' buffers and the spools.
      workload.result_size = 100'000;
      workload.unit_count = std::min<uint64_t>(workload.unit_count, 250);
      job.spool_size_limit = 2 << 20;
    }
  }

  // A program that adds units takes no limit.
  const bool has_limits = seed % 16 > 12;
  workload.program = static_cast<Workload::Program>(random.Draw(has_limits || is_mild ? 2 : 4));
  if (options.adds_units)
    workload.program = seed % 8 == 0 ? Workload::Program::kResponses : Workload::Program::kRounds;
  workload.initial_count = std::min<uint64_t>(20 * job.GetWorldSize(), workload.unit_count);

  World world(seed, job, workload);
  ShapeLinks(world, random.Draw(2) == 0 ? 50 : 0);
  world.has_takeover = has_takeover;
  world.checks_disks = !has_takeover;
  std::optional<HolderHosts> holder_hosts;
  if (has_takeover) holder_hosts.emplace(world);
  for (size_t index = 0; !has_takeover && index < job.replicas.size(); ++index)
    world.log_cluster.StartReplica(index);
  world.StartAll();
  FaultInjector injector(world, is_mild);
  injector.ScheduleFaults(25s, Duration(2s) / (1 + random.Draw(is_mild ? 1 : 6)));
  if (seed % 4 == 3) injector.ScheduleRetries(25s);
  if (has_limits) injector.ScheduleLimits(25s);
  // After the faults, the slowest worker alone could redo the remaining work in this time.
  const Duration work_time = workload.unit_time * workload.unit_count * 4 + 200 * workload.unit_time;
  size_t log_node = SimulatedLogCluster::kMasterNode;
  if (has_takeover) log_node = HolderFaults(*holder_hosts).RunJob(injector.end_time(), work_time);
  while (!has_takeover && !world.master->HasEnded()) {
    world.events.RunNext();
    REQUIRE(world.events.now() < injector.end_time() + work_time + 3 * job.reissue_timeout + 60s,
            "the job did not end: {}", world.master->DescribeProgress());
  }
  CheckLog(world, log_node);
  if (options.prints_digests) fmt::print("seed {}: {:016x}\n", seed, world.history.start_digest());
  for (uint64_t unit_id = 0; is_mild && unit_id < workload.unit_count; ++unit_id) {
    const uint64_t count = world.history.GetExecutionCount(unit_id);
    // Under mild faults, a unit has the original, one for each execution that a death wasted, and one copy.
    const uint64_t wasted_count =
        world.history.interruption_counts[unit_id] + world.history.lost_result_counts[unit_id];
    const uint64_t limit = 2 + wasted_count;
    REQUIRE(count <= limit, "unit {} ran {} times; the limit is {}", unit_id, count, limit);
  }
}

struct ScaleOptions {
  std::vector<uint32_t> worker_counts;
  Workload workload;
  double unit_seconds = 2;
};

// Runs one job without faults, and prints its efficiency and the real CPU time of the busiest processes.
void RunAtScale(ScaleOptions options) {
  Workload& workload = options.workload;
  workload.unit_time = FromSeconds(options.unit_seconds);
  World world(workload.seed, MakeJob(options.worker_counts, [] { return 2; }), workload);
  world.checks_disks = false;
  world.workers_per_host = 32;
  world.log_cluster.log_options.snapshot_interval = 64 << 20;
  ShapeLinks(world, 0);
  world.StartAll();
  const TimePoint start_time = world.events.now();
  while (!world.master->HasEnded()) world.events.RunNext();
  const double seconds = ToSeconds(world.events.now() - start_time);
  double rate = 0;
  for (size_t site = 0; site < options.worker_counts.size(); ++site) {
    Duration total_time{};
    for (uint64_t unit_id = 0; unit_id < workload.unit_count; ++unit_id)
      total_time += workload.GetDuration(unit_id, site);
    const double site_rate =
        options.worker_counts[site] * static_cast<double>(workload.unit_count) / ToSeconds(total_time);
    rate += site == 0 ? site_rate
                      : std::min(site_rate, world.GetLink(site, 0).bytes_per_second /
                                                static_cast<double>(workload.result_size));
  }
  Duration gateway_time{};
  for (const auto& [id, gateway] : world.gateways) gateway_time = std::max(gateway_time, gateway->cpu_time);
  fmt::print(
      "{:.2f} s, {:.1f}% of the limit, {:.4f} executions per unit; CPU load: master {:.1f}%, busiest gateway "
      "{:.1f}%\n",
      seconds, 100 * static_cast<double>(workload.unit_count) / rate / seconds,
      static_cast<double>(world.history.execution_count()) / static_cast<double>(workload.unit_count),
      100 * ToSeconds(world.master->cpu_time) / seconds, 100 * ToSeconds(gateway_time) / seconds);
}

int RunSeeds(const SeedOptions& options) {
  uint64_t failed_count = 0;
  for (uint64_t seed = options.first_seed; seed < options.first_seed + options.seed_count; ++seed) {
    try {
      RunSeed(options.adds_units ? 4 * seed : seed, options);
    } catch (const std::exception& error) {
      fmt::print("seed {}: {}\n", seed, error.what());
      std::fflush(stdout);
      ++failed_count;
    }
  }
  fmt::print("{} of {} seeds failed\n", failed_count, options.seed_count);
  return failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace metacomm::simulation

int main(int argument_count, char** arguments) {
  using namespace metacomm::simulation;
  CLI::App application("Simulates jobs under seeded faults, or one large job without faults.");
  SeedOptions seeds;
  bool is_verbose = false;
  ScaleOptions scale;
  application.add_option("--first-seed", seeds.first_seed);
  application.add_option("--seed-count", seeds.seed_count);
  application.add_flag("--verbose", is_verbose, "Show the processes' log messages");
  application.add_flag("--mild-additions", seeds.adds_units,
                       "Run programs that add units, under mild faults");
  application.add_flag("--side-effects", seeds.has_side_effects, "Let the units write shared files");
  application.add_flag("--digests", seeds.prints_digests, "Print a digest of each seed's starts of units");
  application.add_option("--workers", scale.worker_counts, "Run one job with this many workers at each site");
  application.add_option("--units", scale.workload.unit_count);
  application.add_option("--unit-seconds", scale.unit_seconds);
  application.add_option("--result-size", scale.workload.result_size)->check(CLI::Range(16, 1 << 30));
  application.add_option("--slow-unit-period", scale.workload.slow_unit_period);
  CLI11_PARSE(application, argument_count, arguments);
  if (!is_verbose && std::freopen("/dev/null", "w", stderr) == nullptr) return 2;
  if (scale.worker_counts.empty()) return RunSeeds(seeds);
  scale.workload.seed = seeds.first_seed;
  RunAtScale(scale);
}
