#include "ensemble/master/master_node.h"

#include <fmt/format.h>

#include "base/checksum.h"

namespace metacomm {
namespace {

// With the gateways' outstanding credit, this bounds the master's buffers.
constexpr size_t kMaxUncommittedSize = size_t{24} << 20;
constexpr uint32_t kMaxCreditGrant = uint32_t{4} << 20;
// Further batches are held on disk.
constexpr size_t kMaxHeldSize = size_t{64} << 20;

void ThrowIfSuperseded(uint64_t latest_epoch, uint64_t own_epoch) {
  if (latest_epoch <= own_epoch) return;
  throw Error(ErrorCode::kFenced,
              fmt::format("another master has taken over the job: its epoch is {}, this one's is {}",
                          latest_epoch, own_epoch));
}

}  // namespace

MasterNode::MasterNode(const JobDescription& job, ResultLog& log, EnsembleDescription ensemble,
                       MasterEnvironment& environment, bool accepts_loss, TimePoint now)
    : job_(job),
      log_(log),
      environment_(environment),
      accepts_loss_(accepts_loss),
      gateways_(job.sites.at(job.master_site).gateways.size()),

      scheduler_(job, log.state(), std::move(ensemble), *this, now) {}

void MasterNode::HandleDisconnected(uint16_t gateway_index) {
  Gateway& gateway = gateways_.at(gateway_index);
  gateway = {.connection_count = gateway.connection_count + 1};
  // The gateway sends them again.
  for (auto& [context_id, batches] : held_batches_) {
    std::erase_if(batches, [&](const HeldBatch& held) {
      if (held.gateway_index == gateway_index) held_size_ -= held.results.tail.size();
      return held.gateway_index == gateway_index;
    });
  }
  std::erase_if(held_batches_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(compared_batches_,
                [&](const HeldBatch& held) { return held.gateway_index == gateway_index; });
  scheduler_.HandleGatewayLost(gateway_index);
}

void MasterNode::SendToSite(uint16_t gateway_index, const SessionId& session, const Message& message) {
  const bool is_bulk =
      std::holds_alternative<Lease>(message) || std::holds_alternative<EnsembleDescription>(message);
  EncodedMessage encoded = EncodeMessage(message);
  environment_.Send(gateway_index, SiteEnvelope{session, false, is_bulk, std::move(encoded.tail),
                                                std::move(encoded.header)});
}

void MasterNode::HandleMessage(uint16_t gateway_index, const Message& message, TimePoint now) {
  std::visit(
      Overloaded{
          [&](const Results& results) { HandleResults(gateway_index, results); },
          [&](const TypeDefinition& type) {
            log_.AppendType(ComputeChecksum(type.description), type.description);
          },
          [&](const CreditRequest& request) { gateways_.at(gateway_index).requested_credit = request.size; },
          [&](const CommitCheck& check) { HandleCommitCheck(gateway_index, check.commit_point); },
          [&](const MasterCheck& check) { HandleMasterCheck(gateway_index, check); },
          [&](const SiteEnvelope& envelope) {
            scheduler_.HandleSiteMessage(gateway_index, envelope.session, DecodeMessage(envelope.tail), now);
          },
          [&](const auto&) { ThrowUnexpectedMessage(message, "a gateway"); },
      },
      message);
}

void MasterNode::HandleInputs(const InputRequest& request, std::vector<InputBlock> inputs,
                              Duration production_time, TimePoint now) {
  scheduler_.HandleInputs(request, std::move(inputs), production_time, now);
}

void MasterNode::HandleMasterCheck(uint16_t gateway_index, const MasterCheck& check) {
  if (check.takeover_count > log_.state().takeover_count)
    throw Error(ErrorCode::kFenced, "another site has taken over the job with `metacomm takeover`");
  ThrowIfSuperseded(check.latest_epoch, log_.epoch());
  CheckCommitPoint(gateway_index, check.commit_point);
  environment_.Send(gateway_index, MasterEpoch{log_.epoch(), log_.state().takeover_count});
  gateways_.at(gateway_index).is_admitted = true;
}

// The point may be that of a takeover. The promise of the other site's holder then fences this master.
void MasterNode::HandleCommitCheck(uint16_t gateway_index, const CommitPoint& point) {
  if (log_.Contains(point) || !log_.MayBeGivenUp()) return CheckCommitPoint(gateway_index, point);
  gateways_.at(gateway_index).unchecked_points.insert(point);
}

void MasterNode::CheckCommitPoint(uint16_t gateway_index, const CommitPoint& point) {
  if (log_.Contains(point)) return;
  // The gateway may have served the master whose last results `metacomm takeover` has given up.
  const bool may_be_given_up = log_.state().takeover_count > 0 && HolderSites(job_).HasFollowingSite();
  if (!accepts_loss_ && !may_be_given_up) {
    // After a cut, another site's commit point may arrive before any other news of a later master.
    ThrowIfSuperseded(point.epoch, log_.epoch());
    throw Error(
        ErrorCode::kCorruption,
        fmt::format(
            "the result log lacks results that were acknowledged (epoch {}, position {}): its disk is "
            "empty or old, and no replica has them. Restore the log, or use `metacomm recover` to "
            "compute the missing units again",
            point.epoch, point.position));
  }
  environment_.Send(gateway_index, BatchAcknowledgement{.commit_point = log_.commit_point()});
}

void MasterNode::HandleResults(uint16_t gateway_index, const Results& results) {
  Gateway& gateway = gateways_.at(gateway_index);
  std::optional<ResultBatch> batch;
  if (HasValidChecksum(results.tail)) batch = ParseResultBatch(results.tail);
  const LogState& state = log_.state();
  if (!batch || !state.types.contains(batch->type_id) ||
      batch->units.back() >= state.job.value().unit_count) {
    // Sending it again would not help. Its site computes the units again, if they are the job's.
    // A generation that drops rounds also lowers the unit count.
    if (!batch || state.SelectStaleUnits(*batch).empty())
      LogMessage("discarding a result batch with a wrong checksum, an unknown type or an unknown unit");
    return DiscardBatch(gateway_index, results.batch_id);
  }
  BatchDecision decision = environment_.CheckContext(*batch);
  // A result's fragments stay in order, since the first one has its observation.
  if (held_batches_.contains(batch->context_id)) decision = BatchDecision::kHold;
  // The files of a late duplicate do not matter. Its worker reports them again, since it is not complete.
  const bool skips_observation = !batch->observation.empty() && state.SelectAcceptedUnits(*batch).empty();
  if (decision == BatchDecision::kAppend && !batch->observation.empty() && !skips_observation)
    decision = environment_.CheckObservation(*batch);
  if (decision == BatchDecision::kHold) {
    // The message may share a much larger read buffer.
    const bool is_spilled = held_size_ >= kMaxHeldSize;
    const std::optional<SharedBytes> copy =
        is_spilled ? environment_.SpillBatch(results.tail) : SharedBytes::Copy(results.tail);
    if (!copy) return DiscardBatch(gateway_index, results.batch_id);
    held_size_ += copy->size();
    SharedBytes& body = held_batches_[batch->context_id]
                            .emplace_back(MakeHeldBatch(gateway_index, results, *copy))
                            .results.compressed_body;
    if (is_spilled && !body.empty()) body = environment_.SpillBatch(body).value_or(SharedBytes());
    return;
  }
  if (decision == BatchDecision::kAppend) {
    decision = environment_.CheckHeldUnit(*batch);
    if (decision == BatchDecision::kHold)
      return compared_batches_.push_back(
          MakeHeldBatch(gateway_index, results, SharedBytes::Copy(results.tail)));
  }
  if (decision != BatchDecision::kAppend) return DiscardBatch(gateway_index, results.batch_id);
  if (const std::optional<std::string> message = environment_.CheckResultType(*batch)) {
    state.SelectAcceptedUnits(*batch).ForEach([&](uint64_t unit_id) {
      AppendFailure({unit_id, *message, job_.sites.at(batch->site).name, batch->host, 1});
    });
    return DiscardBatch(gateway_index, results.batch_id);
  }
  if (!batch->fragment || batch->fragment->offset == 0) {
    scheduler_.RecordResults(batch->units.size(),
                             batch->fragment ? batch->fragment->result_size : results.tail.size());
  }
  // Their site computes them again, unless another execution is saved first.
  const RangeSet outranked_units = scheduler_.RejectOutrankedResults(*batch);
  if (outranked_units == batch->units) return DiscardBatch(gateway_index, results.batch_id);
  if (!outranked_units.empty()) batch = SelectResults(*batch, batch->units.Subtract(outranked_units));
  SharedBytes encoded = results.tail;
  const SharedBytes compressed_body = outranked_units.empty() ? results.compressed_body : SharedBytes();
  if (!batch->observation.empty() || batch->fence_epoch != 0) {
    batch->observation = {};
    batch->fence_epoch = 0;
    if (compressed_body.empty()) encoded = EncodeResultBatch(*batch);
  }
  ResultLog::AppendOutcome outcome = log_.AppendBatch(encoded, *batch, compressed_body);
  duplicate_count_ += outcome.duplicate_count;
  uncommitted_saved_count_ += outcome.new_units.size();
  const bool is_complete = !skips_observation && !outcome.has_stale_units && outranked_units.empty() &&
                           (!batch->fragment || state.HasOutcome(batch->units.front()));
  // The log frees a batch before its acknowledgement, which also waits for the commit file.
  if (batch->fragment || !environment_.ReadsPayloads()) batch->payload = {};
  pending_payload_size_ += batch->payload.size();
  pending_records_.push_back({outcome.sequence, gateway_index, gateway.connection_count, results.batch_id,
                              is_complete, std::move(*batch), std::move(outcome.new_units),
                              std::move(outcome.positions)});
}

void MasterNode::DiscardBatch(uint16_t gateway_index, uint64_t batch_id) {
  BatchAcknowledgement& acknowledgement = gateways_.at(gateway_index).acknowledgement;
  acknowledgement.finished_batches.Insert(batch_id);
  acknowledgement.incomplete_batches.Insert(batch_id);
}

MasterNode::HeldBatch MasterNode::MakeHeldBatch(uint16_t gateway_index, Results results,
                                                const SharedBytes& copy) {
  results.tail = copy;
  return {gateway_index, std::move(results), ParseResultBatch(copy)};
}

void MasterNode::ReleaseHeldBatches() {
  for (HeldBatch& held : std::exchange(compared_batches_, {})) {
    const BatchDecision decision = environment_.CheckHeldUnit(held.batch);
    if (decision == BatchDecision::kAppend) HandleResults(held.gateway_index, held.results);
    if (decision == BatchDecision::kHold) compared_batches_.push_back(std::move(held));
  }
  std::vector<HeldBatch> released_batches;
  std::erase_if(held_batches_, [&](const auto& entry) {
    const std::vector<HeldBatch>& batches = entry.second;
    if (environment_.CheckContext(batches.front().batch) == BatchDecision::kHold) return false;
    std::ranges::copy(batches, std::back_inserter(released_batches));
    return true;
  });
  for (const HeldBatch& held : released_batches) {
    held_size_ -= held.results.tail.size();
    HandleResults(held.gateway_index, held.results);
  }
}

uint64_t MasterNode::BeginGeneration(const GenerationRecord& generation) {
  const RangeSet& units = generation.discarded_units;
  // Outcomes that are discarded before they are durable are never reported.
  uncommitted_failed_count_ -= std::erase_if(pending_records_, [&](const PendingRecord& record) {
    return record.failure && units.Contains(record.failure->unit_id);
  });
  for (PendingRecord& record : pending_records_) {
    uncommitted_saved_count_ -= record.new_units.Intersect(units).size();
    record.new_units.Erase(units);
    record.is_complete = record.is_complete && record.batch.units.Intersect(units).empty();
  }
  const uint64_t sequence = log_.AppendGeneration(generation);
  scheduler_.HandleGeneration(units);
  return sequence;
}

void MasterNode::WithdrawUnits(const RangeSet& units) {
  log_.AppendWithdrawal({units});
  scheduler_.HandleOutcomes(units.Intersect({0, log_.state().job.value().unit_count}), std::nullopt);
}

void MasterNode::RestoreUnits(const RangeSet& units) {
  log_.AppendWithdrawal({units, true});
  // The sites were told that these units had finished, which only a new generation revokes.
  log_.AppendGeneration({.revision = log_.state().generations.GetRevision()});
  scheduler_.HandleGeneration(units);
}

bool MasterNode::ApplyUnitLimit() {
  const uint64_t limit = log_.state().steering.GetUnitLimit(), applied_limit = log_.state().GetUnitLimit();
  if (limit < applied_limit) WithdrawUnits({limit, INT64_MAX});
  if (limit > applied_limit) RestoreUnits({applied_limit, limit});
  return limit > applied_limit;
}

void MasterNode::AppendFailure(const UnitFailure& failure) {
  const uint64_t sequence = log_.AppendFailure(failure);
  ++uncommitted_failed_count_;
  pending_records_.push_back({.sequence = sequence, .failure = std::make_unique<UnitFailure>(failure)});
}

void MasterNode::HandleCommit(uint64_t sequence, const CommitPoint& point) {
  for (; !pending_grants_.empty() && pending_grants_.front().first <= sequence; pending_grants_.pop_front())
    pending_grants_.front().second();
  for (; !pending_records_.empty() && pending_records_.front().sequence <= sequence;
       pending_records_.pop_front()) {
    const PendingRecord& record = pending_records_.front();
    if (record.failure) {
      --uncommitted_failed_count_;
      scheduler_.HandleOutcomes(RangeSet::Of(record.failure->unit_id), std::nullopt);
      environment_.HandleFailed(*record.failure);
      continue;
    }
    pending_payload_size_ -= record.batch.payload.size();
    if (!record.new_units.empty()) {
      uncommitted_saved_count_ -= record.new_units.size();
      scheduler_.HandleOutcomes(record.new_units, record.batch.site);
      if (const ResultBatch& batch = record.batch; !batch.cost.duration_codes.empty()) {
        slow_hosts_.RecordDuration(batch.site, scheduler_.classes().GetClass(batch.units.front()), batch.host,
                                   batch.cost.GetResultCost(0).duration);
      }
      environment_.HandleSaved(record.batch, record.new_units, record.positions);
    }
    acknowledged_point_ = point;
    Gateway& gateway = gateways_[record.gateway_index];
    if (gateway.connection_count != record.connection_count) continue;
    gateway.acknowledgement.finished_batches.Insert(record.batch_id);
    if (!record.is_complete) gateway.acknowledgement.incomplete_batches.Insert(record.batch_id);
    gateway.acknowledgement.commit_point = gateway.known_point = point;
  }
}

TimePoint MasterNode::Flush(TimePoint now) {
  ReleaseHeldBatches();
  // An audit may take hours, and needs no result.
  const bool leaves_results_in_spools = !log_.state().unaudited_units.empty() && held_size_ > 0;
  for (size_t index = 0; index < gateways_.size(); ++index) {
    Gateway& gateway = gateways_[index];
    for (const CommitPoint& point : std::exchange(gateway.unchecked_points, {}))
      HandleCommitCheck(index, point);
    if (!gateway.acknowledgement.finished_batches.empty())
      environment_.Send(index, std::exchange(gateway.acknowledgement, {}));
    // Otherwise a gateway without results would admit a master with an old log, and fence this one.
    if (gateway.is_admitted && std::exchange(gateway.known_point, acknowledged_point_) != acknowledged_point_)
      environment_.Send(index, CommitNotice{acknowledged_point_});
    if (gateway.requested_credit > 0 && !leaves_results_in_spools &&
        std::max(log_.GetUncommittedSize(), pending_payload_size_) + environment_.GetQueuedResultSize() <
            kMaxUncommittedSize) {
      environment_.Send(index,
                        CreditGrant{std::min(std::exchange(gateway.requested_credit, 0), kMaxCreditGrant)});
    }
  }
  return scheduler_.ScheduleUnits(now);
}

uint64_t MasterNode::CountHeldUnits(SiteIndex site) const {
  RangeSet units;
  const auto add_units = [&](const std::vector<HeldBatch>& batches) {
    for (const HeldBatch& held : batches) {
      if (held.batch.site == site) units.Insert(held.batch.units);
    }
  };
  add_units(compared_batches_);
  for (const auto& [context_id, batches] : held_batches_) add_units(batches);
  return units.size();
}

std::map<SiteIndex, uint64_t> MasterNode::CountDurableSiteResults() const {
  std::map<SiteIndex, uint64_t> counts = log_.state().site_saved_counts;
  for (const PendingRecord& record : pending_records_) {
    if (const auto entry = counts.find(record.batch.site); entry != counts.end())
      entry->second -= std::min(entry->second, record.new_units.size());
  }
  return counts;
}

uint64_t MasterNode::CountNeeded(const RangeSet& units, uint64_t uncommitted_count) const {
  const uint64_t count = units.size() - units.Intersect(log_.state().withdrawn_units).size();
  return count - std::min(count, uncommitted_count);
}

bool MasterNode::HasAllOutcomes(uint64_t unit_count) const {
  const LogState& state = log_.state();
  const uint64_t unneeded_count = state.job.value().unit_count - state.CountNeededUnits();
  if (state.saved_units.size() + state.failed_units.size() + unneeded_count < unit_count) return false;
  const RangeSet units = RangeSet(0, unit_count).Subtract(state.withdrawn_units);
  return units.Subtract(state.saved_units).Subtract(state.failed_units).empty() &&
         std::ranges::none_of(pending_records_, [&](const PendingRecord& record) {
           return record.failure ? units.Contains(record.failure->unit_id)
                                 : !units.Intersect(record.new_units).empty();
         });
}

}  // namespace metacomm
