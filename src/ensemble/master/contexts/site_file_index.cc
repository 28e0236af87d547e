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
  own_data_readers_.clear();
  output_keys_.clear();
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

bool SiteFileIndex::ReadsOwnData(const Site& trusted_site, const Site& site) {
  if (!site.has_several_units || !trusted_site.common_keys) return false;
  std::set<uint64_t> trusted_digests;
  for (const uint64_t key : *trusted_site.common_keys) {
    if (const auto file = trusted_site.data_files.find(key); file != trusted_site.data_files.end())
      trusted_digests.insert(file->second.digest);
  }
  return std::ranges::any_of(site.common_keys.value(), [&](uint64_t key) {
    const auto file = site.data_files.find(key);
    return file != site.data_files.end() && !trusted_site.data_files.contains(key) &&
           !trusted_digests.contains(file->second.digest);
  });
}

void SiteFileIndex::UpdateOwnDataReaders() {
  own_data_readers_.clear();
  for (const auto& [trusted_name, trusted_site] : sites_) {
    for (const auto& [name, site] : sites_) {
      if (name != trusted_name && ReadsOwnData(trusted_site, site))
        own_data_readers_[{trusted_name, name}] = site.first_unit;
    }
  }
}

std::optional<uint64_t> SiteFileIndex::FindReaderOfOwnData(const std::string& trusted_site,
                                                           const std::string& site) const {
  const auto reader = own_data_readers_.find({trusted_site, site});
  return reader != own_data_readers_.end() ? std::optional(reader->second) : std::nullopt;
}

bool SiteFileIndex::IsUsedByUnits(const std::string& path) const {
  const uint64_t key = ComputePathKey(path);
  return output_keys_.contains(key) || std::ranges::any_of(sites_, [&](const auto& entry) {
           return entry.second.data_files.contains(key);
         });
}

void SiteFileIndex::ApplyRecord(const LoggedObservation& record) {
  SetRevision(record.revision);
  if (record.site.empty()) return;
  if (record.forgets_site) {
    sites_.erase(record.site);
    std::erase_if(differences_, [&](const auto& entry) {
      return entry.first.first == record.site || entry.first.second == record.site;
    });
    return UpdateOwnDataReaders();
  }
  Site& site = sites_[record.site];
  for (const ObservedFile& file : record.files) {
    if (file.kind == Kind::kData || (file.kind == Kind::kStaged && !staged_code_.contains(file.path))) {
      AddDataFile(record, file);
    } else if (file.is_input()) {
      if (site.code_digests.size() < kMaxComparedPathCount) site.code_digests.insert(file.digest);
    } else if (file.kind == Kind::kOutput) {
      if (output_keys_.size() < kMaxComparedPathCount) output_keys_.insert(ComputePathKey(file.path));
      for (auto& [names, differences] : differences_)
        std::erase_if(differences,
                      [&](const DataDifference& difference) { return difference.path == file.path; });
    } else if (file.kind == Kind::kCommonInputs) {
      const auto keys = Deserialize<std::set<uint64_t>>(SharedBytes(nullptr, AsBytes(file.path)));
      if (!site.common_keys) {
        site.common_keys = keys;
        site.first_unit = record.first_unit;
      }
      std::erase_if(*site.common_keys, [&](uint64_t key) { return !keys.contains(key); });
      site.has_consecutive_units |= file.digest != 0;
      site.has_several_units |= file.digest != 0 || record.first_unit != site.first_unit;
      UpdateOwnDataReaders();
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
