#include "ensemble/observer/logged_inputs.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "result_log/reader/position_reader.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;

ObservationRecord ReadObservation(PositionReader& reader, uint64_t position) {
  return Deserialize<ObservationRecord>(reader.ReadRecord(position, RecordType::kObservation).body);
}

}  // namespace

std::string DescribeChangedFile(const ObservedFile& file, const std::string& host,
                                const std::string& working_directory) {
  const char* prefix = file.kind == Kind::kProgram                                 ? "program "
                       : file.kind == Kind::kModule && !file.path.ends_with(".py") ? "library "
                                                                                   : "file ";
  if (file.kind == Kind::kStaged)
    return file.path + (file.digest == kMissingFileDigest ? " (removed)" : " (modified)");
  const std::string directory = file.path.starts_with('/') ? "" : " in " + working_directory;
  if (file.kind == Kind::kTestedPath)
    return fmt::format("the {} file {} (for which units test{} on host {})",
                       file.digest == 0 ? "removed" : "new", file.GetFilePath(), directory, host);
  return fmt::format("{}{} (modified{} on host {})", prefix, file.path, directory, host);
}

void LoggedInputs::Refresh(const LogState& state, uint32_t earlier_revision_count) {
  if (!files_) files_.emplace(host_.table_directory, state.run_id);
  if (std::exchange(revision_, state.generations.GetRevision()) != revision_) entries_.clear();
  const uint64_t known_position = std::exchange(latest_position_, state.observation_position);
  if (latest_position_ <= known_position) return;
  const auto known_count = std::ssize(entries_);
  PositionReader reader(directory_);
  std::set<std::string> forgotten_sites;
  try {
    for (uint64_t position = latest_position_; position > known_position;) {
      const ObservationRecord record = ReadObservation(reader, position);
      const auto observation = Deserialize<LoggedObservation>(record.contents);
      has_observed_result_ |= !observation.site.empty() && !observation.forgets_site;
      if (observation.revision + earlier_revision_count < revision_) break;
      if (!forgotten_sites.contains(observation.site)) entries_.push_back({position, observation.first_unit});
      if (observation.forgets_site) forgotten_sites.insert(observation.site);
      for (const ObservedFile& file : observation.files) {
        if (file.kind == Kind::kOutput && observation.revision == revision_ &&
            output_keys_.size() < kMaxComparedPathCount)
          output_keys_.insert(ComputePathKey(file.path));
      }
      position = record.previous_position;
    }
  } catch (const Error& error) {
    // The log's own check repairs or reports the damage.
    LogMessage(fmt::format("some observed files are not compared: {}", error.what()));
  }
  std::reverse(entries_.begin() + known_count, entries_.end());
}

void LoggedInputs::ForEachRecord(const std::function<void(const LoggedObservation&)>& visit,
                                 const std::function<bool(uint64_t)>& select_unit) const {
  std::optional<PositionReader> reader;
  for (const Entry& entry : entries_) {
    if (select_unit && !select_unit(entry.first_unit)) continue;
    if (!reader) reader.emplace(directory_);
    visit(Deserialize<LoggedObservation>(ReadObservation(*reader, entry.position).contents));
  }
}

std::optional<FileState> LoggedInputs::ReadInputState(const LoggedObservation& record,
                                                      const ObservedFile& file) {
  if (!record.is_origin_site || !file.is_input() || file.kind == Kind::kStaged ||
      output_keys_.contains(ComputePathKey(file.path)))
    return std::nullopt;
  HostFiles& files = files_.value();
  return files.ReadState(files.ResolvePath(std::filesystem::path(host_.working_directory) / file.path, true));
}

bool LoggedInputs::IsRemoved(const LoggedObservation& record, const ObservedFile& file) {
  const std::optional<FileState> state = ReadInputState(record, file);
  return state && state->type == FileState::Type::kMissing && !files_.value().ReadMark(state->path) &&
         (record.host == host_.name || !IsOnLocalFileSystem(GetParentDirectory(state->path)));
}

bool LoggedInputs::HasAppeared(const LoggedObservation& record, const ObservedFile& file) {
  if (record.site.empty() || !record.is_origin_site || file.kind != Kind::kTestedPath || file.digest != 0)
    return false;
  HostFiles& files = files_.value();
  const FileState state = files.ReadState(
      files.ResolvePath(std::filesystem::path(host_.working_directory) / file.GetFilePath(), true));
  return state.type != FileState::Type::kMissing && !files.HasJournalEntry(state.path, true) &&
         (record.host == host_.name || !IsOnLocalFileSystem(state.path));
}

bool LoggedInputs::IsChanged(const LoggedObservation& record, const ObservedFile& file) {
  HostFiles& files = files_.value();
  const FileState state = ReadInputState(record, file).value_or(FileState());
  if (state.type != FileState::Type::kRegular || state.stamp == file.stamp) return false;
  if (const std::optional<WriterMark> mark = files.ReadMark(state.path);
      mark && mark->Covers(state, revision_))
    return false;
  // A login node may always have had another version than the compute nodes.
  if (record.host != host_.name && IsOnLocalFileSystem(state.path) && state.change_time + 1s < record.time)
    return false;
  return files.ComputeDigest(state) != file.digest;
}

}  // namespace metacomm
