// A stop message may have a task's tag, and a report of accumulated state a result's. So the answer at which
// a restarted worker leaves its loop is trusted only if the other workers show that it holds no state.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "wire/identity.h"

namespace metacomm::mpi {

struct LastAnswer {
  Rank rank = 0;
  bool lacks_tasks = false;  // The replay of the process that sent it omitted some.
  int first_tag = 0;
  bool has_values = false;
  uint64_t checksum = 0;
  uint64_t shape = 0;  // A hash of its tags and sizes.
  std::optional<uint64_t> previous_shape;
};

// Follows the answers of one worker.
class AnswerTracker {
 public:
  void RecordResult(int tag, uint64_t portable_size, uint64_t checksum) {
    if (!current_) current_ = {.first_tag = tag, .previous_shape = previous_shape_};
    current_->has_values |= portable_size > 0;
    current_->checksum = ExtendHash(current_->checksum, checksum);
    current_->shape = ExtendHash(ExtendHash(current_->shape, static_cast<uint64_t>(tag)), portable_size);
  }
  // The worker has taken another task.
  void EndAnswer() {
    if (current_) previous_shape_ = std::exchange(current_, std::nullopt)->shape;
  }
  // The results since then.
  const std::optional<LastAnswer>& current() const { return current_; }

 private:
  static uint64_t ExtendHash(uint64_t hash, uint64_t value) { return hash * 0x9e3779b97f4a7c15 + value + 1; }

  std::optional<LastAnswer> current_;
  std::optional<uint64_t> previous_shape_;
};

// `answers` are those at which workers have left their loops. Returns one that may depend on omitted tasks,
// or null. That is any from a process that lacks tasks, unless it is a constant acknowledgement: all workers
// have sent the same, one of them with all its tasks, and in the shape of an ordinary answer. With
// `has_intact_worker`, that one may be yet to come.
inline const LastAnswer* FindUnverifiedAnswer(const std::vector<LastAnswer>& answers,
                                              bool has_intact_worker = false) {
  const bool is_constant = (has_intact_worker || !std::ranges::all_of(answers, &LastAnswer::lacks_tasks)) &&
                           std::ranges::all_of(answers, [&](const LastAnswer& answer) {
                             return answer.checksum == answers[0].checksum;
                           });
  const auto unverified = std::ranges::find_if(answers, [&](const LastAnswer& answer) {
    return answer.lacks_tasks && answer.has_values && (!is_constant || answer.previous_shape != answer.shape);
  });
  return unverified == answers.end() ? nullptr : &*unverified;
}

}  // namespace metacomm::mpi
