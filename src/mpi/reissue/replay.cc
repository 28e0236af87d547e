#include "mpi/reissue/replay.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "ensemble/context/value_sample.h"

namespace metacomm::mpi {
namespace {

// Inputs are numbered from 1.
constexpr uint64_t kFillerId = 0;

enum ReceiptFlag : uint8_t { kIsTask = 1, kIsReplayed = 2, kIsCollective = 4, kFlagCount = 3 };

Receipt MakeReceipt(uint64_t id, bool is_task, bool is_replayed, bool is_collective = false) {
  return id << kFlagCount | (is_task ? kIsTask : 0) | (is_replayed ? kIsReplayed : 0) |
         (is_collective ? kIsCollective : 0);
}

// Returns the offsets of the scalars that differ, or nullopt if the blocks have different types or sizes.
std::optional<std::set<size_t>> FindChangedOffsets(const Block& left, const Block& right) {
  if (!left.type || !right.type || left.type->id() != right.type->id() ||
      left.bytes.size() != right.bytes.size())
    return std::nullopt;
  std::set<size_t> offsets;
  for (size_t offset = 0, size = 0; offset < left.bytes.size(); offset += size) {
    size = GetScalarType(left, offset).size();
    if (std::memcmp(left.bytes.data() + offset, right.bytes.data() + offset, size) != 0)
      offsets.insert(offset);
  }
  return offsets;
}

bool IsWait(const Step& step) { return step.kind == Step::Kind::kWait || step.kind == Step::Kind::kIdle; }

template <typename Exception = ReplayMismatch>
[[noreturn]] void ThrowMisuse(const std::string& reason) {
  throw Exception(kFatalErrorClass, "this worker was restarted, and " + reason);
}

[[noreturn]] void ThrowDivergence() {
  ThrowMisuse(
      "its answer differs from the part that rank 0 has already received; set result_messages in "
      "[mpi_reissue] to the number of messages in an answer, including any request for work");
}

}  // namespace

void Replay::AddStep(Step step) {
  if (step.kind == Step::Kind::kOutput) {
    step.id = next_output_key_++;
    expected_outputs_.push_back(step);
  }
  if (step.kind == Step::Kind::kInput && step.role == MessageRole::kTask && step.is_replayed)
    ++replayed_task_count_;
  if (history_.has_started_tasks && step.role == MessageRole::kTask) {
    task_addresses_.insert(step.envelope.address);
    if (step.kind == Step::Kind::kInput) unconsumed_task_addresses_[step.id] = step.envelope.address;
  }
  // Rank 0 is no longer waiting.
  if (wait_) prerequisites_.erase(kWaitKey);
  wait_.reset();
  if (!withheld_steps_.empty() && IsWait(withheld_steps_.back())) withheld_steps_.pop_back();
  withheld_steps_.push_back(std::move(step));
  ReleaseSteps();
}

bool Replay::IsWithheld(const Step& step) const {
  if (step.role == MessageRole::kTask || step.kind == Step::Kind::kGap) return !prerequisites_.empty();
  return step.kind == Step::Kind::kInput && awaited_result_key_;
}

bool Replay::ReleaseSteps(const std::optional<Stall>& stall) {
  bool has_ended_stall = false;
  while (!withheld_steps_.empty() && !IsWithheld(withheld_steps_.front())) {
    Step released = std::move(withheld_steps_.front());
    withheld_steps_.pop_front();
    has_ended_stall |= stall && released.kind == Step::Kind::kInput && stall->Matches(released.envelope);
    ReleaseStep(std::move(released));
  }
  return has_ended_stall;
}

void Replay::ReleaseStep(Step step) {
  const bool is_task = step.role == MessageRole::kTask;
  switch (step.kind) {
    case Step::Kind::kInput:
      if (step.is_ordered || (!is_task && !step.is_replayed && CountOmittedInputs() > 0))
        prerequisites_[step.id] = false;
      return deliver_(step, MakeReceipt(step.id, is_task, step.is_replayed,
                                        GetLane(step.envelope.address) == Lane::kCollective));
    case Step::Kind::kOutput:
      if (const auto output =
              std::ranges::find_if(expected_outputs_, [&](const Step& other) { return other.id >= step.id; });
          output == expected_outputs_.end() || output->id != step.id)
        return;
      if (step.role == MessageRole::kResult) {
        awaited_result_key_ = step.id;
      } else {
        prerequisites_[step.id] = false;
      }
      return;
    case Step::Kind::kFiller:
      return next_fillers_.push_back(std::move(step));
    case Step::Kind::kGap:
      fillers_ = std::exchange(next_fillers_, {});
      may_filler_await_reply_ = step.is_ordered;
      omitted_input_count_ += step.count;
      return;
    case Step::Kind::kWait:
    case Step::Kind::kIdle:
      if (step.count != (step.kind == Step::Kind::kWait ? sent_other_count_ : sent_count_)) return;
      wait_ = std::move(step);
      prerequisites_[kWaitKey] = false;
  }
}

void Replay::CompletePrerequisite(uint64_t key) {
  if (prerequisites_.erase(key) == 0) return;
  earlier_omitted_input_count_ += std::exchange(omitted_input_count_, 0);
  ReleaseSteps();
}

void Replay::EndWait() {
  wait_.reset();
  CompletePrerequisite(kWaitKey);
}

void Replay::HandleMatch(Receipt receipt) {
  if (const auto prerequisite = prerequisites_.find(receipt >> kFlagCount);
      prerequisite != prerequisites_.end()) {
    prerequisite->second = has_matched_since_task_ = true;
  }
}

void Replay::OpenTask(bool is_filler, bool is_replayed) {
  if (has_unanswered_task() && is_filler != is_in_filler_) {
    ThrowMisuse("its loop counts its tasks, and takes one before it has answered the previous one");
  }
  if (!is_replayed) CheckAnswerLength();
  const uint32_t message_count = rules_.task_message_count;
  if (!has_unanswered_task()) task_message_count_ = 0;
  if (message_count == 0) owed_result_count_ = missing_result_count_ = 0;
  // A worker that holds several tasks may have answered them in another order than its earlier process.
  has_unverified_result_ = has_diverged_ = has_unverified_result_ && missing_result_count_ > 0;
  if (task_message_count_++ % std::max(message_count, 1U) == 0) {
    owed_result_count_ += rules_.result_message_count;
    missing_result_count_ += std::max(rules_.result_message_count, 1U);
  }
  holds_several_tasks_ = missing_result_count_ > std::max(rules_.result_message_count, 1U);
  has_taken_task_ = has_open_task_ = true;
  has_taken_new_task_ |= !is_replayed;
  has_taken_filler_ |= is_filler;
  is_in_filler_ = is_filler;
  has_matched_since_task_ = has_polled_since_task_ = false;
  if (is_replayed && !is_filler) --replayed_task_count_;
  result_count_ = 0;
}

// The results that are left to suppress would be taken from the next answer.
void Replay::CheckAnswerLength() const {
  if (has_diverged_ && std::ranges::count(expected_outputs_, MessageRole::kResult, &Step::role) != 0)
    ThrowDivergence();
}

Replay::Consumption Replay::HandleConsumption(Receipt receipt, bool is_specific) {
  const uint64_t id = receipt >> kFlagCount;
  const bool is_task = (receipt & kIsTask) != 0;
  const bool is_collective = (receipt & kIsCollective) != 0;
  poll_counts_.clear();
  if (!is_collective) may_have_consumed_stop_ = !is_task;
  may_have_asked_for_task_ |= is_task || !(is_collective || is_specific);
  // The loop has asked for a task after its last filler too, and this is the reply to the surplus request.
  if (is_in_filler_ && has_open_task_ && has_requested_next_task_ && id != kFillerId)
    has_surplus_request_ = false;
  // As in WorkerLog, those messages were no tasks.
  if (is_collective && has_unanswered_task()) missing_result_count_ = 0;
  if (is_task) {
    latest_task_id_ = id;
    unconsumed_task_addresses_.erase(id);
    OpenTask(id == kFillerId, (receipt & kIsReplayed) != 0);
  } else if (result_count_ > 0) {
    has_open_task_ = false;
  }
  CompletePrerequisite(id);
  return {(receipt & kIsReplayed) != 0 ? std::nullopt : std::optional(id), is_task};
}

void Replay::RecordLookup(Stall::Kind kind, int tag) {
  const bool is_for_task = tag == MPI_ANY_TAG || Envelope{.tag = tag}.HasDeclaredTag(rules_.task_tags);
  has_polled_since_task_ |= is_for_task && kind == Stall::Kind::kPoll;
}

// What follows may be the reply to that message, and so no part of the latest answer.
void Replay::HandleProbe(Stall::Kind kind, int tag) {
  RecordLookup(kind, tag);
  may_have_asked_for_task_ = true;
  if (result_count_ > 0 && rules_.result_message_count == 0) has_open_task_ = false;
}

bool Replay::AwaitsWithheldTask(const Stall& stall) const {
  return !withheld_steps_.empty() && stall.Matches(withheld_steps_.front().envelope);
}

bool Replay::DeliverFiller(const Stall& stall) {
  if (fillers_.empty() || has_unanswered_task() || !stall.Matches(fillers_.front().envelope)) return false;
  // A loop may also count its tasks across prerequisites. A needless filler costs time, so those wait until
  // rank 0 does, or until the alternative is to release a task early.
  const bool uses_earlier_count = omitted_input_count_ == 0 && (wait_ || AwaitsWithheldTask(stall));
  uint64_t& count = uses_earlier_count ? earlier_omitted_input_count_ : omitted_input_count_;
  if (count == 0) return false;
  // The log has only one reply for all fillers. A complete replay repeats as many tasks, unless generations
  // were dropped, or the filler only uses rank 0's idle time.
  if (may_filler_await_reply_ && history_.has_alternative && !history_.has_dropped_persistent_messages &&
      !(wait_ && wait_->kind == Step::Kind::kIdle && !wait_->is_ordered && prerequisites_.size() == 1))
    ThrowMisuse("would repeat a task that may await a reply");
  // The loop then ends with a filler, and its last real task should have had no request for another.
  if (has_requested_next_task_ && latest_task_id_ >= fillers_.front().id) has_surplus_request_ = true;
  count -= std::min<uint64_t>(count, fillers_.size());
  for (const Step& filler : fillers_) deliver_(filler, MakeReceipt(kFillerId, true, true));
  return true;
}

// No filler can follow an unanswered message, which is a part of a task or has ended a generation. So the
// program gets one more message, and the prerequisites remain for the others. Returns whether it has.
bool Replay::OvertakePrerequisites(const Stall& stall) {
  if (!has_unanswered_task() || withheld_steps_.front().kind != Step::Kind::kInput) return false;
  const bool is_task_incomplete = task_message_count_ % std::max(rules_.task_message_count, 1U) != 0;
  // It may poll for its next task while it computes.
  if (stall.kind == Stall::Kind::kPoll && !is_task_incomplete && !has_matched_since_task_ &&
      polls_during_tasks_.value_or(true))
    return false;
  Step task = std::move(withheld_steps_.front());
  withheld_steps_.pop_front();
  ReleaseStep(std::move(task));
  ReleaseSteps();
  return true;
}

// The program waits for a task before it has completed the prerequisites. Returns whether it has dropped
// them.
bool Replay::DropPrerequisites(const Stall& stall) {
  if (prerequisites_.lower_bound(kFirstOutputKey) != prerequisites_.lower_bound(kWaitKey)) return false;
  if (omitted_input_count_ > 0) {
    if (stall.kind == Stall::Kind::kPoll) return false;
    ThrowMisuse(
        "waits for a task before it has received the messages that precede it, and no answered task can be "
        "repeated instead; if it still holds a task, set task_messages in [mpi_reissue]");
  }
  prerequisites_.clear();
  earlier_omitted_input_count_ += std::exchange(omitted_input_count_, 0);
  return true;
}

void Replay::HandleStall(const Stall& stall) {
  const Envelope awaited{
      .peer = stall.sender.value_or(kMasterRank), .address = stall.address, .tag = stall.tag};
  may_have_asked_for_task_ |= GetLane(stall.address) == Lane::kPointToPoint &&
                              (stall.kind != Stall::Kind::kExclusive || stall.tag == MPI_ANY_TAG ||
                               awaited.HasDeclaredTag(rules_.task_tags));
  if (GetLane(stall.address) == Lane::kPointToPoint) RecordLookup(stall.kind, stall.tag);
  if (stall.kind == Stall::Kind::kExclusive && withheld_steps_.empty()) CheckAnswerLength();
  if ((prerequisites_.empty() && !awaited_result_key_) ||
      (stall.kind == Stall::Kind::kPoll &&
       ++poll_counts_[{stall.address, stall.tag}] % kBlockingPollCount != 0))
    return;
  for (;;) {
    // The program needs something else before it can repeat that result.
    while (std::exchange(awaited_result_key_, std::nullopt)) {
      if (ReleaseSteps(stall)) return;
    }
    if (prerequisites_.empty() || DeliverFiller(stall)) return;
    if (!AwaitsWithheldTask(stall)) break;
    if (CountOmittedInputs() > 0 && OvertakePrerequisites(stall)) return;
    if (!DropPrerequisites(stall)) break;
    if (ReleaseSteps(stall)) return;
  }
  if (stall.kind != Stall::Kind::kExclusive) return;
  if (AwaitsWithheldTask(stall))
    ThrowMisuse("waits for a task before it has repeated the sends that preceded it");
  if (wait_ && wait_->kind == Step::Kind::kWait && wait_->is_ordered && stall.sender == kMasterRank &&
      (wait_->role == MessageRole::kFinalize || history_.has_dropped_persistent_messages)) {
    ThrowMisuse(
        "waits for a message that rank 0 will not send; end each generation with a tag of its own, and do "
        "not count the messages that [mpi_reissue] declares persistent");
  }
}

void Replay::CheckDeadlock(const Stall& stall) {
  if (!has_omitted_inputs()) return;
  if (history_.has_mixed_gap && history_.has_alternative && replayed_task_count_ > 0 &&
      !has_unanswered_task() && ++stall_count_before_replayed_tasks_ > 2 * kBlockingPollCount)
    ThrowMisuse("polls the communicator of an omitted task");
  if (stall.kind != Stall::Kind::kExclusive) return;
  const bool awaits_reply = has_taken_filler_ && GetLane(stall.address) == Lane::kPointToPoint &&
                            !stall.Matches(fillers_.front().envelope);
  // No other input was consumed between the tasks of a gap.
  const bool is_inside_gap = is_in_filler_ && has_open_task_ && omitted_input_count_ > 0;
  const bool is_mutual = wait_ && wait_->is_ordered && stall.sender == kMasterRank;
  // Every later input is queued behind the withheld steps, and an earlier process needed none to reach a
  // replayed task.
  if (withheld_steps_.empty() && replayed_task_count_ == 0 && !(awaits_reply && (is_inside_gap || is_mutual)))
    return;
  ThrowMisuse(
      "waits for a message that its replay lacks, such as the reply to a repeated task; end its loop with a "
      "stop message, or reply to every result");
}

bool Replay::MayAwaitOmittedTask(const Stall& stall) const {
  if (!has_omitted_inputs()) return false;
  const Envelope awaited{
      .peer = stall.sender.value_or(kMasterRank), .address = stall.address, .tag = stall.tag};
  const bool is_for_task =
      awaited.HasDeclaredTag(stall.tag == MPI_ANY_TAG ? std::vector{MPI_ANY_TAG} : rules_.task_tags) &&
      (history_.has_mixed_gap || task_addresses_.contains(stall.address));
  if (!is_for_task || has_unanswered_task()) return false;
  // A program may poll while it does other work. So a poll never ends the job, and after a stop message it
  // counts only if a gap follows that message.
  if (stall.kind == Stall::Kind::kPoll &&
      (!history_.has_alternative || (may_have_consumed_stop_ && omitted_input_count_ == 0)))
    return false;
  // A delivered task of the same communicator has matched another receive.
  return (wait_ && wait_->is_ordered) || !withheld_steps_.empty() ||
         std::ranges::any_of(unconsumed_task_addresses_,
                             [&](const auto& task) { return task.second != stall.address; });
}

MessageRole Replay::ClassifyOutput(const Envelope& envelope) const {
  if (envelope.HasCollectiveTag(CollectiveTag::kBarrier)) return MessageRole::kBarrier;
  return envelope.HasDeclaredTag(rules_.result_tags) ? MessageRole::kResult : MessageRole::kOther;
}

void Replay::CompareResults(const Block& expected, const Block& block) {
  if (!expected.type || std::isinf(result_tolerance_)) {
    const auto offsets = FindChangedOffsets(expected, block);
    std::set<size_t>& varying_offsets = varying_offsets_[result_count_];
    if (offsets && !holds_several_tasks_) varying_offsets.insert(offsets->begin(), offsets->end());
    if (!offsets || !std::ranges::includes(varying_offsets, *offsets)) has_unverified_result_ = has_diverged_;
    return;
  }
  const ValueSample reference = SampleValues(*expected.type, expected.bytes);
  const ValueSample sample = block.type ? SampleValues(*block.type, block.bytes) : ValueSample();
  const auto differences = MeasureDifferences(reference, sample, result_tolerance_);
  if (differences.empty() && ListDifferentFiles(reference, sample).empty()) return;
  has_failed_repetition_ = true;
  if (rules_.is_trial) return;
  // A wildcard receive may have taken a filler for a reply.
  if (has_taken_filler_ && history_.has_alternative) ThrowDivergence();
  ThrowMisuse<MpiError>(
      fmt::format("does not reproduce its last answer: it changes {}. It depends on earlier tasks, as a "
                  "random stream does; or set result_messages or prologue_messages in [mpi_reissue]. If that "
                  "does not matter, set result_tolerance = inf",
                  differences.empty() ? "its bytes" : FormatDifferences(differences)));
}

bool Replay::SuppressOutput(MessageRole role, const Envelope& envelope, const Block& block,
                            uint64_t checksum) {
  const bool is_request = IsRequest(role, checksum);
  if (role == MessageRole::kResult && is_in_filler_ && (IsAnswerDue() || (is_request && has_open_task_)))
    return true;
  if (is_request && !has_open_task_ && std::exchange(has_surplus_request_, false)) return true;
  const auto expected = std::ranges::find_if(expected_outputs_, [&](const Step& other) {
    return other.envelope.peer == envelope.peer && other.envelope.address == envelope.address;
  });
  // The log lacks a request for which the surplus one of an earlier process stood.
  if (expected == expected_outputs_.end()) return is_request && has_taken_filler_ && replayed_task_count_ > 0;
  if (is_request && has_taken_filler_ && expected->role == role && expected->envelope.tag != envelope.tag)
    return true;
  if (expected->role != role || (role != MessageRole::kResult && expected->envelope.tag != envelope.tag)) {
    ThrowMisuse("does not repeat the sends of its earlier process in their order");
  }
  // Rank 0 may have used a result that depended on omitted tasks.
  if (history_.is_complete && expected->checksum != checksum) {
    if (!history_.has_unverified_last_answer || replayed_task_count_ > 0) ThrowDivergence();
    ThrowMisuse<MpiError>(
        "rank 0 has received a last answer that changes when all tasks are repeated; if that does not "
        "matter, set stop_tags in [mpi_reissue] to any other tag");
  }
  // A request for work must not take the place of an answer, or the reverse.
  if (has_taken_task_ && expected->envelope.tag != envelope.tag &&
      (is_request || IsRequest(role, expected->checksum) || !has_open_task_))
    ThrowDivergence();
  has_diverged_ |= role == MessageRole::kResult && has_open_task_ && expected->checksum != checksum;
  if (has_diverged_ && has_taken_new_task_) ThrowDivergence();
  if (has_open_task_ && expected->checksum != checksum) CompareResults(expected->block, block);
  const uint64_t key = expected->id;
  expected_outputs_.erase(expected);
  if (awaited_result_key_ == key) awaited_result_key_.reset();
  CompletePrerequisite(key);
  ReleaseSteps();
  return true;
}

void Replay::CheckNewOutput(MessageRole role, const Envelope& envelope, uint64_t checksum) const {
  if (role == MessageRole::kFinalize && replayed_task_count_ > 0)
    ThrowMisuse("has left its loop before a task that its earlier process had taken");
  if (!history_.has_started_tasks || role == MessageRole::kBarrier || role == MessageRole::kFinalize) return;
  const std::string consequence = ", which may depend on the tasks of its earlier process";
  if (GetLane(envelope.address) == Lane::kCollective) {
    if (rules_.has_stateless_collectives) return;
    ThrowMisuse<MpiError>(
        "contributes to a collective operation after its first task" + consequence +
        "; if it does not, or that does not matter, set stateless_collectives in [mpi_reissue]");
  }
  // A request for work may be repeated at any time.
  if (IsRequest(role, checksum) && !IsAnswerDue()) return;
  if (role != MessageRole::kResult || !IsAnswerDue()) {
    ThrowMisuse<MpiError>(
        "sends rank " + std::to_string(envelope.peer) + " a message with tag " +
        std::to_string(envelope.tag) + " that is not a declared answer to a task" + consequence +
        (role == MessageRole::kResult ? "; if it is a part of one, set result_messages in [mpi_reissue]"
                                      : ""));
  }
  if (has_diverged_) ThrowDivergence();
}

bool Replay::CheckOutput(MessageRole role, const Envelope& envelope, const Block& block, uint64_t checksum) {
  const bool is_result = role == MessageRole::kResult;
  if (is_result && !has_taken_task_) opening_checksums_.insert(checksum);
  if (is_result && has_unanswered_task())
    polls_during_tasks_ = polls_during_tasks_.value_or(false) || has_polled_since_task_;
  if (is_result && has_open_task_) ++result_count_;
  const bool is_new = !SuppressOutput(role, envelope, block, checksum);
  if (is_new) CheckNewOutput(role, envelope, checksum);
  if (is_result) {
    owed_result_count_ -= std::min<uint64_t>(owed_result_count_, 1);
    missing_result_count_ -= std::min<uint64_t>(missing_result_count_, 1);
    may_have_asked_for_task_ = false;
    has_requested_next_task_ = has_open_task_ && IsRequest(role, checksum);
  }
  if (!is_new) return false;
  ++sent_count_;
  if (!is_result) ++sent_other_count_;
  if (!is_result || (wait_ && wait_->kind == Step::Kind::kIdle)) EndWait();
  return true;
}

}  // namespace metacomm::mpi
