#include "table/member/checkpoint_history.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

// Files that are closer in time than this fraction of the model's period belong to one version.
constexpr int kPeriodDivisor = 3;
// A shorter pause between two files is not the computation between two versions.
constexpr Duration kMinComputeTime = 500ms;

}  // namespace

std::string GetSeriesName(std::string path) {
  std::erase_if(path, [](char character) { return character >= '0' && character <= '9'; });
  return path;
}

CheckpointHistory::CheckpointHistory(const FileVersions& files, Duration start_time)
    : start_time_(start_time), versions_(files) {
  for (const auto& [path, version] : files) {
    std::optional<Duration>& series_time = series_[GetSeriesName(path)].additions.latest_time;
    series_time = std::max(series_time, writes_[path].latest_time = version.modification_time);
  }
}

void CheckpointHistory::Writes::AddVersion(const FileVersion& version) {
  if (++count == 1) first_time = version.modification_time;
  previous_time = std::exchange(latest_time, version.modification_time);
  has_always_grown = has_always_grown && (count == 1 || version.size > size);
  size = version.size;
}

void CheckpointHistory::RecordFiles(const FileVersions& files) {
  FileVersions additions;  // By series.
  for (const auto& [path, version] : files) {
    const auto [entry, is_new] = versions_.emplace(path, version);
    if (!is_new && std::exchange(entry->second, version) == version) continue;
    writes_[path].AddVersion(version);
    const std::string name = GetSeriesName(path);
    if (!is_new) {
      series_[name].is_replaced_in_place = true;
    } else if (version.modification_time >= additions[name].modification_time) {
      additions[name] = version;
    }
  }
  for (const auto& [name, version] : additions) series_[name].additions.AddVersion(version);
}

bool CheckpointHistory::IsOutdated(const Writes& file, const Writes& newer_file) const {
  // A file that is written less often is no part of each version.
  if (!newer_file.previous_time || !file.latest_time || !newer_file.latest_time ||
      file.latest_time >= newer_file.latest_time || file.count + 1 < newer_file.count)
    return false;
  const Duration tolerance =
      (*newer_file.latest_time - std::max(*newer_file.previous_time, start_time_)) / kPeriodDivisor;
  const Duration offset = *file.latest_time - *newer_file.previous_time;
  if (offset <= tolerance) return offset >= -tolerance;
  if (file.count == 0) return true;
  // An output's header may precede the first restart file, or an initial restart file the first output.
  if (newer_file.has_always_grown || (file.count > 1 && file.has_always_grown)) return false;
  // Each version begins with newer_file, as the first has.
  return file.count < newer_file.count && file.first_time - newer_file.first_time > tolerance &&
         *newer_file.latest_time - *file.latest_time >= kMinComputeTime;
}

std::optional<std::string> CheckpointHistory::FindOutdatedFile(const FileVersions& files) const {
  std::map<const Writes*, std::string> paths;
  for (const auto& [path, version] : files) {
    if (!writes_.contains(path)) continue;
    const Series& series = series_.at(GetSeriesName(path));
    paths[series.is_replaced_in_place ? &writes_.at(path) : &series.additions] = path;
  }
  for (const auto& file : paths) {
    if (std::ranges::any_of(paths, [&](const auto& other) { return IsOutdated(*file.first, *other.first); }))
      return file.second;
  }
  return std::nullopt;
}

}  // namespace metacomm
