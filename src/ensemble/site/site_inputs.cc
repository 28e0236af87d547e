#include "ensemble/site/site_inputs.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"

namespace metacomm {
namespace {

// A message has no further input once it has this many bytes of them.
constexpr size_t kTargetMessageSize = 1 << 20;

bool HasPlaceholder(const std::vector<InputBlock>& inputs) {
  return std::ranges::any_of(inputs, &InputBlock::is_placeholder);
}

}  // namespace

// The master's own site gets inputs again in no time, so it needs no more of them than fit in memory.
SiteInputs::SiteInputs(const ProcessContext& context, SiteState& state, GatewayEnvironment& environment,
                       ReturnFunction return_units)
    : is_master_site_(context.site == context.job.master_site),
      state_(state),
      environment_(environment),
      return_units_(std::move(return_units)),
      spool_(context.data_directory + "/inputs", ComputeChecksum(Serialize(context.run)),
             is_master_site_ ? 0 : context.job.spool_size_limit, state.mutable_inputs(), environment),
      shared_files_(context.data_directory + "/shared-inputs", environment) {}

void SiteInputs::RecoverInputs(FileSystem& file_system) {
  std::optional<InputSpool::Recovery> recovery = spool_.RecoverInputs(file_system);
  if (recovery && !recovery->units.empty()) {
    LogMessage(fmt::format("recovered the inputs of {} units", recovery->units.size()));
    state_.SetEnsemble(std::move(recovery->ensemble));
    state_.mutable_inputs().AddSpooled(recovery->units);
    state_.SetState(recovery->units, UnitState::kQueued);
  }
  FollowEnsemble();
}

void SiteInputs::FollowEnsemble() {
  const EnsembleDescription& ensemble = state_.ensemble();
  spool_.SetEnsemble(ensemble);
  if (std::exchange(ensemble_hash_, ensemble.hash) != ensemble.hash && !is_master_site_)
    shared_files_.SetFiles(ensemble.shared_files);
  state_.SetInputSizes(spool_.GetCapacity(), shared_files_.GetMissingSize());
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
  FollowEnsemble();
  for (auto& [connection, units] : std::exchange(lost_assignments_, {}))
    return_units_(connection, {.units = std::move(units), .generation = state_.ensemble().generation}, now);
  shared_files_.PrefetchChunks(now);
}

void SiteInputs::UpdateSpool(bool has_master, TimePoint now) {
  spool_.CheckReadTimeout(has_master, now);
  shared_files_.CheckReadTimeout(now);
  spool_.UpdateFiles(state_.ensemble(), state_.SubtractHeld(state_.leases().units()), now);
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
  spool_.LoadInputs(assignment->inputs, [this, peer, traffic_class, is_urgent = assignment->is_urgent,
                                         attempt_count = assignment->earlier_attempt_count](
                                            std::vector<InputBlock> inputs, const RangeSet& lost_units) {
    environment_.Send(peer, traffic_class, Assignment{is_urgent, std::move(inputs), attempt_count});
    if (!lost_units.empty()) lost_assignments_.emplace_back(std::get<uint64_t>(peer), lost_units);
  });
}

}  // namespace metacomm
