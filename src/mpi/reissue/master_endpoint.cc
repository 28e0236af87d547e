// Rank 0: logs and relays the workers' messages, and hands each new process its replay.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <cstdio>

#include "datatype/scalar.h"
#include "mpi/common/process_exit.h"
#include "mpi/reissue/endpoint.h"
#include "mpi/reissue/protocol.h"
#include "mpi/reissue/send_windows.h"
#include "mpi/reissue/spill_file.h"
#include "mpi/reissue/step_archive.h"
#include "mpi/reissue/trial_recorder.h"
#include "mpi/reissue/worker_log.h"
#include "wire/process_record.h"

namespace metacomm::mpi {
namespace {

// A smaller broadcast costs no more than a recipient's entry, and is sent directly.
constexpr size_t kMinForwardedSize = 64;
// A log of this many steps shows a table that declares too little.
constexpr size_t kWarningLogSize = 10'000;
// From this many steps on, a log keeps its large messages other than tasks on disk.
constexpr size_t kSpillingLogSize = 64;
// Rank 0 is taken to be blocked if it still waits or polls this long after the latest message.
constexpr Duration kIdleTimeout = 1s;
// A full send window from which nothing is received for this long is taken for a deadlock.
constexpr Duration kWindowStallTimeout = 15s;
constexpr Duration kWindowCheckInterval = 500ms;
// Ends a job whose task takes down every host that runs it.
constexpr uint32_t kHostLossesPerAttempt = 10;

std::string DescribeTask(const Step& task) {
  constexpr int kShownValueCount = 8;
  const auto& [type, bytes, is_borrowed] = task.block;
  std::string values;
  size_t offset = 0;
  for (int index = 0; type && index < kShownValueCount && offset < bytes.size(); ++index) {
    const Type& scalar = GetScalarType(task.block, offset);
    values += index == 0 ? ": " : ", ";
    AppendScalarText(scalar.format(), bytes.data() + offset, values);
    offset += scalar.format().size;
  }
  return fmt::format("the task in its message {} (tag {}, {} bytes{}{})", task.id, task.envelope.tag,
                     bytes.size(), values, offset < bytes.size() ? ", ..." : "");
}

[[noreturn]] void AbortJob(const std::string& reason) {
  fmt::print(stderr, "metacomm: {}\n", reason);
  ProcessRecord::Attach().SetAborted();
  ExitProcess(1);
}

class MasterEndpoint final : public ReissueEndpoint {
 public:
  explicit MasterEndpoint(Environment environment)
      : ReissueEndpoint(std::move(environment)),
        job_(environment_.process.job),
        archive_(environment_.process.output_directory) {
    if (job_.mpi_reissue.is_trial) trial_.emplace(environment_.process.output_directory);
    workers_.reserve(job_.GetWorldSize());
    for (Rank rank = 0; rank < job_.GetWorldSize(); ++rank) {
      workers_.push_back(
          {rank, WorkerLog(job_.mpi_reissue, trial_ ? TrialRecorder::kUsedTaskCount : UINT64_MAX)});
    }
  }

  void ReportCode(const RankCode& code) override { CheckCode(kMasterRank, code); }

  bool Send(Envelope envelope, const Block& block, bool is_standard) override {
    if (is_standard && input_windows_.IsFull(envelope.peer)) {
      input_windows_.AddBlockedSend(envelope.peer, envelope.transfer_id);
      StartWindowTimer();
    } else if (is_standard) {
      envelope.transfer_id = 0;
    }
    AddInput(kMasterRank, envelope, MakeOwned(block));
    return envelope.transfer_id != 0;
  }

