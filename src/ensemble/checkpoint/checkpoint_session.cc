#include "ensemble/checkpoint/checkpoint_session.h"

#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "base/quantity.h"
#include "ensemble/context/environment.h"
#include "ensemble/context/launch_environment.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/resources/node_state.h"
#include "ensemble/worker/resources/unit_resources.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

// A connected gateway answers from memory, and one that is silent is disconnected long before this.
constexpr Duration kQueryTimeout = 5s;
// The unit waits for this answer, and can do without it.
constexpr Duration kSlotQueryTimeout = 500ms;
// A worker reaches the gateways that run within this time of each other.
constexpr Duration kConnectionSpread = 1s;
// An attempt waits for its checkpoint for as long as computing it again would take, but at least this long.
constexpr Duration kMinDownloadTimeout = 30s;
constexpr Duration kUploadTimeout = 1h;
// An interrupted attempt's unit is returned when its last checkpoint is stored, or after this time.
constexpr Duration kFinalUploadTimeout = 1min;
constexpr Duration kMinRetryDelay = 100ms;

CheckpointSession* worker_session = nullptr;

// That of the worker's context without live_variables, which may change between two attempts.
uint32_t ComputeCheckpointContextId(const ProcessContext& context) {
  Fingerprint environment = DescribeWorkerEnvironment(context.host);
  std::erase_if(environment, [&](const auto& entry) {
    return entry.first.starts_with('$') && MatchesVariable(context.job.live_variables, entry.first.substr(1));
  });
  return ComputeContextId(context.job.sites.at(context.site).name, environment);
}

// A restart file may have a part for each thread, rank or GPU. It is 0 for a unit that declares none.
uint64_t ComputeResourceChecksum() {
  ResourceNeeds needs = UnitResources::Find() != nullptr ? UnitResources::Find()->needs() : ResourceNeeds();
  needs.memory_size = 0;
  return needs == ResourceNeeds() ? 0 : ComputeChecksum(Serialize(needs));
}

}  // namespace

CheckpointSession* CheckpointSession::Find() { return worker_session; }

CheckpointSession::CheckpointSession(EventLoop& loop, const ProcessContext& context, Callbacks callbacks)
    : loop_(loop),
      context_(context),
      callbacks_(std::move(callbacks)),
      context_id_(ComputeCheckpointContextId(context)),
      schedule_(context.job.checkpoint_interval, GetMonotonicTime()) {
  worker_session = this;
  pthread_atfork(nullptr, nullptr, [] { worker_session = nullptr; });
}

CheckpointSchedule::HostState CheckpointSession::GetHostState() {
  return {ProcessRecord::Attach().GetHostDeadline(), GetWarningCount()};
}

void CheckpointSession::HandleConnected(uint16_t gateway_index) {
  HandleDisconnected(gateway_index);
  if (connected_gateways_.empty()) connection_time_ = GetMonotonicTime();
  connected_gateways_.insert(gateway_index);
}

void CheckpointSession::HandleDisconnected(uint16_t gateway_index) {
  connected_gateways_.erase(gateway_index);
  awaited_gateways_.erase(gateway_index);
  state_changed_.notify_all();
}

bool CheckpointSession::HandleMessage(uint16_t gateway_index, const Message& message) {
  const auto* offer = std::get_if<CheckpointOffer>(&message);
  if (offer == nullptr) return false;
  if (offer->query_id != query_id_ || awaited_gateways_.erase(gateway_index) == 0) return true;
  offers_.emplace_back(gateway_index, *offer);
  state_changed_.notify_all();
  return true;
}

[[gnu::hot]] void CheckpointSession::ResetAttemptState() {
  is_running_ = true;
  key_.reset();
  origin_ = {};
  loaded_checksum_.reset();
  inputs_.BeginAttempt(attempt_.start_time);
  stored_time_ = attempt_.start_time;
  has_upload_slot_ = false;
  upload_neighbors_.clear();
  slot_request_time_.reset();
  schedule_.BeginAttempt(GetWarningCount(), attempt_.start_time);
}

