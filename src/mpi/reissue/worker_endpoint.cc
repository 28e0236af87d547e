// A worker: follows its replay, and then tells rank 0 the outcome of each call.
#include <unistd.h>

#include "mpi/common/process_exit.h"
#include "mpi/datatype/portable_form.h"
#include "mpi/reissue/answer_checker.h"
#include "mpi/reissue/endpoint.h"
#include "mpi/reissue/output_comparison.h"
#include "mpi/reissue/protocol.h"
#include "mpi/reissue/replay_files.h"
#include "mpi/reissue/send_windows.h"
#include "transport/site_client.h"
#include "wire/process_record.h"
#include "wire/rank_tracing.h"

namespace metacomm::mpi {
namespace {

// Taking a task shows that the previous one is answered. If that took this long, rank 0 is told at once, so
// that it is not repeated after a crash; otherwise the next result tells it.
constexpr Duration kReportedTaskDuration = 20ms;
constexpr size_t kMaxUnreportedEventCount = 64;
// Polls that have failed for this many times reissue_timeout count as a blocking receive.
constexpr int kPollingTimeoutFactor = 10;

class WorkerEndpoint final : public ReissueEndpoint {
 public:
  explicit WorkerEndpoint(Environment environment)
      : ReissueEndpoint(std::move(environment)), rules_(environment_.process.job.mpi_reissue) {}

  void Start(Lock& lock) override {
    const char* const agent_name = std::getenv(kAgentSocketVariable);
    SendControl(WorkerHeader::Kind::kHello,
                Serialize(Hello{environment_.process.incarnation, agent_name != nullptr ? agent_name : "",
                                environment_.process.host}));
    // From here on, rank 0 counts the crashes, so the agent restarts this rank without a delay.
    ProcessRecord::Attach().SetRunningUnit(0);
    WaitUntil(lock, [&] {
      return checker_ && next_position_ >= welcome_.pending_input_count && replay_.is_end_known();
    });
    if (replay_.has_ended()) {
      EndReplay();
    } else if (!rules_.has_stateless_workers) {
      RequireTracer(lock);
    }
    InstallFileCallFilter(!is_live_);
    if (environment_.process.launch_id == 0) ScheduleKeepalive();
  }

  void ReportCode(const RankCode& code) override { SendControl(WorkerHeader::Kind::kCode, Serialize(code)); }

  bool Send(Lock& lock, const LoggedCall& call, Event output, bool is_standard) override {
    // Once in each window, a send asks whether rank 0 has room.
    if (is_standard && (output.envelope.peer != kMasterRank || unchecked_size_ <= kSendWindowSize))
      output.envelope.transfer_id = 0;
    unchecked_size_ += GetBufferedSize(output.block.bytes.size());
    output.role = checker_->ClassifyOutput(output.envelope);
    return SendOutput(lock, call, std::move(output), is_standard);
  }

  void SendAcceptance(Rank sender, uint64_t transfer_id) override {
    SendControl(WorkerHeader::Kind::kAcceptance,
                Serialize(Envelope{.peer = sender, .transfer_id = transfer_id}));
  }

  bool ReplayCall(Lock& lock, const LoggedCall& call,
                  const std::function<void(const Event&)>& apply) override {
    if (is_live_ || has_failed_) return false;
    try {
      Replay::Outcome outcome = Replay::Outcome::kUnknown;
      WaitUntil(lock, [&] { return (outcome = FindOutcome(call)) != Replay::Outcome::kUnknown; });
      if (outcome == Replay::Outcome::kFailedPoll) {
        ExitIfJobHasEnded();
        replay_.CountFailedPoll(call);
        return true;
      }
      if (outcome == Replay::Outcome::kEvent) {
        const Event event = replay_.TakeEvent(call);
        CountEvent(call);
        HandleInput(event);
        apply(event);
        RequestEvents();
        WaitUntil(lock, [&] { return replay_.is_end_known(); });
      }
      if (replay_.has_ended()) EndReplay();
      return outcome == Replay::Outcome::kEvent;
    } catch (const MpiError&) {
      has_failed_ = true;
      throw;
    }
  }

