#include "result_log/replication/record_fetcher.h"

#include <fmt/format.h>

#include "result_log/reader/verification.h"

namespace metacomm {

bool RecordFetcher::FetchRecords(uint64_t position, const std::vector<HolderIndex>& sources) {
  if (request_) return true;
  for (const HolderIndex index : sources) {
    if (denials_.contains(index) && denials_.at(index).position == position) continue;
    request_ = {index, position};
    followers_.Send(index, {.kind = ReplicationMessage::Kind::kFetch, .position = position});
    return true;
  }
  return false;
}

bool RecordFetcher::HandleReply(HolderIndex index, const ReplicationMessage& message) {
  if (request_ != std::pair(index, message.position)) return false;
  request_.reset();
  if (message.records.empty()) denials_[index] = {message.position, message.value};
  return true;
}

void RecordFetcher::HandleDisconnect(HolderIndex index) {
  if (request_ && request_->first == index) request_.reset();
  denials_.erase(index);
}

void RecordFetcher::ThrowDamageError(uint64_t position) const {
  throw Error(ErrorCode::kCorruption,
              fmt::format("{}; {}. Restore the directory from a backup, or run `metacomm recover` to compute "
                          "the affected units again",
                          DescribeDamageAt(store_.directory(), position),
                          followers_.entries().empty() ? "the job has no log replica"
                                                       : "no replica has an intact copy"));
}

}  // namespace metacomm
