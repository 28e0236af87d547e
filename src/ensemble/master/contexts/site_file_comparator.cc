#include "ensemble/master/contexts/site_file_comparator.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "ensemble/observer/file_rules.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

// Each costs the master a lookup for each component of a path that it lacks.
constexpr size_t kMaxMasterDirectoryCount = 64;
constexpr size_t kMaxRemoteFileCount = 10'000, kMaxInstallationPrefixCount = 1000;
constexpr std::array<std::string_view, 6> kCodeDirectories = {"bin",   "sbin",  "lib",
                                                              "lib32", "lib64", "libexec"};
// The other entries of an installation prefix.
constexpr std::array<std::string_view, 6> kResourceEntries = {"share", "etc",        "include",
                                                              "ssl",   "conda-meta", "pyvenv.cfg"};

// Calls `visit` with each component of `path`, and with what precedes it.
template <typename Visitor>
bool HasComponent(std::string_view path, const Visitor& visit) {
  for (size_t begin = 0, end = 0; begin < path.size(); begin = end + 1) {
    end = std::min(path.find('/', begin), path.size());
    if (visit(path.substr(0, begin), path.substr(begin, end - begin))) return true;
  }
  return false;
}

bool IsCodeDirectory(std::string_view name) { return std::ranges::count(kCodeDirectories, name) > 0; }

uint64_t GetVersionDigest(const ObservedFile& file) {
  return file.kind == Kind::kTestedPath ? std::min<uint64_t>(file.digest, 1) : file.digest;
}

std::optional<uint64_t> FindFullDigest(const ObservedFile& file, std::span<const ObservedFile> files) {
  const auto listing = std::ranges::find_if(files, [&](const ObservedFile& other) {
    return other.IsFullDigest() && other.GetFilePath() == file.path;
  });
  return listing != files.end() ? std::optional(listing->digest) : std::nullopt;
}

std::string DescribeOtherContents(const std::string& site, const std::string& name,
                                  const MasterFile& master_file, const std::string* other_site = nullptr) {
  const std::string other_version =
      other_site != nullptr
          ? "at site " + *other_site
          : (master_file.is_same_path ? "" : master_file.path + " ") + "on the master's host";
  if (master_file.is_large)
    return fmt::format(
        "{} has another size or modification time at site {} than {} (copy a file above 1 GiB with `rsync "
        "-t`)",
        name, site, other_version);
  return fmt::format("{} has other contents at site {} than {}", name, site, other_version);
}

}  // namespace

std::string SiteFileComparator::GetName(const ObservedFile& file) const {
  const std::string name = file.GetFilePath();
  const size_t size = options_.working_directory.size();
  return name.starts_with(options_.working_directory) && name[size] == '/' ? name.substr(size + 1) : name;
}

uint64_t SiteFileComparator::ComputeVersionKey(const ObservedFile& file) const {
  return ComputePathKey(GetName(file)) + static_cast<uint64_t>(file.kind);
}

void SiteFileComparator::SetRevision(uint32_t revision) {
  if (state_.revision != revision) state_ = {revision};
}

// A directory that contains the job's own is no installation, whatever programs it has.
void SiteFileComparator::AddInstallationPrefixes(const LoggedObservation& record) {
  for (const ObservedFile& file : record.files) {
    const bool is_code = file.kind == Kind::kProgram || file.kind == Kind::kModule;
    // The interpreter of a virtual environment is a link, often to the system's.
    if (!is_code && (file.kind != Kind::kData || !file.path.ends_with("/pyvenv.cfg"))) continue;
    HasComponent(GetName(file), [&](std::string_view prefix, std::string_view name) {
      if ((is_code ? IsCodeDirectory(name) : name == "pyvenv.cfg") &&
          !(options_.working_directory + '/').starts_with(prefix) &&
          state_.installation_prefixes.size() < kMaxInstallationPrefixCount)
        state_.installation_prefixes.emplace(prefix);
      return false;
    });
  }
}

