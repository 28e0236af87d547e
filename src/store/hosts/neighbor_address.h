#pragma once

#include "wire/job_description.h"

namespace metacomm {

// Where an agent serves the other hosts of its site.
struct NeighborAddress {
  Rank agent_id = 0;
  SocketAddress address;
  METACOMM_FIELDS(agent_id, address)
};

}  // namespace metacomm
