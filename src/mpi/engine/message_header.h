// The header of an MPI message (docs/internals/mpi-protocol.md): one byte for the kind, then varints.
#pragma once

#include <array>

#include "base/byte_stream.h"

namespace metacomm::mpi {

// Stored on the wire; append only.
enum class MessageKind : uint8_t {
  // With context id * 2 + lane, source, tag, type index and transfer id; an offer adds the payload size.
  kEager,  // The payload follows at once.
  kOffer,  // The payload follows as kPayload, after kAccept.
  // With a transfer id.
  kAccept,  // A receive has matched.
  kPayload,
  kCancelled,  // The answer to kCancel, if no receive had matched.
  // Others.
  kCancel,       // Context id, transfer id.
  kCredit,       // The number of eager bytes that receives have consumed since the previous kCredit.
  kType,         // Type index, then the type description.
  kRevoke,       // Context id.
  kAgreement,    // Context id, source, then the AgreementMessage.
  kAbortVote,    // The sender has only MPI_ERRORS_ARE_FATAL, and a rank has died.
  kExcessEager,  // As kEager, beyond the window. It needs no kAccept once a kCredit has covered it.
};

// Builds a header without allocating.
class MessageHeader {
 public:
  template <typename... Integers>
  explicit MessageHeader(MessageKind kind, Integers... fields) {
    static_assert(sizeof...(fields) <= kMaxFieldCount);
    bytes_[0] = static_cast<uint8_t>(kind);
    (Append(static_cast<uint64_t>(fields)), ...);
  }

  operator ByteView() const { return {bytes_.data(), size_}; }
  Bytes Concatenate(ByteView suffix) const {
    ByteWriter writer;
    writer.WriteRaw(*this);
    writer.WriteRaw(suffix);
    return writer.TakeBytes();
  }

 private:
  static constexpr size_t kMaxFieldCount = 6;
  static constexpr size_t kMaxVarintSize = 10;

  void Append(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_[size_++] = static_cast<uint8_t>(value | 0x80);
    bytes_[size_++] = static_cast<uint8_t>(value);
  }

  std::array<uint8_t, 1 + kMaxFieldCount * kMaxVarintSize> bytes_;
  size_t size_ = 1;
};

}  // namespace metacomm::mpi
