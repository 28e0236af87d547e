#include "study/preflight/study_projection.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quantity.h"
#include "study/preflight/trial_study.h"

namespace metacomm {
namespace {

std::string FormatProjectedTime(double seconds) {
  return seconds < 1e9 ? FormatDuration(FromSeconds(seconds)) : "decades";
}

// What the members that one site runs add up to.
struct SiteTotals {
  double logged_size = 0, site_size = 0, temporary_size = 0;
  double running_temporary_size = 0;  // With one member of each stage for each worker.
};

void AddMembers(const StageDefinition& stage, const MemberMeasurement& member, double count,
                double concurrent_count, SiteTotals& totals) {
  totals.logged_size += count * member.logged_size;
  for (const auto& [name, size] : member.stored_sizes) {
    const auto field = std::ranges::find_if(stage.fields, [&field_name = name](const StageField& other) {
      return other.name == field_name || other.file_field_name == field_name;
    });
    const bool is_temporary = field->store == StageField::Store::kTemporary;
    (is_temporary ? totals.temporary_size : totals.site_size) += count * size;
    if (is_temporary) totals.running_temporary_size += std::min(count, concurrent_count) * size;
  }
}

// Each site sends as many values of each cell as the highest rank, unless it has fewer members.
double ProjectRankSize(const StudyDefinition& study, const StudySummary& summary, const MeasuredSite& site,
                       double member_count) {
  const auto member = site.stages.find(summary.field.stage_index);
  if (summary.definition.ranks.empty() || member == site.stages.end()) return 0;
  const auto size = member->second.stored_sizes.find(study.GetField(summary.field).name);
  if (size == member->second.stored_sizes.end()) return 0;
  return size->second *
         std::min(member_count, static_cast<double>(std::ranges::max(summary.definition.ranks)));
}

std::string FormatStoreUse(const MeasuredSite& site, const SiteTotals& totals) {
  if (totals.site_size + totals.temporary_size == 0) return "";
  std::string text =
      fmt::format("  store of {}: {} stay, and {} are temporary, of which {} are needed at once", site.name,
                  FormatSize(totals.site_size), FormatSize(totals.temporary_size),
                  FormatSize(totals.running_temporary_size));
  if (!site.store_capacity) return text + '\n';
  const auto capacity = static_cast<double>(*site.store_capacity);
  text += fmt::format("; it holds {}\n", FormatSize(capacity));
  if (totals.site_size + totals.running_temporary_size <= capacity) return text;
  return text +
         fmt::format("  warning: the store of {} is too small for that; raise its store_size\n", site.name);
}

}  // namespace

std::string FormatStudyProjection(const StudyDefinition& study, const std::vector<MeasuredSite>& sites) {
  const std::vector<MemberCountEstimate> estimates = EstimateMemberCounts(study);
  std::vector<SiteTotals> totals(sites.size());
  std::vector<std::vector<double>> member_counts(sites.size(), std::vector<double>(study.stages.size()));
  std::string stage_lines;
  double computation_seconds = 0, chain_seconds = 0;
  std::vector<double> end_seconds;  // Of the first member of each stage.
  bool is_upper_bound = false, is_complete = true;
  for (uint32_t index = 0; index < study.stages.size(); ++index) {
    const StageDefinition& stage = study.stages[index];
    std::vector<double> rates;
    double total_rate = 0, member_seconds = 0, start_seconds = 0;
    for (const MeasuredSite& site : sites) {
      const auto member = site.stages.find(index);
      const bool is_measured = member != site.stages.end();
      total_rate +=
          rates.emplace_back(is_measured ? std::max(site.worker_count / member->second.worker_count, 1.0) /
                                               member->second.seconds
                                         : 0);
      if (is_measured) member_seconds = std::max(member_seconds, member->second.seconds);
    }
    for (const uint32_t upstream : stage.ListUpstreamStages())
      start_seconds = std::max(start_seconds, end_seconds[upstream]);
    chain_seconds = std::max(chain_seconds, end_seconds.emplace_back(start_seconds + member_seconds));
    const auto count = static_cast<double>(estimates[index].count);
    is_upper_bound |= estimates[index].is_upper_bound;
    is_complete &= total_rate > 0 || count == 0;
    stage_lines += fmt::format("  stage {}: {}{} members, {}\n", stage.name,
                               estimates[index].is_upper_bound ? "at most " : "", estimates[index].count,
                               total_rate > 0 ? FormatProjectedTime(count / total_rate) : "not measured");
    if (total_rate == 0) continue;
    computation_seconds += count / total_rate;
    for (size_t site = 0; site < sites.size(); ++site) {
      if (rates[site] == 0) continue;
      const MemberMeasurement& member = sites[site].stages.at(index);
      member_counts[site][index] = count * rates[site] / total_rate;
      AddMembers(stage, member, member_counts[site][index], rates[site] * member.seconds, totals[site]);
    }
  }
  if (computation_seconds == 0) return "";
  computation_seconds = std::max(computation_seconds, chain_seconds);

  std::string site_lines;
  double seconds = computation_seconds, logged_size = 0;
  for (size_t index = 0; index < sites.size(); ++index) {
    const MeasuredSite& site = sites[index];
    logged_size += totals[index].logged_size;
    site_lines += FormatStoreUse(site, totals[index]);
    if (!site.is_remote) continue;
    double link_size = totals[index].logged_size;
    std::string advice;
    for (const StudySummary& summary : study.summaries) {
      const double size =
          ProjectRankSize(study, summary, site, member_counts[index][summary.field.stage_index]);
      link_size += size;
      if (site.bandwidth == 0 || size / site.bandwidth <= computation_seconds) continue;
      advice += fmt::format(
          "  warning: `largest` of the summary {} sends {} from {}, which takes longer than the "
          "computation; return_periods with a resolution sends less\n",
          summary.name, FormatSize(size), site.name);
    }
    site_lines += fmt::format("  link from {}: {} before compression", site.name, FormatSize(link_size));
    if (site.bandwidth > 0) {
      site_lines += fmt::format(", {} at its bandwidth", FormatProjectedTime(link_size / site.bandwidth));
      seconds = std::max(seconds, link_size / site.bandwidth);
    }
    site_lines += '\n' + advice;
  }
  return fmt::format(
      "projection, if the members are like those of the trial:\n{}  time: {}{}{}\n  disk: {} for the log\n{}",
      stage_lines, is_upper_bound && is_complete ? "at most " : "", FormatProjectedTime(seconds),
      is_complete ? "" : " for the measured stages", FormatSize(logged_size), site_lines);
}

}  // namespace metacomm
