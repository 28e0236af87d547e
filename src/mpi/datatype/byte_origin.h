// MPI_BYTE data cannot be converted, so it means the same only on the ABI that wrote it. The type of a
// message with such bytes therefore names their origin, and keeps it while a collective operation forwards
// the message.
#pragma once

#include "datatype/type.h"

namespace metacomm::mpi {

// Whether a launcher has started this process.
bool HasJob();
// The ABI that this process's site declares, or the native ABI if there is none or no job.
const Abi& GetDeclaredAbi();
// Whether other ranks may have another ABI or build.
bool HasSeveralSites();

bool ContainsOpaqueBytes(const Type& type);
// Returns the origin of this process's opaque bytes, or nullopt if the job has portable_bytes.
std::optional<std::string> FindRequiredOrigin();

// The type of a message with values of `type` from this process: `type` itself, unless it has opaque bytes.
TypePtr AddOrigin(const TypePtr& type);
// The inverse.
const TypePtr& RemoveOrigin(const TypePtr& message_type);
// Whether the opaque bytes of the message are from another ABI.
bool HasForeignOrigin(const Type& message_type);
// Throws kConversion if they are, unless `may_be_portable` and the job has portable_bytes.
void CheckOrigin(const Type& message_type, bool may_be_portable = true);

// Whether MPI_Pack marks each opaque byte: the sites declare unlike ABIs, and the job lacks portable_bytes.
bool HasOriginMarks();
// Names this process's origin in one byte.
uint8_t GetOriginMark();
// Throws kConversion, for a packed byte with another mark.
[[noreturn]] void ThrowForeignPackedByte();

// In any other job, a buffer of MPI_PACKED has no marks, although its hosts may turn out to be unlike. So the
// process tracks what any of its buffers may hold, and says that in the type of its MPI_PACKED messages.
enum class PackedContent : uint8_t {
  kUnpacked,  // It has never packed or received anything, so its MPI_PACKED messages are raw memory.
  kValues,
  kOwnBytes,
  kForeignBytes,
};

void RecordPackedContent(PackedContent content);
// The type of this process's next MPI_PACKED message.
const TypePtr& GetPackedMessageType();
// Returns nullopt unless `message_type` is that of an MPI_PACKED message.
std::optional<PackedContent> FindPackedContent(const Type& message_type);

}  // namespace metacomm::mpi