  // The block crosses each link once.
  void SendToAll(std::span<const Rank> destinations, Envelope envelope,
                 const Block& borrowed_block) override {
    const Block block = MakeOwned(borrowed_block);
    std::map<SiteIndex, MasterHeader> headers;
    for (const Rank rank : destinations) {
      Worker& worker = workers_.at(rank);
      envelope.peer = kMasterRank;
      const Step& input = worker.log.AddInput(envelope, block);
      const SiteIndex site = job_.GetSiteOfRank(rank);
      if (!worker.process || block.bytes.size() < kMinForwardedSize || site == job_.master_site ||
          environment_.messenger.HasMoved(rank)) {
        SendStep(worker, input);
        continue;
      }
      MasterHeader& header =
          headers.try_emplace(site, MasterHeader{MasterHeader::Kind::kBroadcast, 0, input}).first->second;
      header.recipients.push_back(
          {{rank, worker.process->incarnation}, worker.process->step_count++, input.id});
      auto& inputs = worker.process->forwarded_inputs;
      while (!inputs.empty() && worker.log.FindUnconsumedInput(inputs.front().id) == nullptr)
        inputs.pop_front();
      inputs.push_back({header.recipients[0].process.rank, header.recipients.back().position, input.id});
    }
    for (auto& [site, header] : headers) {
      if (block.type) header.type.description = SerializeType(*block.type);
      Transmit(header.recipients[0].process.rank, Serialize(header), block);
    }
    if (std::ranges::none_of(destinations,
                             [&](Rank rank) { return workers_[rank].log.size() >= kSpillingLogSize; }))
      return;
    const SharedBytes spilled = SpillToFile(block.bytes, environment_.process.output_directory);
    for (const Rank rank : destinations) workers_[rank].log.ReplaceLatestBytes(spilled);
  }

  void SendAcceptance(Rank sender, uint64_t transfer_id) override {
    RelayAcceptance(kMasterRank, {.peer = sender, .transfer_id = transfer_id});
  }

  void HandleMatch(Rank sender, uint64_t payload_size, Receipt /*receipt*/) override {
    for (const uint64_t id : output_windows_.RemoveMessage(sender, payload_size)) SendAcceptance(sender, id);
  }

  void HandleStall(const Stall& stall) override {
    if (restarted_ranks_.empty()) return;
    const Envelope awaited{.address = stall.address, .tag = stall.tag};
    if (stall.kind != Stall::Kind::kExclusive || stall.tag == MPI_ANY_TAG ||
        awaited.HasDeclaredTag(job_.mpi_reissue.result_tags)) {
      return AnnounceIdleness(stall);
    }
    if (stall.sender) return AnnounceWait(workers_.at(*stall.sender), MessageRole::kOther, true);
    for (const Rank rank : restarted_ranks_) AnnounceWait(workers_[rank], MessageRole::kOther, false);
  }

  void Finalize(Lock& lock) override {
    environment_.messenger.WaitUntil(lock, [&] {
      for (const Rank rank : restarted_ranks_) AnnounceWait(workers_[rank], MessageRole::kFinalize, true);
      return finalized_count_ + 1 == workers_.size();
    });
    // The workers have all that they need, and wait for this.
    environment_.messenger.Leave(lock);
  }

 private:
  struct ForwardedInput {
    Rank forwarder;
    uint64_t position;
    uint64_t id;
  };
  struct Process {
    Incarnation incarnation = 0;
    bool lacks_tasks = false;  // Its replay omits some.
    bool is_replaced = false;  // It was told to exit, and its messages are ignored.
    TypeEncoder sent_types;
    TypeDecoder received_types;
    uint64_t step_count = 0;
    uint64_t received_count = 0;        // Of the outputs.
    uint64_t received_other_count = 0;  // Of those that are not results.
    std::optional<std::pair<uint64_t, uint64_t>> announced_idleness;
    std::optional<std::tuple<uint64_t, uint64_t, MessageRole, bool>> announced_wait;
    std::list<ForwardedInput> forwarded_inputs;
    std::vector<std::pair<WorkerHeader, Block>> partial_answer;
  };
  struct Worker {
    Rank rank;
    WorkerLog log;
    std::unique_ptr<Process> process;  // Null until the first has said hello.
    uint32_t death_count = 0;          // Since a process last sent something new, or was idle.
    uint32_t host_loss_count = 0;      // Since the same time.
    std::string agent_name;            // Of its latest process.
    bool has_finalized = false;
    bool lacked_tasks_at_result = false;  // At the latest.
    bool needs_complete_replay = false;
    bool has_failed_complete_replay = false;
    bool has_unverified_last_answer = false;  // As in Replay::History.
  };

  static bool IsInWindow(const Step& input) {
    return input.envelope.peer == kMasterRank && GetLane(input.envelope.address) == Lane::kPointToPoint;
  }

  void StartWindowTimer() {
    if (std::exchange(has_window_timer_, true)) return;
    environment_.messenger.StartTimer(kWindowCheckInterval, [this] {
      has_window_timer_ = false;
      for (const Worker& worker : workers_) ResolveWindowDeadlock(worker.rank);
      environment_.messenger.NotifyWaiters();
    });
  }