  void RecordEvent(const LoggedCall& call, const Event& event) override {
    if (has_failed_) return;
    CountEvent(call);
    HandleInput(event);
    // Rank 0 has the rest of an input.
    replay_.LabelEvent(call, unreported_events_.emplace_back(
                                 Event{.kind = event.kind, .id = event.id, .selection = event.selection}));
    // The receives of a selection follow at once.
    if (event.selection && event.selection->receive_count > 0) return;
    bool is_due = unreported_events_.size() >= kMaxUnreportedEventCount;
    if (event.kind == Event::Kind::kReceive && event.role == MessageRole::kTask) {
      const TimePoint now = GetMonotonicTime();
      is_due |= now - std::exchange(task_time_, now) >= kReportedTaskDuration;
    }
    if (is_due) SendEvents({WorkerHeader::Kind::kProgress});
  }

  void RecordFailedPoll(const LoggedCall& call) override { replay_.CountFailedPoll(call); }

  void HandleStall(const Stall& stall) override {
    ExitIfJobHasEnded();
    if (!is_live_) return;
    // A process that lacks tasks reports each such wait, which may be a deadlock.
    const bool may_be_deadlock =
        welcome_.lacks_tasks &&
        (stall.exclusive_sender == kMasterRank || (stall.is_poll && stall.is_main && HasPolledTooLong()));
    if (may_be_deadlock && blocked_position_ != next_position_) {
      has_been_idle_ = true;
      return SendEvents({.kind = WorkerHeader::Kind::kIdle, .blocked_position = next_position_});
    }
    if (stall.is_main && !has_been_idle_ && (!stall.is_poll || !std::exchange(has_polled_, true))) {
      has_been_idle_ = !stall.is_poll;
      return SendEvents({has_been_idle_ ? WorkerHeader::Kind::kIdle : WorkerHeader::Kind::kPolling});
    }
    // The answer is shorter than result_messages says, or rank 0 is asked something in its middle.
    if (has_partial_answer_ ||
        (first_unreported_input_id_ != 0 && first_unreported_input_id_ < awaited_input_id_))
      SendEvents({WorkerHeader::Kind::kProgress});
  }

  void Finalize(Lock& lock, const LoggedCall& call) override {
    SendOutput(lock, call, {.role = MessageRole::kFinalize, .envelope = {.address = UINT64_MAX}}, false);
    if (!rules_.has_stateless_workers) {
      // Until rank 0 has this answer, it serves the replay of a further process.
      SendControl(WorkerHeader::Kind::kFinalizing);
      environment_.messenger.WaitUntil(
          lock, [&] { return is_released_ || environment_.messenger.HasEnded(kMasterRank); });
      SendControl(WorkerHeader::Kind::kFinalized);
    }
    environment_.messenger.WaitUntil(lock, [&] { return environment_.messenger.HasEnded(kMasterRank); });
    environment_.messenger.Leave(lock);
  }

 private:
  void WaitUntil(Lock& lock, const std::function<bool()>& is_done) const {
    if (is_done()) return;
    environment_.messenger.WaitUntil(lock, [&] {
      ExitIfJobHasEnded();
      return is_done();
    });
  }

  // The agent may not have known that this rank has had a process. It does after this one.
  void RequireTracer(Lock& lock) {
    if (!environment_.process.job.observes_units) return;
    const char* const problem = std::getenv(kReplayTracerVariable);
    if (problem == nullptr || std::getenv(kFirstProcessVariable) != nullptr) {
      NotifyRankTracer(TracerNotice::kUnknownPast);
      SendControl(WorkerHeader::Kind::kUntraced);
      WaitUntil(lock, [] { return false; });
    } else if (*problem != '\0') {
      ThrowReplayError(std::string("its replay could overwrite later files, because ") + problem +
                       "; if its tasks can be repeated, set stateless_workers = true in [mpi_reissue], or "
                       "observe = false");
    }
  }

  Replay::Outcome FindOutcome(const LoggedCall& call) {
    const Replay::Outcome outcome = replay_.FindOutcome(call);
    if (outcome == Replay::Outcome::kUnknown && !call.thread_key && call.stream == 0 &&
        replay_.AwaitsOnlyOperations() && !environment_.has_pending_operation())
      ThrowReplayError("has not started a non-blocking collective operation that its earlier process had");
    return outcome;
  }

  void EndReplay() {
    if (std::exchange(is_live_, true)) return;
    if (std::getenv(kReplayTracerVariable) != nullptr) EndFileRedirection(welcome_.has_moved);
    for (const Event& input : std::exchange(withheld_inputs_, {})) environment_.deliver(input);
    environment_.messenger.NotifyWaiters();
  }

