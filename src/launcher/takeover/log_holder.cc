#include "launcher/takeover/log_holder.h"

#include <fmt/format.h>

#include <bit>
#include <ranges>

#include "base/checksum.h"
#include "base/system/executable.h"
#include "base/system/process_status.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/takeover/command_queue.h"
#include "launcher/takeover/takeover_availability.h"
#include "liveness/liveness_timing.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr uint64_t kStatusTimerCount = 500ms / Leadership::kReportInterval;
constexpr Duration kStopConfirmationTimeout = 2s;

struct MasterOutput {
  int stream = 0;
  std::string text;
  METACOMM_FIELDS(stream, text)
};

template <typename T>
std::string SerializeToText(const T& value) {
  return std::string(AsText(Serialize(value)));
}

HolderReport MakeIdentity(const LogHolderOptions& options) {
  HolderReport identity{options.index, GetUnixMicroseconds(), options.session, options.context.host,
                        options.context.job.GetOriginLocation()};
  // A restarted agent reads a committed end before its process has opened the log.
  if (const HolderState previous = ReadHolderState(options.directory); previous.session == options.session)
    identity.takeover_count = previous.takeover_count;
  return identity;
}

SiteTakeoverRules MakeSiteRules(const LogHolderOptions& options) {
  const JobDescription& job = options.context.job;
  SiteTakeoverRules rules{HolderSites(job), job.site_takeover_timeout};
  const HolderState previous = ReadHolderState(options.directory);
  if (job.HasReplicaSites() && previous.session == options.session && previous.has_seen_master)
    rules.previous_master_index = previous.master_index;
  return rules;
}

}  // namespace

LogHolder::LogHolder(EventLoop& loop, LogHolderOptions options, Callbacks callbacks)
    : options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      leadership_(MakeIdentity(options_), options_.context.job.GetHolderCount(),
                  LivenessTiming(options_.context.job.reissue_timeout).holder_timeout, GetMonotonicTime(),
                  MakeSiteRules(options_)),
      network_(loop, options_.context, options_.index,
               {.on_frame = [this](auto& peer, FrameType type,
                                   const auto& frame) { HandleFrame(peer, type, frame); },
                .on_traffic =
                    [this](const auto& peer) { leadership_.HandleTraffic(peer.index, peer.GetStartTime()); },
                .on_closed =
                    [this](const auto& peer, const Error&) {
                      leadership_.HandleUnreachable(peer.index, peer.GetStartTime());
                      if (task_ == Task::kNone) UpdateState();
                    }}),
      mirror_(loop, options_.directory, options_.index == kOriginHolder),
      input_mirror_(loop, options_.directory, std::bind_front(&LogHolder::SendInputRequest, this)),
      state_{options_.session, options_.index, options_.agent_name} {
  if (options_.index == kOriginHolder) {
    options_.master_command.output_directory = options_.directory;
    options_.master_command.origin_host = GetHostName();
    options_.master_command.origin_status_host = options_.context.host;
    mirror_.WriteFile(kMasterCommandFile, SerializeToText(options_.master_command));
  }
  // Its supervisor must learn at once that it hears nobody, since the gateways may be down.
  state_.master_index = MakeSiteRules(options_).previous_master_index;
  if (const std::optional<RunEnd> end = GetLogDirectory(options_.directory).ReadCommittedSteering().end)
    leadership_.SetCommittedEnd(*end);
  // The previous agent may have heard the outcome, and stopped before its replica heard of the commit.
  const HolderState previous = ReadHolderState(options_.directory);
  if (previous.outcome && previous.outcome->exit_status <= kExitFailure) {
    RunEnd end;
    end.session = previous.session;
    end.epoch = UINT64_MAX - 1;
    end.exit_status = previous.outcome->exit_status;
    end.message = previous.outcome->message;
    leadership_.SetCommittedEnd(end);
  }
  loop.StartTimer(0s, [this] { HandleTimer(); });
  loop.StartPeriodicTimer(Leadership::kReportInterval, [this] { HandleTimer(); });
}

