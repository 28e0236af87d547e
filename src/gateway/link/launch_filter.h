#pragma once

#include <mutex>

#include "wire/identity.h"

namespace metacomm {

// Keeps a gateway apart from the processes of other launches of its run, whose MPI messages it must not
// deliver. A gateway that was started manually serves any launch until it has an MPI rank, and from then on
// only the launch that it met last, or meets first. Thread-safe.
class LaunchFilter {
 public:
  // `launch_id` is 0 after a manual start.
  explicit LaunchFilter(uint64_t launch_id) : launch_id_(launch_id), is_bound_(launch_id != 0) {}

  // Returns whether the peer may connect.
  bool AdmitPeer(uint64_t peer_launch_id, ClientRole role) {
    const std::lock_guard lock(mutex_);
    if (is_bound_ && AreDifferentLaunches(launch_id_, peer_launch_id)) return false;
    if (peer_launch_id != 0) launch_id_ = peer_launch_id;
    is_bound_ |= role == ClientRole::kMpiRank;
    return true;
  }

  // Returns 0 for any launch.
  uint64_t GetLaunchId() const {
    const std::lock_guard lock(mutex_);
    return is_bound_ ? launch_id_ : 0;
  }

 private:
  mutable std::mutex mutex_;
  uint64_t launch_id_;
  bool is_bound_;
};

}  // namespace metacomm