  // A program may receive only after its sends have completed.
  void ResolveWindowDeadlock(Rank rank) {
    const bool is_mutual = input_windows_.HasBlockedSends(rank) && output_windows_.HasBlockedSends(rank);
    for (SendWindows* windows : {&input_windows_, &output_windows_}) {
      if (!windows->HasBlockedSends(rank)) continue;
      StartWindowTimer();
      const bool is_input = windows == &input_windows_;
      if (windows->AddStallDuration(rank, kWindowCheckInterval) < kWindowStallTimeout &&
          !(is_mutual && is_input))
        continue;
      windows->RaiseLimit();
      for (const uint64_t id : windows->TakeBlockedSends(rank))
        is_input ? environment_.handle_acceptance(rank, id) : SendAcceptance(rank, id);
    }
  }

  void AddInput(Rank sender, Envelope envelope, Block block) {
    Worker& worker = workers_.at(std::exchange(envelope.peer, sender));
    const Step& input = worker.log.AddInput(envelope, std::move(block));
    if (IsInWindow(input)) input_windows_.AddMessage(worker.rank, input.block.bytes.size());
    SendStep(worker, input);
    if (input.role != MessageRole::kTask && worker.log.size() >= kSpillingLogSize)
      worker.log.ReplaceLatestBytes(SpillToFile(input.block.bytes, environment_.process.output_directory));
  }

  void SendStep(Worker& worker, const Step& step, std::optional<uint64_t> position = {}) {
    Process* const process = worker.process.get();
    if (process == nullptr) return;
    const MasterHeader header{MasterHeader::Kind::kStep, position ? *position : process->step_count++, step,
                              process->sent_types.Encode(step.block.type)};
    Transmit(worker.rank, Serialize(header), step.block);
  }

  void SendControl(Worker& worker, const MasterHeader& header) {
    if (worker.process) Transmit(worker.rank, Serialize(header), {});
  }

  // Lets a worker that counts its tasks make up for the omitted ones.
  void AnnounceWait(Worker& worker, MessageRole role, bool is_exclusive) {
    if (worker.has_finalized || !restarted_ranks_.contains(worker.rank)) return;
    Process& process = *worker.process;
    const uint64_t count = process.received_other_count;
    if (process.announced_wait == std::tuple(count, process.step_count, role, is_exclusive)) return;
    SendStep(worker, {.kind = Step::Kind::kWait, .role = role, .is_ordered = is_exclusive, .count = count});
    process.announced_wait = {count, process.step_count, role, is_exclusive};
  }

  // Such a worker may also owe a message that ends a wait for results. It is told only when no result is due,
  // because a worker that counts nothing repeats its tasks in vain.
  void AnnounceIdleness(const Stall& stall) {
    if (const TimePoint now = GetMonotonicTime(); now < message_time_ + kIdleTimeout) {
      if (now < notification_time_) return;
      notification_time_ = message_time_ + kIdleTimeout;
      return environment_.messenger.NotifyWaitersAfter(notification_time_ - now);
    }
    const auto has_task = [](const Worker& worker) {
      return !worker.has_finalized && worker.log.FindUnansweredTask() != nullptr;
    };
    if (std::ranges::any_of(workers_, has_task)) return;
    for (const Rank rank : restarted_ranks_) {
      Worker& worker = workers_[rank];
      Process& process = *worker.process;
      if (worker.has_finalized || !process.lacks_tasks || stall.sender.value_or(rank) != rank ||
          process.announced_idleness == std::pair(process.received_count, process.step_count)) {
        continue;
      }
      SendStep(worker, {.kind = Step::Kind::kIdle,
                        .is_ordered = stall.kind == Stall::Kind::kExclusive && stall.sender,
                        .count = process.received_count});
      process.announced_idleness = {process.received_count, process.step_count};
    }
  }

  void RelayAcceptance(Rank receiver, Envelope envelope) {
    const Rank sender = std::exchange(envelope.peer, receiver);
    if (sender == kMasterRank) return environment_.handle_acceptance(receiver, envelope.transfer_id);
    SendControl(workers_.at(sender),
                {.kind = MasterHeader::Kind::kAcceptance, .step = {.envelope = envelope}});
  }