[[gnu::hot]] void CheckpointSession::EndAttempt(std::unique_lock<std::mutex>& lock, bool is_continued) {
  is_running_ = false;
  if (!key_) return;
  if (is_continued) state_changed_.wait_for(lock, kFinalUploadTimeout, [&] { return !is_uploading_; });
  ++attempt_serial_;
  pending_.reset();
  state_changed_.notify_all();
}

void CheckpointSession::DiscardCheckpoints() {
  if (!key_) return;
  is_running_ = false;
  ++attempt_serial_;
  pending_.reset();
  for (const uint16_t index : connected_gateways_)
    callbacks_.send(index, CheckpointDiscard{attempt_.unit_id});
}

void CheckpointSession::RestartAttempt() {
  const std::lock_guard lock(loop_.mutex());
  if (!is_running_) return;
  loop_.RunInline([this] { DiscardCheckpoints(); });
  attempt_.start_time = GetMonotonicTime();
  ResetAttemptState();
}

bool CheckpointSession::HasLateInput(const std::vector<ObservedFile>& files) const {
  return origin_.restart_count > 0 && std::ranges::any_of(files, [&](const ObservedFile& file) {
           return file.kind == ObservedFile::Kind::kData &&
                  inputs_.IsLateFile(
                      std::filesystem::path(Observer::GetInstance().working_directory()) / file.path,
                      file.change_time);
         });
}

void CheckpointSession::SetFormat(std::string_view format) {
  const std::lock_guard lock(loop_.mutex());
  format_checksum_ = ComputeChecksum(AsBytes(format));
}

CheckpointKey CheckpointSession::GetKey() {
  if (!key_) {
    key_ = {
        attempt_.unit_id, attempt_.min_generation,
        ComputeChecksum(attempt_.input, format_checksum_ + attempt_.revision + ComputeResourceChecksum())};
  }
  return *key_;
}

bool CheckpointSession::LoadCheckpoint(const std::function<void(const SharedBytes&)>& accept,
                                       bool (*is_usable)(const SharedBytes&)) {
  const std::lock_guard call_lock(call_mutex_);
  std::unique_lock lock(loop_.mutex());
  if (!is_running_) return false;
  const std::optional<Checkpoint> checkpoint = FetchCheckpoint(lock);
  if (!checkpoint) return false;
  // A continued result cannot be reproduced, so no check would find that it mixes two contexts.
  const bool has_same_context = checkpoint->header.context_id == context_id_;
  lock.unlock();
  if (is_usable != nullptr && !is_usable(checkpoint->parts.contents)) {
    RestartAttempt();
    return false;
  }
  if (!has_same_context || !inputs_.AdoptInputs(checkpoint->parts.inputs)) {
    RestartAttempt();
    ReportWarning(
        fmt::format("some units have started again, because their checkpoints were saved with other {}",
                    has_same_context ? "input files" : "environment variables"));
    return false;
  }
  accept(checkpoint->parts.contents);
  const uint64_t checksum = compute_state_checksum_(checkpoint->parts.contents);
  lock.lock();
  loaded_checksum_ = checksum;
  origin_ = checkpoint->header;
  ++origin_.restart_count;
  attempt_.start_time = GetMonotonicTime();
  loop_.RunInline(
      [&] { callbacks_.report({CheckpointReport::kLoaded, origin_.progress, origin_.restart_count}); });
  return true;
}

void CheckpointSession::QueryGateways(std::unique_lock<std::mutex>& lock, const std::set<uint16_t>& gateways,
                                      bool is_upload) {
  const bool is_late = is_upload && GetMonotonicTime() - slot_request_time_.value() > GetMaxDelay() / 4;
  const CheckpointQuery query{++query_id_, GetKey(), is_upload, is_late, is_upload ? context_.host : ""};
  offers_.clear();
  awaited_gateways_ = gateways;
  loop_.RunInline([&] {
    for (const uint16_t index : gateways) callbacks_.send(index, query);
  });
  state_changed_.wait_for(lock, is_upload ? kSlotQueryTimeout : kQueryTimeout,
                          [&] { return awaited_gateways_.empty(); });
  awaited_gateways_.clear();
}

