#pragma once

#include <set>

#include "result_log/replication/holder_sites.h"
#include "result_log/state/log_lineage.h"

namespace metacomm {

struct ReplicationOptions {
  size_t replica_count = 0;  // Spares included. There is one more holder: the origin.
  HolderSites sites;
  // They have no host any more, and count as lost disks, like those above replica_count.
  std::set<HolderIndex> retired_holders;
  // They share the origin's host, and so vote only until a spare can replace them.
  std::set<HolderIndex> colocated_holders;
  Incarnation incarnation = 0;
  // A lower bound for the new epoch. The wall clock keeps epochs unique after every disk was rolled back.
  uint64_t minimum_epoch = 1;
  bool accept_loss = false;  // See ResultLog::Open.
  LaunchTable launch_table;  // Likewise.
  // For `metacomm takeover`, at a following site: the voters at the other site are given up once they are
  // silent, with the records that only they have.
  bool takes_over = false;
  // A voter that is silent, or stores nothing, for this long is replaced, if there is a spare.
  Duration holder_timeout = 10s;
  // Whether another holder can become the master. This one then commits a heartbeat record when it is idle.
  bool has_takeover = false;
  uint64_t window_size = uint64_t{24} << 20;  // Unacknowledged bytes per holder.
  // The end of a run waits for the check of the records that have not been scrubbed. They are at most this
  // size, plus unscrubbed_rate bytes for each second of the master's life: 0.2% of that time, for a disk that
  // reads 1 GB/s.
  uint64_t unscrubbed_size = uint64_t{1} << 30;
  uint64_t unscrubbed_rate = 2'000'000;
};

}  // namespace metacomm
