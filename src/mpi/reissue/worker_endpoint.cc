// A worker: follows its replay, and tells rank 0 what its program consumes and sends.
#include <thread>

#include "mpi/common/process_exit.h"
#include "mpi/datatype/portable_form.h"
#include "mpi/reissue/endpoint.h"
#include "mpi/reissue/protocol.h"
#include "mpi/reissue/send_windows.h"
#include "transport/site_client.h"
#include "wire/process_record.h"

namespace metacomm::mpi {
namespace {

// Taking a task shows that the previous one is answered. If that took this long, rank 0 is told at once, so
// that it is not repeated after a crash; otherwise the next result tells it.
constexpr Duration kReportedTaskDuration = 20ms;
constexpr size_t kMaxUnreportedInputCount = 64;
// A program may make no MPI call until rank 0 has acted on its result.
constexpr Duration kMaxHoldDuration = 5s;
// For Replay::MayAwaitOmittedTask, if a complete replay is possible. Otherwise the job ends, and so the
// timeout is this multiple of reissue_timeout.
constexpr Duration kOmittedTaskTimeout = 1s;
constexpr int kRefusalTimeoutFactor = 10;

class WorkerEndpoint final : public ReissueEndpoint {
 public:
  explicit WorkerEndpoint(Environment environment)
      : ReissueEndpoint(std::move(environment)), rules_(environment_.process.job.mpi_reissue) {}

  void Start(Lock& lock) override {
    const char* const agent_name = std::getenv(kAgentSocketVariable);
    SendHeader({.kind = WorkerHeader::Kind::kHello,
                .checksum = environment_.process.incarnation,
                .agent_name = agent_name != nullptr ? agent_name : ""});
    // From here on, rank 0 counts the crashes, so the agent restarts this rank without a delay.
    ProcessRecord::Attach().SetRunningUnit(0);
    environment_.messenger.WaitUntil(lock, [&] {
      ExitIfJobHasEnded();
      return replay_ && next_position_ >= replay_size_;
    });
    // Such a program may block before its first task.
    if (replay_->has_mixed_gap()) task_thread_ = std::this_thread::get_id();
    if (environment_.process.launch_id == 0) ScheduleKeepalive();
  }

  void ReportCode(const RankCode& code) override {
    Transmit(kMasterRank, Serialize(WorkerHeader{.kind = WorkerHeader::Kind::kCode}),
             {nullptr, SharedBytes::Copy(Serialize(code))});
  }

  bool Send(Envelope envelope, const Block& block, bool is_standard) override {
    // Once in each window, a send asks whether rank 0 has room.
    if (is_standard && (envelope.peer != kMasterRank || unchecked_size_ <= kSendWindowSize))
      envelope.transfer_id = 0;
    unchecked_size_ += GetBufferedSize(block.bytes.size());
    return SendOutput(replay_->ClassifyOutput(envelope), envelope, block, is_standard);
  }

  void SendAcceptance(Rank sender, uint64_t transfer_id) override {
    const WorkerHeader header{.kind = WorkerHeader::Kind::kAcceptance,
                              .envelope = {.peer = sender, .transfer_id = transfer_id}};
    Transmit(kMasterRank, Serialize(header), {});
  }

  void HandleMatch(Rank /*sender*/, uint64_t /*payload_size*/, Receipt receipt) override {
    replay_->HandleMatch(receipt);
  }

  void HandleConsumption(Receipt receipt, bool is_specific) override {
    Replay::Consumption consumption;
    if (!AdvanceReplay([&] { consumption = replay_->HandleConsumption(receipt, is_specific); })) return;
    omitted_task_wait_.reset();
    const auto [id, is_task] = consumption;
    if (id) consumed_ids_.push_back(*id);
    bool is_due = consumed_ids_.size() >= kMaxUnreportedInputCount;
    if (is_task) {
      task_thread_ = std::this_thread::get_id();
      const TimePoint now = GetMonotonicTime();
      is_due |= id && now - std::exchange(task_time_, now) >= kReportedTaskDuration;
    }
    if (is_due) SendHeader({.kind = WorkerHeader::Kind::kProgress});
    if (!replay_->has_stopped_at_result()) ReleaseAnswer();
  }

  void HandleProbe(Stall::Kind kind, int tag) override {
    replay_->HandleProbe(kind, tag);
    ReleaseAnswer();
  }

