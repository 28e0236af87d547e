#include "mpi/reissue/endpoint.h"

#include "mpi/datatype/block_storage.h"

namespace metacomm::mpi {
namespace {

// The messenger asks for an acknowledgement of each payload that it does not copy.
constexpr size_t kMaxCopiedSize = 64 << 10;

}  // namespace

uint8_t* ReissueEndpoint::BeginMessage(Rank sender, ByteView header, size_t payload_size) {
  const auto storage = AllocateBlockStorage(payload_size + header.size());
  uint8_t* const header_copy = storage.get() + payload_size;
  std::copy_n(header.data(), header.size(), header_copy);
  arriving_messages_[sender] = {{storage, {header_copy, header.size()}},
                                {storage, {storage.get(), payload_size}}};
  return storage.get();
}

void ReissueEndpoint::EndMessage(Rank sender) {
  auto [header, payload] = std::exchange(arriving_messages_.at(sender), {});
  HandleMessage(sender, header, std::move(payload));
}

void ReissueEndpoint::SendToAll(Lock& lock, const LoggedCall& call, std::span<const Rank> destinations,
                                Event output) {
  for (const Rank destination : destinations) {
    output.envelope.peer = destination;
    Send(lock, call, output, false);
  }
}

void ReissueEndpoint::Transmit(Rank destination, ByteView header, const Block& block) const {
  if (block.bytes.size() <= kMaxCopiedSize) {
    environment_.messenger.SendCopy(destination, header, block.bytes);
  } else {
    environment_.messenger.SendShared(destination, header, MakeOwned(block).bytes);
  }
}

}  // namespace metacomm::mpi
