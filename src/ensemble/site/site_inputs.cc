#include "ensemble/site/site_inputs.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

// A message has no further input once it has this many bytes of them.
constexpr size_t kTargetMessageSize = 1 << 20;
constexpr Duration kProgressWriteInterval = 5s;

bool HasPlaceholder(const std::vector<InputBlock>& inputs) {
  return std::ranges::any_of(inputs, &InputBlock::is_placeholder);
}

}  // namespace

SiteInputs::SiteInputs(const ProcessContext& context, SiteState& state, GatewayEnvironment& environment,
                       ReturnFunction return_units)
    : is_master_site_(context.site == context.job.master_site),
      steering_path_(context.data_directory + "/steering"),
      progress_path_(context.data_directory + "/progress"),
      run_id_(context.run.id),
      steering_key_(context.run.id + context.launch_id),
      state_(state),
      environment_(environment),
      return_units_(std::move(return_units)),
      spool_(context.data_directory + "/inputs", ComputeChecksum(Serialize(context.run)),
             context.job.spool_size_limit, state.mutable_inputs(), environment),
      shared_files_(context.data_directory + "/shared-inputs", environment) {}

void SiteInputs::RecoverInputs(FileSystem& file_system) {
  if (const std::optional<SharedBytes> body =
          ReadCheckedRecord(file_system, steering_path_, 0, steering_key_))
    state_.SetSteering(stored_steering_.emplace(Deserialize<SiteSteering>(*body)));
  std::optional<InputSpool::Recovery> recovery = spool_.RecoverInputs(file_system);
  if (recovery && !recovery->units.empty()) {
    LogMessage(fmt::format("recovered the inputs of {} units", recovery->units.size()));
    state_.SetEnsemble(std::move(recovery->ensemble));
    state_.mutable_inputs().AddSpooled(recovery->units);
    state_.SetState(recovery->units, UnitState::kQueued);
    RecoverProgress(file_system);
    RecoverClasses(file_system);
  }
  FollowEnsemble();
}

// A unit with a checkpoint is not recalled while its site waits for workers.
void SiteInputs::RecoverProgress(FileSystem& file_system) {
  const std::optional<SharedBytes> body = ReadCheckedRecord(file_system, progress_path_, 0, run_id_);
  if (!body) return;
  stored_progress_ = Deserialize<StoredProgress>(*body);
  for (const auto& [unit_id, progress] : stored_progress_.checkpoint_progress) {
    const RangeSet units = RangeSet::Of(unit_id);
    if (!state_.leases().units().Contains(unit_id) ||
        !state_.ensemble().SelectDiscardedUnits(units, stored_progress_.generation).empty())
      continue;
    state_.ModifyAttempts(unit_id).checkpoint_progress = progress;
    state_.SetState(units, UnitState::kRetry);
  }
}

void SiteInputs::StoreProgress(TimePoint now) {
  if (now < next_progress_time_) return;
  next_progress_time_ = now + kProgressWriteInterval;
  StoredProgress progress{state_.ensemble().generation};
  for (const auto& [unit_id, record] : state_.attempts()) {
    if (record.checkpoint_progress > 0s) progress.checkpoint_progress[unit_id] = record.checkpoint_progress;
  }
  if (progress.checkpoint_progress.empty() || progress == stored_progress_) return;
  stored_progress_ = std::move(progress);
  environment_.RunStorageTask([this, body = Serialize(stored_progress_)](FileSystem& file_system) {
    ReplaceCheckedRecord(file_system, progress_path_, run_id_, body);
    return std::function<void()>();
  });
}

// A unit that was leased after the latest write has no class here, and goes back to the master.
void SiteInputs::RecoverClasses(FileSystem& file_system) {
  const std::optional<SharedBytes> body =
      ReadCheckedRecord(file_system, progress_path_ + "-classes", 0, run_id_);
  if (!body) return;
  state_.SetClasses(Deserialize<UnitClasses>(*body));
  state_.RemoveLease(state_.leases().units().Subtract(state_.classes().units()));
}

void SiteInputs::StoreClasses(TimePoint now) {
  if (now < next_class_time_ || stored_class_version_ == state_.class_version()) return;
  next_class_time_ = now + 1s + state_.classes().range_count() * 10us;
  stored_class_version_ = state_.class_version();
  environment_.RunStorageTask([this, body = Serialize(state_.classes().SplitUnits(state_.leases().units()))](
                                  FileSystem& file_system) {
    ReplaceCheckedRecord(file_system, progress_path_ + "-classes", run_id_, body);
    return std::function<void()>();
  });
}

void SiteInputs::FollowEnsemble() {
  const EnsembleDescription& ensemble = state_.ensemble();
  spool_.SetEnsemble(ensemble);
  if (std::exchange(ensemble_hash_, ensemble.hash) != ensemble.hash) {
    shared_files_.SetSharedInput(ensemble.GetSharedInputDigest(), ensemble.tail);
    if (!is_master_site_) shared_files_.SetFiles(ensemble.shared_files);
  }
  // The master's own site gets inputs again in no time, so it needs no more of them than fit in memory.
  state_.SetInputSizes(is_master_site_ ? InputSpool::kMemoryCapacity : spool_.GetCapacity(),
                       shared_files_.GetMissingSize());
}

// Shared files cross the link once, to the dispatcher.
void SiteInputs::SetRoute(bool is_dispatcher, const std::optional<GatewayId>& dispatcher,
                          const std::optional<Peer>& upstream) {
  if (std::exchange(dispatcher_, dispatcher) != dispatcher) is_copy_pending_ = false;
  shared_files_.SetUpstream(is_dispatcher || is_master_site_ ? upstream : std::optional<Peer>(dispatcher));
}

