#include "table/member/checkpoint_history.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace metacomm {
namespace {

// Files that are closer in time than this fraction of the model's period belong to one version.
constexpr int kPeriodDivisor = 3;
// A shorter pause between two files is not the computation between two versions.
constexpr Duration kMinComputeTime = 500ms;
constexpr size_t kMaxRecordedTimeCount = 32;  // Of one file.

}  // namespace

std::string GetSeriesName(std::string path) {
  std::erase_if(path, [](char character) { return character >= '0' && character <= '9'; });
  return path;
}

bool IsShortPause(Duration pause, Duration period) { return pause <= period / kPeriodDivisor; }

CheckpointHistory::CheckpointHistory(const FileVersions& files, Duration start_time)
    : start_time_(start_time), versions_(files) {
  for (const auto& [path, version] : files) {
    writes_[path].times = {version.modification_time};
    std::deque<Duration>& series_times = series_[GetSeriesName(path)].additions.times;
    series_times = std::max(series_times, writes_[path].times);
  }
}

void CheckpointHistory::Writes::AddVersion(const FileVersion& version) {
  if (++count == 1) first_time = version.modification_time;
  times.push_back(version.modification_time);
  if (times.size() > kMaxRecordedTimeCount) times.pop_front();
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

const CheckpointHistory::Writes& CheckpointHistory::GetWrites(const std::string& path) const {
  static const Writes kNoWrites;
  const auto series = series_.find(GetSeriesName(path));
  if (series == series_.end()) return kNoWrites;
  if (!series->second.is_replaced_in_place) return series->second.additions;
  const auto writes = writes_.find(path);
  return writes != writes_.end() ? writes->second : kNoWrites;
}

uint64_t CheckpointHistory::CountWrites(const std::string& path) const { return GetWrites(path).count; }

bool CheckpointHistory::IsNewFile(const std::string& path) const {
  return GetWrites(path).count == 1 && GetWrites(path).times.size() == 1;
}

bool CheckpointHistory::IsGrowingFile(const std::string& path) const { return GetWrites(path).IsGrowing(); }

Duration CheckpointHistory::GetTolerance(const Writes& newer_file) const {
  return (newer_file.times.back() - std::max(newer_file.GetPreviousTime(), start_time_)) / kPeriodDivisor;
}

bool CheckpointHistory::IsOutdated(const Writes& file, const Writes& newer_file) const {
  if (!first_path_.empty() && &file == &GetWrites(first_path_) && file.count == newer_file.count)
    return false;
  // A file that is written less often is no part of each version.
  if (file.count + 1 < newer_file.count) return IsOutdatedAfterRepeatedWrites(file, newer_file);
  const Duration tolerance = GetTolerance(newer_file);
  const Duration offset = file.times.back() - newer_file.GetPreviousTime();
  return offset <= tolerance ? offset >= -tolerance : file.count == 0;
}

// A model may close newer_file several times for each version.
bool CheckpointHistory::IsOutdatedAfterRepeatedWrites(const Writes& file, const Writes& newer_file) const {
  const std::deque<Duration>& times = newer_file.times;
  const auto next = std::ranges::upper_bound(times, file.times.back());
  if (file.count == 0 || next == times.begin() || next == times.end()) return false;
  const Duration pause = *next - std::max(next[-1], start_time_);
  const Duration max_span = pause - pause / kPeriodDivisor;
  if (!IsShortPause(file.times.back() - next[-1], pause) || times.back() - *next > max_span) return false;
  const auto first =
      file.times.size() > 1 ? std::upper_bound(times.begin(), next, file.GetPreviousTime()) : times.begin();
  return next - first > 1 && times.end() - next <= next - first && next[-1] - *first <= max_span;
}

// An output's header may precede the first restart file, so a newer file that grows begins no version.
bool CheckpointHistory::IsAmbiguous(const Writes& file, const Writes& newer_file) const {
  const Duration tolerance = GetTolerance(newer_file);
  return file.count > 0 && file.count + 1 == newer_file.count && !newer_file.has_always_grown &&
         file.times.back() - newer_file.GetPreviousTime() > tolerance &&
         file.first_time - newer_file.first_time > tolerance &&
         newer_file.times.back() - file.times.back() >= kMinComputeTime;
}

template <typename Predicate>
std::optional<AmbiguousFilePair> CheckpointHistory::FindPair(const FileVersions& files,
                                                             const Predicate& predicate) const {
  std::map<const Writes*, std::string> paths;  // The newest of each series.
  for (const auto& [path, version] : files) {
    if (!writes_.contains(path)) continue;
    std::string& newest_path = paths[&GetWrites(path)];
    if (newest_path.empty() || version.modification_time >= files.at(newest_path).modification_time)
      newest_path = path;
  }
  for (const auto& [newer_file, newer_path] : paths) {
    if (newer_file->times.size() < 2) continue;
    for (const auto& [file, path] : paths) {
      if (!file->times.empty() && file->times.back() < newer_file->times.back() &&
          predicate(*file, *newer_file))
        return AmbiguousFilePair{path, newer_path};
    }
  }
  return std::nullopt;
}

std::optional<std::string> CheckpointHistory::FindOutdatedFile(const FileVersions& files) const {
  const auto pair = FindPair(files, std::bind_front(&CheckpointHistory::IsOutdated, this));
  return pair ? std::optional(pair->older_path) : std::nullopt;
}

std::optional<AmbiguousFilePair> CheckpointHistory::FindAmbiguousPair(const FileVersions& files) const {
  const auto pair = FindPair(files, [this](const Writes& file, const Writes& newer_file) {
    return !file.IsGrowing() && IsAmbiguous(file, newer_file);
  });
  return pair ? pair : FindPair(files, std::bind_front(&CheckpointHistory::IsAmbiguous, this));
}

}  // namespace metacomm
