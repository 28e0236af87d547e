#include "ensemble/master/contexts/context_registry.h"

#include <algorithm>
#include <cmath>

#include "ensemble/master/contexts/checked_stage.h"
#include "ensemble/master/contexts/reference_units.h"

namespace metacomm {
namespace {

constexpr Duration kProbeInterval = 1s, kPeerStartTimeout = 60s;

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

const Fingerprint& ContextRegistry::GetAgreementEntries(uint32_t context_id) const {
  static const Fingerprint kNoEntries;
  const auto record = state().fingerprints.find(GetStageRecordName(context_id));
  return record != state().fingerprints.end() && record->second.revision == state().generations.GetRevision()
             ? record->second.components
             : kNoEntries;
}

void ContextRegistry::RecordAgreementEntries(uint32_t context_id, Fingerprint entries) {
  if (entries != GetAgreementEntries(context_id))
    log_.AppendFingerprint(
        {GetStageRecordName(context_id), state().generations.GetRevision(), 0, std::move(entries)});
}

// The entry NAME has the remark. NAME/dry/FIELD and NAME/uninformative have no value.
std::optional<StageAgreement> ContextRegistry::FindAgreement(uint32_t context_id,
                                                             const std::string& scope_name) const {
  const Fingerprint& entries = GetAgreementEntries(context_id);
  if (!entries.contains(scope_name)) return std::nullopt;
  StageAgreement agreement{.remark = entries.at(scope_name),
                           .is_informative = !entries.contains(scope_name + "/uninformative")};
  const std::string prefix = scope_name + "/dry/";
  for (const auto& [key, value] : entries) {
    if (key.starts_with(prefix)) agreement.dry_fields.insert(key.substr(prefix.size()));
  }
  return agreement;
}

void ContextRegistry::RecordAgreement(uint32_t context_id, const std::string& scope_name,
                                      const StageAgreement& agreement) {
  Fingerprint entries = GetAgreementEntries(context_id);
  std::erase_if(entries,
                [prefix = scope_name + '/'](const auto& entry) { return entry.first.starts_with(prefix); });
  entries[scope_name] = agreement.remark;
  const std::string prefix = scope_name + "/dry/";
  for (const std::string& path : agreement.dry_fields) entries.try_emplace(prefix + path);
  if (!agreement.is_informative) entries.try_emplace(scope_name + "/uninformative");
  RecordAgreementEntries(context_id, std::move(entries));
}

void ContextRegistry::RecordReplaceableRows(const RangeSet& units) {
  AppendCheckRecord(log_, kReplaceableRowsRecordName, units);
}

void ContextRegistry::SetProgress(Progress progress) {
  progress_ = std::move(progress);
  if (!start_time_) start_time_ = progress_.now;
}

void ContextRegistry::SetRunning(uint32_t context_id) {
  running_context_ids_.insert(context_id);
  missed_context_ids_.erase(context_id);
}

void ContextRegistry::RecordMissedTask(uint32_t context_id) {
  running_context_ids_.erase(context_id);
  missed_context_ids_.insert(context_id);
}

void ContextRegistry::ProbePeers() {
  for (const auto& [id, context] : contexts()) {
    if (!running_context_ids_.contains(id) && !missed_context_ids_.contains(id) &&
        context.record.verdict != kFailed)
      SendProbe(id);
  }
}

void ContextRegistry::HandleActivity(uint32_t context_id, const ContextActivity& activity) {
  if (activity.has_worker && !missed_context_ids_.contains(context_id)) SetRunning(context_id);
}

const ContextRecord* ContextRegistry::FindPeer(const ContextRecord& record,
                                               const std::string& scope_name) const {
  const auto get_priority = [&](const ContextRecord& other) {
    return std::tuple(other.IsTrusted(), other.verdict == kReference, FindSite(other) == job_.origin_site);
  };
  const ContextRecord* peer = nullptr;
  for (const uint32_t id : running_context_ids_) {
    if (id == record.id || !FindConnectedSite(id)) continue;
    const ContextRecord& other = FindContext(id)->record;
    const bool has_agreed = other.IsTrusted() || (other.verdict == kPending && !other.has_changed_files &&
                                                  GetAgreementEntries(id).contains(scope_name));
    if (has_agreed && (peer == nullptr || get_priority(other) > get_priority(*peer))) peer = &other;
    if (peer != nullptr && peer->verdict == kReference) break;
  }
  return peer;
}

bool ContextRegistry::MayGetPeer() const {
  std::set<std::string> trusted_sites, started_sites;
  for (const auto& [id, context] : contexts()) {
    if (context.record.IsTrusted()) trusted_sites.insert(context.record.site);
    if (running_context_ids_.contains(id) || missed_context_ids_.contains(id))
      started_sites.insert(context.record.site);
  }
  return SelectReferenceUnits(state()).empty() ||
         std::ranges::any_of(job_.sites, [&](const SiteDescription& site) {
           return site.worker_count > 0 && !site.IsRetired() && trusted_sites.contains(site.name) &&
                  !started_sites.contains(site.name);
         });
}

bool ContextRegistry::IsPeerStarting() const {
  return progress_.now < start_time_.value_or(progress_.now) + kPeerStartTimeout && MayGetPeer();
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
