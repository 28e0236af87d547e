#include "ensemble/master/contexts/context_registry.h"

#include <algorithm>
#include <cmath>

#include "ensemble/master/contexts/reference_units.h"

namespace metacomm {
namespace {

constexpr Duration kProbeInterval = 1s;

using enum ContextVerdict;

// It takes the place of a site's name in a FingerprintRecord.
std::string GetStageRecordName(uint32_t context_id) { return "/stages/" + std::to_string(context_id); }

}  // namespace

ContextRegistry::ContextRegistry(const JobDescription& job, ResultLog& log, CheckEnvironment& environment,
                                 uint32_t master_environment_id)
    : job_(job), log_(log), environment_(environment), master_environment_id_(master_environment_id) {
  for (const auto& [id, context] : contexts()) {
    if (const auto unit_id = context.record.GetRepeatedUnit()) repeated_units_[id] = *unit_id;
  }
}

std::optional<SiteIndex> ContextRegistry::FindSite(const ContextRecord& record) const {
  const auto site = std::ranges::find(job_.sites, record.site, &SiteDescription::name);
  return site == job_.sites.end() ? std::nullopt : std::optional<SiteIndex>(site - job_.sites.begin());
}

std::optional<SiteIndex> ContextRegistry::FindConnectedSite(uint32_t context_id) const {
  const Context* context = FindContext(context_id);
  const std::optional<SiteIndex> site = context != nullptr ? FindSite(context->record) : std::nullopt;
  return site && environment_.GetSiteView(*site).session ? site : std::nullopt;
}

void ContextRegistry::AppendRecord(ContextRecord record) {
  record.has_repeated_unit = repeated_units_.contains(record.id);
  if (record.has_repeated_unit) record.difference = static_cast<double>(repeated_units_.at(record.id));
  log_.AppendContext(record);
}

void ContextRegistry::RecordRepetition(uint32_t context_id, std::optional<uint64_t> unit_id) {
  repeated_units_.erase(context_id);
  if (unit_id) repeated_units_[context_id] = *unit_id;
  if (const Context* context = FindContext(context_id)) AppendRecord(context->record);
}

void ContextRegistry::AttributeSavedUnit(uint32_t context_id, uint64_t unit_id) {
  RecordRepetition(context_id, unit_id);
  repeated_units_.erase(context_id);
}

ContextRegistry::StageRemarks ContextRegistry::GetCheckedStages(uint32_t context_id) const {
  const auto record = state().fingerprints.find(GetStageRecordName(context_id));
  return record != state().fingerprints.end() && record->second.revision == state().generations.GetRevision()
             ? record->second.components
             : StageRemarks();
}

void ContextRegistry::RecordCheckedStages(uint32_t context_id, StageRemarks stages) {
  if (stages != GetCheckedStages(context_id))
    log_.AppendFingerprint(
        {GetStageRecordName(context_id), state().generations.GetRevision(), 0, std::move(stages)});
}

void ContextRegistry::SetRunning(uint32_t context_id, bool is_running) {
  if (is_running) {
    running_context_ids_.insert(context_id);
  } else {
    running_context_ids_.erase(context_id);
  }
}

const ContextRecord* ContextRegistry::FindPeer(const ContextRecord& record) const {
  const auto get_priority = [&](const ContextRecord& other) {
    return std::tuple(other.IsTrusted(), other.verdict == kReference, FindSite(other) == job_.origin_site);
  };
  const ContextRecord* peer = nullptr;
  for (const auto& [id, context] : contexts()) {
    const ContextRecord& other = context.record;
    const std::optional<SiteIndex> site = FindSite(other);
    if (!running_context_ids_.contains(id) || !site) continue;
    const CheckEnvironment::SiteView view = environment_.GetSiteView(*site);
    // No saved unit can show whether such a resume agrees. It stands for the reference, which it follows.
    const bool replaces_reference = view.has_side_effects && other.is_resume && !record.is_resume &&
                                    other.verdict != kFailed && !other.has_replaced_file;
    if (view.session && (other.IsTrusted() || replaces_reference) &&
        (peer == nullptr || get_priority(other) > get_priority(*peer)))
      peer = &other;
  }
  return peer;
}

void ContextRegistry::SendProbe(uint32_t context_id) {
  const std::optional<SiteIndex> site = FindConnectedSite(context_id);
  if (!site || progress_.now < probe_times_[context_id]) return;
  probe_times_[context_id] = progress_.now + kProbeInterval;
  environment_.SendTask(*site, {.context_id = context_id, .is_probe = true});
}

void ContextRegistry::CancelTask(uint32_t context_id) {
  if (const std::optional<SiteIndex> site = FindConnectedSite(context_id))
    environment_.SendTask(*site, {.context_id = context_id, .stage = ReproductionStage::kEnded});
}

bool ContextRegistry::CanCompareResults() const {
  return std::isfinite(job_.result_tolerance) && !SelectReferenceUnits(state()).empty();
}

bool ContextRegistry::NeedsUnsavedUnit(const ContextRecord& record) const {
  // The call of an unsaved unit cannot return, so its script changes no file during the check.
  const bool needs_open_call = environment_.AllowsFileChangesBetweenRounds() && !record.is_resume &&
                               !record.has_changed_files && !progress_.has_round_ended;
  return needs_open_call ||
         environment_.GetSiteView(FindSite(record).value_or(job_.origin_site)).has_side_effects;
}

// The worker finishes its running unit first, and the site may be slower than its mean.
Duration ContextRegistry::GetStageTimeout(SiteIndex site) const {
  Duration unit_time = environment_.GetSiteView(site).unit_time;
  // A master that has computed nothing has only the time that an earlier one has recorded.
  for (const auto& [id, context] : contexts()) {
    if (unit_time == 0s) unit_time = context.record.unit_time;
  }
  return kContextResponseTimeout + 4 * unit_time;
}

void ContextRegistry::EndMaster(bool is_restart, const std::string& message) {
  is_master_ending_ = true;
  environment_.EndMaster(is_restart, message);
}

}  // namespace metacomm
