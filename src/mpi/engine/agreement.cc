#include "mpi/engine/agreement.h"

namespace metacomm::mpi {

void Agreement::Open(int rank, int size, Sender send) {
  rank_ = rank;
  size_ = size;
  send_ = std::move(send);
}

void Agreement::Start(uint32_t flag, std::set<int> acknowledged_ranks) {
  METACOMM_CHECK(is_decided());
  contribution_ = {contribution_.instance + 1, false, flag, failed_ranks_, std::move(acknowledged_ranks)};
  Contribute();
}

void Agreement::HandleMessage(int source, const AgreementMessage& message) {
  if (message.is_decision) {
    if (!is_decided() && message.instance == contribution_.instance) AdoptDecision(message);
  } else if (message.instance > decision_.instance) {
    contributions_[message.instance][source] = message;
    DecideIfReady();
  } else if (message.instance == decision_.instance) {
    send_(source, decision_);
  }
}

void Agreement::HandleFailure(int rank) {
  failed_ranks_.insert(rank);
  if (rank != coordinator_) return DecideIfReady();
  while (failed_ranks_.contains(coordinator_)) ++coordinator_;
  if (decision_.instance > 0 && coordinator_ != rank_) send_(coordinator_, decision_);
  if (!is_decided()) Contribute();
}

void Agreement::ForwardDecision() {
  int successor = (rank_ + 1) % size_;
  while (failed_ranks_.contains(successor)) successor = (successor + 1) % size_;
  if (successor != rank_) send_(successor, decision_);
}

void Agreement::Contribute() {
  if (coordinator_ == rank_) return HandleMessage(rank_, contribution_);
  send_(coordinator_, contribution_);
}

void Agreement::DecideIfReady() {
  if (is_decided() || coordinator_ != rank_) return;
  const auto& contributions = contributions_[contribution_.instance];
  if (contributions.size() + failed_ranks_.size() < static_cast<size_t>(size_)) return;
  for (int rank = 0; rank < size_; ++rank) {
    if (!contributions.contains(rank) && !failed_ranks_.contains(rank)) return;
  }
  AgreementMessage decision = contribution_;
  decision.is_decision = true;
  decision.failed_ranks = failed_ranks_;
  for (const auto& entry : contributions) {
    const AgreementMessage& contribution = entry.second;
    decision.flag &= contribution.flag;
    decision.failed_ranks.insert(contribution.failed_ranks.begin(), contribution.failed_ranks.end());
    std::erase_if(decision.acknowledged_ranks,
                  [&](int rank) { return !contribution.acknowledged_ranks.contains(rank); });
  }
  AdoptDecision(std::move(decision));
}

void Agreement::AdoptDecision(AgreementMessage decision) {
  decision_ = std::move(decision);
  for (const auto& [source, contribution] : contributions_[decision_.instance]) {
    if (source != rank_) send_(source, decision_);
  }
  contributions_.erase(decision_.instance);
}

}  // namespace metacomm::mpi
