#include "job_shape.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numbers>
#include <random>
#include <sstream>

#include "makespan_bound.h"

namespace metacomm::scheduling {
namespace {

constexpr double kMaxSize = 100e6;
// These bound the number of events, and so the time that one shape takes.
constexpr double kMaxUnitCount = 60'000, kMaxTotalSize = 60e9;

// The standard distributions differ between libraries, and a seed must give the same shape everywhere.
class Generator {
 public:
  explicit Generator(uint64_t seed) : engine_(seed) {}

  double DrawFraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool DrawChance(double probability) { return DrawFraction() < probability; }
  double DrawLogUniform(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, DrawFraction());
  }
  uint32_t DrawCount(double minimum, double maximum) {
    return static_cast<uint32_t>(DrawLogUniform(minimum, maximum + 1));
  }
  double DrawNormal() {
    const double radius = std::sqrt(-2 * std::log(1 - DrawFraction()));
    return radius * std::cos(2 * std::numbers::pi * DrawFraction());
  }
  // Half of all jobs have small values.
  uint64_t DrawSize() { return DrawCount(8, DrawChance(0.5) ? 1e4 : kMaxSize); }

 private:
  std::mt19937_64 engine_;
};

void DrawUnits(Generator& random, JobShape& shape) {
  const UnitShape typical{random.DrawLogUniform(1e-3, 36'000), random.DrawSize(), random.DrawSize()};
  shape.round_count = random.DrawChance(0.5) ? 1 : random.DrawCount(2, 20);
  double worker_count = 0;
  for (const SiteShape& site : shape.sites) worker_count += site.worker_count;
  const double max_count =
      std::min(kMaxUnitCount, kMaxTotalSize / static_cast<double>(typical.input_size + typical.result_size));
  const double max_units_per_worker =
      std::clamp(max_count / worker_count / static_cast<double>(shape.round_count), 1.0, 10'000.0);
  const double units_per_worker =
      random.DrawChance(0.15) ? 1 : random.DrawLogUniform(1, max_units_per_worker);
  shape.units.assign(static_cast<uint64_t>(units_per_worker * worker_count) * shape.round_count, typical);

  const double skew_kind = random.DrawFraction();
  const bool has_mixed_sizes = random.DrawChance(0.2);
  const auto vary_size = [&](uint64_t size) {
    const double varied_size = static_cast<double>(size) * random.DrawLogUniform(0.01, 10);
    return static_cast<uint64_t>(std::clamp(varied_size, 8.0, kMaxSize));
  };
  for (UnitShape& unit : shape.units) {
    if (skew_kind < 0.1) {
      unit.seconds *= 0.5 + random.DrawFraction();
    } else if (skew_kind < 0.2) {
      unit.seconds *= std::exp(random.DrawNormal());
    } else if (skew_kind < 0.3 && random.DrawChance(0.01)) {
      unit.seconds *= 30;
    }
    if (has_mixed_sizes) unit = {unit.seconds, vary_size(unit.input_size), vary_size(unit.result_size)};
  }
}

// Kills up to a tenth of the workers, and may cut one site for a while or for good.
void DrawFaults(Generator& random, JobShape& shape) {
  const double seconds = ComputeReferenceMakespan(shape);
  for (SiteShape& site : shape.sites) {
    for (uint32_t index = 0; index < site.worker_count; ++index) {
      if (random.DrawChance(0.1)) site.kills.push_back({index, seconds * random.DrawFraction()});
    }
    std::ranges::sort(site.kills, {}, &SiteShape::Kill::time);
  }
  if (shape.sites.size() == 1 || random.DrawChance(0.3)) return;
  SiteShape& site = shape.sites.back();
  site.cut_start = seconds * random.DrawFraction();
  const bool has_other_workers = shape.sites.size() > 2 || shape.sites.front().worker_count > 0;
  if (!has_other_workers || random.DrawChance(0.7))
    site.cut_end = site.cut_start + seconds * random.DrawLogUniform(0.01, 0.5);
}

}  // namespace

double GetTransferEnd(const SiteShape& site, double start, double size) {
  const double seconds = size / site.bytes_per_second;
  if (start + seconds <= site.cut_start || start >= site.cut_end) return start + seconds;
  return site.cut_end + seconds - std::max(0.0, site.cut_start - start);
}

bool JobShape::HasEqualUnits() const {
  return std::ranges::adjacent_find(units, std::not_equal_to()) == units.end();
}

UnitShape JobShape::GetMeanUnit() const {
  UnitShape sum{0, 0, 0};
  for (const UnitShape& unit : units)
    sum = {sum.seconds + unit.seconds, sum.input_size + unit.input_size, sum.result_size + unit.result_size};
  return {sum.seconds / static_cast<double>(units.size()), sum.input_size / units.size(),
          sum.result_size / units.size()};
}

std::string JobShape::Describe() const {
  const UnitShape mean = GetMeanUnit();
  const auto [shortest, longest] = std::ranges::minmax(units, {}, &UnitShape::seconds);
  std::string text = fmt::format(
      "{} rounds of {} {} units: {:.3g} s ({:.3g} to {:.3g}), input {} B, result {} B, shared {} B",
      round_count, GetRoundSize(), HasEqualUnits() ? "equal" : "unequal", mean.seconds, shortest.seconds,
      longest.seconds, mean.input_size, mean.result_size, shared_input_size);
  for (const SiteShape& site : sites) {
    text +=
        fmt::format("\n  {} workers, slowdown {:.2f}, {:.3g} B/s, delay {:.3f} s, {} kills",
                    site.worker_count, site.slowdown, site.bytes_per_second, site.delay, site.kills.size());
    if (site.cut_start != kNever)
      text += fmt::format(", cut from {:.4g} to {:.4g} s", site.cut_start, site.cut_end);
  }
  return text;
}

std::vector<Member> DrawMembers(uint64_t seed, size_t count, double sigma, double explained) {
  Generator random(seed);
  std::vector<Member> members(count);
  for (Member& member : members) {
    const double first = random.DrawNormal(), second = random.DrawNormal();
    member.features = {static_cast<float>(std::exp(first)), static_cast<float>(second),
                       static_cast<float>(random.DrawFraction())};
    member.seconds = std::exp(sigma * (std::sqrt(explained / 2) * (first + second) +
                                       std::sqrt(1 - explained) * random.DrawNormal()));
  }
  return members;
}

std::vector<Member> ReadMembers(const std::string& path) {
  std::ifstream file(path);
  std::vector<Member> members;
  std::string line;
  for (std::getline(file, line); std::getline(file, line);) {
    Member& member = members.emplace_back();
    std::istringstream cells(line);
    for (std::string cell; std::getline(cells, cell, ',');) member.features.push_back(std::stof(cell));
    member.seconds = member.features.back();
    member.features.pop_back();
  }
  return members;
}

JobShape DrawSkewedShape(uint64_t seed, const std::vector<Member>& members, std::vector<SiteShape> sites,
                         size_t unit_count, double mean_seconds) {
  Generator random(~seed);
  JobShape shape{std::move(sites)};
  while (shape.units.size() < unit_count) {
    const Member& member =
        members[static_cast<size_t>(random.DrawFraction() * static_cast<double>(members.size()))];
    shape.units.push_back({member.seconds, 8 * member.features.size(), 1000});
    shape.features.push_back(member.features);
  }
  const double scale = mean_seconds / shape.GetMeanUnit().seconds;
  for (UnitShape& unit : shape.units) unit.seconds *= scale;
  return shape;
}

JobShape DrawShape(uint64_t seed) {
  Generator random(seed);
  JobShape shape;
  shape.sites.resize(1 + static_cast<size_t>(8 * random.DrawFraction()));
  const bool has_equal_speeds = random.DrawChance(0.3);
  const double max_worker_count = random.DrawLogUniform(2, 64);
  for (SiteShape& site : shape.sites) {
    site.worker_count = random.DrawCount(1, max_worker_count);
    site.slowdown = has_equal_speeds ? 1 : random.DrawLogUniform(0.5, 2);
    if (&site == &shape.sites.front()) continue;
    site.bytes_per_second = random.DrawLogUniform(256e3, 1e9) / 8;
    site.delay = random.DrawLogUniform(0.001, 0.15);
  }
  if (shape.sites.size() > 1 && random.DrawChance(0.1)) shape.sites.front().worker_count = 0;
  shape.shared_input_size = random.DrawSize();
  DrawUnits(random, shape);
  if (random.DrawChance(0.4)) DrawFaults(random, shape);
  return shape;
}

}  // namespace metacomm::scheduling
