#include "launcher/agent/holder_slot.h"

#include <fmt/format.h>

#include <csignal>

#include "base/files/pinned_directory.h"
#include "launcher/agent/node_agent.h"
#include "launcher/agent/restart_policy.h"
#include "wire/directory_layout.h"

namespace metacomm {

HolderSlot::HolderSlot(EventLoop& loop, const NodeAgentOptions& options, const JobDescription& job,
                       const ProcessRange& range, Path log_directory, LogHolder::Callbacks callbacks)
    : loop_(loop),
      options_(options),
      job_(job),
      range_(range),
      index_(range.role == ProcessRole::kMaster ? kOriginHolder : range.first_index + 1),
      has_takeover_(
          options.allows_takeover && HasTakeoverPorts(job) &&
          !(HasRole(options.plan, ProcessRole::kMaster) && HasRole(options.plan, ProcessRole::kReplica))),
      log_directory_(std::move(log_directory)),
      callbacks_(std::move(callbacks)),
      run_(options.run),
      has_started_master_(options.has_started_master) {
  if (index_ != kOriginHolder) return;
  StoreMasterVariables(options.directory, {options.plan.host, job.master_host});
  if (has_takeover_) StartHolder();
}

ProcessContext HolderSlot::MakeContext() const {
  return {.job = job_,
          .secret = ReadFile(options_.job_directory / kSecretFile),
          .site = job_.GetHolderSite(index_),
          .host = options_.plan.host,
          .data_directory = log_directory_,
          .run = run_};
}

void HolderSlot::StartHolder() {
  const RunFile run_file{job_.job_id, run_};
  const bool is_origin = index_ == kOriginHolder;
  // `metacomm takeover` needs the master's files while no master can send them again.
  const bool may_take_over =
      HolderSites(job_).HasFollowingSite() && job_.GetHolderSite(index_) != job_.origin_site;
  const Path directory =
      is_origin ? options_.directory
                : PrepareHolderDirectory(options_.directory, index_, options_.job_directory, log_directory_,
                                         run_file, may_take_over ? options_.session : 0);
  const std::string& working_directory = options_.plan.working_directory;
  MasterCommand command{
      is_origin ? range_.command : options_.plan.master_command,
      working_directory.empty() ? std::filesystem::current_path().string() : working_directory};
  holder_.emplace(loop_,
                  LogHolderOptions{.context = MakeContext(),
                                   .index = index_,
                                   .directory = directory,
                                   .agent_name = options_.plan.name,
                                   .session = options_.session,
                                   .master_command = std::move(command)},
                  callbacks_);
  holder_->SetRecord(record_);
}

std::optional<ProcessRole> HolderSlot::GetRole() const {
  if (!holder_) return range_.role;
  if (holder_->GetTask() == LogHolder::Task::kNone || end_committer_) return std::nullopt;
  return holder_->GetTask() == LogHolder::Task::kMaster ? ProcessRole::kMaster : ProcessRole::kReplica;
}

Path HolderSlot::GetOutputDirectory() const { return holder_ ? holder_->directory() : options_.directory; }

void HolderSlot::PrepareStart(ProcessState& state) {
  state.role = GetRole().value_or(range_.role);
  state.index = state.role == ProcessRole::kMaster || index_ == kOriginHolder ? 0 : index_ - 1;
  state.holder_index = index_;
  state.is_idle_spare =
      index_ >= kVoterCount && !HolderSites(job_).IsFirstOfSite(index_) && memory_.synced_position == 0;
  if (state.role == ProcessRole::kReplica && run_.id != 0) {
    // Once the holder's directory links to the log, the log stays there, even after the loss of its contents.
    if (!holder_) log_directory_ = ClaimDataDirectory(log_directory_, {job_.job_id, run_});
    GetPosixFileSystem().CreateDirectories(log_directory_);
    WriteRunFile(log_directory_, {job_.job_id, run_});
    if (has_takeover_ && !holder_) StartHolder();
    if (holder_ && index_ != kOriginHolder && HasLostOutputDirectory(holder_->directory(), run_.id)) {
      UnpinDirectory(holder_->directory());
      PrepareHolderDirectory(options_.directory, index_, options_.job_directory, log_directory_,
                             {job_.job_id, run_});
      holder_->RequestFilesAgain();
    }
  }
  state.data_directory = log_directory_;
}

void HolderSlot::AdjustCommand(ProcessRole role, SpawnOptions& options) const {
  if (role == range_.role) return;
  if (role == ProcessRole::kReplica) {
    options.command = MakeServiceRange(role, 0).command;
    return;
  }
  options.command = holder_.value().master_command().command;
  options.working_directory = holder_->master_command().working_directory;
}

void HolderSlot::AddMasterInputs(SpawnOptions& options) {
  const Path directory = GetOutputDirectory();
  for (std::string& variable : ReadMasterVariables(directory)) {
    const std::string prefix = variable.substr(0, variable.find('=') + 1);
    if (std::ranges::none_of(options.variables,
                             [&](const std::string& other) { return other.starts_with(prefix); }))
      options.variables.push_back(std::move(variable));
  }
  if (index_ != kOriginHolder)
    options.variables.push_back("METACOMM_ORIGIN_DIRECTORY=" + job_.origin_directory);
  const int fifo = index_ == kOriginHolder ? options_.master_input : -1;
  if (std::exchange(has_started_master_, true) || fifo < 0)
    replayed_input_ = ReplayStandardInput(directory, fifo);
  options.input = replayed_input_ ? replayed_input_->descriptor.get() : fifo;
  if (replayed_input_) options.variables.push_back(replayed_input_->sentinel->FormatVariable());
}

void HolderSlot::ApplyInputRefusal(ProcessState& state) const {
  if (!HasMasterReadSentinel()) return;
  state.exit = {.status = kExitInvalidUsage};
  state.final_state = JobState::kRefused;
  state.failure =
      "was restarted, and needs more standard input than is stored (at most 64 MiB); repeat the command to "
      "resume the run";
  state.final_message = "the master " + state.failure;
}

void HolderSlot::AnnounceStop(const std::optional<JobOutcome>& outcome) {
  if (holder_) holder_->AnnounceStop(outcome);
  if (outcome) RemoveMasterVariables(GetOutputDirectory());
}

void HolderSlot::AttachRecord(ProcessRecord& record) {
  record_ = &record;
  record.SetHolderMemory(memory_);
  record.SetHolderIndex(index_);
  if (holder_) holder_->SetRecord(record_);
}

void HolderSlot::DetachRecord() {
  if (record_ != nullptr) memory_ = record_->GetHolderMemory();
  record_ = nullptr;
  replayed_input_ = {};
  if (holder_) holder_->SetRecord(nullptr);
}

bool HolderSlot::StartCommittingEnd(const ProcessState& state, std::function<void()> on_committed) {
  if (!holder_ || state.role != ProcessRole::kMaster || record_ == nullptr) return false;
  const std::optional<RunEnd> end = PlanRunEnd(state, *record_, options_.session, options_.plan.site);
  if (!end || std::exchange(ended_incarnation_, state.incarnation) == state.incarnation ||
      !holder_->PrepareEnd())
    return false;
  try {
    end_committer_.emplace(MakeContext(), index_, record_->GetHolderMemory(), *end,
                           holder_->state().IsReachable(kOriginHolder));
  } catch (const Error&) {
    return false;  // The job's directory is lost.
  }
  PollEndCommitter(std::move(on_committed));
  return true;
}

void HolderSlot::PollEndCommitter(std::function<void()> on_committed) {
  end_timer_.Start(5ms, [this, on_committed = std::move(on_committed)] {
    if (!end_committer_.value().Poll(*record_, holder_.value().HaveVotersTable()))
      return PollEndCommitter(on_committed);
    end_committer_.reset();
    on_committed();
  });
}

bool HolderSlot::HandleExit(ProcessState& state) {
  bool has_other_role = GetRole() != state.role;
  if (holder_ && state.role == ProcessRole::kMaster)
    has_other_role = holder_->HandleMasterExit(ClassifyMasterExit(state, record_), state.failure);
  DetachRecord();
  if (!has_other_role) return false;
  // A replica is always restarted, and PrepareStart then sets the role.
  state = {.role = ProcessRole::kReplica,
           .incarnation = state.incarnation,
           .host = state.host,
           .has_run = true,
           .holder_index = index_};
  return true;
}

bool HolderSlot::UpdateProcessState(ProcessState& state) {
  const HolderMemory memory = record_ != nullptr ? record_->GetHolderMemory() : memory_;
  if (holder_ && state.role == ProcessRole::kMaster && state.pid != 0) holder_->CheckFirstMaster(state.pid);
  if (state.pid != 0 && HasMasterReadSentinel()) kill(state.pid, SIGKILL);
  // A replica that was started with only a job directory has met a run.
  if (has_takeover_ && !holder_ && run_.id == 0 && memory.run_id != 0) {
    for (const Path& directory :
         {Path(fmt::format("{}-{:016x}", log_directory_.string(), memory.run_id)), log_directory_}) {
      const std::optional<RunFile> file = ReadRunFile(directory);
      if (holder_ || !file || file->run.id != memory.run_id) continue;
      run_ = file->run;
      log_directory_ = directory;
      StartHolder();
    }
  }
  return memory.synced_position > 0 && std::exchange(state.is_idle_spare, false);
}

}  // namespace metacomm
