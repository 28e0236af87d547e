#include "wire/membership.h"

namespace metacomm {

Membership Membership::Merge(const Membership& other) {
  Membership changes;
  for (const auto set : {&Membership::joined, &Membership::finalized, &Membership::dead}) {
    changes.*set = (other.*set).Subtract(this->*set);
    (this->*set).Insert(changes.*set);
  }
  for (const auto& [rank, location] : other.locations) {
    if (location.incarnation > locations[rank].incarnation)
      changes.locations[rank] = locations[rank] = location;
  }
  if (!abort) changes.abort = abort = other.abort;
  return changes;
}

}  // namespace metacomm
