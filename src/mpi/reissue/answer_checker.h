// Follows the tasks and results of a worker's process, and checks its outputs. No I/O.
#pragma once

#include <set>

#include "mpi/reissue/event.h"

namespace metacomm::mpi {

// Its errors are fatal, and name the remedy.
class AnswerChecker {
 public:
  // `lacks_tasks` says that the replay of this process omits some.
  AnswerChecker(const MpiReissueRules& rules, double result_tolerance, bool lacks_tasks);

  MessageRole ClassifyOutput(const Envelope& envelope) const;
  // The program has received or probed an input.
  void HandleInput(MessageRole role, Lane lane, bool is_probe);
  // Throws if `output` differs from `logged`, and rank 0 may have relied on the difference.
  void CheckRepeatedOutput(const Event& logged, const Event& output);
  // Throws if `output` may depend on the omitted tasks, or continues an answer that differs.
  void CheckNewOutput(const Event& output);
  // Whether result_messages says that more results belong to the latest one.
  bool is_answer_partial() const {
    return rules_.result_message_count > 1 && owed_result_count_ % rules_.result_message_count != 0;
  }

 private:
  bool IsAnswerDue() const { return owed_result_count_ > 0 || is_answer_open_; }
  void CountOutput(const Event& output);

  const MpiReissueRules& rules_;
  const double result_tolerance_;
  const bool lacks_tasks_;
  std::set<uint64_t> request_checksums_;  // Of the results that precede the first task.
  uint64_t task_message_count_ = 0;
  uint64_t owed_result_count_ = 0;  // With result_messages = "any", one for each task.
  bool is_answer_open_ = false;     // With result_messages = "any": any number of results may follow.
  bool has_diverged_ = false;       // A result since the latest task differs, as Event::may_differ allows.
};

}  // namespace metacomm::mpi