std::vector<std::pair<CheckpointSession::Location, CheckpointHeader>> CheckpointSession::SelectOffers() {
  std::vector<std::pair<Location, CheckpointHeader>> offers;
  const auto add_offer = [&](const Location& location, const CheckpointHeader& header) {
    if (!GetKey().Accepts(header.key)) return;
    if (attempt_.ensemble->SelectDiscardedUnits(RangeSet::Of(attempt_.unit_id), header.key.generation)
            .empty()) {
      // Every gateway names the same neighbors.
      const auto is_same = [&](const auto& other) {
        return location.neighbor && other.first.neighbor && other.second.checksum == header.checksum;
      };
      if (std::ranges::none_of(offers, is_same)) offers.emplace_back(location, header);
    } else if (connected_gateways_.contains(location.gateway_index)) {
      // A log that was lost had that generation, or a retry has just discarded the unit.
      loop_.RunInline([&] { callbacks_.send(location.gateway_index, CheckpointDiscard{attempt_.unit_id}); });
    }
  };
  for (const auto& [gateway_index, offer] : offers_) {
    if (offer.header) add_offer({gateway_index}, *offer.header);
    for (const NeighborCheckpoint& checkpoint : offer.neighbor_checkpoints)
      add_offer({gateway_index, checkpoint.neighbor}, checkpoint.header);
  }
  std::ranges::stable_sort(offers, std::greater(), [](const auto& offer) { return offer.second.progress; });
  return offers;
}

std::optional<CheckpointSession::Checkpoint> CheckpointSession::FetchCheckpoint(
    std::unique_lock<std::mutex>& lock) {
  // A worker that has just started may get a unit before it has reached every gateway.
  const size_t gateway_count = context_.job.sites[context_.site].GetRegularGatewayCount();
  const auto has_all_gateways = [&] { return connected_gateways_.size() >= gateway_count; };
  state_changed_.wait_until(lock, connection_time_ + kConnectionSpread, has_all_gateways);
  const bool has_asked_all = has_all_gateways();
  QueryGateways(lock, connected_gateways_, false);
  // The gateway with the checkpoint may be restarting, or recovering its spool.
  if (!has_asked_all &&
      std::ranges::none_of(offers_,
                           [](const auto& offer) {
                             return offer.second.header || !offer.second.neighbor_checkpoints.empty();
                           }) &&
      state_changed_.wait_until(lock, connection_time_ + context_.job.reissue_timeout / 3, has_all_gateways))
    QueryGateways(lock, connected_gateways_, false);
  const auto offers = SelectOffers();
  // A gateway takes no checkpoint of an earlier generation than the one that it has.
  for (const auto& [location, header] : offers)
    key_ = {attempt_.unit_id, std::max(GetKey().generation, header.key.generation), GetKey().binding};
  for (const auto& [location, header] : offers) {
    const CheckpointTransfer transfer = DescribeTransfer(
        location, header, GetMonotonicTime() + std::max(header.progress, kMinDownloadTimeout));
    CheckpointParts parts;
    lock.unlock();
    TransferOutcome outcome = TransferOutcome::kBusy;
    for (Duration delay = 0s; outcome == TransferOutcome::kBusy;
         delay = std::clamp<Duration>(2 * delay, kMinRetryDelay, 5s)) {
      std::this_thread::sleep_for(delay);
      outcome = DownloadCheckpoint(transfer, parts);
    }
    lock.lock();
    if (outcome == TransferOutcome::kDone) return Checkpoint{header, std::move(parts)};
    if (outcome != TransferOutcome::kDamaged) continue;
    LogMessage(fmt::format("the checkpoint of unit {} at {} is damaged", header.key.unit_id,
                           location.neighbor ? location.neighbor->address.host
                                             : fmt::format("gateway {}", location.gateway_index)));
    loop_.RunInline(
        [&, index = location.gateway_index] { callbacks_.send(index, CheckpointDiscard{attempt_.unit_id}); });
  }
  return std::nullopt;
}

