#include "launcher/ownership/store_continuity.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/system/system_call_numbers.h"
#include "launcher/takeover/holder_directory.h"
#include "store/store_location.h"

namespace metacomm {
namespace {

// The kernel's struct statx and STATX_BTIME, which glibc 2.17 lacks.
struct ExtendedStatus {
  uint32_t mask;
  std::array<char, 76> leading_fields;
  int64_t birth_seconds;
  uint32_t birth_nanoseconds;
  std::array<char, 164> trailing_fields;
};
static_assert(sizeof(ExtendedStatus) == 256);
constexpr unsigned kBirthTimeMask = 0x800;

void MoveSitesToFront(const std::vector<std::string>& names, JobDescription& job) {
  std::vector<SiteDescription> sites;
  sites.reserve(names.size());
  for (const std::string& name : names) {
    const auto site = std::ranges::find(job.sites, name, &SiteDescription::name);
    sites.push_back(site != job.sites.end() ? *site : SiteDescription{name});
  }
  std::ranges::copy_if(job.sites, std::back_inserter(sites), [&](const SiteDescription& site) {
    return std::ranges::count(names, site.name) == 0;
  });
  job.sites = std::move(sites);
}

}  // namespace

uint64_t ReadBirthTime(const Path& path) {
  ExtendedStatus status{};
  if (syscall(kStatxCall, AT_FDCWD, path.c_str(), 0, kBirthTimeMask, &status) != 0 ||
      (status.mask & kBirthTimeMask) == 0)
    return 0;
  return static_cast<uint64_t>(status.birth_seconds) * 1'000'000'000 + status.birth_nanoseconds;
}

bool IsLaunchedDirectory(const Path& output_directory, const JobDescription& job) {
  return (job.origin_inode == 0 || job.origin_inode == ReadInode(output_directory)) &&
         (job.origin_birth_time == 0 || job.origin_birth_time == ReadBirthTime(output_directory));
}

void AddOwnedTwins(JobDescription& job) {
  for (const StoreLocation& location : std::vector(job.stores)) {
    if (location.parent != StoreLocation::kOutputDirectory && location.access != StoreLocation::kManual)
      MergeStoreLocations(job.stores, {MakeOwnedTwin(job, location)});
  }
}

void AddLaterSites(const JobDescription& later_job, JobDescription& job) {
  std::vector<std::string> names;
  std::ranges::transform(later_job.sites, std::back_inserter(names), &SiteDescription::name);
  MoveSitesToFront(names, job);
  MergeStoreLocations(job.stores, later_job.stores);
}

void AddLoggedSites(const Path& output_directory, JobDescription& job) {
  const LogState state = ReadStoreState(output_directory);
  if (state.saved_units.empty()) return;
  MoveSitesToFront(state.stores.site_names, job);
  MergeStoreLocations(job.stores, state.stores.locations);
}

}  // namespace metacomm