  void HandleStall(const Stall& stall) override {
    ExitIfJobHasEnded();
    ReleaseAnswer(stall.kind == Stall::Kind::kExclusive && GetLane(stall.address) == Lane::kCollective);
    if (!consumed_ids_.empty() && consumed_ids_.front() < awaited_input_id_)
      SendHeader({.kind = WorkerHeader::Kind::kProgress});
    // The answer is shorter than result_messages says, or rank 0 is asked something in its middle.
    if (has_partial_answer_ && (stall.kind != Stall::Kind::kPoll || ++poll_count_ >= kBlockingPollCount))
      SendHeader({.kind = WorkerHeader::Kind::kProgress});
    const uint64_t previous_count = delivery_count_;
    AdvanceReplay([&] {
      replay_->HandleStall(stall);
      if (delivery_count_ == previous_count && task_thread_ == std::this_thread::get_id())
        replay_->CheckDeadlock(stall);
      if (delivery_count_ == previous_count) CheckOmittedTaskWait(stall);
    });
    // If those deliveries do not end the stall, it must be checked again.
    if (delivery_count_ != previous_count) environment_.messenger.NotifyWaitersAfter(0s);
    if (has_been_idle_ || delivery_count_ != previous_count || !replay_->has_repeated_all_outputs()) return;
    has_been_idle_ = stall.kind != Stall::Kind::kPoll;
    if (has_been_idle_ || !std::exchange(has_polled_, true))
      SendHeader({.kind = has_been_idle_ ? WorkerHeader::Kind::kIdle : WorkerHeader::Kind::kPolling});
  }

  void Finalize(Lock& lock) override {
    SendOutput(MessageRole::kFinalize, {.address = UINT64_MAX}, {});
    environment_.messenger.WaitUntil(lock, [&] { return environment_.messenger.HasEnded(kMasterRank); });
    environment_.messenger.Leave(lock);
  }

 private:
  struct OmittedTaskWait {
    TimePoint deadline;
    uint64_t poll_count = 0;
  };

  // Throws ReplayMismatch if the program has waited for an omitted task since its latest step, input or
  // output, and beyond the timeout. A filler takes precedence, and needs kBlockingPollCount polls.
  void CheckOmittedTaskWait(const Stall& stall) {
    if (!replay_->MayAwaitOmittedTask(stall)) return;
    if (!omitted_task_wait_) {
      const Duration timeout = replay_->has_alternative()
                                   ? kOmittedTaskTimeout
                                   : kRefusalTimeoutFactor * environment_.process.job.reissue_timeout;
      omitted_task_wait_ = {GetMonotonicTime() + timeout};
      environment_.messenger.NotifyWaitersAfter(timeout);
    }
    if ((stall.kind == Stall::Kind::kPoll && ++omitted_task_wait_->poll_count <= 2 * kBlockingPollCount) ||
        GetMonotonicTime() < omitted_task_wait_->deadline)
      return;
    throw ReplayMismatch(
        kFatalErrorClass,
        "this worker was restarted, and waits for a task that its replay omits; end its loop, "
        "and each generation, with a tag of its own");
  }

  void ScheduleKeepalive() {
    environment_.messenger.StartTimer(environment_.process.job.reissue_timeout, [this] {
      Transmit(kMasterRank, Serialize(WorkerHeader{.kind = WorkerHeader::Kind::kKeepalive}), {});
      ScheduleKeepalive();
    });
  }

  // Rank 0 has finalized, so an earlier process of this rank has done all of its work.
  void ExitIfJobHasEnded() const {
    if (!environment_.messenger.HasEnded(kMasterRank)) return;
    ProcessRecord::Attach().SetFinished();
    ExitProcess(0);
  }

  // Calls `update`. Returns false if it, or an earlier one, has found a mismatch for which rank 0 replaces
  // this process.
  template <typename Update>
  bool AdvanceReplay(const Update& update) {
    try {
      if (!has_mismatch_) update();
    } catch (const ReplayMismatch&) {
      if (!replay_->has_alternative()) throw;
      has_mismatch_ = true;
      SendHeader({.kind = WorkerHeader::Kind::kMismatch});
    }
    return !has_mismatch_;
  }

  // A result of a process that lacks tasks may be a final report (last_answer.h). So rank 0's program gets it
  // only with the news of what this one does next.
  void HoldAnswer(bool is_first_result) {
    has_held_answer_ = true;
    if (is_first_result) hold_deadline_ = GetMonotonicTime() + kMaxHoldDuration;
    if (!has_hold_timer_) CheckHoldDeadline();
  }

  void CheckHoldDeadline() {
    const Duration remaining_time = hold_deadline_ - GetMonotonicTime();
    has_hold_timer_ = remaining_time > 0s;
    if (!has_hold_timer_) return ReleaseAnswer();
    environment_.messenger.StartTimer(remaining_time, [this] { CheckHoldDeadline(); });
  }

  void ReleaseAnswer(bool has_stopped_at_result = false) {
    if (has_held_answer_)
      SendHeader({.kind = WorkerHeader::Kind::kProgress, .has_stopped_at_result = has_stopped_at_result});
  }

  void SendHeader(WorkerHeader header, const Block& block = {}) {
    has_partial_answer_ = header.kind == WorkerHeader::Kind::kPartialOutput;
    has_held_answer_ = false;
    poll_count_ = 0;
    header.consumed_ids.swap(consumed_ids_);
    Transmit(kMasterRank, Serialize(header), block);
    header.consumed_ids.swap(consumed_ids_);
    consumed_ids_.clear();
  }