void LogHolder::SetRecord(ProcessRecord* record) {
  if (record_ != nullptr) memory_ = record_->GetHolderMemory();
  record_ = record;
  UpdateRecord();
}

void LogHolder::UpdateRecord() {
  if (record_ == nullptr) return;
  const auto holders = leadership_.GetHolders();
  const auto origin = holders.find(kOriginHolder);
  record_->SetMasterIndex(state_.master_index.value_or(kOriginHolder));
  record_->SetOriginPresent(state_.IsReachable(kOriginHolder));
  record_->SetOriginLauncher(origin != holders.end() && origin->second->has_launcher);
}

bool LogHolder::HandleMasterExit(MasterExit exit, const std::string& failure) {
  const MasterFault fault = record_ != nullptr ? record_->GetMasterFault() : MasterFault::kNone;
  if (leadership_.HandleMasterExit(exit, fault, failure)) {
    task_ = Task::kReplica;
    return true;
  }
  PrepareEnd();
  return false;
}

bool LogHolder::PrepareEnd() {
  if (!leadership_.report().IsMaster()) return false;
  // The last status must precede the outcome, after which the other holders stop.
  SendFilesNow();
  return true;
}

bool LogHolder::HaveVotersTable() const {
  const auto holders = leadership_.GetHolders();
  // A short launch ends before the timer has updated memory_.
  const uint32_t voter_mask = (record_ != nullptr ? record_->GetHolderMemory() : memory_).voter_mask;
  for (const char* name : {kTableFile, kFirstCallFile}) {
    const auto digest = mirror_.file_digests().find(name);
    if (digest == mirror_.file_digests().end()) continue;
    for (HolderIndex index = 1; index < 32; ++index) {
      if (index == options_.index || (voter_mask >> index & 1) == 0) continue;
      const auto holder = holders.find(index);
      if (holder == holders.end() ? !heard_holders_.contains(index)
                                  : std::ranges::count(holder->second->file_digests, *digest) == 0)
        return false;
    }
  }
  return true;
}

// The spares of another site get the files together with the log.
bool LogHolder::NeedsFiles(const HolderNetwork::Peer& peer) const {
  return !peer.is_at_other_site || leadership_.sites().IsFirstOfSite(peer.index) ||
         (peer.report && peer.report->synced_position > 0);
}

void LogHolder::SendFilesNow() {
  mirror_.ScanNow();
  network_.ForEachPeer([&](HolderNetwork::Peer& peer) {
    if (!peer.has_sent_report) return;
    peer.next_status_time = {};
    mirror_.SendFiles(peer, NeedsFiles(peer));
    peer.connection->Flush();
  });
}

bool LogHolder::SendFrame(HolderIndex index, FrameType type, const SharedBytes& frame) {
  bool is_sent = false;
  network_.ForEachPeer([&](HolderNetwork::Peer& peer) {
    if (peer.index != index) return;
    peer.connection->Send(type, {}, frame);
    is_sent = true;
  });
  return is_sent;
}

bool LogHolder::SendInputRequest(const SharedBytes& message) {
  const HolderReport* master = leadership_.FindMaster();
  return master != nullptr && SendFrame(master->index, FrameType::kInputRequest, message);
}

// The master's holder sends every file on a new connection.
void LogHolder::RequestFilesAgain() {
  known_digests_.clear();
  origin_command_.reset();
  written_state_.reset();
  mirror_.ForgetCommand();
  network_.CloseConnections();
}

void LogHolder::ForwardMasterOutput(int stream, std::string_view text) {
  SendFrame(kOriginHolder, FrameType::kMasterOutput, Serialize(MasterOutput{stream, std::string(text)}));
}

