// The headers of the messages between the endpoints.
#pragma once

#include "mpi/datatype/type_dictionary.h"
#include "mpi/reissue/replay.h"
#include "wire/identity.h"

namespace metacomm::mpi {

// From a worker to rank 0.
struct WorkerHeader {
  enum class Kind : uint8_t {
    kHello,
    kOutput,
    kPartialOutput,  // A result that rank 0 holds back until a header of another kind arrives.
    kProgress,
    kIdle,        // The process has survived its replay, and is blocked.
    kPolling,     // The same, but it has only polled, which it may also do within a task.
    kAcceptance,  // For envelope.peer and envelope.transfer_id.
    kDivergence,  // A repeated result differs; only in a trial.
    kCode,        // The payload is a RankCode.
    kMismatch,    // As in ReplayMismatch. The process sends nothing more, and awaits kExit.
    kKeepalive,   // Lets the rank 0 of a later manual start detect this process.
  };

  Kind kind = Kind::kHello;
  std::vector<uint64_t> consumed_ids;  // Since the previous message.
  MessageRole role = MessageRole::kOther;
  Envelope envelope;
  TypeReference type;
  uint64_t checksum = 0;               // In kHello, the incarnation.
  bool has_stopped_at_result = false;  // As in Replay.
  std::string agent_name;              // In kHello. It is unique to one run of an agent.
  bool is_standard = false;            // As in ReissueEndpoint::Send.
  METACOMM_FIELDS(kind, consumed_ids, role, envelope, type, checksum, has_stopped_at_result, agent_name,
                  is_standard)
};

// Where one copy of a broadcast belongs.
struct Recipient {
  ProcessId process;
  uint64_t position = 0;
  uint64_t input_id = 0;
  METACOMM_FIELDS(process, position, input_id)
};

// From rank 0 to a worker, or from a worker that forwards a broadcast.
struct MasterHeader {
  enum class Kind : uint8_t {
    kWelcome,  // The answer to kHello. `position` steps of the replay follow.
    kStep,
    kBroadcast,   // A step for each recipient. The first forwards it to the others.
    kAcceptance,  // From step.envelope.peer, of step.envelope.transfer_id.
    kExit,        // In a trial, or to give the rank another replay.
  };

  Kind kind = Kind::kStep;
  uint64_t position = 0;  // Numbers the steps of one process from 0, since broadcasts take other paths.
  Step step;
  TypeReference type;
  std::optional<Replay::History> history;  // In kWelcome.
  std::vector<Recipient> recipients;
  METACOMM_FIELDS(kind, position, step, type, history, recipients)
};

}  // namespace metacomm::mpi