  void RequestEvents() {
    if (!can_request_events_ || replay_.buffered_size() >= kReplayPortionSize) return;
    can_request_events_ = false;
    SendControl(WorkerHeader::Kind::kReplayRequest);
  }

  void HandleInput(const Event& event) {
    if (event.kind != Event::Kind::kReceive && event.kind != Event::Kind::kProbe) return;
    checker_->HandleInput(event.role, GetLane(event.envelope.address), event.kind == Event::Kind::kProbe);
    if (is_live_ && first_unreported_input_id_ == 0) first_unreported_input_id_ = event.id;
    if (is_live_ && event.id > last_pending_input_id_ && !std::exchange(has_fresh_input_, true))
      NotifyRankTracer(TracerNotice::kFreshInput);
  }

  void CountEvent(const LoggedCall& call) {
    first_poll_time_.reset();
    if (!IsOperationStream(call.stream)) ++program_event_count_;
    record_.SetEventCounts(++event_count_, program_event_count_);
  }

  // Without a task, a process that lacks tasks may send nothing. But it may poll for a while before it ends.
  bool HasPolledTooLong() {
    const TimePoint now = GetMonotonicTime();
    if (!first_poll_time_) first_poll_time_ = now;
    return now - *first_poll_time_ >= kPollingTimeoutFactor * environment_.process.job.reissue_timeout;
  }

  void ScheduleKeepalive() {
    environment_.messenger.StartTimer(environment_.process.job.reissue_timeout, [this] {
      SendControl(WorkerHeader::Kind::kKeepalive);
      ScheduleKeepalive();
    });
  }

  // Rank 0 has finalized, so an earlier process of this rank has answered all of its tasks.
  void ExitIfJobHasEnded() const {
    if (!environment_.messenger.HasEnded(kMasterRank)) return;
    // Without a welcome, this process is superfluous: a new allocation starts a rank that has moved and
    // finished.
    if (!rules_.has_stateless_workers && checker_)
      ThrowReplayError("rank 0 has left MPI_Finalize, so it cannot complete its files; repeat the job");
    ProcessRecord::Attach().SetFinished();
    ExitProcess(0);
  }

  void SendControl(WorkerHeader::Kind kind, Bytes payload = {}) const {
    Transmit(kMasterRank, Serialize(WorkerHeader{kind}), {nullptr, SharedBytes(std::move(payload))});
  }

  void SendEvents(WorkerHeader header, const Block& block = {}) {
    has_partial_answer_ = header.kind == WorkerHeader::Kind::kPartialOutput;
    blocked_position_ = header.blocked_position;
    first_unreported_input_id_ = 0;
    header.events.swap(unreported_events_);
    Transmit(kMasterRank, Serialize(header), block);
    header.events.swap(unreported_events_);
    unreported_events_.clear();
  }

  bool SendOutput(Lock& lock, LoggedCall call, Event output, bool is_standard) {
    output.kind = Event::Kind::kOutput;
    Envelope& envelope = output.envelope;
    output.checksum = ComputePortableChecksum(output.block.type.get(), output.block.bytes, envelope.tag);
    call.matches = [&](const Event& logged) {
      return logged.kind == Event::Kind::kOutput && logged.envelope.peer == envelope.peer &&
             logged.envelope.address == envelope.address && logged.envelope.tag == envelope.tag;
    };
    if (ReplayCall(lock, call, [&](const Event& logged) { checker_->CheckRepeatedOutput(logged, output); }) ||
        has_failed_)
      return false;
    checker_->CheckNewOutput(output);
    CountEvent(call);
    const bool is_partial = output.role == MessageRole::kResult && checker_->is_answer_partial();
    if (is_partial) envelope.transfer_id = 0;
    const bool is_awaited = envelope.transfer_id != 0;
    if (is_awaited) unchecked_size_ = 0;
    const Block block = std::exchange(output.block, {});
    if (!rules_.has_stateless_workers && block.type && block.bytes.size() > kMaxUnsketchedSize)
      output.sketch = SketchOutput(block, rules_.varying_value_indices);
    replay_.LabelEvent(call, unreported_events_.emplace_back(std::move(output)));
    SendEvents({.kind = is_partial ? WorkerHeader::Kind::kPartialOutput : WorkerHeader::Kind::kOutput,
                .type = sent_types_.Encode(block.type),
                .is_standard = is_standard && is_awaited},
               block);
    return is_awaited;
  }