void LogHolder::AnnounceStop(const std::optional<JobOutcome>& outcome) {
  if (leadership_.report().phase == HolderPhase::kStopping) return;
  leadership_.AnnounceStop(outcome);
  if (outcome && task_ == Task::kMaster && state_.master_index == options_.index &&
      memory_.synced_epoch != 0 && memory_.synced_epoch == memory_.promised_epoch) {
    awaits_stop_confirmation_ = true;
    // The gateways stop before another site's voter has answered, and the committed end serves as well.
    if (outcome->exit_status > kExitFailure || !leadership_.sites().HasVotePerSite())
      confirmation_deadline_ = GetMonotonicTime() + kStopConfirmationTimeout;
  }
  UpdateState();
  SendReports();
  network_.ForEachPeer([](HolderNetwork::Peer& peer) { peer.connection->Flush(); });
}

void LogHolder::HandleFrame(HolderNetwork::Peer& peer, FrameType type, const SharedBytes& frame) {
  if (type == FrameType::kHolderReport) {
    peer.report = Deserialize<HolderReport>(frame);
    peer.report->index = peer.index;
    heard_holders_.insert(peer.index);
    if (peer.report->notice) UpdateState();  // It is compared with the current position.
    leadership_.HandleReport(*peer.report);
    return UpdateState();
  }
  if (type == FrameType::kCommands) return HandleCommands(peer.index, Deserialize<CommandTransfer>(frame));
  if (!peer.report || !leadership_.IsSameSession(*peer.report)) return;
  if (type == FrameType::kMirroredFile) {
    mirror_.HandleFrame(peer, frame, peer.index == state_.master_index && !state_.outcome);
  } else if (type == FrameType::kMasterOutput) {
    const auto output = Deserialize<MasterOutput>(frame);
    callbacks_.on_master_output(output.stream, output.text);
  } else if (type == FrameType::kInputRequest) {
    input_mirror_.HandleRequest(
        frame, std::bind_front(&LogHolder::SendFrame, this, peer.index, FrameType::kInputReply));
  } else if (type == FrameType::kInputReply) {
    input_mirror_.HandleReply(frame);
  }
}

void LogHolder::HandleCommands(HolderIndex sender, const CommandTransfer& transfer) {
  const auto is_committed = std::make_shared<bool>();
  const bool has_launch =
      state_.IsReachable(sender) &&
      std::ranges::count(transfer.commands, SteeringCommand::Kind::kLaunch, &SteeringCommand::kind) != 0;
  mirror_.RunTask(
      [this, transfer, is_committed] { *is_committed = ApplyCommandTransfer(options_.directory, transfer); },
      [this, sender, is_committed, has_launch] {
        if (has_launch) leadership_.AcceptLaunch();
        SendFrame(sender, FrameType::kCommandsStored, Serialize(*is_committed));
      });
}

void LogHolder::CheckFirstMaster(pid_t pid) {
  if (options_.index != kOriginHolder || state_.has_seen_master ||
      leadership_.report().phase != HolderPhase::kStartingMaster)
    return;
  const TimePoint now = GetMonotonicTime();
  const std::optional<uint64_t> activity = ReadBlockedActivity(pid);
  const bool is_blocked = std::exchange(blocked_activity_, activity) == activity && activity;
  if (is_blocked && now < launch_transfer_time_) return;
  launch_transfer_time_ = now + LivenessTiming(options_.context.job.reissue_timeout).holder_timeout;
  if (!is_blocked) return;
  const auto transfer = std::make_shared<CommandTransfer>();
  mirror_.RunTask(
      [this, transfer] { transfer->commands = GetLogDirectory(options_.directory).ListCommands(); },
      [this, transfer] {
        for (const HolderIndex index : state_.reachable_holders)
          SendFrame(index, FrameType::kCommands, Serialize(*transfer));
      });
}

