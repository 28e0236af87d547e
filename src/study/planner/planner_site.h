#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "ensemble/protocol/resource_messages.h"

namespace metacomm {

// What the planner knows of a site.
struct PlannerSite {
  enum class Contact : uint8_t {
    kReachable,
    kSilent,  // Its data is expected back, so readers wait.
    // It has been silent for so long that its work is repeated elsewhere. It is still expected back, so it
    // stops no run.
    kSuspected,
    kLost,  // It is abandoned, or has been silent for site_autonomy. It may still return.
  };

  Contact contact = Contact::kSilent;
  uint64_t worker_count = 0;
  uint64_t store_capacity = UINT64_MAX;  // In bytes; the maximum while it is unknown.
  bool has_refused_write = false;        // And it would still find no room.
  uint64_t unit_count = UINT64_MAX;      // Those that it holds, whether queued, running or unsaved.
  bool has_usable_workers = true;        // Otherwise they are yet to start, or between two allocations.
  std::string refused_field;             // With has_refused_write.
  // For how long readers try a blob that its store does not deliver, if nothing can stand for it.
  Duration unavailability_timeout = Duration::max();
  HostCounts hosts;  // The most of each size that it has had.
  bool operator==(const PlannerSite&) const = default;

  // Whether its data is computed again where it is needed.
  bool IsGivenUp() const { return contact == Contact::kSuspected || contact == Contact::kLost; }
  bool IsAwaited() const { return contact == Contact::kSilent || contact == Contact::kSuspected; }
  bool TakesUnits() const { return !IsGivenUp() && worker_count > 0; }
};

}  // namespace metacomm
