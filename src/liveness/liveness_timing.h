// The intervals of failure detection, all derived from reissue_timeout.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace metacomm {

struct LivenessTiming {
  explicit LivenessTiming(Duration reissue_timeout)
      : tick_interval(std::clamp<Duration>(reissue_timeout / 40, 1ms, 100ms)),
        client_heartbeat_interval(reissue_timeout / 10),
        gateway_heartbeat_interval(std::min<Duration>(client_heartbeat_interval, 333ms)),
        gateway_timeout(std::min<Duration>(reissue_timeout / 3, 1s)),
        idle_gateway_timeout(std::max(gateway_timeout, reissue_timeout / 4)),
        rank_timeout(reissue_timeout * 58 / 100),
        holder_timeout(std::max<Duration>(rank_timeout, 2500ms)) {}

  // An agent that has sent a gateway only heartbeats for this long is idle. Its workers' results are then
  // saved or spooled, so it gets heartbeats at client_heartbeat_interval.
  static constexpr Duration kAgentIdleDelay = 5s;

  Duration tick_interval;               // Between a gateway's checks.
  Duration client_heartbeat_interval;   // From a client to each gateway.
  Duration gateway_heartbeat_interval;  // From a gateway to each client, and between a client's checks.
  Duration gateway_timeout;             // A client leaves a gateway that is silent for this long.
  Duration idle_gateway_timeout;        // The same for an idle agent.
  Duration rank_timeout;                // With two ticks, it stays below two thirds of reissue_timeout.
  Duration holder_timeout;  // After this silence, a master or another holder of the log is replaced.
};

}  // namespace metacomm
