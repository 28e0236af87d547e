#include "ensemble/master/contexts/site_file_index.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

// Each may cost an execution, and every file of a site with another byte order may differ.
constexpr size_t kMaxDifferenceCount = 8;

}  // namespace

void SiteFileIndex::SetRevision(uint32_t revision) {
  if (std::exchange(revision_, revision) == revision) return;
  sites_.clear();
  differences_.clear();
}

void SiteFileIndex::AddDifference(const std::string& trusted_site, const std::string& site,
                                  DataDifference difference) {
  std::vector<DataDifference>& differences = differences_[{trusted_site, site}];
  if (differences.size() < kMaxDifferenceCount) differences.push_back(std::move(difference));
}

void SiteFileIndex::AddDataFile(const LoggedObservation& record, const ObservedFile& file) {
  const uint64_t key = ComputePathKey(file.path);
  auto& data_files = sites_[record.site].data_files;
  if (data_files.size() >= kMaxComparedPathCount / sites_.size() ||
      !data_files.try_emplace(key, DataFile{file.digest, record.first_unit}).second)
    return;
  for (const auto& [name, site] : sites_) {
    const auto other = site.data_files.find(key);
    if (other == site.data_files.end() || other->second.digest == file.digest) continue;
    AddDifference(name, record.site, {file.path, record.first_unit});
    AddDifference(record.site, name, {file.path, other->second.unit_id});
  }
}

void SiteFileIndex::ApplyRecord(const LoggedObservation& record) {
  SetRevision(record.revision);
  if (record.site.empty()) return;
  if (record.forgets_site) {
    sites_.erase(record.site);
    std::erase_if(differences_, [&](const auto& entry) {
      return entry.first.first == record.site || entry.first.second == record.site;
    });
    return;
  }
  Site& site = sites_[record.site];
  for (const ObservedFile& file : record.files) {
    if (file.kind == Kind::kData || (file.kind == Kind::kStaged && !staged_code_.contains(file.path))) {
      AddDataFile(record, file);
    } else if (file.is_input()) {
      if (site.code_digests.size() < kMaxComparedPathCount) site.code_digests.insert(file.digest);
    } else if (file.kind == Kind::kOutput) {
      for (auto& [names, differences] : differences_)
        std::erase_if(differences,
                      [&](const DataDifference& difference) { return difference.path == file.path; });
    } else if (file.kind == Kind::kCommonInputs) {
      const auto keys = Deserialize<std::set<uint64_t>>(SharedBytes(nullptr, AsBytes(file.path)));
      if (!site.common_keys) site.common_keys = keys;
      std::erase_if(*site.common_keys, [&](uint64_t key) { return !keys.contains(key); });
      site.has_consecutive_units |= file.digest != 0;
    }
  }
}

std::span<const SiteFileIndex::DataDifference> SiteFileIndex::ListDataDifferences(
    const std::string& trusted_site, const std::string& site) const {
  const auto entry = differences_.find({trusted_site, site});
  if (entry == differences_.end()) return {};
  return entry->second;
}

bool SiteFileIndex::HaveSameCode(const std::string& trusted_site, const std::string& site_name) const {
  const auto trusted = sites_.find(trusted_site), site = sites_.find(site_name);
  return trusted != sites_.end() && site != sites_.end() &&
         std::ranges::includes(trusted->second.code_digests, site->second.code_digests);
}

bool SiteFileIndex::IsReadByAllUnits(const std::string& site_name, const std::string& path) const {
  const auto site = sites_.find(site_name);
  return site != sites_.end() && site->second.has_consecutive_units &&
         site->second.common_keys.value().contains(ComputePathKey(path));
}

}  // namespace metacomm
