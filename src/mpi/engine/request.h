#pragma once

#include "mpi/common/address.h"
#include "mpi/common/intrusive_list.h"
#include "mpi/datatype/datatype.h"
#include "wire/job_description.h"

namespace metacomm::mpi {

struct Context;

constexpr MPI_Status kEmptyStatus = {MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_SUCCESS, 0, 0, 0};

// MPI_Status::private_flags has this bit and, above it, the result of AddProbedType or 0.
constexpr int kCancelledFlag = 1;

inline void SetProbedTypeKey(MPI_Status& status, int key) {
  status.private_flags = key << 1 | (status.private_flags & kCancelledFlag);
}
inline int GetProbedTypeKey(const MPI_Status& status) { return status.private_flags >> 1; }

inline void SetStatusSize(MPI_Status& status, uint64_t portable_size) {
  status.private_size_high = static_cast<unsigned>(portable_size >> 32);
  status.private_size_low = static_cast<unsigned>(portable_size);
}
inline uint64_t GetStatusSize(const MPI_Status& status) {
  return uint64_t{status.private_size_high} << 32 | status.private_size_low;
}

// One send or receive. It must not move from its start until Engine::IsComplete.
struct Request {
  enum class State : uint8_t {
    kPosted,        // A receive that no message has matched.
    kAwaitingPeer,  // A send that awaits its match, or a receive that awaits an offered payload.
    kReceiving,     // The payload is arriving.
    kDone,
  };

  // Set by the caller.
  Context* context = nullptr;
  Lane lane = Lane::kPointToPoint;
  int rank = MPI_PROC_NULL;  // The destination, or the source or MPI_ANY_SOURCE.
  int tag = 0;
  // A send transmits `count` values at `buffer`, whose type must be an identity, and a receive converts
  // into them. Without `datatype`, they transmit and fill `block` instead.
  Datatype* datatype = nullptr;
  void* buffer = nullptr;
  uint64_t count = 0;
  Block block;
  DatatypePtr datatype_owner;  // Keeps a derived type alive.

  // Set by the engine.
  State state = State::kDone;
  bool is_send = false;
  bool is_offered = false;       // The payload is sent only after the match.
  bool is_excess = false;        // It is sent beyond the window, and awaits its match or more credit.
  bool is_transmitting = false;  // The messenger may still read the payload of message `sequence`.
  uint64_t sequence = 0;
  uint64_t transfer_id = 0;
  uint64_t receipt = 0;      // Of the message that has matched, until its receive is logged.
  ListLinks<Request> links;  // While it is posted.
  MPI_Status status = kEmptyStatus;
  std::string error_message;  // If status.MPI_ERROR is set.

  // Of a send.
  const TypePtr& GetMessageType() const {
    return datatype != nullptr ? datatype->message_type() : block.type;
  }
  ByteView GetPayload() const {
    if (datatype == nullptr) return block.bytes;
    return {static_cast<const uint8_t*>(buffer), static_cast<size_t>(count * datatype->packed_size())};
  }

  void Fail(const MpiError& error) {
    status.MPI_ERROR = error.error_class();
    error_message = error.what();
    state = State::kDone;
  }
  void ThrowIfFailed() const {
    if (status.MPI_ERROR != MPI_SUCCESS) throw MpiError(status.MPI_ERROR, error_message);
  }
};

}  // namespace metacomm::mpi