CheckpointTransfer CheckpointSession::DescribeTransfer(const Location& location,
                                                       const CheckpointHeader& header, TimePoint deadline) {
  return {context_, location.gateway_index, location.neighbor, header,
          [this, location, deadline, serial = attempt_serial_] {
            const std::lock_guard lock(loop_.mutex());
            return serial != attempt_serial_ || GetMonotonicTime() > deadline ||
                   (!location.neighbor && !connected_gateways_.contains(location.gateway_index));
          }};
}

Duration CheckpointSession::GetMaxDelay() const { return GetMaxCheckpointDelay(interval()); }

bool CheckpointSession::IsCheckpointDue() {
  const std::lock_guard lock(loop_.mutex());
  return is_running_ && schedule_.IsDue(GetHostState(), is_uploading_, GetMonotonicTime());
}

// A unit's checkpoints go to one gateway while that takes them, so that each replaces the one before.
std::vector<uint16_t> CheckpointSession::ListUploadGateways() const {
  std::vector<uint16_t> indices(connected_gateways_.begin(), connected_gateways_.end());
  const size_t first_index = attempt_.unit_id % context_.job.sites[context_.site].gateways.size();
  std::ranges::rotate(indices, std::ranges::lower_bound(indices, first_index));
  return indices;
}

Duration CheckpointSession::TakeRetryDelay() {
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, std::max(interval() / 4, kMinRetryDelay));
  // The term of the rank keeps the workers of a site from trying again together.
  return retry_delay_ + retry_delay_ * (context_.rank % 16) / 16;
}

bool CheckpointSession::RequestUploadSlot() {
  const std::lock_guard call_lock(call_mutex_);
  std::unique_lock lock(loop_.mutex());
  const TimePoint now = GetMonotonicTime();
  if (has_upload_slot_ || is_retired_ || WasTerminated() || schedule_.IsUrgent(GetHostState(), now))
    return true;
  if (now < next_request_time_) return false;
  slot_request_time_ = slot_request_time_.value_or(now);
  std::optional<CheckpointReply> reply;
  for (const uint16_t index : ListUploadGateways()) {
    if (!connected_gateways_.contains(index)) continue;
    QueryGateways(lock, {index}, true);
    if (!offers_.empty()) {
      reply = offers_.front().second.upload_reply;
      upload_neighbors_ = offers_.front().second.upload_neighbors;
    }
    if (reply && reply != CheckpointReply::kNoSpace) break;
  }
  has_upload_slot_ = reply == CheckpointReply::kAccepted;
  if (reply == CheckpointReply::kNoSpace) ReportUpload({}, TransferOutcome::kNoSpace);
  if (!has_upload_slot_) next_request_time_ = GetMonotonicTime() + TakeRetryDelay();
  return has_upload_slot_;
}

bool CheckpointSession::IsHostEnding(Duration write_time) {
  const std::lock_guard lock(loop_.mutex());
  return WasTerminated() || schedule_.IsDeadlineNear(GetHostState(), write_time, GetMonotonicTime());
}

void CheckpointSession::ReportWarning(const std::string& warning) {
  const std::lock_guard lock(loop_.mutex());
  loop_.RunInline([&] { callbacks_.report({.kind = CheckpointReport::kLimited, .warning = warning}); });
}

void CheckpointSession::RetireWorker() {
  const std::lock_guard lock(loop_.mutex());
  is_retired_ = true;
}

bool CheckpointSession::AdmitSize(uint64_t size) {
  if (size <= GetCheckpointSpace(context_) / kCheckpointShareDivisor) return true;
  const std::lock_guard lock(loop_.mutex());
  schedule_.RecordSave(GetHostState(), GetMonotonicTime());
  ReportUpload({.header = {.size = size}}, TransferOutcome::kNoSpace);
  return false;
}