  bool SendOutput(MessageRole role, Envelope envelope, const Block& block, bool is_standard = false) {
    const bool is_result = role == MessageRole::kResult;
    const uint64_t checksum =
        is_result ? ComputePortableChecksum(block.type.get(), block.bytes, envelope.tag) : 0;
    omitted_task_wait_.reset();
    bool is_new = false;
    AdvanceReplay([&] { is_new = replay_->CheckOutput(role, envelope, block, checksum); });
    if (!is_new) {
      if (replay_->has_failed_repetition()) SendHeader({.kind = WorkerHeader::Kind::kDivergence});
      return false;
    }
    const bool is_partial = is_result && replay_->has_open_task() && rules_.result_message_count > 1 &&
                            replay_->result_count() % rules_.result_message_count != 0;
    // Rank 0 may never receive the request of a loop that still counts the omitted tasks.
    if (is_partial || (replay_->IsRequest(role, checksum) && replay_->has_omitted_inputs()))
      envelope.transfer_id = 0;
    if (envelope.transfer_id != 0) unchecked_size_ = 0;
    const bool is_held = is_result && !is_partial && envelope.transfer_id == 0 && rules_.stop_tags.empty() &&
                         replay_->has_omitted_inputs() && replay_->has_stopped_at_result() &&
                         !replay_->IsRequest(role, checksum);
    const bool is_first_result = !has_held_answer_;
    SendHeader({is_partial || is_held ? WorkerHeader::Kind::kPartialOutput : WorkerHeader::Kind::kOutput,
                {},
                role,
                envelope,
                sent_types_.Encode(block.type),
                checksum,
                replay_->has_stopped_at_result(),
                {},
                is_standard && envelope.transfer_id != 0},
               block);
    if (is_held) HoldAnswer(is_first_result);
    return envelope.transfer_id != 0;
  }

  void HandleMessage(Rank sender, const SharedBytes& encoded, SharedBytes payload) override {
    auto header = Deserialize<MasterHeader>(encoded);
    // Until the welcome, rank 0 may still address the previous process.
    if (sender == kMasterRank && !replay_ && header.kind != MasterHeader::Kind::kWelcome) return;
    header.step.block = {received_types_.Decode(header.type), std::move(payload)};
    switch (header.kind) {
      case MasterHeader::Kind::kWelcome:
        replay_size_ = header.position;
        replay_.emplace(rules_, environment_.process.job.result_tolerance, header.history.value(),
                        [this](const Step& input, Receipt receipt) {
                          ++delivery_count_;
                          if (input.envelope.transfer_id != 0)
                            awaited_input_id_ = std::max(awaited_input_id_, input.id);
                          environment_.deliver(input.envelope, input.block, receipt);
                        });
        if (auto first = early_steps_.extract(0)) AddStep(0, std::move(first.mapped()));
        return;
      case MasterHeader::Kind::kStep:
        return AddStep(header.position, std::move(header.step));
      case MasterHeader::Kind::kBroadcast:
        return HandleBroadcast(std::move(header));
      case MasterHeader::Kind::kAcceptance:
        return environment_.handle_acceptance(header.step.envelope.peer, header.step.envelope.transfer_id);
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
      Transmit(recipient.process.rank, Serialize(header), header.step.block);
    }
    header.step.id = recipients[0].input_id;
    AddStep(recipients[0].position, std::move(header.step));
  }

  // A step arrives twice if its forwarder has died.
  void AddStep(uint64_t position, Step step) {
    if (position < next_position_ || has_mismatch_) return;
    if (position > next_position_ || !replay_) {
      early_steps_.emplace(position, std::move(step));
      return;
    }
    omitted_task_wait_.reset();
    replay_->AddStep(std::move(step));
    while (auto entry = early_steps_.extract(++next_position_)) replay_->AddStep(std::move(entry.mapped()));
  }

  const MpiReissueRules& rules_;
  std::optional<Replay> replay_;
  uint64_t replay_size_ = 0;
  uint64_t next_position_ = 0;
  std::map<uint64_t, Step> early_steps_;  // By position.
  uint64_t delivery_count_ = 0;
  TypeEncoder sent_types_;
  TypeDecoder received_types_;
  std::vector<uint64_t> consumed_ids_;
  uint64_t awaited_input_id_ = 0;  // Its send may wait until rank 0 knows of the earlier inputs' consumption.
  uint64_t unchecked_size_ = 0;    // Sent since a send last awaited rank 0.
  std::thread::id task_thread_;    // It has consumed the latest task.
  TimePoint task_time_;
  TimePoint hold_deadline_;
  std::optional<OmittedTaskWait> omitted_task_wait_;
  bool has_mismatch_ = false;
  bool has_held_answer_ = false;
  bool has_hold_timer_ = false;
  bool has_partial_answer_ = false;
  uint32_t poll_count_ = 0;  // Since its latest part.
  bool has_been_idle_ = false;
  bool has_polled_ = false;
};

}  // namespace

std::unique_ptr<ReissueEndpoint> ReissueEndpoint::CreateForWorker(Environment environment) {
  return std::make_unique<WorkerEndpoint>(std::move(environment));
}

}  // namespace metacomm::mpi