  void HandleMessage(Rank sender, const SharedBytes& encoded, SharedBytes payload) override {
    auto header = Deserialize<WorkerHeader>(encoded);
    Worker& worker = workers_.at(sender);
    if (header.kind == WorkerHeader::Kind::kHello) return HandleHello(worker, header);
    if (header.kind == WorkerHeader::Kind::kKeepalive) return;
    if (!worker.process) throw Error(ErrorCode::kProtocol, "the worker has not said hello");
    if (header.kind == WorkerHeader::Kind::kCode) return CheckCode(sender, Deserialize<RankCode>(payload));
    if (header.kind == WorkerHeader::Kind::kAcceptance) return RelayAcceptance(sender, header.envelope);
    if (worker.process->is_replaced) return;
    if (header.kind == WorkerHeader::Kind::kMismatch) {
      return SwitchReplay(worker, worker.needs_complete_replay ? "does not reproduce all its answers"
                                                               : "depends on tasks that its replay omits");
    }
    worker.has_unverified_last_answer |= header.has_stopped_at_result &&
                                         header.role == MessageRole::kFinalize &&
                                         MayHaveDeliveredReport(worker);
    if (header.has_stopped_at_result && header.role != MessageRole::kResult &&
        (MayHoldReport(worker) || (worker.has_unverified_last_answer && !worker.needs_complete_replay)) &&
        CanReplayCompletely(worker)) {
      return SwitchReplay(worker,
                          "has left its loop with an answer that may report on all its tasks (if not, set "
                          "stop_tags in [mpi_reissue])");
    }
    Block block{worker.process->received_types.Decode(header.type), std::move(payload)};
    auto& partial_answer = worker.process->partial_answer;
    if (header.kind == WorkerHeader::Kind::kPartialOutput) {
      partial_answer.emplace_back(std::move(header), std::move(block));
      return;
    }
    for (const auto& [part, part_block] : std::exchange(partial_answer, {})) Record(worker, part, part_block);
    Record(worker, header, block);
  }

  bool CanReplayCompletely(const Worker& worker) const {
    return archive_.is_complete() && !worker.has_failed_complete_replay && !trial_;
  }

  // The process has left its loop. Returns whether its held answer may depend on omitted tasks. One that
  // equals the intact workers' may too, as a count of rare events does.
  bool MayHoldReport(const Worker& worker) const {
    return worker.process->lacks_tasks && job_.mpi_reissue.stop_tags.empty() &&
           std::ranges::any_of(worker.process->partial_answer,
                               [](const auto& part) { return part.second.bytes.size() > 0; });
  }

  // As MayHoldReport, for an answer that rank 0's program already has.
  bool MayHaveDeliveredReport(const Worker& worker) const {
    const auto answer = worker.log.FindLastAnswer();
    return worker.lacked_tasks_at_result && !worker.needs_complete_replay && !worker.has_finalized &&
           job_.mpi_reissue.stop_tags.empty() && worker.process->partial_answer.empty() && answer &&
           answer->has_values;
  }

  // Replaces the process, and discards its held answer. A complete replay follows one with gaps, and the
  // reverse.
  void SwitchReplay(Worker& worker, std::string_view reason) {
    worker.has_failed_complete_replay = worker.needs_complete_replay;
    worker.needs_complete_replay = CanReplayCompletely(worker);
    fmt::print(stderr, "metacomm: rank {} {}, and is restarted {} its answered tasks\n", worker.rank, reason,
               worker.needs_complete_replay ? "to repeat" : "without");
    worker.process->is_replaced = true;
    SendControl(worker, {.kind = MasterHeader::Kind::kExit});
  }

  void CheckCode(Rank rank, const RankCode& code) {
    const std::vector<std::string> differences = code_record_.Add(rank, code);
    if (differences.empty()) return;
    AbortJob(fmt::format("rank {} differs from the code with which the job started in: {}", rank,
                         fmt::join(differences, "; ")));
  }

