#include "ensemble/master/contexts/context_differences.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "ensemble/context/environment.h"
#include "ensemble/master/generations/environment_checker.h"

namespace metacomm {
namespace {

constexpr size_t kMaxListedComponentCount = 12;
// A variable may differ for each of thousands of workers.
constexpr size_t kMaxUnequalContextCount = 8;

std::vector<std::string> ListCodeDifferences(const LogState& state, const std::string& trusted_site,
                                             const std::string& site, bool shares_files) {
  const auto get_code = [&](const std::string& name) {
    const auto entry = state.fingerprints.find(name);
    return entry == state.fingerprints.end() ? Fingerprint() : entry->second.components;
  };
  const Fingerprint trusted_code = get_code(trusted_site);
  const auto digests = trusted_code | std::views::values;
  const std::set<std::string> trusted_digests(digests.begin(), digests.end());
  std::vector<std::string> differences;
  for (const auto& [name, digest] : get_code(site)) {
    const auto other = trusted_code.find(name);
    const bool is_new = !digest.empty() && !trusted_digests.contains(digest);
    if (other != trusted_code.end() ? other->second != digest
                                    : is_new && (!shares_files || name.starts_with(kSiteProgramPrefix)))
      differences.push_back(name);
  }
  return differences;
}

}  // namespace

std::vector<std::string> ListContextDifferences(const ContextRegistry& registry, const ContextRecord& trusted,
                                                const ContextRecord& record) {
  std::vector<std::string> differences;
  // A revision fixes the files of one site.
  if (trusted.site != record.site) {
    // Units use different files, so one that only this site has used says nothing if both have the same ones.
    const bool shares_files = trusted.SharesFiles(record);
    differences = ListCodeDifferences(registry.state(), trusted.site, record.site, shares_files);
    if (registry.environment().HaveDifferentFiles(trusted.site, record.site, shares_files))
      differences.emplace_back("the files that units read");
  }
  Fingerprint unequal_variables;
  std::ranges::set_symmetric_difference(trusted.environment, record.environment,
                                        std::inserter(unequal_variables, unequal_variables.end()));
  std::ranges::copy(unequal_variables | std::views::keys, std::back_inserter(differences));
  return differences;
}

std::vector<std::string> CompareWithTrusted(const ContextRegistry& registry, const ContextRecord& record) {
  if (record.has_changed_files) return {"the files that units find"};
  std::optional<std::vector<std::string>> fewest;
  const auto get_distance = [&](const std::vector<std::string>& differences) {
    return std::pair(!differences.empty() && !AreLiveVariables(registry.job(), differences),
                     differences.size());
  };
  std::map<std::string, size_t> counts;  // By site.
  for (const auto& [id, other] : registry.contexts()) {
    if (!other.record.IsTrusted() || (++counts[other.record.site] > kMaxUnequalContextCount &&
                                      other.record.environment != record.environment))
      continue;
    auto differences = ListContextDifferences(registry, other.record, record);
    if (!fewest || get_distance(differences) < get_distance(*fewest)) fewest = std::move(differences);
  }
  // A trial of `preflight` is resumed only if the results differ. The files of a context that has failed are
  // unknown while its batches are held.
  const bool must_reproduce = registry.IsPreflightResume() || record.min_generation != 0;
  if (fewest && !(fewest->empty() && must_reproduce)) return *fewest;
  return {"an unknown way"};
}

bool IsVariableDifference(const std::string& difference) { return difference.starts_with('$'); }

bool AreLiveVariables(const JobDescription& job, std::span<const std::string> differences) {
  return !differences.empty() && std::ranges::all_of(differences, [&](const std::string& difference) {
    return IsVariableDifference(difference) && (MatchesVariable(job.live_variables, difference.substr(1)) ||
                                                IsToolVariable(difference.substr(1)));
  });
}

std::string DescribeContext(const ContextRecord& record, const std::string& predicate,
                            std::span<const std::string> differences) {
  const size_t count = std::min(differences.size(), kMaxListedComponentCount);
  return fmt::format(
      "{}site {} (host {}) {}{}{}{}", record.is_resume && !record.has_changed_files ? "this resume at " : "",
      record.site, record.host, predicate, count > 0 ? ". It differs in " : "",
      fmt::join(differences.first(count), ", "),
      count < differences.size() ? fmt::format(" and {} more", differences.size() - count) : "");
}

}  // namespace metacomm
