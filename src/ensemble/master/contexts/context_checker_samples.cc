// The further checks of a site whose units read other data than those of the reference.

#include <algorithm>
#include <cmath>

#include "ensemble/context/environment.h"
#include "ensemble/master/contexts/context_checker.h"

namespace metacomm {

using enum ContextVerdict;

const ContextRecord* ContextChecker::FindReferenceContext() const {
  for (const auto& [id, context] : history().contexts()) {
    if (context.record.verdict == kReference || context.record.is_resume) return &context.record;
  }
  return nullptr;
}

std::span<const SiteFileIndex::DataDifference> ContextChecker::ListDataDifferences(
    const ContextRecord& record) const {
  const ContextRecord* reference = site_files_.HasDataDifferences() ? FindReferenceContext() : nullptr;
  if (reference == nullptr) return {};
  return site_files_.ListDataDifferences(reference->site, record.site);
}

bool ContextChecker::DiffersOnlyInData(const ContextRecord& record) const {
  if (ListDataDifferences(record).empty()) return false;
  const ContextRecord& reference = *FindReferenceContext();
  return !IsUnobserved(record) && !IsUnobserved(reference) &&
         site_files_.HaveSameCode(reference.site, record.site) &&
         ListCodeDifferences(reference, record, false).empty() &&
         std::ranges::count(ListDifferences(reference, record), kOperatingSystemComponent) == 0;
}

bool ContextChecker::HasAgreedBefore(uint32_t context_id) const {
  const auto samples = samples_.find(context_id);
  return samples != samples_.end() && samples->second.has_agreed;
}

bool ContextChecker::QueueReadersOfOtherData(const ContextRecord& record) {
  bool has_new_unit = false;
  const auto queue_unit = [&](uint64_t unit_id) {
    Samples& samples = samples_[record.id];
    if (samples.reader_units.Contains(unit_id)) return;
    samples.reader_units.Insert(unit_id);
    samples.queued_units.Insert(unit_id);
    has_new_unit = true;
  };
  for (const SiteFileIndex::DataDifference& difference : ListDataDifferences(record))
    queue_unit(difference.unit_id);
  // A held unit is one of the site's own already.
  if (const ContextRecord* reference = site_files_.HasOwnData() ? FindReferenceContext() : nullptr) {
    const std::optional<uint64_t> unit_id = site_files_.FindReaderOfOwnData(reference->site, record.site);
    if (unit_id && !NeedsUnsavedUnit(record)) queue_unit(*unit_id);
  }
  return has_new_unit;
}

void ContextChecker::BeginSampleCheck(ContextRecord record) {
  if (record.verdict != kAgreed) return;
  samples_[record.id].has_agreed = true;
  checks_.erase(record.id);
  record.verdict = kPending;
  record.epoch = log_.epoch();
  AppendRecord(record);
}

void ContextChecker::CheckReadersOfOtherData(const ContextRecord& record) {
  if (std::isfinite(job_.result_tolerance) && record.verdict == kAgreed && samples_[record.id].has_results &&
      QueueReadersOfOtherData(record))
    BeginSampleCheck(record);
}

std::string ContextChecker::BeginSampleAttempt(const ContextRecord& record, Check& check) {
  const RangeSet units =
      samples_[record.id].queued_units.Intersect(progress_.open_units).Subtract(check.failed_units);
  // Unobserved units may have side effects.
  if (units.empty() || IsUnobserved(record) || environment_.GetSiteView(job_.master_site).is_unobserved)
    return "no further unit can be repeated";
  const RangeSet saved_units = units.Intersect(log_.state().saved_units);
  // The other fragments of its result are on their way.
  if (saved_units.empty()) return progress_.has_round_ended ? "no further unit is saved" : "";
  check.is_reversed = true;
  return BeginPeerAttempt(record, check, RangeSet::Of(saved_units.front()));
}

std::optional<std::string> ContextChecker::FindSkippedFile(const ContextRecord& record,
                                                           const Check& check) const {
  if (!check.uses_held_unit || !check.peer_input_keys || !DiffersOnlyInData(record)) return std::nullopt;
  for (const SiteFileIndex::DataDifference& difference : ListDataDifferences(record)) {
    if (site_files_.IsReadByAllUnits(FindReferenceContext()->site, difference.path) &&
        !check.peer_input_keys->contains(ComputePathKey(difference.path)))
      return difference.path;
  }
  return std::nullopt;
}

std::optional<std::string> ContextChecker::FindReusedOutput(const ContextRecord& record,
                                                            const Check& check) const {
  if (!check.uses_held_unit || !check.reused_paths || !check.peer_input_keys || !DiffersOnlyInData(record))
    return std::nullopt;
  for (const std::string& path : *check.reused_paths) {
    // A file that other units use is a cache.
    if (!site_files_.IsUsedByUnits(path)) return path;
  }
  return std::nullopt;
}

}  // namespace metacomm
