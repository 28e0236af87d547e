#include "mpi/reissue/worker_log.h"

#include <numeric>

namespace metacomm::mpi {
namespace {

// A tail beyond either limit is stored as it is. Its size is measured at each multiple of the interval.
constexpr size_t kMaxTailLength = 16384;
constexpr uint64_t kMaxTailSize = 256 << 20;
constexpr size_t kTailCheckInterval = 64;

bool IsGap(const Event& event) { return event.kind == Event::Kind::kGap; }

bool IsTailFull(const std::vector<Event>& tail) {
  const auto add_size = [](uint64_t size, const Event& event) { return size + event.block.bytes.size(); };
  return tail.size() > kMaxTailLength ||
         (tail.size() % kTailCheckInterval == 0 &&
          std::accumulate(tail.begin(), tail.end(), uint64_t{0}, add_size) > kMaxTailSize);
}

}  // namespace

MessageRole WorkerLog::ClassifyInput(const Envelope& envelope) {
  if (envelope.HasCollectiveTag(CollectiveTag::kBarrier)) return MessageRole::kBarrier;
  if (envelope.HasDeclaredTag(rules_.persistent_tags) ||
      (rules_.has_persistent_broadcasts && envelope.peer == kMasterRank &&
       envelope.HasCollectiveTag(CollectiveTag::kBroadcast))) {
    return MessageRole::kPersistent;
  }
  if (envelope.HasDeclaredTag(rules_.stop_tags)) return MessageRole::kStop;
  if (!envelope.HasDeclaredTag(rules_.task_tags)) return MessageRole::kOther;
  if (prologue_message_count_ == rules_.prologue_message_count) return MessageRole::kTask;
  ++prologue_message_count_;
  return MessageRole::kOther;
}

Event& WorkerLog::AddInput(const Envelope& envelope, Block block) {
  Event input{
      .role = ClassifyInput(envelope), .id = ++input_count_, .envelope = envelope, .block = std::move(block)};
  return pending_inputs_.emplace_hint(pending_inputs_.end(), input_count_, std::move(input))->second;
}

const Event* WorkerLog::FindPendingInput(uint64_t id) const {
  const auto entry = pending_inputs_.find(id);
  return entry == pending_inputs_.end() ? nullptr : &entry->second;
}

void WorkerLog::CompleteInputEvent(Event& event) {
  const Event* const input = FindPendingInput(event.id);
  if (input == nullptr)
    throw Error(ErrorCode::kProtocol, "input " + std::to_string(event.id) + " is unknown or received");
  event.role = input->role;
  event.envelope = input->envelope;
  if (event.kind == Event::Kind::kProbe) {
    event.block.type = input->block.type;
    event.probed_size = input->block.bytes.size();
    return;
  }
  event.block = input->block;
  event.shared_extent = input->shared_extent;
  pending_inputs_.erase(event.id);
}

bool WorkerLog::HasSeveralOpenTasks() const {
  return open_tasks_ && rules_.task_message_count != 0 &&
         open_tasks_->input_count > rules_.task_message_count;
}

// A worker may take several tasks before it answers any, so the counts must agree.
bool WorkerLog::AreOpenTasksAnswered() const {
  if (!open_tasks_ || !open_tasks_->ends_with_result || !probed_task_ids_.empty()) return false;
  if (rules_.task_message_count == 0) return true;
  if (open_tasks_->input_count % rules_.task_message_count != 0) return false;
  const uint64_t task_count = open_tasks_->input_count / rules_.task_message_count;
  return open_tasks_->result_count >= task_count * std::max(rules_.result_message_count, 1U);
}

void WorkerLog::CloseOpenTasks() {
  const bool is_answered = AreOpenTasksAnswered();
  const std::optional<OpenTasks> tasks = std::exchange(open_tasks_, std::nullopt);
  if (is_answered) ++answer_count_;
  if (!tasks || !tasks->tail_index) return;
  if (!is_answered) return StoreTail();
  const auto first = tail_.begin() + static_cast<ptrdiff_t>(*tasks->tail_index);
  if (compares_answers_)
    last_omitted_task_.assign(std::move_iterator(first), std::move_iterator(tail_.end()));
  tail_.erase(first, tail_.end());
  if (!tail_.empty() && IsGap(tail_.back())) return;
  DropSupersededEvents();
  tail_.push_back({.kind = Event::Kind::kGap, .id = ++gap_count_});
}

// The events after the last gap replace earlier ones between two gaps, if both are the same persistent
// messages.
void WorkerLog::DropSupersededEvents() {
  const auto are_alike = [](const Event& left, const Event& right) {
    return left.kind == right.kind && left.role == right.role && left.stream == right.stream &&
           left.envelope.address == right.envelope.address && left.envelope.tag == right.envelope.tag;
  };
  const auto latest = std::find_if(tail_.rbegin(), tail_.rend(), IsGap).base();
  if (std::ranges::find(latest, tail_.end(), MessageRole::kPersistent, &Event::role) == tail_.end()) return;
  for (auto gap = std::find_if(tail_.begin(), latest, IsGap); gap != latest && gap + 1 != latest;) {
    const auto next_gap = std::find_if(gap + 1, latest, IsGap);
    if (std::equal(gap + 1, next_gap, latest, tail_.end(), are_alike)) {
      tail_.erase(gap + 1, next_gap + 1);
      return;
    }
    gap = next_gap;
  }
}

void WorkerLog::StoreTail() {
  for (const Event& event : tail_) store_.AppendEvent(event);
  stored_count_ += tail_.size();
  tail_.clear();
  if (open_tasks_) open_tasks_->tail_index.reset();
}

void WorkerLog::HandleTaskInput(const Event& event) {
  if (!probed_task_ids_.contains(event.id)) {
    // Without result_messages, two results may be two answers, or one, so the worker may still hold a task.
    const auto is_ambiguous = [this] {
      return rules_.has_stateless_workers && rules_.result_message_count == 0 && HasSeveralOpenTasks();
    };
    if (AreOpenTasksAnswered() && !is_ambiguous()) CloseOpenTasks();
    if (!open_tasks_) open_tasks_ = {event, tail_.size()};
    ++open_tasks_->input_count;
    if (is_ambiguous()) StoreTail();
  }
  if (event.kind == Event::Kind::kProbe) {
    probed_task_ids_.insert(event.id);
  } else {
    probed_task_ids_.erase(event.id);
  }
  if (!open_tasks_) return;
  open_tasks_->ends_with_result = false;
  if (open_tasks_->first_input.id == event.id) open_tasks_->first_input.block = event.block;
}

void WorkerLog::HandleResult(Event& event) {
  if (!open_tasks_) return;
  ++open_tasks_->result_count;
  open_tasks_->ends_with_result = true;
  event.may_differ = rules_.has_stateless_workers && !compares_answers_ && !HasSeveralOpenTasks();
}

void WorkerLog::HandleOtherEvent(const Event& event) {
  const bool is_collective =
      event.envelope.is_collective() || (event.selection && event.selection->has_operation);
  const bool ends_tasks = !IsOperationStream(event.stream) &&
                          (is_collective || event.role == MessageRole::kStop ||
                           event.role == MessageRole::kPersistent || event.role == MessageRole::kFinalize);
  // Messages without a result were no tasks, but ended a generation or the prologue.
  if (ends_tasks &&
      (AreOpenTasksAnswered() || (is_collective && open_tasks_ && open_tasks_->result_count == 0)))
    CloseOpenTasks();
  if (open_tasks_) StoreTail();
}

void WorkerLog::RecordEvent(Event event) {
  if (event.selection && event.selection->receive_count > 0) {
    if (event.selection->receive_count > 1 || event.selection->has_operation)
      joint_receive_count_ = event.selection->receive_count;
    held_selection_ = std::move(event);
    return;
  }
  if (event.kind == Event::Kind::kReceive || event.kind == Event::Kind::kProbe) CompleteInputEvent(event);
  const bool is_neutral =
      event.kind == Event::Kind::kCancellation || (event.selection && !event.selection->has_operation);
  if (event.role == MessageRole::kTask) {
    HandleTaskInput(event);
  } else if (event.role == MessageRole::kResult) {
    HandleResult(event);
  } else if (!is_neutral) {
    HandleOtherEvent(event);
  }
  const bool is_joint = event.kind == Event::Kind::kReceive && joint_receive_count_ > 0;
  if (is_joint) --joint_receive_count_;
  const bool may_be_omitted =
      open_tasks_ ? open_tasks_->tail_index && open_tasks_->first_input.stream == event.stream
                  : !IsOperationStream(event.stream) &&
                        (event.role == MessageRole::kPersistent || event.role == MessageRole::kBarrier ||
                         event.role == MessageRole::kResult);
  if (held_selection_) tail_.push_back(*std::exchange(held_selection_, std::nullopt));
  tail_.push_back(std::move(event));
  if (!rules_.has_stateless_workers || !may_be_omitted || is_joint || IsTailFull(tail_)) StoreTail();
}

void WorkerLog::StartReplay() {
  store_.StartReading();
  next_tail_index_ = 0;
  next_replayed_events_.clear();
  held_selection_.reset();
}

std::optional<Event> WorkerLog::ReadNextEvent() {
  while (next_replayed_events_.empty()) {
    std::optional<Event> event = store_.ReadNextEvent();
    if (!event && next_tail_index_ < tail_.size()) event = tail_[next_tail_index_++];
    if (!event || !IsGap(*event)) return event;
    // Otherwise the open tasks have the last answer.
    if (event->id == gap_count_ && !AreOpenTasksAnswered())
      next_replayed_events_.assign(last_omitted_task_.begin(), last_omitted_task_.end());
  }
  Event event = std::move(next_replayed_events_.front());
  next_replayed_events_.pop_front();
  return event;
}

const Event* WorkerLog::FindUnansweredTask() const {
  if (open_tasks_ && !AreOpenTasksAnswered()) {
    const Event* const probed_input = FindPendingInput(open_tasks_->first_input.id);
    return probed_input != nullptr ? probed_input : &open_tasks_->first_input;
  }
  for (const auto& [id, input] : pending_inputs_) {
    if (input.role == MessageRole::kTask) return &input;
  }
  return nullptr;
}

const Event* WorkerLog::FindCurrentTask() const {
  if (const Event* const task = FindUnansweredTask()) return task;
  // The result may have been a request for the next task, or the first part of an answer.
  return open_tasks_ && rules_.result_message_count == 0 ? &open_tasks_->first_input : nullptr;
}

}  // namespace metacomm::mpi
