#include "table/member/node_commit.h"

namespace metacomm {

NodeCommit::Outcome NodeCommit::Poll(TimePoint now) {
  if (!candidate_) {
    for (size_t index = 0; index < node_count_ && !candidate_; ++index) {
      const std::optional<CommitStatus> status = exchange_(index, {.holds_commit = true});
      if (!status) return Outcome::kFailed;
      if (status->is_at_commit) candidate_ = {index, status->latest_serial, now + timeout_};
    }
    if (!candidate_) return Outcome::kWaiting;
    for (size_t index = 0; index < node_count_; ++index) {
      if (index == candidate_->node_index) continue;
      const std::optional<CommitStatus> status = exchange_(index, {.is_frozen = true});
      if (!status || !status->is_idle || !status->is_observed) return Outcome::kFailed;
    }
  }
  if (QueryCommit().serial != 0) return Outcome::kCommitted;
  return now < candidate_->deadline ? Outcome::kWaiting : Outcome::kFailed;
}

CommitStatus NodeCommit::QueryCommit() const {
  const Candidate& candidate = candidate_.value();
  return exchange_(candidate.node_index, {.should_hold = true, .handled_serial = candidate.previous_serial})
      .value_or(CommitStatus());
}

void NodeCommit::Release(bool holds_commit) {
  candidate_.reset();
  for (size_t index = 0; index < node_count_; ++index) exchange_(index, {.holds_commit = holds_commit});
}

}  // namespace metacomm
