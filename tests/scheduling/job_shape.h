// The sites, work and faults of a modelled job. Times are in seconds since its processes started.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "ensemble/protocol/unit_class.h"

namespace metacomm::scheduling {

constexpr double kNever = std::numeric_limits<double>::infinity();
// From the arrival of a result until it is durable.
constexpr double kCommitSeconds = 0.002;
// From the exit of a worker until its successor asks for a unit.
constexpr double kRestartSeconds = 0.3;

struct SiteShape {
  struct Kill {
    uint32_t worker_index;
    double time;
  };
  // Its workers end without a notice.
  struct HostLoss {
    uint32_t host_index = 0;
    double start_time = 0, end_time = kNever;
  };

  uint32_t worker_count = 4;
  double slowdown = 1;  // Of its workers, relative to UnitShape::seconds.
  // Of each direction between the site and the master. The default is the network inside a site.
  double bytes_per_second = 1.25e9;
  double delay = 50e-6;
  double cut_start = kNever, cut_end = kNever;
  std::vector<Kill> kills;  // In the order of time.
  // Each worker is preempted this long after its allocation began, and at once gets another.
  double allocation_seconds = kNever;
  bool is_time_limit_known = true;
  // Each host has one worker for each core. Without cores, the workers know no resources.
  ResourceAmounts host_size;
  // If it is not 0, that many hosts share an allocation, as in the testbed. The next one begins queue_seconds
  // after all of their workers have ended and all of them are up.
  uint32_t hosts_per_allocation = 0;
  double queue_seconds = 0;
  std::vector<HostLoss> host_losses;  // Only with hosts_per_allocation.
  bool staggers_allocations = false;  // Likewise. The first ones last for 30 to 100% of the others.
  // A report to the master is late by up to this many seconds, as on a busy gateway or behind results.
  double report_jitter = 0;
};

struct UnitShape {
  double seconds = 1;
  uint64_t input_size = 8, result_size = 8;
  bool operator==(const UnitShape&) const = default;
};

struct JobShape {
  std::vector<SiteShape> sites;  // The first has the master.
  std::vector<UnitShape> units;
  uint64_t round_count = 1;  // Divides the number of units.
  uint64_t shared_input_size = 0;
  std::vector<std::vector<float>> features;  // By unit, or empty.
  std::vector<UnitClass> classes;            // Likewise.

  uint64_t GetRoundSize() const { return units.size() / round_count; }
  bool HasEqualUnits() const;
  UnitShape GetMeanUnit() const;
  std::string Describe() const;
};

// Returns when a transfer that can begin at `start` has left the sender. A cut interrupts it.
double GetTransferEnd(const SiteShape& site, double start, double size);

// A site behind the lab's link of 20 Mb/s and 80 ms.
inline SiteShape MakeRemoteSite(uint32_t worker_count) { return {worker_count, 1, 2.5e6, 0.08}; }

// A real or synthetic member.
struct Member {
  std::vector<float> features;
  double seconds = 0;
};

// Returns members whose log-normal times have `sigma`, and whose features explain the share `explained` of
// its square.
std::vector<Member> DrawMembers(uint64_t seed, size_t count, double sigma, double explained);
// Returns a shape whose units are drawn from `members`, scaled to `mean_seconds`.
JobShape DrawSkewedShape(uint64_t seed, const std::vector<Member>& members, std::vector<SiteShape> sites,
                         size_t unit_count, double mean_seconds);

// Reads a CSV file whose last column has the seconds, and whose others have the features.
std::vector<Member> ReadMembers(const std::string& path);

// Returns the shape that `seed` selects from the ranges in docs/internals/scheduling.md.
JobShape DrawShape(uint64_t seed);

}  // namespace metacomm::scheduling