void CheckpointSession::SaveCheckpoint(SharedBytes contents, bool is_current_state) {
  const std::lock_guard call_lock(call_mutex_);
  const std::optional<NodeState> state = QueryAllNodes({.takes_snapshot = true});
  if (!state) return;
  const AttemptSnapshot& snapshot = state->snapshot;
  // The end of an allocation signals every process, and is the reason for this checkpoint.
  const int outside_signal = state->outside_signal;
  // Saving the loaded state again is no progress, so it cannot keep a unit that always fails running.
  if (loaded_checksum_ && compute_state_checksum_(contents) != loaded_checksum_) loaded_checksum_.reset();
  CheckpointParts parts{inputs_.DescribeInputs(snapshot), std::move(contents)};
  const std::lock_guard lock(loop_.mutex());
  if (!is_running_) return;
  if (inputs_.HasLateFile(snapshot)) return loop_.RunInline([this] { DiscardCheckpoints(); });
  const bool is_disturbed =
      snapshot.is_disturbed || outside_signal == SIGKILL ||
      (outside_signal != 0 && !WasTerminated() && !state->is_terminated && !is_retired_) ||
      (is_current_state && snapshot.termination_time > 0s);
  const TimePoint now = GetMonotonicTime();
  schedule_.RecordSave(GetHostState(), now);
  has_upload_slot_ = false;
  const TimePoint due_time = std::exchange(slot_request_time_, std::nullopt).value_or(now);
  if (HasProgramHandledTermination()) {
    // Neither this state nor the attempt's result can be used.
    return loop_.RunInline([this] {
      callbacks_.report(
          {.kind = CheckpointReport::kLimited,
           .warning = "some checkpoints were not stored, because the program's signal handler had run"});
    });
  }
  if (is_disturbed) return;
  const CheckpointHeader header{
      .key = GetKey(),
      .progress = origin_.progress + (loaded_checksum_ ? 0s : now - attempt_.start_time),
      .restart_count = origin_.restart_count,
      .size = parts.inputs.size() + parts.contents.size(),
      .input_list_size = parts.inputs.size(),
      .context_id = context_id_};
  pending_ = {header, std::move(parts), due_time, now,
              is_current_state && (schedule_.has_final_checkpoint() || WasTerminated())};
  if (std::exchange(is_uploading_, true)) return state_changed_.notify_all();
  if (!upload_thread_) upload_thread_.emplace();
  upload_thread_->Submit([this] { UploadCheckpoints(); });
}

void CheckpointSession::UploadCheckpoints() {
  std::unique_lock lock(loop_.mutex());
  while (pending_) {
    Checkpoint checkpoint = *std::exchange(pending_, std::nullopt);
    const uint64_t serial = attempt_serial_;
    const TransferOutcome outcome = UploadToSite(lock, checkpoint);
    if (serial == attempt_serial_) ReportUpload(checkpoint, outcome);
    // It gives way to a newer one, of which the worker would otherwise hold a second copy.
    const bool is_outdated = is_running_ && !checkpoint.is_final &&
                             GetMonotonicTime() - checkpoint.save_time > std::max(interval(), GetMaxDelay());
    if ((outcome == TransferOutcome::kBusy || outcome == TransferOutcome::kFailed) && !is_outdated &&
        !state_changed_.wait_for(lock, TakeRetryDelay(),
                                 [&] { return pending_ || serial != attempt_serial_; })) {
      pending_ = std::move(checkpoint);
      continue;
    }
    // Unmapping 100 MB takes tens of milliseconds, for which the attempt's result must not wait.
    lock.unlock();
    checkpoint = {};
    lock.lock();
  }
  is_uploading_ = false;
  state_changed_.notify_all();
}

