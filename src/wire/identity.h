// Who a process is, and how it ended.
#pragma once

#include <csignal>

#include "wire/job_description.h"

namespace metacomm {

enum class ClientRole : uint8_t {
  kMaster,
  kWorker,
  kMpiRank,
  kAgent,
  kGateway,
  kReplica,
  kHolderRelayClient,
  kCheckpointClient,
  kChunkClient  // Of an agent's ChunkRelay.
};

// What each end of a Connection states about itself in the handshake.
struct ClientIdentity {
  ClientRole role = ClientRole::kWorker;
  SiteIndex site = 0;
  Rank rank = 0;  // The index for a gateway or replica.
  Incarnation incarnation = 0;
  std::string host;
  RunIdentity run;
  uint64_t launch_id = 0;
  METACOMM_FIELDS(role, site, rank, incarnation, host, run, launch_id)
};

// 0 stands for any launch.
inline bool AreDifferentLaunches(uint64_t left_id, uint64_t right_id) {
  return left_id != 0 && right_id != 0 && left_id != right_id;
}

// One start of a rank.
struct ProcessId {
  Rank rank = 0;
  Incarnation incarnation = 0;
  auto operator<=>(const ProcessId&) const = default;
  METACOMM_FIELDS(rank, incarnation)
};

// An agent's report that a rank's process has ended.
struct ExitNotice {
  Rank rank = 0;
  Incarnation incarnation = 0;
  int exit_status = 0;
  int signal = 0;  // Nonzero if a signal ended the process.
  std::optional<uint64_t> running_unit;
  bool is_requested = false;  // The agent or the batch system stopped the process.
  std::string error_output;   // The tail of its standard error.
  bool is_finished = false;   // Its process record shows an orderly end, such as MPI_Finalize.
  bool is_repeated = false;   // The notice was acknowledged, and the agent has lost a gateway since.
  METACOMM_FIELDS(rank, incarnation, exit_status, signal, running_unit, is_requested, error_output,
                  is_finished, is_repeated)

  // Whether the process ended by its own doing. These signals come from an operator or the system instead.
  bool IsCrash() const {
    const int number = signal != 0 ? signal : exit_status - 128;  // As a wrapper script reports its child's.
    return !is_requested && number != SIGKILL && number != SIGTERM && number != SIGINT && number != SIGHUP;
  }
};

}  // namespace metacomm
