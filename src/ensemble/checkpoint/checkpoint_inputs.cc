#include "ensemble/checkpoint/checkpoint_inputs.h"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/system/executable.h"
#include "ensemble/observer/observer.h"

namespace metacomm {
namespace {

using Digests = std::map<std::string, uint64_t>;

struct InputList {
  Digests digests;
  std::vector<std::string> program_paths;
  std::vector<std::string> search_results;  // Of SearchPrograms.
  METACOMM_FIELDS(digests, program_paths, search_results)
};

// Follows the InputList, except in the checkpoints of release 0.3.0.
struct InputTrailer {
  std::string working_directory;
  Digests setup_digests, staged_digests;
  Duration process_start_time{}, attempt_start_time{};  // Of the first attempt.
  METACOMM_FIELDS(working_directory, setup_digests, staged_digests, process_start_time, attempt_start_time)
};

// Returns what PATH has under the names of these programs, where a new one may take the place of another.
std::vector<std::string> SearchPrograms(std::vector<std::string> paths) {
  for (std::string& path : paths) path = FindExecutable(path.substr(path.rfind('/') + 1)).value_or("");
  return paths;
}

// A path below an earlier working directory stands for the same one below the current, as in the log. The
// unit may also name it absolutely, so it stays listed while it exists.
Digests RebasePaths(const Digests& digests, const std::string& earlier_directory) {
  const std::string& directory = Observer::GetInstance().working_directory();
  if (directory == earlier_directory) return digests;
  Digests rebased_digests;
  for (const auto& [path, digest] : digests) {
    const bool is_relative = path.starts_with(earlier_directory + '/');
    if (is_relative) rebased_digests[directory + path.substr(earlier_directory.size())] = digest;
    if (std::error_code error; !is_relative || std::filesystem::exists(path, error))
      rebased_digests.emplace(path, digest);
  }
  return rebased_digests;
}

}  // namespace

void CheckpointInputs::AddSetupFiles(const std::vector<ObservedFile>& files) {
  for (const ObservedFile& file : files) {
    if (file.kind == ObservedFile::Kind::kOutput) setup_files_.erase(file.path);
    // A Python installation has thousands.
    if (file.is_input() && file.path.find("/lib/python") == std::string::npos)
      setup_files_[file.path] = {file.digest, file.kind == ObservedFile::Kind::kData ? file.change_time : 0s};
  }
}

void CheckpointInputs::BeginAttempt(TimePoint now) {
  attempt_start_time_ = now;
  origin_.reset();
}

Bytes CheckpointInputs::DescribeInputs(const AttemptSnapshot& snapshot) const {
  InputTrailer trailer{
      Observer::GetInstance().working_directory(),
      {},
      staged_digests_,
      start_time_,
      std::chrono::system_clock::now().time_since_epoch() - (GetMonotonicTime() - attempt_start_time_)};
  for (const auto& [path, file] : setup_files_) trailer.setup_digests[path] = file.digest;
  if (origin_) {
    trailer.process_start_time = origin_->process_start_time;
    trailer.attempt_start_time = origin_->attempt_start_time;
  }
  ByteWriter writer;
  WriteValue(writer, InputList{snapshot.input_digests, snapshot.program_paths,
                               SearchPrograms(snapshot.program_paths)});
  WriteValue(writer, trailer);
  WriteValue(writer, snapshot.token_indices);
  return writer.TakeBytes();
}

bool CheckpointInputs::AdoptInputs(const SharedBytes& input_list) {
  ByteReader reader(input_list);
  InputList inputs;
  ReadValue(reader, input_list, inputs);
  if (SearchPrograms(inputs.program_paths) != inputs.search_results) return false;
  Observer& observer = Observer::GetInstance();
  std::optional<InputTrailer> trailer;
  Origin origin;
  if (!reader.remaining().empty()) {
    ReadValue(reader, input_list, trailer.emplace());
    if (trailer->staged_digests != staged_digests_) return false;
    origin = {{}, trailer->process_start_time, trailer->attempt_start_time};
    inputs.digests = RebasePaths(inputs.digests, trailer->working_directory);
    // What this process has read in its own setup counts, not what the file has now.
    for (const auto& [path, digest] : RebasePaths(trailer->setup_digests, trailer->working_directory)) {
      const auto file = setup_files_.find(path);
      if ((file != setup_files_.end() ? file->second.digest
                                      : inputs.digests.emplace(path, digest).first->second) != digest)
        return false;
      origin.paths.insert(path);
    }
  }
  // The list of release 0.5.0 ends before these.
  std::map<std::string, uint32_t> token_indices;
  if (!reader.remaining().empty()) ReadValue(reader, input_list, token_indices);
  // Only the declared inputs can be compared.
  if (!observer.is_active()) {
    return std::ranges::all_of(observer.TakeSnapshot().input_digests, [&](const auto& file) {
      const auto stored = inputs.digests.find(file.first);
      return stored == inputs.digests.end() || stored->second == file.second;
    });
  }
  const auto paths = std::views::keys(inputs.digests);
  const AttemptSnapshot snapshot = observer.TakeSnapshot({paths.begin(), paths.end()}, inputs.program_paths);
  if (!std::ranges::includes(snapshot.input_digests, inputs.digests)) return false;
  if (!trailer) return true;

  origin.paths.insert(paths.begin(), paths.end());
  // Unchanged files with new times were copied again, as a prolog does to each node's disk.
  origin.are_times_comparable =
      trailer->working_directory != observer.working_directory() ||
      std::ranges::none_of(snapshot.data_change_times, [&](const auto& file) {
        return inputs.digests.contains(file.first) && file.second > origin.attempt_start_time;
      });
  const bool has_late_setup_file =
      origin.are_times_comparable && std::ranges::any_of(setup_files_, [&](const auto& file) {
        return !origin.paths.contains(file.first) && file.second.change_time > origin.process_start_time;
      });
  origin_ = std::move(origin);
  return !has_late_setup_file && !HasLateFile(snapshot) && observer.InheritTokens(std::move(token_indices));
}

bool CheckpointInputs::IsLateFile(const std::string& path, Duration change_time) const {
  return origin_ && origin_->are_times_comparable && change_time > origin_->attempt_start_time &&
         !origin_->paths.contains(path);
}

bool CheckpointInputs::HasLateFile(const AttemptSnapshot& snapshot) const {
  return std::ranges::any_of(snapshot.data_change_times,
                             [&](const auto& file) { return IsLateFile(file.first, file.second); });
}

}  // namespace metacomm
