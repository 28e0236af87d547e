#pragma once

#include <cstdint>

namespace metacomm {

// What the planner knows of a site.
struct PlannerSite {
  enum class Contact : uint8_t {
    kReachable,
    kSilent,  // Its data is expected back, so readers wait.
    kLost,    // Its data is computed again where it is needed. It may still return.
  };

  Contact contact = Contact::kSilent;
  uint64_t worker_count = 0;
  uint64_t store_capacity = UINT64_MAX;  // In bytes; the maximum while it is unknown.
  bool has_refused_write = false;        // And nothing has been freed since.
  bool operator==(const PlannerSite&) const = default;
};

}  // namespace metacomm
