// Rank 0: logs and relays the workers' messages, and hands each new process its replay.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <cstdio>
#include <list>

#include "datatype/packed_value.h"
#include "datatype/scalar.h"
#include "mpi/common/process_exit.h"
#include "mpi/reissue/endpoint.h"
#include "mpi/reissue/protocol.h"
#include "mpi/reissue/send_windows.h"
#include "mpi/reissue/trial_recorder.h"
#include "mpi/reissue/worker_log.h"
#include "wire/process_record.h"

namespace metacomm::mpi {
namespace {

// A smaller broadcast costs no more than a recipient's entry, and is sent directly.
constexpr size_t kMinForwardedSize = 64;
// A stateless worker's log of this many events shows a table that declares too little.
constexpr size_t kWarningLogSize = 10'000;
// A full send window from which nothing is received for this long is taken for a deadlock.
constexpr Duration kWindowStallTimeout = 15s;
constexpr Duration kWindowCheckInterval = 500ms;
// Ends a job whose task takes down every host that runs it.
constexpr uint32_t kHostLossesPerAttempt = 10;

std::string DescribeTask(const Event& task) {
  constexpr int kShownValueCount = 8;
  const auto& [type, bytes, is_borrowed] = task.block;
  std::string values;
  size_t offset = 0;
  for (int index = 0; type && index < kShownValueCount && offset < bytes.size(); ++index) {
    const size_t value_offset = offset % type->size();
    const Type& scalar =
        *LocateOffset(*type, bytes.view().subspan(offset - value_offset), value_offset).scalar;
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
        storage_{LogFile(environment_.process.output_directory)} {
    if (job_.mpi_reissue.is_trial) trial_.emplace(environment_.process.output_directory);
    workers_.reserve(job_.GetWorldSize());
    for (Rank rank = 0; rank < job_.GetWorldSize(); ++rank)
      workers_.push_back({rank, WorkerLog(job_.mpi_reissue, std::isfinite(job_.result_tolerance), storage_)});
    if (!job_.mpi_reissue.is_statelessness_declared && !trial_) {
      fmt::print(
          stderr,
          "metacomm: a restarted worker will repeat all its tasks, so a death costs as much time as that "
          "rank has worked. `metacomm preflight` shows whether stateless_workers = true in "
          "[mpi_reissue] fits, which repeats two tasks; false omits this note\n");
    }
  }

  void ReportCode(const RankCode& code) override { CheckCode(kMasterRank, code); }

  bool Send(Lock& /*lock*/, const LoggedCall& /*call*/, Event output, bool is_standard) override {
    Envelope& envelope = output.envelope;
    if (is_standard && input_windows_.IsFull(envelope.peer)) {
      input_windows_.AddBlockedSend(envelope.peer, envelope.transfer_id);
      StartWindowTimer();
    } else if (is_standard) {
      envelope.transfer_id = 0;
    }
    AddInput(kMasterRank, envelope, MakeOwned(output.block));
    return envelope.transfer_id != 0;
  }

  // The block crosses each link once.
  void SendToAll(Lock& /*lock*/, const LoggedCall& /*call*/, std::span<const Rank> destinations,
                 Event output) override {
    const Block block = MakeOwned(output.block);
    const auto shared_extent = std::make_shared<std::optional<Extent>>();
    output.envelope.peer = kMasterRank;
    std::map<SiteIndex, MasterHeader> headers;
    for (const Rank rank : destinations) {
      Worker& worker = workers_.at(rank);
      Event& input = worker.log.AddInput(output.envelope, block);
      input.shared_extent = shared_extent;
      const SiteIndex site = job_.GetSiteOfRank(rank);
      if (!worker.process || block.bytes.size() < kMinForwardedSize || site == job_.master_site ||
          environment_.messenger.HasMoved(rank)) {
        SendInput(worker, input);
        continue;
      }
      MasterHeader& header =
          headers.try_emplace(site, MasterHeader{MasterHeader::Kind::kBroadcast, 0, input}).first->second;
      header.recipients.push_back(
          {{rank, worker.process->incarnation}, worker.process->input_count++, input.id});
      auto& inputs = worker.process->forwarded_inputs;
      while (!inputs.empty() && worker.log.FindPendingInput(inputs.front().id) == nullptr) inputs.pop_front();
      inputs.push_back({header.recipients[0].process.rank, header.recipients.back().position, input.id});
    }
    for (auto& [site, header] : headers) {
      if (block.type) header.type.description = SerializeType(*block.type);
      Transmit(header.recipients[0].process.rank, Serialize(header), block);
    }
  }

  void SendAcceptance(Rank sender, uint64_t transfer_id) override {
    RelayAcceptance(kMasterRank, {.peer = sender, .transfer_id = transfer_id});
  }

  void HandleMatch(Rank sender, uint64_t payload_size) override {
    for (const uint64_t id : output_windows_.RemoveMessage(sender, payload_size)) SendAcceptance(sender, id);
  }

  void HandleStall(const Stall& stall) override {
    if (stall.exclusive_sender) CheckDeadlock(workers_.at(*stall.exclusive_sender));
    if (!stall.awaits_any_sender || restarted_ranks_.empty()) return;
    const auto cannot_send = [](const Worker& worker) { return worker.has_finalized || IsBlocked(worker); };
    if (!std::all_of(workers_.begin() + 1, workers_.end(), cannot_send)) return;
    for (const Rank rank : restarted_ranks_) CheckDeadlock(workers_[rank]);
  }

  void Finalize(Lock& lock, const LoggedCall& /*call*/) override {
    environment_.messenger.WaitUntil(lock, [&] {
      for (const Rank rank : restarted_ranks_) CheckDeadlock(workers_[rank]);
      return finalized_count_ + 1 == workers_.size();
    });
    if (!job_.mpi_reissue.has_stateless_workers) ReleaseWorkers(lock);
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
    bool is_replaced = false;  // It was told to exit, which is no death.
    TypeEncoder sent_types;
    TypeDecoder received_types;
    uint64_t input_count = 0;
    std::optional<uint64_t> blocked_position;  // Of its latest header with events.
    std::list<ForwardedInput> forwarded_inputs;
    std::vector<WorkerHeader> partial_answer;
    enum class Phase : uint8_t { kRunning, kFinalizing, kReleased, kFinalized } phase = Phase::kRunning;
  };
  struct Worker {
    Rank rank;
    WorkerLog log;
    std::unique_ptr<Process> process;  // Null until the first has said hello.
    uint32_t death_count = 0;          // Since a process last made progress, or was idle.
    uint32_t host_loss_count = 0;      // Since the same time.
    Hello hello;                       // Of its latest process.
    bool has_moved = false;
    bool has_received_since_output = false;
    bool has_finalized = false;
  };

  // A worker that has died in MPI_Finalize has buffers to flush, and code to run after it. So a live process
  // of each must confirm the end, once all of them wait for it.
  void ReleaseWorkers(Lock& lock) {
    const auto have_all_reached = [&](Process::Phase phase) {
      return std::all_of(workers_.begin() + 1, workers_.end(),
                         [&](const Worker& worker) { return worker.process->phase >= phase; });
    };
    environment_.messenger.WaitUntil(lock, [&] {
      if (!have_all_reached(Process::Phase::kFinalizing)) return false;
      for (Worker& worker : std::span(workers_).subspan(1)) {
        if (worker.process->phase != Process::Phase::kFinalizing) continue;
        worker.process->phase = Process::Phase::kReleased;
        SendToWorker(worker, {MasterHeader::Kind::kRelease});
      }
      return have_all_reached(Process::Phase::kFinalized);
    });
  }

  static bool IsInWindow(const Event& input) {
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
    const Event& input = worker.log.AddInput(envelope, std::move(block));
    if (IsInWindow(input)) input_windows_.AddMessage(worker.rank, input.block.bytes.size());
    SendInput(worker, input);
  }

  void SendInput(Worker& worker, const Event& input) {
    if (worker.process)
      SendToWorker(worker, {MasterHeader::Kind::kInput, worker.process->input_count++, input});
  }

  void SendToWorker(Worker& worker, MasterHeader header) {
    if (!worker.process) return;
    header.type = worker.process->sent_types.Encode(header.event.block.type);
    Transmit(worker.rank, Serialize(header), header.event.block);
  }

  void SendReplayPortion(Worker& worker) {
    try {
      for (uint64_t size = 0; size < kReplayPortionSize;) {
        std::optional<Event> event = worker.log.ReadNextEvent();
        if (!event) return SendToWorker(worker, {MasterHeader::Kind::kReplayEnd});
        size += GetBufferedSize(event->block.bytes.size());
        SendToWorker(worker, {MasterHeader::Kind::kLoggedEvent, 0, std::move(*event)});
      }
    } catch (const Error& error) {
      AbortJob(
          fmt::format("rank {} cannot be restarted, because its log is lost: {}", worker.rank, error.what()));
    }
    SendToWorker(worker, {MasterHeader::Kind::kPortionEnd});
  }

  // Whether a process that lacks tasks has no task, and waits for a message that rank 0 has not sent.
  static bool IsBlocked(const Worker& worker) {
    const Process* const process = worker.process.get();
    return process != nullptr && process->lacks_tasks && process->blocked_position == process->input_count &&
           worker.log.FindUnansweredTask() == nullptr;
  }

  // Rank 0's program sends nothing before `worker` does.
  static void CheckDeadlock(const Worker& worker) {
    if (!IsBlocked(worker)) return;
    AbortJob(
        fmt::format("rank {} waits for a message that rank 0 will not send: this worker was restarted, and "
                    "its loop depends "
                    "on the tasks that its replay omits; set stateless_workers = false in [mpi_reissue]",
                    worker.rank));
  }

  void RelayAcceptance(Rank receiver, Envelope envelope) {
    const Rank sender = std::exchange(envelope.peer, receiver);
    if (sender == kMasterRank) return environment_.handle_acceptance(receiver, envelope.transfer_id);
    SendToWorker(workers_.at(sender),
                 {.kind = MasterHeader::Kind::kAcceptance, .event = {.envelope = envelope}});
  }

  void HandleMessage(Rank sender, const SharedBytes& encoded, SharedBytes payload) override {
    using Kind = WorkerHeader::Kind;
    auto header = Deserialize<WorkerHeader>(encoded);
    Worker& worker = workers_.at(sender);
    if (header.kind == Kind::kHello) return HandleHello(worker, Deserialize<Hello>(payload));
    if (header.kind == Kind::kKeepalive) return;
    if (!worker.process) throw Error(ErrorCode::kProtocol, "the worker has not said hello");
    if (header.kind == Kind::kCode) return CheckCode(sender, Deserialize<RankCode>(payload));
    if (header.kind == Kind::kAcceptance) return RelayAcceptance(sender, Deserialize<Envelope>(payload));
    if (header.kind == Kind::kReplayRequest) return SendReplayPortion(worker);
    if (header.kind == Kind::kFinalizing || header.kind == Kind::kFinalized) {
      worker.process->phase =
          header.kind == Kind::kFinalizing ? Process::Phase::kFinalizing : Process::Phase::kFinalized;
      worker.death_count = worker.host_loss_count = 0;
      return;
    }
    if (header.kind == Kind::kUntraced) return ReplaceProcess(worker);
    if (header.kind == Kind::kOutput || header.kind == Kind::kPartialOutput) {
      if (header.events.empty()) throw Error(ErrorCode::kProtocol, "the output has no event");
      header.events.back().block = {worker.process->received_types.Decode(header.type), std::move(payload)};
    }
    worker.process->blocked_position = header.blocked_position;
    auto& partial_answer = worker.process->partial_answer;
    partial_answer.push_back(std::move(header));
    if (partial_answer.back().kind == Kind::kPartialOutput) return;
    for (WorkerHeader& part : std::exchange(partial_answer, {})) RecordHeader(worker, part);
  }

  void ReplaceProcess(Worker& worker) {
    worker.process->is_replaced = true;
    SendToWorker(worker, {MasterHeader::Kind::kExit});
  }

  void CheckCode(Rank rank, const RankCode& code) {
    const std::vector<std::string> differences = code_record_.Add(rank, code);
    if (differences.empty()) return;
    AbortJob(fmt::format("rank {} differs from the code with which the job started in: {}", rank,
                         fmt::join(differences, "; ")));
  }

  void RecordHeader(Worker& worker, WorkerHeader& header) {
    bool has_survived = false;
    for (Event& event : header.events) {
      // The input that crashes a worker may be reported only by a later process.
      if (event.kind == Event::Kind::kReceive) has_survived |= RecordReceive(worker, event.id);
      if (event.kind == Event::Kind::kOutput) {
        has_survived = true;
        RecordOutput(worker, std::move(event), header.is_standard);
      } else {
        worker.log.RecordEvent(std::move(event));
      }
    }
    // A process may poll for other messages before it takes or completes the task that crashes it.
    has_survived |=
        (header.kind == WorkerHeader::Kind::kIdle && worker.log.FindUnansweredTask() == nullptr) ||
        (header.kind == WorkerHeader::Kind::kPolling && worker.log.FindCurrentTask() == nullptr);
    if (has_survived) worker.death_count = worker.host_loss_count = 0;
    WarnOfLog(worker);
    if (!trial_) return;
    if (restarted_ranks_.contains(worker.rank)) {
      trial_->RecordSurvival();
    } else if (trial_->ShouldRestart(worker.log.answer_count())) {
      ReplaceProcess(worker);
    }
  }

  void WarnOfLog(const Worker& worker) {
    if (!storage_.file.failure().empty() && !std::exchange(has_warned_of_loss_, true)) {
      fmt::print(stderr, "metacomm: the workers' log is lost, so the next death ends the job: {}\n",
                 storage_.file.failure());
    }
    if (job_.mpi_reissue.has_stateless_workers && worker.log.stored_count() >= kWarningLogSize && !trial_ &&
        !std::exchange(has_warned_of_size_, true)) {
      LogMessage(fmt::format(
          "the replay of rank {} has {} events, and will take time; [mpi_reissue] may need task_messages, "
          "result_messages, prologue_messages, stop_tags or a persistent key",
          worker.rank, worker.log.stored_count()));
    }
  }

  // Returns whether the worker has received another input since its latest output.
  bool RecordReceive(Worker& worker, uint64_t id) {
    const Event* const input = worker.log.FindPendingInput(id);
    if (input != nullptr && trial_) trial_->RecordMessage(worker.rank, true, input->envelope);
    if (input != nullptr && IsInWindow(*input)) {
      for (const uint64_t transfer_id : input_windows_.RemoveMessage(worker.rank, input->block.bytes.size()))
        environment_.handle_acceptance(worker.rank, transfer_id);
    }
    return std::exchange(worker.has_received_since_output, true);
  }

  void RecordOutput(Worker& worker, Event output, bool is_standard) {
    Event input{.envelope = output.envelope, .block = output.block};
    const bool is_final = output.role == MessageRole::kFinalize;
    if (output.sketch) output.block = {};
    worker.log.RecordEvent(std::move(output));
    worker.has_received_since_output = false;
    if (is_final) {
      finalized_count_ += std::exchange(worker.has_finalized, true) ? 0 : 1;
      return;
    }
    Envelope& envelope = input.envelope;
    if (is_standard && output_windows_.IsFull(worker.rank)) {
      output_windows_.AddBlockedSend(worker.rank, envelope.transfer_id);
      StartWindowTimer();
    } else if (is_standard) {
      SendAcceptance(worker.rank, std::exchange(envelope.transfer_id, 0));
    }
    if (trial_) trial_->RecordMessage(worker.rank, false, envelope);
    if (envelope.peer != kMasterRank) return AddInput(worker.rank, envelope, input.block);
    envelope.peer = worker.rank;
    output_windows_.AddMessage(worker.rank, input.block.bytes.size());
    environment_.deliver(input);
  }

  void HandleHello(Worker& worker, const Hello& hello) {
    if (worker.process) HandleDeath(worker, worker.hello.agent_name != hello.agent_name);
    worker.has_moved |= worker.process && worker.hello.host != hello.host;
    worker.hello = hello;
    const Welcome welcome{worker.log.pending_inputs().size(), !worker.log.is_empty(),
                          worker.log.has_omitted_tasks(), worker.has_moved};
    worker.process = std::make_unique<Process>(Process{hello.incarnation, welcome.lacks_tasks});
    SendToWorker(worker, {.kind = MasterHeader::Kind::kWelcome,
                          .event = {.block = {nullptr, SharedBytes(Serialize(welcome))}}});
    for (const auto& [id, input] : worker.log.pending_inputs()) SendInput(worker, input);
    worker.log.StartReplay();
    SendReplayPortion(worker);
  }

  // If another agent has restarted the rank, its host was lost, and its task is hardly to blame.
  void CountDeath(Worker& worker, bool is_host_loss) const {
    const Event* const task = worker.log.FindCurrentTask();
    const std::string subject =
        task != nullptr ? "before it answered " + DescribeTask(*task) : "outside a task";
    ++(is_host_loss ? worker.host_loss_count : worker.death_count);
    const bool is_needed = !worker.has_finalized || !job_.mpi_reissue.has_stateless_workers;
    if (worker.host_loss_count / kHostLossesPerAttempt >= job_.max_attempts && is_needed)
      AbortJob(
          fmt::format("rank {} has lost its host {} times {}", worker.rank, worker.host_loss_count, subject));
    if (worker.death_count >= job_.max_attempts && is_needed) {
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
        if (const Event* input = other.log.FindPendingInput(forwarded.id))
          SendToWorker(other, {MasterHeader::Kind::kInput, forwarded.position, *input});
        return true;
      });
    }
  }

  const JobDescription& job_;
  LogStorage storage_;
  std::vector<Worker> workers_;  // By rank; the first is unused.
  std::set<Rank> restarted_ranks_;
  SendWindows input_windows_;   // Rank 0's messages that are yet to be received.
  SendWindows output_windows_;  // The workers' unmatched ones.
  RankCodeRecord code_record_;
  size_t finalized_count_ = 0;
  bool has_window_timer_ = false;
  bool has_warned_of_size_ = false;
  bool has_warned_of_loss_ = false;
  std::optional<TrialRecorder> trial_;
};

}  // namespace

std::unique_ptr<ReissueEndpoint> ReissueEndpoint::CreateForMaster(Environment environment) {
  return std::make_unique<MasterEndpoint>(std::move(environment));
}

}  // namespace metacomm::mpi