bool SiteFileComparator::BelongsToBuild(const ObservedFile& file, const std::string& name) const {
  if (ClassifyReadFile(name) != Kind::kData) return true;
  return HasComponent(name, [&](std::string_view prefix, std::string_view component) {
    if (component == "site-packages" || component == "dist-packages") return true;
    // The search for a program or a library tests directories that have none of the job's code.
    if (file.kind == Kind::kTestedPath && IsCodeDirectory(component)) return true;
    return (IsCodeDirectory(component) || std::ranges::count(kResourceEntries, component) > 0) &&
           state_.installation_prefixes.contains(std::string(prefix));
  });
}

bool SiteFileComparator::MustBeEqual(const ObservedFile& file) const {
  const bool is_data = file.kind == Kind::kData || file.IsFullDigest() ||
                       (file.kind == Kind::kStaged && file.path.starts_with(kStagedFilePrefix)) ||
                       (file.kind == Kind::kTestedPath && !file.IsOwnPath());
  if (!is_data) return false;
  const std::string name = GetName(file);
  return !state_.output_keys.contains(ComputePathKey(name)) && !options_.site_files.Match(name) &&
         !BelongsToBuild(file, name);
}

std::shared_ptr<const std::set<std::string>> SiteFileComparator::ExtendMasterDirectories(
    const LoggedObservation& record) const {
  if (!record.is_origin_site || state_.master_directories->size() >= kMaxMasterDirectoryCount)
    return state_.master_directories;
  std::set<std::string> directories = *state_.master_directories;
  for (const ObservedFile& file : record.files) {
    if (file.kind != Kind::kData || !MustBeEqual(file)) continue;
    HasComponent(GetName(file), [&](std::string_view prefix, std::string_view) {
      if (directories.size() < kMaxMasterDirectoryCount && prefix != "/" &&
          (!prefix.empty() || !GetName(file).starts_with('/')))
        directories.emplace(prefix);
      return false;
    });
  }
  return directories.size() == state_.master_directories->size()
             ? state_.master_directories
             : std::make_shared<std::set<std::string>>(std::move(directories));
}

void SiteFileComparator::ApplyRecord(const LoggedObservation& record) {
  SetRevision(record.revision);
  for (const ObservedFile& file : record.files) {
    if ((file.kind == Kind::kOutput || file.IsOwnPath()) && state_.output_keys.size() < kMaxComparedPathCount)
      state_.output_keys.insert(ComputePathKey(GetName(file)));
  }
  if (record.site.empty()) return;
  if (record.forgets_site) {
    state_.sites.erase(record.site);
    std::erase_if(state_.remote_files, [&](const auto& entry) { return entry.second.site == record.site; });
    return;
  }
  AddInstallationPrefixes(record);
  state_.master_directories = ExtendMasterDirectories(record);
  Site& site = state_.sites[record.site];
  for (const ObservedFile& file : record.files) {
    site.is_observed |= file.kind == Kind::kCommonInputs;
    // The master's host stands for the versions beyond this limit.
    if (site.versions.size() >= kMaxComparedPathCount / state_.sites.size()) continue;
    if (file.is_input()) site.digests.insert(file.digest);
    if (file.kind == Kind::kProgram) site.program_digests.insert(file.digest);
    if (file.kind == Kind::kStaged) site.staged_digests[ComputePathKey(file.path)] = file.digest;
    if (!MustBeEqual(file)) continue;
    site.versions[ComputeVersionKey(file)] = {GetVersionDigest(file), record.unit_count};
    if (file.IsFullDigest()) {
      if (const Version* version = FindVersion(site, {Kind::kData, file.GetFilePath()}, 0))
        site.full_digests[version->digest].insert(file.digest);
    }
    if (file.kind != Kind::kData && !file.IsFullDigest()) continue;
    const std::string name = GetName(file);
    if (record.is_origin_site) {
      state_.remote_files.erase({name, file.kind});
    } else if (state_.remote_files.size() < kMaxRemoteFileCount) {
      state_.remote_files[{name, file.kind}] = {record.site, file, record.unit_count};
    }
  }
}

