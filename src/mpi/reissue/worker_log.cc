#include "mpi/reissue/worker_log.h"

#include "base/checksum.h"

namespace metacomm::mpi {
namespace {

uint64_t CountInputs(const std::vector<Step>& task) {
  return std::ranges::count(task, Step::Kind::kInput, &Step::kind);
}

bool HasNonzeroResult(const std::vector<Step>& task) {
  return std::ranges::any_of(task, [](const Step& step) {
    return step.kind == Step::Kind::kOutput &&
           std::ranges::any_of(step.block.bytes.view(), [](uint8_t byte) { return byte != 0; });
  });
}

}  // namespace

MessageRole WorkerLog::ClassifyInput(const Envelope& envelope) {
  if (envelope.HasCollectiveTag(CollectiveTag::kBarrier)) return MessageRole::kBarrier;
  if (envelope.HasDeclaredTag(rules_.persistent_tags) ||
      (rules_.has_persistent_broadcasts && envelope.peer == kMasterRank &&
       envelope.HasCollectiveTag(CollectiveTag::kBroadcast))) {
    return MessageRole::kPersistent;
  }
  if (!envelope.HasDeclaredTag(rules_.task_tags) || envelope.HasDeclaredTag(rules_.stop_tags)) {
    return MessageRole::kOther;
  }
  if (prologue_message_count_ == rules_.prologue_message_count) return MessageRole::kTask;
  ++prologue_message_count_;
  return MessageRole::kOther;
}

const Step& WorkerLog::AddInput(const Envelope& envelope, Block block) {
  Step step{
      .role = ClassifyInput(envelope), .id = ++input_count_, .envelope = envelope, .block = std::move(block)};
  return unconsumed_inputs_.emplace_hint(unconsumed_inputs_.end(), input_count_, std::move(step))->second;
}

const Step* WorkerLog::FindUnconsumedInput(uint64_t id) const {
  const auto entry = unconsumed_inputs_.find(id);
  return entry == unconsumed_inputs_.end() ? nullptr : &entry->second;
}

// A worker may take several tasks before it answers any, so the counts must agree.
bool WorkerLog::AreOpenTasksAnswered() const {
  if (!open_tasks_ || !open_tasks_->ends_with_result) return false;
  if (rules_.task_message_count == 0) return true;
  if (open_tasks_->input_count % rules_.task_message_count != 0) return false;
  const uint64_t task_count = open_tasks_->input_count / rules_.task_message_count;
  const uint64_t expected_count = task_count * std::max(rules_.result_message_count, 1U);
  return task_count == 1 ? open_tasks_->result_count >= expected_count
                         : open_tasks_->result_count == expected_count;
}

// Two inputs and two results may also be a task with a long answer, and one that is still held. Then the
// counts never agree again, so their first agreement is not trusted.
void WorkerLog::CutTasksIfAnswered() {
  if (!AreOpenTasksAnswered()) return;
  const bool is_ambiguous = rules_.result_message_count == 0 && rules_.task_message_count != 0 &&
                            open_tasks_->input_count > rules_.task_message_count;
  if (is_ambiguous && !std::exchange(have_counts_agreed_, true)) {
    open_tasks_->unconfirmed_input_count = open_tasks_->input_count;
  }
  if (open_tasks_->unconfirmed_input_count != open_tasks_->input_count) CutOpenTasks();
}

// Only a request for work has followed `input`. It is a task without a result, or it has ended a generation,
// and then has the same value each time.
bool WorkerLog::MayBeSentinel(const Step& input) {
  const uint64_t checksum = ComputeChecksum(input.block.bytes, input.envelope.tag);
  if (!sentinel_checksum_) sentinel_checksum_ = checksum;
  return sentinel_checksum_ == checksum;
}

void WorkerLog::CutOpenTasks() {
  OpenTasks tasks = *std::exchange(open_tasks_, std::nullopt);
  tasks.has_other_steps |= !tasks.has_answer && MayBeSentinel(trace_[tasks.first_index].step);
  if (++answer_count_ > max_cut_count_) return;
  std::vector<Step> last_task;
  for (Entry& entry : std::span(trace_).subspan(tasks.first_index)) {
    Step& step = entry.step;
    if (!tasks.has_other_steps) {
      last_task.push_back(std::move(step));
    } else if (step.kind == Step::Kind::kOutput) {
      step.block = {};
    }
  }
  if (tasks.has_other_steps) return;
  trace_.resize(tasks.first_index);
  if (trace_.empty() || trace_.back().step.kind != Step::Kind::kGap) {
    DropSupersededSteps();
    trace_.push_back({{.kind = Step::Kind::kGap}});
  }
  Entry& gap = trace_.back();
  gap.step.count += tasks.input_count;
  has_mixed_gap_ |=
      !gap.last_task.empty() && gap.last_task[0].envelope.address != last_task[0].envelope.address;
  if (HasNonzeroResult(last_task)) {
    gap.nonzero_task.clear();
  } else if (HasNonzeroResult(gap.last_task)) {
    gap.nonzero_task = std::move(gap.last_task);
  }
  gap.last_task = std::move(last_task);
  has_omitted_tasks_ = true;
}

// The steps after the last gap replace earlier ones between two gaps, if both are the same persistent
// messages.
void WorkerLog::DropSupersededSteps() {
  const auto is_gap = [](const Entry& entry) { return entry.step.kind == Step::Kind::kGap; };
  const auto has_role = [](MessageRole role) {
    return [role](const Entry& entry) { return entry.step.role == role; };
  };
  const auto are_alike = [](const Entry& left_entry, const Entry& right_entry) {
    const Step& left = left_entry.step;
    const Step& right = right_entry.step;
    return left.kind == right.kind && left.role == right.role &&
           left.envelope.address == right.envelope.address &&
           (left.role != MessageRole::kPersistent || left.envelope.tag == right.envelope.tag);
  };
  const auto latest = std::find_if(trace_.rbegin(), trace_.rend(), is_gap).base();
  if (std::none_of(latest, trace_.end(), has_role(MessageRole::kPersistent)) ||
      std::any_of(latest, trace_.end(), has_role(MessageRole::kOther))) {
    return;
  }
  // Any other message may be a reply, which needs its task, and that task's parameters.
  const auto first = std::find_if(trace_.rbegin(), trace_.rend(), [&](const Entry& entry) {
                       return !is_gap(entry) && entry.step.role == MessageRole::kOther;
                     }).base();
  for (auto gap = std::find_if(first, latest, is_gap); gap != latest && gap + 1 != latest;) {
    const auto next_gap = std::find_if(gap + 1, latest, is_gap);
    if (std::equal(gap + 1, next_gap, latest, trace_.end(), are_alike)) {
      for (Entry& entry : std::span(next_gap, latest)) entry.follows_dropped_step = true;
      trace_.erase(gap + 1, next_gap + 1);
      has_dropped_persistent_messages_ = true;
      return;
    }
    gap = next_gap;
  }
}

void WorkerLog::AppendOtherStep(Step step) {
  CutTasksIfAnswered();
  if (open_tasks_ && open_tasks_->result_count == 0 && GetLane(step.envelope.address) == Lane::kCollective) {
    // They were no tasks, but ended a generation or the prologue.
    open_tasks_.reset();
  } else if (open_tasks_) {
    open_tasks_->has_other_steps = true;
  }
  trace_.push_back({std::move(step)});
}

void WorkerLog::RecordConsumption(uint64_t id) {
  auto input = unconsumed_inputs_.extract(id);
  if (!input) throw Error(ErrorCode::kProtocol, "input " + std::to_string(id) + " is unknown or consumed");
  // A message that only a request for work follows, and then no task, may have ended a generation.
  if (open_tasks_ && !open_tasks_->has_answer && has_had_answer_) {
    const Step* const overtaken = FindUnconsumedInput(id - 1);
    open_tasks_->has_other_steps |=
        (overtaken != nullptr ? *overtaken : input.mapped()).role != MessageRole::kTask;
  }
  if (input.mapped().role != MessageRole::kTask) return AppendOtherStep(std::move(input.mapped()));
  answers_.EndAnswer();
  has_started_tasks_ = true;
  CutTasksIfAnswered();
  if (!open_tasks_) open_tasks_ = {.first_index = trace_.size()};
  ++open_tasks_->input_count;
  open_tasks_->ends_with_result = false;
  trace_.push_back({std::move(input.mapped())});
}

void WorkerLog::RecordOutput(MessageRole role, const Envelope& envelope, Block block, uint64_t checksum) {
  Step step{.kind = Step::Kind::kOutput, .role = role, .envelope = envelope, .checksum = checksum};
  if (role != MessageRole::kResult) return AppendOtherStep(std::move(step));
  const uint64_t portable_size = block.type ? GetPortableMessageSize(*block.type, block.bytes.size()) : 0;
  if (open_tasks_) step.block = std::move(block);
  trace_.push_back({std::move(step)});
  if (has_started_tasks_) answers_.RecordResult(envelope.tag, portable_size, checksum);
  if (!has_started_tasks_) request_checksums_.insert(checksum);
  if (!open_tasks_) return;
  if (!request_checksums_.contains(checksum)) has_had_answer_ = open_tasks_->has_answer = true;
  ++open_tasks_->result_count;
  open_tasks_->ends_with_result = true;
  // Otherwise only the next input shows that the answer is complete.
  if (rules_.result_message_count != 0 && open_tasks_->result_count % rules_.result_message_count == 0)
    CutTasksIfAnswered();
}

const Step* WorkerLog::FindUnansweredTask() const {
  if (open_tasks_ && !AreOpenTasksAnswered()) return &trace_[open_tasks_->first_index].step;
  for (const auto& [id, input] : unconsumed_inputs_) {
    if (input.role == MessageRole::kTask) return &input;
  }
  return nullptr;
}

const Step* WorkerLog::FindCurrentTask() const {
  // The result may have been a request for the next task, or the first part of an answer.
  const Step* const task = FindUnansweredTask();
  return task == nullptr && open_tasks_ ? &trace_[open_tasks_->first_index].step : task;
}

// The message after a gap may be a reply to its last result, such as an acknowledgement. Without that task, a
// wildcard receive would take the reply for a task.
bool WorkerLog::MayPrecedeReply(size_t gap_index) const {
  const Entry& gap = trace_[gap_index];
  if (gap.follows_dropped_step) return false;
  const auto following = std::span(trace_).subspan(gap_index + 1);
  // One message between several tasks and a collective operation has ended the generation.
  if (gap.step.count > CountInputs(gap.last_task) && following.size() > 1 &&
      GetLane(following[1].step.envelope.address) == Lane::kCollective)
    return false;
  return MayPrecedeOtherMessage(following);
}

// Whether the next input may be a point-to-point message other than a task. `following` is the rest of a
// trace.
bool WorkerLog::MayPrecedeOtherMessage(std::span<const Entry> following) const {
  const auto may_be_reply = [](const Step& step) {
    return step.kind == Step::Kind::kInput && step.role != MessageRole::kTask &&
           GetLane(step.envelope.address) == Lane::kPointToPoint;
  };
  for (const Entry& entry : following) {
    if (entry.step.kind != Step::Kind::kOutput) return may_be_reply(entry.step);
  }
  return unconsumed_inputs_.empty() || std::ranges::any_of(unconsumed_inputs_, [&](const auto& input) {
           return may_be_reply(input.second);
         });
}

std::vector<WorkerLog::Entry> WorkerLog::RestoreCutTasks(bool repeats_answered_task) const {
  const auto is_gap = [](const Entry& entry) { return entry.step.kind == Step::Kind::kGap; };
  const auto last_gap = std::find_if(trace_.rbegin(), trace_.rend(), is_gap);
  std::vector<Entry> trace;
  for (const Entry& entry : trace_) {
    const size_t index = trace.size();
    trace.push_back(entry);
    if (!is_gap(entry)) continue;
    trace[index].step.is_ordered =
        MayPrecedeOtherMessage(std::span(trace_).subspan(&entry - trace_.data() + 1));
    const bool is_restored =
        (repeats_answered_task && &entry == &*last_gap) || MayPrecedeReply(&entry - trace_.data());
    if (!is_restored) continue;
    for (const std::vector<Step>* task : {&entry.nonzero_task, &entry.last_task}) {
      trace[index].step.count -= CountInputs(*task);
      for (const Step& step : *task) trace.push_back({step});
    }
  }
  return trace;
}

std::vector<Step> WorkerLog::MakeReplay(bool repeats_answered_task) const {
  return OrderSteps(RestoreCutTasks(repeats_answered_task));
}

std::vector<Step> WorkerLog::MakeCompleteReplay(std::vector<Step> archived_steps) const {
  std::map<uint64_t, const Block*> logged_blocks;
  for (const Entry& entry : trace_) {
    if (entry.step.kind == Step::Kind::kInput) logged_blocks[entry.step.id] = &entry.step.block;
  }
  std::vector<Entry> trace;
  for (Step& step : archived_steps) {
    if (const auto block = logged_blocks.find(step.id); block != logged_blocks.end())
      step.block = *block->second;
    trace.push_back({std::move(step)});
  }
  return OrderSteps(trace);
}

std::vector<Step> WorkerLog::OrderSteps(const std::vector<Entry>& trace) const {
  // By id, apart for tasks and other inputs. A program may complete its receives in any order, but they must
  // match as they did, so no input overtakes an earlier one of its kind.
  std::array<std::map<uint64_t, const Step*>, 2> remaining;
  const auto get_remaining = [&](const Step& input) -> auto& {
    return remaining[input.role == MessageRole::kTask];
  };
  for (const Entry& entry : trace) {
    if (entry.step.kind == Step::Kind::kInput) get_remaining(entry.step)[entry.step.id] = &entry.step;
  }
  for (const auto& [id, input] : unconsumed_inputs_) get_remaining(input)[id] = &input;

  std::vector<Step> steps;
  const auto append_inputs = [&](auto& inputs, const Step& last) {
    while (!inputs.empty() && inputs.begin()->first <= last.id) {
      Step& input = steps.emplace_back(*inputs.extract(inputs.begin()).mapped());
      input.is_replayed = !unconsumed_inputs_.contains(input.id);
      input.is_ordered =
          input.role != MessageRole::kTask && (input.id == last.id || last.role == MessageRole::kTask);
    }
  };
  bool follows_omitted_tasks = false;
  for (const auto& [step, last_task, nonzero_task, follows_dropped_step] : trace) {
    for (const Step& filler : last_task) {
      if (filler.kind == Step::Kind::kInput) steps.emplace_back(filler).kind = Step::Kind::kFiller;
    }
    if (step.kind != Step::Kind::kInput) {
      follows_omitted_tasks |= step.kind == Step::Kind::kGap && step.count > 0;
      steps.push_back(step);
      continue;
    }
    // A task may need a message that was sent before it and consumed after it. A loop that counts its
    // tasks reaches that message only through fillers.
    if (step.role == MessageRole::kTask && follows_omitted_tasks) append_inputs(remaining[0], step);
    append_inputs(get_remaining(step), step);
  }
  for (const auto& [id, input] : unconsumed_inputs_) {
    if (get_remaining(input).contains(id)) steps.push_back(input);
  }
  return steps;
}

}  // namespace metacomm::mpi
