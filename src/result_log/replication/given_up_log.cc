#include "result_log/replication/given_up_log.h"

#include <fmt/format.h>

#include <map>

#include "base/files/pinned_directory.h"
#include "result_log/reader/log_location.h"
#include "result_log/storage/compressed_batch.h"
#include "result_log/storage/log_directory.h"
#include "result_log/storage/log_replay.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

struct GivenUpRecords {
  RangeSet units;  // Those with an outcome.
  std::vector<SteeringCommand> retries;
  std::string command_list;
};

// Returns an empty string if no user has given the command, or it changes nothing that the job keeps.
std::string DescribeGivenUpCommand(const SteeringCommand& command) {
  using enum SteeringCommand::Kind;
  static const std::map<SteeringCommand::Kind, std::string> kNames = {{kPause, "pause"},
                                                                      {kResume, "resume"},
                                                                      {kExclude, "exclude"},
                                                                      {kInclude, "exclude --undo"},
                                                                      {kCancel, "cancel"},
                                                                      {kLimit, "limit"},
                                                                      {kPrioritize, "prioritize"},
                                                                      {kDrain, "drain"},
                                                                      {kAbandon, "drain --abandon"},
                                                                      {kUndrain, "drain --undo"}};
  if (command.kind == kSetFiles && command.value != 0) return "run --append";
  if (command.kind == kLaunch && command.value != 0)
    return command.recomputes ? "run --recompute" : "run --accept-changes";
  return kNames.contains(command.kind) ? kNames.at(command.kind) : "";
}

// The other log has given the ids from `first_added_unit` on to other units.
SteeringCommand RestrictRetry(SteeringCommand command, uint64_t first_added_unit) {
  if (auto& ranges = command.retry.value().unit_ranges) {
    RangeSet units;
    for (const auto& [begin, end] : *ranges) units.Insert(begin, end);
    units.Erase(first_added_unit, UINT64_MAX);
    ranges = units.ranges().ToMap();
  }
  return command;
}

GivenUpRecords ReadRecordsAfter(SegmentedStorage& segments, uint64_t position) {
  GivenUpRecords records;
  uint64_t first_added_unit = UINT64_MAX;
  RecordScanner scanner(segments, position, segments.GetSize(), kAnyHash);
  while (const auto record = scanner.ReadRecord()) {
    const RecordType type = record->header.type;
    if (IsBatchRecord(type)) records.units.Insert(ParseBatchHead(type, record->body).batch.units);
    if (type == RecordType::kFailure) records.units.Insert(Deserialize<UnitFailure>(record->body).unit_id);
    if (type == RecordType::kAddition)
      first_added_unit = std::min(first_added_unit, Deserialize<AdditionRecord>(record->body).first_unit);
    if (type != RecordType::kSteering) continue;
    const auto command = Deserialize<SteeringCommand>(record->body);
    if (command.retry) records.retries.push_back(RestrictRetry(command, first_added_unit));
    if (const std::string name = DescribeGivenUpCommand(command); !name.empty())
      records.command_list += name + '\n';
  }
  return records;
}

// Nothing writes the segments that end before `position` again, so the copy shares them.
void CopyLogFiles(const fs::path& source, const fs::path& target, const SegmentedStorage& segments,
                  uint64_t position) {
  std::set<std::string> shared_names;
  for (auto segment = segments.segments().begin(), end = segments.segments().end();
       segment != end && std::next(segment) != end && *std::next(segment) <= position; ++segment)
    shared_names.insert(FormatSegmentName(*segment, ""));
  fs::create_directories(target);
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    if (!entry.is_regular_file() || entry.path().filename() == "reserve") continue;
    const fs::path copy = target / entry.path().filename();
    fs::copy(entry, copy,
             shared_names.contains(entry.path().stem()) ? fs::copy_options::create_hard_links
                                                        : fs::copy_options::none);
    GetPosixFileSystem().OpenFile(copy, OpenMode::kRead)->Sync();
  }
  GetPosixFileSystem().SyncDirectory(target);
}

}  // namespace

void KeepGivenUpLog(const fs::path& log_directory, uint64_t position) {
  const LogDirectory log(GetPosixFileSystem(), log_directory);
  SegmentedStorage segments = log.OpenSegments();
  const auto [units, retries, command_list] = ReadRecordsAfter(segments, position);
  for (const SteeringCommand& retry : retries) log.QueueCommand(retry);
  if (units.empty() && command_list.empty()) return;
  const fs::path parent = ResolvePinnedPath(log_directory.parent_path());
  const bool is_output_directory = log_directory.filename() == kResultLogDirectory;
  const fs::path holder_directory =
      is_output_directory ? parent : parent / ".." / kHoldersDirectory / log_directory.filename();
  // A replica may have another host's beside it.
  const fs::path target =
      parent / kGivenUpDirectory /
      fmt::format("{}{}", log.ReadCommitPoint().epoch,
                  is_output_directory ? "" : "-replica" + log_directory.filename().string());
  try {
    if (fs::exists(target / kGivenUpUnitsFile)) return;
    fs::remove_all(target);
    CopyLogFiles(ResolvePinnedPath(log_directory), target / kResultLogDirectory, segments, position);
    fs::create_directory(target / kJobDirectory);
    fs::permissions(target / kJobDirectory, fs::perms::owner_all);
    for (const fs::path& name :
         {fs::path(kTableFile), fs::path(kJobDirectory) / kJobFile, fs::path(kJobDirectory) / kConfigFile}) {
      if (fs::exists(holder_directory / name)) fs::copy(holder_directory / name, target / name);
    }
  } catch (const fs::filesystem_error& error) {
    throw Error(error.code() == std::errc::no_space_on_device ? ErrorCode::kDiskFull : ErrorCode::kSystem,
                fmt::format("cannot keep the results that were given up: {}", error.what()));
  }
  std::string list;
  units.ForEach([&](uint64_t unit_id) { list += fmt::format("{}\n", unit_id); });
  if (!command_list.empty()) ReplaceFile(target / kGivenUpCommandsFile, command_list);
  ReplaceFile(target / kGivenUpUnitsFile, list);
  GetPosixFileSystem().SyncDirectory(target.parent_path());
  GetPosixFileSystem().SyncDirectory(parent);
}

}  // namespace metacomm