void SiteInputs::HandlePeerReset(const Peer& peer) {
  if (dispatcher_ && Peer(*dispatcher_) == peer) is_copy_pending_ = false;
  shared_files_.HandlePeerReset(peer);
}

bool SiteInputs::HandleMessage(const Peer& peer, const Message& message) {
  if (const auto* request = std::get_if<InputCopyRequest>(&message)) {
    FollowEnsemble();
    SendInputs(peer, *request);
  } else if (const auto* copy = std::get_if<InputCopy>(&message)) {
    is_copy_pending_ = false;
    if (copy->ensemble_hash != state_.ensemble().hash || copy->inputs.empty()) return true;
    for (const InputBlock& block : copy->inputs) state_.mutable_inputs().Insert(block);
    // Otherwise the next UpdateSpool makes room first.
    if (state_.inputs().resident_size() <= InputSpool::kMemoryCapacity) RequestMissingInputs();
  } else {
    return shared_files_.HandleMessage(peer, message);
  }
  return true;
}

void SiteInputs::Flush(TimePoint now) {
  StoreSteering();
  FollowEnsemble();
  for (auto& [connection, units] : std::exchange(lost_assignments_, {}))
    return_units_(connection, {.units = std::move(units), .generation = state_.ensemble().generation}, now);
  shared_files_.PrefetchChunks(now);
}

// A file that outlived a failed write would lack a pause.
void SiteInputs::StoreSteering() {
  if (stored_steering_ == state_.steering()) return;
  stored_steering_ = state_.steering();
  environment_.RunStorageTask([this, body = Serialize(stored_steering_.value())](FileSystem& file_system) {
    if (!ReplaceCheckedRecord(file_system, steering_path_, steering_key_, body))
      TryStorageOperation([&] { file_system.RemoveFile(steering_path_); });
    return std::function<void()>();
  });
}

void SiteInputs::UpdateSpool(bool has_master, TimePoint now) {
  spool_.CheckReadTimeout(has_master, now);
  shared_files_.CheckReadTimeout(now);
  StoreClasses(now);
  spool_.UpdateFiles(state_.ensemble(), state_.SubtractHeld(state_.leases().units()), now);
  // Each worker has a unit whatever their size. The master sends such an input again if it is needed.
  if (spool_.is_full() && state_.inputs().resident_size() > InputSpool::kMemoryCapacity)
    state_.mutable_inputs().Erase(state_.leases()[UnitState::kStarted].Subtract(spool_.filed_units()));
  StoreProgress(now);
  if (state_.inputs().resident_size() <= InputSpool::kMemoryCapacity) RequestMissingInputs();
}

// A mirror's snapshot has only the inputs that the dispatcher has in memory. At the master's site, large ones
// are left out on purpose.
void SiteInputs::RequestMissingInputs() {
  if (!dispatcher_ || is_copy_pending_ || is_master_site_) return;
  RangeSet units = state_.GetWaitingUnits().Subtract(state_.inputs().units());
  if (units.empty()) return;
  is_copy_pending_ = true;
  environment_.Send(*dispatcher_, TrafficClass::kControl,
                    InputCopyRequest{state_.ensemble().hash, std::move(units)});
}

// A spool file has at most one large input.
RangeSet SiteInputs::LimitInputSize(RangeSet units) {
  if (units.size() <= 1) return units;
  size_t size = 0;
  for (const InputBlock& block : state_.inputs().Select(units)) {
    uint64_t end_unit = block.first_unit;
    if (block.is_placeholder) {
      end_unit = spool_.GetFileUnits(block.first_unit).back() + 1;
    } else if (size + block.payload.size() < kTargetMessageSize) {
      size += block.payload.size();
      continue;
    } else {
      while (size < kTargetMessageSize) size += block.GetInput(end_unit++).size();
    }
    return units.Intersect({0, end_unit});
  }
  return units;
}

void SiteInputs::SendInputs(const Peer& peer, const InputCopyRequest& request) {
  const auto send = [this, peer, hash = request.ensemble_hash](std::vector<InputBlock> inputs,
                                                               const RangeSet&) {
    environment_.Send(peer, TrafficClass::kBulk, InputCopy{hash, std::move(inputs)});
  };
  const RangeSet units = request.units.Intersect(state_.inputs().units());
  if (request.ensemble_hash != state_.ensemble().hash || units.empty()) return send({}, {});
  std::vector<InputBlock> inputs =
      state_.inputs().Select(LimitInputSize(units.Intersect(spool_.GetFileUnits(units.front()))));
  if (!HasPlaceholder(inputs)) return send(std::move(inputs), {});
  spool_.LoadInputs(inputs, send);
}

void SiteInputs::Send(const Peer& peer, TrafficClass traffic_class, const Message& message) {
  // A worker must get no input of an old description after the new one.
  FollowEnsemble();
  const auto* assignment = std::get_if<Assignment>(&message);
  if (assignment == nullptr || !HasPlaceholder(assignment->inputs))
    return environment_.Send(peer, traffic_class, message);
  spool_.LoadInputs(assignment->inputs,
                    [this, peer, traffic_class, loaded = *assignment](std::vector<InputBlock> inputs,
                                                                      const RangeSet& lost_units) mutable {
                      loaded.inputs = std::move(inputs);
                      environment_.Send(peer, traffic_class, std::move(loaded));
                      if (!lost_units.empty())
                        lost_assignments_.emplace_back(std::get<uint64_t>(peer), lost_units);
                    });
}

}  // namespace metacomm
