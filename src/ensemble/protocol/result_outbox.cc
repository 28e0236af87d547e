#include "ensemble/protocol/result_outbox.h"

namespace metacomm {

ResultOutbox::Entry ResultOutbox::MakeEntry(SharedBytes encoded, const ResultBatch& batch) {
  const bool ends_result =
      !batch.fragment || batch.fragment->offset + batch.payload.size() == batch.fragment->result_size;
  const auto size = static_cast<uint32_t>(encoded.size());
  return {std::move(encoded), size, batch.type_id, ends_result ? batch.units : RangeSet(), batch.generation};
}

uint64_t ResultOutbox::Insert(Entry entry) {
  Restore(next_batch_id_, std::move(entry));
  return next_batch_id_++;
}

void ResultOutbox::Restore(uint64_t batch_id, Entry entry) {
  total_size_ += entry.size;
  memory_size_ += entry.encoded.size();
  entries_.emplace_hint(entries_.end(), batch_id, std::move(entry));
}

std::optional<ResultOutbox::Entry> ResultOutbox::Remove(uint64_t batch_id) {
  auto node = entries_.extract(batch_id);
  if (!node) return std::nullopt;
  total_size_ -= node.mapped().size;
  memory_size_ -= node.mapped().encoded.size();
  return std::move(node.mapped());
}

void ResultOutbox::SetEncoded(uint64_t batch_id, SharedBytes encoded) {
  Entry& entry = entries_.at(batch_id);
  memory_size_ = memory_size_ + encoded.size() - entry.encoded.size();
  entry.encoded = std::move(encoded);
}

void ResultOutbox::Restart() {
  next_batch_to_send_ = 0;
  credit_ = 0;
  is_credit_requested_ = false;
  sent_types_.clear();
}

void ResultOutbox::AddCredit(uint32_t size) {
  credit_ += size;
  is_credit_requested_ = false;
}

void ResultOutbox::SendBatches(const TypeRegistry& types, const SendFunction& send) {
  uint32_t required_credit = credit_reserve_;
  for (auto next = entries_.lower_bound(next_batch_to_send_); next != entries_.end(); ++next) {
    const auto& [batch_id, entry] = *next;
    if (batch_id >= send_limit_) break;
    if (entry.size > credit_) {
      required_credit = std::max(required_credit, entry.size);
      break;
    }
    if (entry.encoded.empty()) break;
    const auto type = types.find(entry.type_id);
    if (type != types.end() && !sent_types_.contains(entry.type_id)) {
      if (sent_types_.size() == kMaxDefinedTypeCount) sent_types_.clear();
      sent_types_.insert(entry.type_id);
      send(TypeDefinition{type->second}, nullptr);
    }
    credit_ -= entry.size;
    next_batch_to_send_ = batch_id + 1;
    if (!send(Results{batch_id, entry.encoded}, &entry)) break;
  }
  if (credit_ < required_credit && !is_credit_requested_) {
    is_credit_requested_ = true;
    send(CreditRequest{required_credit}, nullptr);
  }
}

}  // namespace metacomm
