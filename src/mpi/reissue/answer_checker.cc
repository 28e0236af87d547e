#include "mpi/reissue/answer_checker.h"

#include <fmt/format.h>

#include <cmath>

#include "mpi/reissue/output_comparison.h"
#include "mpi/reissue/replay.h"

namespace metacomm::mpi {

AnswerChecker::AnswerChecker(const MpiReissueRules& rules, double result_tolerance, bool lacks_tasks)
    : rules_(rules),
      result_tolerance_(std::isinf(result_tolerance) ? kDefaultResultTolerance : result_tolerance),
      lacks_tasks_(lacks_tasks) {}

MessageRole AnswerChecker::ClassifyOutput(const Envelope& envelope) const {
  if (envelope.HasCollectiveTag(CollectiveTag::kBarrier)) return MessageRole::kBarrier;
  return envelope.HasDeclaredTag(rules_.result_tags) ? MessageRole::kResult : MessageRole::kOther;
}

void AnswerChecker::HandleInput(MessageRole role, Lane lane, bool is_probe) {
  if (role != MessageRole::kTask || is_probe) {
    if (lane == Lane::kPointToPoint && owed_result_count_ == 0) is_answer_open_ = false;
    return;
  }
  const uint32_t result_count = std::max(rules_.result_message_count, 1U);
  if (rules_.task_message_count == 0) {
    owed_result_count_ = result_count;
  } else if (task_message_count_ % rules_.task_message_count == 0) {
    owed_result_count_ += result_count;
  }
  ++task_message_count_;
  is_answer_open_ = rules_.result_message_count == 0;
  has_diverged_ = false;
}

void AnswerChecker::CountOutput(const Event& output) {
  if (output.role != MessageRole::kResult) return;
  if (task_message_count_ == 0 && lacks_tasks_) request_checksums_.insert(output.checksum);
  if (owed_result_count_ > 0) --owed_result_count_;
}

void AnswerChecker::CheckRepeatedOutput(const Event& logged, const Event& output) {
  const bool is_collective = output.envelope.is_collective();
  // The table of a stateless worker states that only its answers matter.
  const bool is_compared = rules_.has_stateless_workers
                               ? output.role == MessageRole::kResult && IsAnswerDue()
                               : !(is_collective && rules_.has_stateless_collectives);
  CountOutput(output);
  if (!is_compared || output.may_differ || logged.checksum == output.checksum) return;
  const std::string difference =
      DescribeOutputDifference(logged, output.block, result_tolerance_, rules_.varying_value_indices);
  has_diverged_ |= !difference.empty();
  if (difference.empty() || logged.may_differ) return;
  if (is_collective) {
    ThrowReplayError(fmt::format(
        "does not reproduce its contribution to a collective operation: it changes {}. If that "
        "does not matter, as with times or host names, set stateless_collectives in [mpi_reissue]",
        difference));
  }
  ThrowReplayError(fmt::format(
      "does not reproduce its {} with tag {}: it changes {}. {}If that does not matter, as with times, list "
      "the indices of those values in varying_values in [mpi_reissue], or set it to \"any\"",
      lacks_tasks_ ? "last answer" : "message", output.envelope.tag, difference,
      lacks_tasks_
          ? "If it depends on earlier tasks, as a random stream does, set stateless_workers = false. "
          : ""));
}

void AnswerChecker::CheckNewOutput(const Event& output) {
  const bool is_result = output.role == MessageRole::kResult, is_due = IsAnswerDue();
  CountOutput(output);
  if (is_result && is_due && has_diverged_) {
    ThrowReplayError(
        "its answer differs from the part that rank 0 has already received; set result_messages in "
        "[mpi_reissue]");
  }
  if (!lacks_tasks_ || output.role == MessageRole::kBarrier || output.role == MessageRole::kFinalize) return;
  const std::string consequence =
      ", which may depend on the tasks of its earlier process; set stateless_workers = false in "
      "[mpi_reissue]";
  if (output.envelope.is_collective()) {
    if (rules_.has_stateless_collectives) return;
    ThrowReplayError("contributes to a collective operation after its first task" + consequence +
                     ", or stateless_collectives if those values do not matter");
  }
  // A request for work may be repeated at any time.
  if (is_result && (is_due || request_checksums_.contains(output.checksum))) return;
  ThrowReplayError(
      fmt::format("sends rank {} a message with tag {} that is not a declared answer to a task{}{}",
                  output.envelope.peer, output.envelope.tag, consequence,
                  is_result ? ", or set result_messages if it is a part of an answer" : ""));
}

}  // namespace metacomm::mpi