const SiteFileComparator::Version* SiteFileComparator::FindVersion(const Site& site, const ObservedFile& file,
                                                                   uint64_t first_unit) const {
  const auto entry = site.versions.find(ComputeVersionKey(file));
  if (entry == site.versions.end()) return nullptr;
  const bool is_outdated = options_.allows_changes_between_rounds && first_unit >= entry->second.unit_count;
  return is_outdated ? nullptr : &entry->second;
}

std::optional<SiteFileComparator::Difference> SiteFileComparator::CompareFile(
    const LoggedObservation& record, const ObservedFile& file, const MasterFileFinder& find_master_file) {
  const std::string* other_site = nullptr;
  for (const auto& [site_name, site] : state_.sites) {
    const Version* version = FindVersion(site, file, record.first_unit);
    if (version == nullptr) continue;
    // InputFileMonitor compares the versions of one site.
    if (site_name == record.site || version->digest == GetVersionDigest(file)) return std::nullopt;
    other_site = &site_name;
  }
  const bool is_tested = file.kind == Kind::kTestedPath;
  // Every site has directories of its own.
  if (other_site == nullptr && (record.is_origin_site || (is_tested && file.digest != 0)))
    return std::nullopt;
  const std::string name = GetName(file);
  const std::optional<MasterFile> master_file = find_master_file(
      {{file.kind, name, file.digest, file.stamp}, record.first_unit, state_.master_directories});
  if (!master_file || master_file->is_code || master_file->is_written_by_job ||
      (master_file->path.empty() && options_.staged_code.contains(file.path)))
    return std::nullopt;
  if (is_tested) {
    if (other_site == nullptr && master_file->path.empty()) return std::nullopt;
    const std::string other_location =
        other_site != nullptr ? "at site " + *other_site : "on the master's host";
    return Difference{
        name, file.digest != 0
                  ? fmt::format("{} exists at site {}, but not {}", name, record.site, other_location)
                  : fmt::format("{} exists {}, but not at site {}", name, other_location, record.site)};
  }
  if (other_site == nullptr && (master_file->path.empty() || master_file->has_same_contents))
    return std::nullopt;
  return Difference{name, DescribeOtherContents(record.site, name, *master_file, other_site)};
}

SiteFileComparator::Comparison SiteFileComparator::CompareRecord(const LoggedObservation& record,
                                                                 const MasterFileFinder& find_master_file) {
  SetRevision(record.revision);
  AddInstallationPrefixes(record);
  Comparison comparison;
  const MasterFileFinder find_file = [&](const Query& query) {
    std::optional<MasterFile> file = find_master_file(query);
    comparison.is_pending |= !file;
    return file;
  };
  std::set<std::string> output_names;
  for (const ObservedFile& file : record.files) {
    if (file.kind == Kind::kOutput || file.IsOwnPath()) output_names.insert(GetName(file));
  }
  std::vector<Difference> differences;
  for (const ObservedFile& file : record.files) {
    if (!MustBeEqual(file) || output_names.contains(GetName(file))) continue;
    if (std::optional<Difference> difference = CompareFile(record, file, find_file))
      differences.push_back(std::move(*difference));
  }
  if (const auto directories = ExtendMasterDirectories(record); directories != state_.master_directories) {
    for (const auto& [key, remote] : state_.remote_files) {
      const auto& [name, kind] = key;
      if (!MustBeEqual(remote.file) ||
          (options_.allows_changes_between_rounds && record.first_unit >= remote.unit_count))
        continue;
      const auto file =
          find_file({{kind, name, remote.file.digest, remote.file.stamp}, record.first_unit, directories});
      if (file && !file->path.empty() && !file->has_same_contents && !file->is_code &&
          !file->is_written_by_job)
        differences.push_back({name, DescribeOtherContents(remote.site, name, *file)});
    }
  }
  if (comparison.is_pending || differences.empty()) return comparison;
  comparison.refusal = FormatDifferences(differences);
  if (record.is_origin_site)
    comparison.refusal +=
        ". The other site has saved results with its version, so add --recompute after a correction";
  return comparison;
}