  void Record(Worker& worker, const WorkerHeader& header, const Block& block) {
    for (const uint64_t id : header.consumed_ids) {
      const Step* const input = worker.log.FindUnconsumedInput(id);
      if (input != nullptr) archive_.AppendStep(worker.rank, *input);
      if (input != nullptr && trial_) trial_->RecordMessage(worker.rank, true, input->envelope);
      if (input != nullptr && IsInWindow(*input)) {
        for (const uint64_t transfer_id :
             input_windows_.RemoveMessage(worker.rank, input->block.bytes.size()))
          environment_.handle_acceptance(worker.rank, transfer_id);
      }
      worker.log.RecordConsumption(id);
    }
    if (worker.log.size() >= kWarningLogSize && !std::exchange(has_warned_, true) && !trial_) {
      LogMessage(fmt::format(
          "the replay of rank {} has {} steps, and will take memory and time; [mpi_reissue] may need "
          "task_messages, result_messages, prologue_messages or a persistent key",
          worker.rank, worker.log.size()));
    }
    // A process may poll for other messages before it takes or completes the task that crashes it.
    const bool has_survived =
        header.kind == WorkerHeader::Kind::kIdle      ? worker.log.FindUnansweredTask() == nullptr
        : header.kind == WorkerHeader::Kind::kPolling ? worker.log.FindCurrentTask() == nullptr
                                                      : header.kind != WorkerHeader::Kind::kProgress;
    if (has_survived) worker.death_count = worker.host_loss_count = 0;
    if (header.kind == WorkerHeader::Kind::kOutput || header.kind == WorkerHeader::Kind::kPartialOutput) {
      RecordOutput(worker, header, block);
    }
    if (!trial_) return;
    const bool is_restarted = restarted_ranks_.contains(worker.rank);
    if (is_restarted && header.kind != WorkerHeader::Kind::kProgress) {
      trial_->RecordVerdict(header.kind != WorkerHeader::Kind::kDivergence);
    } else if (trial_->ShouldRestart(worker.log.answer_count())) {
      SendControl(worker, {.kind = MasterHeader::Kind::kExit});
    }
  }

  void RecordOutput(Worker& worker, const WorkerHeader& header, const Block& block) {
    Envelope envelope = header.envelope;
    worker.log.RecordOutput(header.role, envelope, block, header.checksum);
    archive_.AppendStep(worker.rank, {.kind = Step::Kind::kOutput,
                                      .role = header.role,
                                      .envelope = envelope,
                                      .checksum = header.checksum});
    if (header.role == MessageRole::kResult) worker.lacked_tasks_at_result = worker.process->lacks_tasks;
    ++worker.process->received_count;
    if (!restarted_ranks_.empty()) message_time_ = GetMonotonicTime();
    if (header.role != MessageRole::kResult) ++worker.process->received_other_count;
    if (header.role == MessageRole::kFinalize) {
      if (auto answer = worker.log.FindLastAnswer(); answer && header.has_stopped_at_result) {
        answer->rank = worker.rank;
        answer->lacks_tasks = worker.lacked_tasks_at_result && !worker.needs_complete_replay;
        last_answers_.push_back(*answer);
      }
      finalized_count_ += std::exchange(worker.has_finalized, true) ? 0 : 1;
      return CheckLastAnswers();
    }
    if (header.is_standard && output_windows_.IsFull(worker.rank)) {
      output_windows_.AddBlockedSend(worker.rank, envelope.transfer_id);
      StartWindowTimer();
    } else if (header.is_standard) {
      SendAcceptance(worker.rank, std::exchange(envelope.transfer_id, 0));
    }
    if (trial_) trial_->RecordMessage(worker.rank, false, envelope);
    if (envelope.peer != kMasterRank) return AddInput(worker.rank, envelope, block);
    envelope.peer = worker.rank;
    output_windows_.AddMessage(worker.rank, block.bytes.size());
    environment_.deliver(envelope, block, 0);
  }

  void CheckLastAnswers() const {
    const bool has_intact_worker = std::ranges::any_of(
        std::span(workers_).subspan(1),
        [](const Worker& worker) { return !worker.has_finalized && !worker.lacked_tasks_at_result; });
    const LastAnswer* const answer = FindUnverifiedAnswer(last_answers_, has_intact_worker);
    // With stop_tags, the table states that every message with a task's tag is a task.
    if (answer == nullptr || !job_.mpi_reissue.stop_tags.empty()) return;
    AbortJob(fmt::format(
        "fatal error in MPI_Finalize on rank {}: this worker was restarted, and left its loop after an "
        "MPI_Send "
        "or similar call with tag {}, which may report on the tasks of its earlier process; if that is an "
        "ordinary answer, set stop_tags in [mpi_reissue] to any other tag",
        answer->rank, answer->first_tag));
  }