void LogHolder::UpdateState() {
  if (record_ != nullptr) memory_ = record_->GetHolderMemory();
  const bool has_master = record_ != nullptr && task_ == Task::kMaster;
  const uint8_t commit_count = has_master ? record_->GetHeartbeatCount() : 0;
  leadership_.SetProcessState(memory_, commit_count, commit_count != 0 && record_->IsFinished());
  if (const std::optional<RunEnd>& end = mirror_.committed_steering().end) leadership_.SetCommittedEnd(*end);
  leadership_.SetLogPresent(mirror_.has_log());
  leadership_.SetSyncDuration(record_ != nullptr ? record_->GetSyncDuration() : 0s);
  if (has_master && record_->NeedsOriginSite()) leadership_.SetNeedsOriginSite();
  leadership_.AdvanceTime(GetMonotonicTime());
  const HolderReport* master = leadership_.FindMaster();
  if (master != nullptr) state_.master_index = master->index;
  state_.has_live_master =
      master != nullptr && master->phase == HolderPhase::kServingMaster && leadership_.IsLiveMaster(*master);
  const HolderPhase phase = leadership_.report().phase;
  state_.reachable_holders.clear();
  for (const auto& [index, report] : leadership_.GetHolders()) state_.reachable_holders.push_back(index);
  state_.has_seen_master = leadership_.report().has_seen_master;
  state_.takeover_count = leadership_.report().takeover_count;
  UpdateRecord();
  state_.outcome = leadership_.outcome();
  if (leadership_.IsSuperseded() && !leadership_.IsMaster())
    state_.outcome = {kExitInterrupted, kSupersededMessage};
  UpdateOriginMarker();
  // A master that is cut off may have a successor.
  if (awaits_stop_confirmation_ && leadership_.IsStopConfirmed()) {
    awaits_stop_confirmation_ = false;
    confirmation_deadline_ = {};
    mirror_.RunTask([this] { GetLogDirectory(options_.directory).CreateLatestMarker(); }, [] {});
  }
  // An agent that is restarted does not know the master yet, and its supervisor must not change its mode.
  if (written_state_ != state_ && (state_.master_index || state_.outcome)) {
    written_state_ = state_;
    mirror_.WriteFile(kHolderStateFile, SerializeToText(state_));
  }
  const Task task = SelectTask();
  if (task == task_ || phase == HolderPhase::kStopping) return;
  task_ = task;
  if (task == Task::kMaster && options_.index == kOriginHolder && options_.session != 0) DiscardGivenUpEnd();
  if (task == Task::kMaster && leadership_.was_elected())
    LogMessage(fmt::format("host {} takes over the master", options_.context.host));
  SendReports();
  callbacks_.on_task_changed();
}

// The site of a takeover restarts this agent although its own run has ended. If it then becomes the master,
// it must not mirror that end, and needs a supervisor.
void LogHolder::DiscardGivenUpEnd() {
  const auto has_end = std::make_shared<bool>();
  mirror_.RunTask(
      [directory = options_.directory, has_end] {
        *has_end = !ReadJsonFile(directory / kRunStatusFile)["exit_status"].is_null() &&
                   !FindLockHolder(directory / kSupervisorLock);
        if (*has_end) GetPosixFileSystem().RemoveFile(directory / kRunStatusFile);
      },
      [this, has_end] {
        if (*has_end && leadership_.report().phase != HolderPhase::kStopping)
          callbacks_.on_supervisor_needed(options_.directory);
      });
}

// The marker tells an output directory that was lost from one that its user has removed.
void LogHolder::UpdateOriginMarker() {
  if (!state_.IsReplica()) return;
  const auto holders = leadership_.GetHolders();
  const auto origin = holders.find(kOriginHolder);
  // A short launch may end before a replica has heard its master serve.
  const bool has_origin_seen_end =
      origin != holders.end() && origin->second->notice && !origin->second->lacks_results &&
      origin->second->synced_epoch != 0 &&
      (state_.has_seen_master || origin->second->synced_epoch >= memory_.promised_epoch);
  const bool awaits_origin =
      !state_.outcome || !(awaits_origin_ == false || has_origin_seen_end ||
                           (state_.has_seen_master && state_.master_index == kOriginHolder));
  if ((awaits_origin && !state_.has_seen_master) ||
      std::exchange(awaits_origin_, awaits_origin) == awaits_origin)
    return;
  mirror_.RunTask(
      [path = options_.directory / kAwaitsOriginFile, awaits_origin] {
        awaits_origin ? ReplaceFile(path, "") : GetPosixFileSystem().RemoveFile(path);
      },
      [] {});
}