bool SiteFileComparator::HasOtherFullDigest(const ObservedFile& file, std::span<const ObservedFile> files,
                                            const std::vector<const Site*>& sites,
                                            std::span<const ObservedFile> other_files) {
  const std::optional<uint64_t> digest = FindFullDigest(file, files);
  if (!digest) return false;
  std::set<uint64_t> other_digests;
  for (const Site* site : sites) {
    if (const auto entry = site->full_digests.find(file.digest); entry != site->full_digests.end())
      other_digests.insert(entry->second.begin(), entry->second.end());
  }
  for (const ObservedFile& other : other_files) {
    if (const auto other_digest =
            other.digest == file.digest ? FindFullDigest(other, other_files) : std::nullopt)
      other_digests.insert(*other_digest);
  }
  return !other_digests.empty() && !other_digests.contains(*digest);
}

std::string SiteFileComparator::DescribeUnpairedFiles(const std::string& site,
                                                      std::span<const ObservedFile> files,
                                                      const std::set<std::string>& other_sites,
                                                      std::span<const ObservedFile> other_files) const {
  std::vector<const Site*> sites;
  for (const auto& [name, other] : state_.sites) {
    if (other_sites.contains(name) && other.is_observed) sites.push_back(&other);
  }
  // Unobserved units report their declared inputs, whether they read them or not.
  const auto executor = state_.sites.find(site);
  if (sites.empty() || executor == state_.sites.end() || !executor->second.is_observed) return "";
  std::vector<Difference> differences;
  for (const ObservedFile& file : files) {
    const auto has_read_contents = [&](const Site* other) { return other->digests.contains(file.digest); };
    if (file.kind != Kind::kData || !MustBeEqual(file)) continue;
    if ((std::ranges::none_of(sites, has_read_contents) &&
         std::ranges::count(other_files, file.digest, &ObservedFile::digest) == 0) ||
        HasOtherFullDigest(file, files, sites, other_files)) {
      differences.push_back(
          {GetName(file),
           fmt::format("a unit reads {} at site {}, and no file with those contents at site {}",
                       GetName(file), site, fmt::join(other_sites, " or "))});
    }
  }
  return differences.empty() ? "" : FormatDifferences(differences);
}

bool SiteFileComparator::HasSkippedBuild(const std::string& site, std::span<const ObservedFile> files,
                                         const std::string& other_site) const {
  const auto own = state_.sites.find(site), other = state_.sites.find(other_site);
  if (own == state_.sites.end() || other == state_.sites.end() || !own->second.is_observed) return false;
  std::set<uint64_t> digests = own->second.program_digests;
  for (const auto& [key, digest] : own->second.staged_digests) {
    if (other->second.staged_digests.contains(key)) digests.insert(digest);
  }
  std::erase_if(digests, [&](uint64_t digest) { return other->second.digests.contains(digest); });
  return !digests.empty() &&
         std::ranges::none_of(files, [&](const ObservedFile& file) { return digests.contains(file.digest); });
}

std::string SiteFileComparator::FormatDifferences(const std::vector<Difference>& differences) const {
  std::vector<std::string> names, descriptions;
  for (const Difference& difference : differences) {
    if (std::ranges::count(names, difference.name) > 0) continue;
    names.push_back(difference.name);
    descriptions.push_back(difference.description);
    if (names.size() == kMaxListedDifferenceCount) break;
  }
  return fmt::format(
      "the sites have different inputs: {}. Give every site the same files. If they are meant to differ, as "
      "a "
      "site's own settings are, put this line at the top of the configuration: {}",
      fmt::join(descriptions, "; "), options_.site_files.FormatExtendedLine("site_files", names));
}

}  // namespace metacomm
