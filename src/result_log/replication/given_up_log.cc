#include "result_log/replication/given_up_log.h"

#include <fmt/format.h>

#include "base/files/pinned_directory.h"
#include "result_log/reader/log_location.h"
#include "result_log/storage/compressed_batch.h"
#include "result_log/storage/log_directory.h"
#include "result_log/storage/log_replay.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

RangeSet ListUnitsAfter(SegmentedStorage& segments, uint64_t position) {
  RangeSet units;
  RecordScanner scanner(segments, position, segments.GetSize(), kAnyHash);
  while (const auto record = scanner.ReadRecord()) {
    if (IsBatchRecord(record->header.type))
      units.Insert(ParseBatchHead(record->header.type, record->body).batch.units);
    if (record->header.type == RecordType::kFailure)
      units.Insert(Deserialize<UnitFailure>(record->body).unit_id);
  }
  return units;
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
  const RangeSet units = ListUnitsAfter(segments, position);
  if (units.empty()) return;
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
  ReplaceFile(target / kGivenUpUnitsFile, list);
  GetPosixFileSystem().SyncDirectory(target.parent_path());
  GetPosixFileSystem().SyncDirectory(parent);
}

}  // namespace metacomm