TransferOutcome CheckpointSession::UploadToSite(std::unique_lock<std::mutex>& lock, Checkpoint& checkpoint) {
  std::deque<CheckpointTransfer> transfers;
  const TimePoint deadline = GetMonotonicTime() + kUploadTimeout;
  for (const uint16_t index : ListUploadGateways()) {
    transfers.push_back(DescribeTransfer({index}, checkpoint.header, deadline));
    transfers.back().requires_other_host = true;
    // The neighbors are likely to end with this host.
    transfers.back().has_alternative = !upload_neighbors_.empty() && !checkpoint.is_final;
  }
  for (const NeighborAddress& neighbor : upload_neighbors_)
    transfers.push_back(DescribeTransfer({0, neighbor}, checkpoint.header, deadline));
  lock.unlock();
  std::call_once(environment_flag_, RecordCheckpointEnvironment, context_.data_directory,
                 context_.job.sites[context_.site].name);
  if (checkpoint.header.checksum == 0) checkpoint.header.checksum = checkpoint.parts.ComputeChecksum();
  TransferOutcome outcome = TransferOutcome::kFailed;
  for (; !transfers.empty(); transfers.pop_front()) {
    CheckpointTransfer& transfer = transfers.front();
    transfer.header = checkpoint.header;
    const TransferOutcome previous_outcome = outcome;
    try {
      outcome = UploadCheckpoint(transfer, checkpoint.parts);
    } catch (const Error& error) {
      LogMessage(
          fmt::format("cannot store a checkpoint of unit {}: {}", transfer.header.key.unit_id, error.what()));
      outcome = TransferOutcome::kFailed;
    }
    // The gateways' refusal explains more.
    if (transfer.neighbor && outcome == TransferOutcome::kFailed) {
      outcome = previous_outcome;
      continue;
    }
    if (outcome < TransferOutcome::kBusy || (outcome == TransferOutcome::kBusy && !transfer.has_alternative))
      break;
    if (transfer.has_alternative && outcome == TransferOutcome::kBusy) {
      // If the neighbors fail too, it waits for this gateway.
      transfers.emplace_back(transfer).has_alternative = false;
    } else if (outcome == TransferOutcome::kSameHost) {
      // A gateway on the worker's own host comes last.
      CheckpointTransfer& last = transfers.emplace_back(transfer);
      last.requires_other_host = last.has_alternative = false;
    }
  }
  lock.lock();
  return outcome;
}

void CheckpointSession::ReportUpload(const Checkpoint& checkpoint, TransferOutcome outcome) {
  const TimePoint now = GetMonotonicTime();
  const bool is_stored = outcome == TransferOutcome::kDone;
  CheckpointReport report{is_stored ? CheckpointReport::kStored : CheckpointReport::kLimited,
                          checkpoint.header.progress, checkpoint.header.restart_count};
  const std::string size = FormatSize(static_cast<double>(checkpoint.header.size));
  const bool has_store = !context_.job.sites[context_.site].store_directory.empty();
  const char* remedy =
      has_store ? "" : " (set the site's store_directory to a file system that its hosts share)";
  if (outcome == TransferOutcome::kNoSpace) {
    report.warning = fmt::format(
        "some units have no checkpoint, because {} exceed a quarter of {} or of the free disk space{}",
        checkpoint.header.size > 0 ? "those of " + size : "the site's checkpoints",
        has_store ? "store_size" : "spool_size", remedy);
  } else if ((is_stored || outcome == TransferOutcome::kBusy) && now - checkpoint.due_time > GetMaxDelay()) {
    report.warning = fmt::format(
        "the checkpoint interval has grown to {}, because checkpoints of {} wait for the site's network and "
        "disks{}",
        FormatDuration(now - stored_time_), size, remedy);
  }
  if (is_stored) {
    schedule_.RecordTransfer(now - checkpoint.save_time);
    stored_time_ = now;
    retry_delay_ = {};
  }
  if (is_stored || !report.warning.empty()) loop_.RunInline([&] { callbacks_.report(report); });
  if (!is_stored || !checkpoint.is_final || !is_running_) return;
  is_retired_ = true;
  loop_.RunInline(callbacks_.abandon_attempt);
}

}  // namespace metacomm
