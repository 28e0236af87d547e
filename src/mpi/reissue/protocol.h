// The headers of the messages between the endpoints.
#pragma once

#include "mpi/datatype/type_dictionary.h"
#include "mpi/reissue/event.h"
#include "wire/identity.h"

namespace metacomm::mpi {

// Rank 0 sends a replay in portions of about this size, and a worker holds at most two.
constexpr uint64_t kReplayPortionSize = 4 << 20;

struct Hello {
  Incarnation incarnation = 0;
  std::string agent_name;  // It is unique to one run of an agent.
  std::string host;
  METACOMM_FIELDS(incarnation, agent_name, host)
};

// From a worker to rank 0.
struct WorkerHeader {
  enum class Kind : uint8_t {
    kHello,          // The payload is a Hello.
    kOutput,         // It is the last of the events.
    kPartialOutput,  // A result that rank 0 holds back until other events arrive, except in this kind.
    kProgress,
    kIdle,           // The process has survived its replay, and is blocked.
    kPolling,        // The same, but it has only polled, which it may also do within a task.
    kAcceptance,     // The payload is an Envelope with the peer and the transfer id.
    kCode,           // The payload is a RankCode.
    kReplayRequest,  // For the next portion.
    kUntraced,       // The process needs the tracer for its replay, and awaits kExit.
    kFinalizing,     // It has replayed its MPI_Finalize.
    kFinalized,      // The answer to kRelease.
    kKeepalive,      // Lets the rank 0 of a later manual start detect this process.
  };

  Kind kind = Kind::kHello;
  std::vector<Event> events;  // Since the previous ones.
  TypeReference type;
  bool is_standard = false;  // As in ReissueEndpoint::Send.
  // In kIdle, if only a message from rank 0 ends the wait: the number of inputs that have arrived.
  std::optional<uint64_t> blocked_position;
  METACOMM_FIELDS(kind, events, type, is_standard, blocked_position)
};

// Where one copy of a broadcast belongs.
struct Recipient {
  ProcessId process;
  uint64_t position = 0;
  uint64_t input_id = 0;
  METACOMM_FIELDS(process, position, input_id)
};

struct Welcome {
  uint64_t pending_input_count = 0;  // They follow at once.
  bool has_events = false;
  bool lacks_tasks = false;  // The replay omits some.
  bool has_moved = false;    // Not all processes of the rank have run on this host.
  METACOMM_FIELDS(pending_input_count, has_events, lacks_tasks, has_moved)
};

// From rank 0 to a worker, or from a worker that forwards a broadcast.
struct MasterHeader {
  enum class Kind : uint8_t {
    kWelcome,  // The answer to kHello. The payload is a Welcome.
    kInput,
    kBroadcast,   // An input for each recipient. The first forwards it to the others.
    kAcceptance,  // From event.envelope.peer, of event.envelope.transfer_id.
    kLoggedEvent,
    kPortionEnd,
    kReplayEnd,
    kRelease,  // Every rank has called MPI_Finalize.
    kExit,     // The rank is restarted.
  };

  Kind kind = Kind::kInput;
  uint64_t position = 0;  // Numbers the inputs of one process from 0, since broadcasts take other paths.
  Event event;
  TypeReference type;
  std::vector<Recipient> recipients;
  METACOMM_FIELDS(kind, position, event, type, recipients)
};

}  // namespace metacomm::mpi