LogHolder::Task LogHolder::SelectTask() const {
  if (leadership_.IsMaster()) return Task::kMaster;
  // A returning origin gets the master's calls before their results, which a script would pair with its own.
  const bool awaits_files = options_.index == kOriginHolder && task_ == Task::kNone &&
                            leadership_.FindMaster() != nullptr && mirror_.received_command().empty();
  return awaits_files || leadership_.report().phase == HolderPhase::kUndecided ? Task::kNone : Task::kReplica;
}

void LogHolder::SendReports(bool includes_other_sites) {
  const Bytes report = Serialize(leadership_.report());
  network_.ForEachPeer([&](HolderNetwork::Peer& peer) {
    if (peer.is_at_other_site && peer.has_sent_report && !includes_other_sites) return;
    peer.connection->Send(FrameType::kHolderReport, report);
    peer.has_sent_report = true;
  });
}

// Repeated, because /tmp is cleaned of old files.
void LogHolder::RegisterDirectory() const {
  const JobDescription& job = options_.context.job;
  // A manually started host has a job directory without a path.
  const std::string path = origin_command_ ? origin_command_->output_directory : job.origin_directory;
  if (!state_.IsReplica() || path.empty()) return;
  RegisterHolderDirectory(path, options_.directory);
  if (path == job.origin_directory && !job.origin_alias.empty())
    RegisterHolderDirectory(job.origin_alias, options_.directory);
}

void LogHolder::AdoptOriginCommand() {
  if (mirror_.received_command().empty() ||
      !(leadership_.report().has_seen_master || leadership_.has_launch()))
    return;
  // The supervisor of a replica needs its HolderState, which is written before any received file.
  if (options_.session != 0 && leadership_.report().phase != HolderPhase::kStopping &&
      (!std::exchange(has_asked_for_supervisor_, true) || !state_.outcome))
    callbacks_.on_supervisor_needed(options_.directory);
  if (options_.index == kOriginHolder) return;
  const auto command = Deserialize<MasterCommand>(SharedBytes::Copy(AsBytes(mirror_.received_command())));
  if (origin_command_ && Serialize(*origin_command_) == Serialize(command)) return;
  if (options_.master_command.command.empty() || !options_.master_command.output_directory.empty())
    options_.master_command = command;
  if (origin_command_ && origin_command_->output_directory != command.output_directory)
    UnregisterHolderDirectory(origin_command_->output_directory, options_.directory);
  origin_command_ = command;
  RegisterDirectory();
  callbacks_.on_master_command(options_.master_command);
}

std::string LogHolder::DescribeIneligibility() {
  if (!network_.listen_error().empty()) return network_.listen_error();
  if (std::string error = mirror_.GetStoreError(); !error.empty()) return error;
  for (const auto& [name, digest] : mirror_.committed_steering().file_digests) {
    if (leadership_.has_launch() && !state_.has_seen_master)
      break;  // The digests are those of an earlier launch.
    if (!known_digests_.contains({name, digest})) return "it lacks the current version of " + name;
  }
  if (options_.index == kOriginHolder) return "";
  if (!origin_command_) return "the master's files have not arrived yet";
  const MasterCommand& master = options_.master_command;
  std::string program = master.command.at(0);
  if (program == "metacomm")
    return memory_.synced_position == 0 ? "it has no copy of the log yet"
                                        : input_mirror_.PollPreparation(mirror_.file_digests());
  std::error_code ignored;
  if (program.find('/') != std::string::npos && std::filesystem::exists(master.working_directory, ignored))
    program = Path(master.working_directory) / program;
  const std::optional<Path> path = FindExecutable(program);
  return path && access(path->c_str(), X_OK) == 0 ? "" : fmt::format("the program {} is missing", program);
}

