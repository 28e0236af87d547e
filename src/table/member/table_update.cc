#include "table/member/table_update.h"

#include <filesystem>

#include "base/files/file_system.h"
#include "table/input/logged_table.h"
#include "table/member/staging/stored_inputs.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

fs::path GetUpdatePath(const std::string& output_directory) {
  return fs::path(output_directory) / kPreviousTableDirectory / "update";
}

TableUpdate LoadTableUpdate(const TableJob& job, const std::string& output_directory) {
  const std::optional<std::string> contents = ReadFileIfExists(GetUpdatePath(output_directory));
  if (!contents) return {};
  auto update = Deserialize<TableUpdate>(SharedBytes::Copy(AsBytes(*contents)));
  return update.attributes == FormatLoggedAttributes(job) ? update : TableUpdate();
}

bool HasCheckedAllResults(const TableUpdate& update, const LogState& state) {
  return state.saved_units.Subtract(update.checked_units).empty() &&
         state.generations.SelectDiscardedAfter(state.saved_units, update.checked_position).empty();
}

[[noreturn]] void RefuseOutdatedUpdate(std::string_view consequence) {
  throw Error(ErrorCode::kInvalidArgument,
              "the output directory's copy of the result log was outdated or damaged, so " +
                  std::string(consequence) + ". It is current now: repeat this command");
}

}  // namespace

void StoreTableUpdate(const TableUpdate& update, const std::string& output_directory) {
  const fs::path path = GetUpdatePath(output_directory);
  GetPosixFileSystem().CreateDirectories(path.parent_path());
  ReplaceFile(path, AsText(Serialize(update)));
}

ResumePlan PlanTableResume(const TableJob& job, const std::string& output_directory, const LogState& state) {
  TableUpdate update = LoadTableUpdate(job, output_directory);
  const JobRecord& stored = state.job.value();
  const RangeSet all_units(0, stored.unit_count);
  const std::string row_checksum = CompareJobAttributes(job, stored.attributes).stored_row_checksum;
  if (!row_checksum.empty() && row_checksum != update.replaced_row_checksum) {
    // Otherwise saved results would be exported beside other parameters than their own.
    if (!state.steering.recomputes) RefuseOutdatedUpdate("the changed rows are unknown");
    update.units = all_units;
  }
  const std::optional<ResultChecks> added_checks = ListAddedChecks(job, stored.attributes);
  if (added_checks ? !added_checks->empty() : update.has_added_checks) {
    if (!HasCheckedAllResults(update, state))
      RefuseOutdatedUpdate("the added --check or --require-finite was not applied to all saved results");
    // Unchecked results may be on their way.
    update.units.Insert(all_units.Subtract(state.saved_units).Subtract(state.failed_units));
  }
  const uint64_t request_id = update.request_id != 0 ? update.request_id : state.chained_hash | 1;
  return {{.id = request_id, .unit_ranges = update.units.ranges().ToMap(), .site_counts = update.site_counts},
          update.forgets_inputs};
}

void FinishTableUpdate(const MemberDefinition& definition, const std::string& output_directory) {
  const fs::path path = GetUpdatePath(output_directory);
  try {
    if (!fs::exists(path)) return;
    fs::remove(path.parent_path() / kTableFile);
    RemoveOtherInputFiles(definition, output_directory);
    fs::remove(path);
    fs::remove(path.parent_path());
  } catch (const fs::filesystem_error& error) {
    LogMessage(error.what());
  }
}

}  // namespace metacomm
