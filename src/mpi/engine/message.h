#pragma once

#include <array>
#include <memory>
#include <vector>

#include "mpi/common/intrusive_list.h"
#include "mpi/datatype/block_storage.h"
#include "mpi/datatype/datatype.h"
#include "wire/identity.h"

namespace metacomm::mpi {

// What a message says before its payload.
struct MessageEnvelope {
  Rank sender = 0;
  int source = 0;  // The sender's rank in the communicator.
  int tag = 0;
  bool is_offered = false;   // The payload is still at the sender.
  uint64_t size = 0;         // Of the payload.
  uint64_t transfer_id = 0;  // Nonzero if the sender awaits the match.
  uint64_t excess_end = 0;   // Of a kExcessEager: the eager bytes from its sender up to its end.
  uint64_t receipt = 0;      // On a worker with [mpi_reissue], it names an input that is yet to be logged.
};

// A message that cannot go straight into the buffer of a receive.
struct Message : MessageEnvelope {
  Message() = default;
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;

  // Makes `block` refer to `payload_size` uninitialized bytes, and returns them.
  uint8_t* AllocatePayload(size_t payload_size) {
    block.is_borrowed = payload_size <= small_payload.size();
    auto storage = block.is_borrowed ? nullptr : AllocateBlockStorage(payload_size);
    uint8_t* const payload = block.is_borrowed ? small_payload.data() : storage.get();
    block.bytes = {std::move(storage), {payload, payload_size}};
    return payload;
  }

  Block block;  // May borrow small_payload.
  ListLinks<Message> arrival_links;
  ListLinks<Message> source_links;
  std::array<uint8_t, 64> small_payload;
};

using MessagePtr = std::unique_ptr<Message>;

// Reuses messages, so that a small one costs no allocation and usually no change of a reference count.
class MessagePool {
 public:
  // The block has no bytes.
  MessagePtr Create(const MessageEnvelope& envelope, const TypePtr& type) {
    MessagePtr message = spares_.empty() ? std::make_unique<Message>() : std::move(spares_.back());
    if (!spares_.empty()) spares_.pop_back();
    static_cast<MessageEnvelope&>(*message) = envelope;
    message->block.type = type;
    return message;
  }

  void Recycle(MessagePtr message) {
    message->block.bytes = {};
    message->block.is_borrowed = false;
    if (spares_.size() < kMaxSpareCount) spares_.push_back(std::move(message));
  }

 private:
  static constexpr size_t kMaxSpareCount = 1024;

  std::vector<MessagePtr> spares_;
};

}  // namespace metacomm::mpi
