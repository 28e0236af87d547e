// Validates the arguments of sends and receives, and turns them into requests.
#pragma once

#include "mpi/runtime/communicator.h"

namespace metacomm::mpi {

// `count` values of a transferable type in the program's memory.
class Buffer {
 public:
  Buffer(const void* address, int64_t count, MPI_Datatype datatype)
      : Buffer(address, count, GetTransferableDatatype(datatype)) {}
  Buffer(const void* address, int64_t count, const DatatypePtr& datatype)
      : address_(const_cast<void*>(address)),
        count_(static_cast<uint64_t>(count)),
        datatype_(datatype.get()) {
    CheckNonNegative(MPI_ERR_COUNT, "count", count);
    if (datatype->predefined_handle() == MPI_DATATYPE_NULL) {
      owner_ = datatype;
    } else if (count > 0 && (address == nullptr || address == MPI_IN_PLACE)) {
      throw MpiError(MPI_ERR_BUFFER,
                     address == nullptr ? "the buffer is NULL" : "MPI_IN_PLACE is not allowed");
    }
  }

  void* address() const { return address_; }
  uint64_t count() const { return count_; }
  Datatype& datatype() const { return *datatype_; }

  // The same values, `offset` bytes further.
  Buffer Displace(int64_t offset) const {
    Buffer result = *this;
    result.address_ =
        reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(address_) + static_cast<uintptr_t>(offset));
    return result;
  }

  Buffer Slice(uint64_t first_index, uint64_t count) const {
    Buffer result = Displace(static_cast<int64_t>(first_index) * datatype_->memory_type()->extent());
    result.count_ = count;
    return result;
  }

  // The type must be an identity.
  ByteView GetBytes() const {
    return {static_cast<const uint8_t*>(address_), static_cast<size_t>(count_ * datatype_->packed_size())};
  }
  Block Pack() const { return datatype_->Pack(address_, count_); }
  Block PackOrBorrow() const { return datatype_->PackOrBorrow(address_, count_); }
  void Unpack(const Block& block) const { datatype_->Unpack(block, address_, count_); }
  // Makes `request` use this memory.
  void AttachTo(Request& request) const {
    request.datatype = datatype_;
    request.datatype_owner = owner_;
    request.buffer = address_;
    request.count = count_;
  }

 private:
  void* address_;
  uint64_t count_;
  Datatype* datatype_;
  DatatypePtr owner_;  // Null for a predefined type, whose reference count all threads would contend for.
};

inline void CheckDestination(const Communicator& communicator, int destination, int tag) {
  if (destination != MPI_PROC_NULL && (destination < 0 || destination >= communicator.peer_count())) {
    ThrowInvalidValue(MPI_ERR_RANK, "rank", destination);
  }
  CheckNonNegative(MPI_ERR_TAG, "tag", tag);
}

inline void CheckSource(const Communicator& communicator, int source, int tag) {
  CheckDestination(communicator, source == MPI_ANY_SOURCE ? 0 : source, tag == MPI_ANY_TAG ? 0 : tag);
}

// With `must_copy`, the request does not refer to the buffer.
inline void PrepareSend(Request& request, Communicator& communicator, const Buffer& buffer, int destination,
                        int tag, bool must_copy) {
  CheckDestination(communicator, destination, tag);
  request.context = &communicator.context();
  request.rank = destination;
  request.tag = tag;
  if (destination == MPI_PROC_NULL) return;
  if (buffer.datatype().is_identity() && !must_copy) {
    buffer.AttachTo(request);
  } else {
    request.block = buffer.Pack();
  }
}

inline void PrepareReceive(Request& request, Communicator& communicator, const Buffer& buffer, int source,
                           int tag) {
  CheckSource(communicator, source, tag);
  request.context = &communicator.context();
  request.rank = source;
  request.tag = tag;
  buffer.AttachTo(request);
}

// Copies a status to `destination`, which may be MPI_STATUS_IGNORE. MPI_ERROR changes only for an error.
inline void ReportStatus(const MPI_Status& status, MPI_Status* destination) {
  if (destination == MPI_STATUS_IGNORE) return;
  const int previous_error = destination->MPI_ERROR;
  *destination = status;
  if (status.MPI_ERROR == MPI_SUCCESS) destination->MPI_ERROR = previous_error;
}

}  // namespace metacomm::mpi
