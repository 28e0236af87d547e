#pragma once

#include <functional>

#include "ensemble/protocol/messages.h"

namespace metacomm {

// Serialized types by type id.
using TypeRegistry = std::map<uint64_t, SharedBytes>;

// A sender relies on only this many of its latest TypeDefinitions, since each unit may have a type of its
// own.
constexpr size_t kMaxDefinedTypeCount = 256;

// The sending end of one hop of the result path. It retains each batch until it is removed, sends in the
// order of insertion within the receiver's credit, and sends everything again after a change of receiver.
class ResultOutbox {
 public:
  struct Entry {
    SharedBytes encoded;  // Empty while the batch is only in the spool.
    uint32_t size = 0;
    uint64_t type_id = 0;
    RangeSet units;  // The units whose results end in this batch.
    uint64_t generation = 0;
  };
  // Returns whether the path to the receiver accepts another batch.
  using SendFunction = std::function<bool(Message, const Entry*)>;

  // The outbox asks for more credit whenever it has less than `credit_reserve` bytes.
  explicit ResultOutbox(uint32_t credit_reserve) : credit_reserve_(credit_reserve) {}

  static Entry MakeEntry(SharedBytes encoded, const ResultBatch& batch);

  // Returns the batch id.
  uint64_t Insert(Entry entry);
  std::optional<Entry> Remove(uint64_t batch_id);
  // Inserts a removed batch again.
  void Restore(uint64_t batch_id, Entry entry);
  // No batch from `batch_id` on is sent.
  void SetSendLimit(uint64_t batch_id) { send_limit_ = batch_id; }
  // Drops or restores the bytes of a batch that is in the spool.
  void SetEncoded(uint64_t batch_id, SharedBytes encoded);

  // Begins with a new receiver, or a new connection to the same one.
  void Restart();
  void AddCredit(uint32_t size);
  void SetCreditReserve(uint32_t size) { credit_reserve_ = size; }
  // Sends until the credit or the path is exhausted, or the next batch is not in memory.
  void SendBatches(const TypeRegistry& types, const SendFunction& send);

  const std::map<uint64_t, Entry>& entries() const { return entries_; }
  uint64_t next_batch_to_send() const { return next_batch_to_send_; }
  uint64_t send_limit() const { return send_limit_; }
  uint64_t total_size() const { return total_size_; }
  uint64_t memory_size() const { return memory_size_; }

 private:
  uint32_t credit_reserve_;
  std::map<uint64_t, Entry> entries_;
  uint64_t next_batch_id_ = 0;
  uint64_t next_batch_to_send_ = 0;
  uint64_t send_limit_ = UINT64_MAX;
  uint64_t total_size_ = 0;
  uint64_t memory_size_ = 0;
  uint64_t credit_ = 0;
  bool is_credit_requested_ = false;
  std::set<uint64_t> sent_types_;
};

}  // namespace metacomm