  void HandleMessage(Rank sender, const SharedBytes& encoded, SharedBytes payload) override {
    auto header = Deserialize<MasterHeader>(encoded);
    // Until the welcome, rank 0 may still address the previous process.
    if (sender == kMasterRank && !checker_ && header.kind != MasterHeader::Kind::kWelcome) return;
    header.event.block = {received_types_.Decode(header.type), std::move(payload)};
    switch (header.kind) {
      case MasterHeader::Kind::kWelcome:
        welcome_ = Deserialize<Welcome>(header.event.block.bytes);
        checker_.emplace(rules_, environment_.process.job.result_tolerance, welcome_.lacks_tasks);
        return;
      case MasterHeader::Kind::kInput:
        return AddInput(header.position, std::move(header.event));
      case MasterHeader::Kind::kBroadcast:
        return HandleBroadcast(std::move(header));
      case MasterHeader::Kind::kAcceptance:
        return environment_.handle_acceptance(header.event.envelope.peer, header.event.envelope.transfer_id);
      case MasterHeader::Kind::kLoggedEvent:
        return replay_.AddEvent(std::move(header.event));
      case MasterHeader::Kind::kPortionEnd:
        can_request_events_ = true;
        return RequestEvents();
      case MasterHeader::Kind::kReplayEnd:
        return replay_.EndEvents();
      case MasterHeader::Kind::kRelease:
        is_released_ = true;
        return;
      default:
        ExitProcess(1);
    }
  }

  void HandleBroadcast(MasterHeader header) {
    const std::vector<Recipient> recipients = std::move(header.recipients);
    if (recipients.at(0).process.incarnation != environment_.process.incarnation) return;
    for (const Recipient& recipient : std::span(recipients).subspan(1)) {
      header.recipients = {recipient};
      environment_.messenger.ExpectProcess(recipient.process);
      Transmit(recipient.process.rank, Serialize(header), header.event.block);
    }
    header.event.id = recipients[0].input_id;
    AddInput(recipients[0].position, std::move(header.event));
  }

  // An input arrives twice if its forwarder has died.
  void AddInput(uint64_t position, Event input) {
    if (position < next_position_) return;
    if (position > next_position_) {
      early_inputs_.emplace(position, std::move(input));
      return;
    }
    DeliverInput(std::move(input));
    while (auto entry = early_inputs_.extract(++next_position_)) DeliverInput(std::move(entry.mapped()));
  }

  void DeliverInput(Event input) {
    if (next_position_ < welcome_.pending_input_count) last_pending_input_id_ = input.id;
    if (input.envelope.transfer_id != 0) awaited_input_id_ = std::max(awaited_input_id_, input.id);
    is_live_ ? environment_.deliver(input) : withheld_inputs_.push_back(std::move(input));
  }

  const MpiReissueRules& rules_;
  Welcome welcome_;
  std::optional<AnswerChecker> checker_;  // Set at the welcome.
  Replay replay_;
  std::vector<Event> withheld_inputs_;  // Until the replay has ended.
  uint64_t next_position_ = 0;
  std::map<uint64_t, Event> early_inputs_;  // By position.
  TypeEncoder sent_types_;
  TypeDecoder received_types_;
  std::vector<Event> unreported_events_;
  uint64_t first_unreported_input_id_ = 0;
  uint64_t awaited_input_id_ = 0;  // Its send may wait until rank 0 knows that earlier inputs are received.
  uint64_t unchecked_size_ = 0;    // Sent since a send last awaited rank 0.
  std::optional<uint64_t> blocked_position_;  // Of the latest header with events.
  TimePoint task_time_;
  std::optional<TimePoint> first_poll_time_;  // Since the latest event.
  ProcessRecord& record_ = ProcessRecord::Attach();
  uint32_t event_count_ = 0, program_event_count_ = 0;
  uint64_t last_pending_input_id_ = 0;  // Of the inputs that were sent before this process said hello.
  bool is_live_ = false;
  bool has_fresh_input_ = false;
  bool is_released_ = false;
  bool has_failed_ = false;  // The calls that clean up after the fatal error are neither replayed nor logged.
  bool can_request_events_ = false;
  bool has_partial_answer_ = false;
  bool has_been_idle_ = false;
  bool has_polled_ = false;
};

}  // namespace

std::unique_ptr<ReissueEndpoint> ReissueEndpoint::CreateForWorker(Environment environment) {
  return std::make_unique<WorkerEndpoint>(std::move(environment));
}

}  // namespace metacomm::mpi