// The log names a version only once a majority has it, so that some holder can always take over.
void LogHolder::CommitFileDigests() {
  const FileDigests& digests = mirror_.file_digests();
  const int voter_count = std::min<int>(std::popcount(memory_.voter_mask), kVoterCount);
  const auto has_copy = [&](const auto& entry) {
    return entry.second->is_voter && entry.second->file_digests == digests;
  };
  if (leadership_.report().phase != HolderPhase::kServingMaster ||
      std::ranges::includes(mirror_.committed_steering().file_digests, digests)) {
    proposed_digests_.clear();
  } else if (std::ranges::count_if(leadership_.GetHolders(), has_copy) > voter_count / 2 &&
             std::exchange(proposed_digests_, digests) != digests) {
    const SteeringCommand command{.kind = SteeringCommand::Kind::kSetFiles, .file_digests = digests};
    mirror_.RunTask([this, command] { QueueCommand(options_.directory, command); }, [] {});
  }
}

// Removes kAppendedTableFile, which `--append` awaits, once each replica that could take over has copied its
// inputs.
void LogHolder::ConfirmAppendedTable() {
  std::set<uint64_t> digests;
  for (const auto& [index, holder] : leadership_.GetHolders()) {
    if (index != options_.index && index != kOriginHolder && holder->is_voter &&
        holder->ineligibility.empty())
      digests.insert(holder->appended_table_digest);
  }
  if (digests.size() > 1 || digests.contains(0)) return;
  mirror_.RunTask(
      [path = options_.directory / kAppendedTableFile, digests] {
        const std::optional<std::string> table = ReadFileIfExists(path);
        if (table && (digests.empty() || digests.contains(ComputeChecksum(AsBytes(*table)))))
          GetPosixFileSystem().RemoveFile(path);
      },
      [] {});
}

void LogHolder::WriteStatus() {
  TakeoverStatus status = DescribeTakeover(options_.context.job, leadership_);
  status.updated_at = static_cast<double>(GetUnixMicroseconds()) * 1e-6;
  mirror_.WriteFile(kTakeoverFile, FormatJson(status));
}

void LogHolder::HandleTimer() {
  network_.HandleTimer();
  const bool has_lost_files = mirror_.file_digests().size() < leadership_.report().file_digests.size();
  if (has_lost_files) RequestFilesAgain();
  known_digests_.insert(mirror_.file_digests().begin(), mirror_.file_digests().end());
  leadership_.SetFileDigests(mirror_.file_digests());
  if (leadership_.FindMaster() == nullptr) input_mirror_.AbandonRequest();
  leadership_.SetAppendedTableDigest(input_mirror_.GetAppendedTableDigest());
  const bool is_status_due = timer_count_++ % kStatusTimerCount == 0;
  if (is_status_due) RegisterDirectory();
  if (is_status_due || (!origin_command_ && !has_asked_for_supervisor_)) {
    AdoptOriginCommand();
    if (mirror_.PollAppendedTable()) input_mirror_.RequestPreparation();
    leadership_.SetIneligibility(DescribeIneligibility());
    leadership_.SetLauncher(mirror_.has_launcher());
    const auto drained_sites = std::views::keys(mirror_.committed_steering().drained_sites);
    leadership_.SetDrainedSites({drained_sites.begin(), drained_sites.end()});
    leadership_.SetTakeoverRequest(mirror_.has_takeover_request());
  }
  UpdateState();
  SendReports(timer_count_ % (Leadership::kRemoteReportInterval / Leadership::kReportInterval) == 0);
  const bool is_master = leadership_.IsMaster() && state_.master_index == options_.index;
  network_.ForEachPeer(
      [&](HolderNetwork::Peer& peer) { mirror_.SendFiles(peer, is_master && NeedsFiles(peer)); });
  mirror_.StartScan(is_master);
  if (leadership_.report().phase == HolderPhase::kStopping) return;
  CommitFileDigests();
  if (is_status_due && is_master) ConfirmAppendedTable();
  if (is_status_due || has_lost_files) WriteStatus();
}

}  // namespace metacomm