  void HandleHello(Worker& worker, const WorkerHeader& hello) {
    const bool has_other_agent = std::exchange(worker.agent_name, hello.agent_name) != hello.agent_name;
    if (worker.process) HandleDeath(worker, has_other_agent);
    const bool is_complete = worker.needs_complete_replay && CanReplayCompletely(worker);
    worker.needs_complete_replay = is_complete;
    const std::vector<Step> steps =
        is_complete ? worker.log.MakeCompleteReplay(archive_.ReadSteps(worker.rank))
                    : worker.log.MakeReplay(!trial_ &&
                                            (std::isfinite(job_.result_tolerance) ||
                                             worker.log.HasAmbiguousResults() || worker.log.has_mixed_gap()));
    const bool lacks_tasks = std::ranges::any_of(
        steps, [](const Step& step) { return step.kind == Step::Kind::kGap && step.count > 0; });
    worker.process = std::make_unique<Process>(Process{hello.checksum, lacks_tasks});
    SendControl(worker,
                {.kind = MasterHeader::Kind::kWelcome,
                 .position = steps.size(),
                 .history = {{worker.log.has_started_tasks() && !trial_,
                              worker.log.has_dropped_persistent_messages() && !is_complete, is_complete,
                              (lacks_tasks || is_complete) && CanReplayCompletely(worker),
                              worker.log.has_mixed_gap(), worker.has_unverified_last_answer}}});
    for (const Step& step : steps) SendStep(worker, step);
  }

  // If another agent has restarted the rank, its host was lost, and its task is hardly to blame.
  void CountDeath(Worker& worker, bool is_host_loss) const {
    const Step* const task = worker.log.FindCurrentTask();
    const std::string subject =
        task != nullptr ? "before it answered " + DescribeTask(*task) : "outside a task";
    // One process may be unable to run all the tasks, as with a memory leak.
    if (worker.needs_complete_replay && !is_host_loss && worker.death_count + 1 >= job_.max_attempts) {
      worker.has_failed_complete_replay = true;
      worker.death_count = 0;
    }
    ++(is_host_loss ? worker.host_loss_count : worker.death_count);
    if (worker.host_loss_count / kHostLossesPerAttempt >= job_.max_attempts && !worker.has_finalized)
      AbortJob(
          fmt::format("rank {} has lost its host {} times {}", worker.rank, worker.host_loss_count, subject));
    if (worker.death_count >= job_.max_attempts && !worker.has_finalized) {
      AbortJob(fmt::format("rank {} has died {} times (max_attempts) {}", worker.rank, worker.death_count,
                           subject));
    }
    fmt::print(stderr, "metacomm: rank {} has died {}, and is restarted\n", worker.rank, subject);
  }

  void HandleDeath(Worker& worker, bool is_host_loss) {
    restarted_ranks_.insert(worker.rank);
    output_windows_.TakeBlockedSends(worker.rank);  // The new process reuses their ids.
    if (!worker.process->is_replaced) CountDeath(worker, is_host_loss);
    for (Worker& other : workers_) {
      if (!other.process || &other == &worker) continue;
      std::erase_if(other.process->forwarded_inputs, [&](const ForwardedInput& forwarded) {
        if (forwarded.forwarder != worker.rank) return false;
        if (const Step* input = other.log.FindUnconsumedInput(forwarded.id))
          SendStep(other, *input, forwarded.position);
        return true;
      });
    }
  }

  const JobDescription& job_;
  StepArchive archive_;
  std::vector<Worker> workers_;  // By rank; the first is unused.
  std::set<Rank> restarted_ranks_;
  SendWindows input_windows_;   // Rank 0's unconsumed messages.
  SendWindows output_windows_;  // The workers' unmatched ones.
  RankCodeRecord code_record_;
  std::vector<LastAnswer> last_answers_;
  size_t finalized_count_ = 0;
  TimePoint message_time_;       // Of the latest output since a restart.
  TimePoint notification_time_;  // When a blocked call next reports its stall.
  bool has_window_timer_ = false;
  bool has_warned_ = false;
  std::optional<TrialRecorder> trial_;
};

}  // namespace

std::unique_ptr<ReissueEndpoint> ReissueEndpoint::CreateForMaster(Environment environment) {
  return std::make_unique<MasterEndpoint>(std::move(environment));
}

}  // namespace metacomm::mpi
