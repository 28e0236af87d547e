#include "launcher/supervisor/row_append.h"

#include <fmt/format.h>

#include <thread>

#include "base/checksum.h"
#include "base/files/process_lock.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "result_log/reader/result_reader.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

bool HasRows(const Path& directory, uint64_t row_count) {
  try {
    const ResultReader reader(directory);
    const LogState& state = reader.state();
    // A limit hides the rows above it.
    return state.job && (state.job->unit_count >= row_count || state.withdrawn_units.Contains(row_count - 1));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    return false;
  }
}

void CopyAppendedInputs(const Path& directory, const std::function<void()>& store_table) {
  const auto has_takeover = [&] {
    return FindLivePlan(directory) && !ReadHolderState(directory).IsStandby() &&
           ReadJobStatus(directory).takeover.is_available;
  };
  if (!has_takeover()) return;
  store_table();
  while (std::filesystem::exists(directory / kAppendedTableFile) && has_takeover())
    std::this_thread::sleep_for(kPollInterval);
  std::filesystem::remove(directory / kAppendedTableFile);
}

void AppendRows(RunOptions& options, const std::string& file_name, uint64_t row_count,
                const std::function<void(LaunchPlan plan)>& store_rows,
                const std::function<bool()>& has_rows) {
  const Path directory = ResolveRunDirectory(options.output_directory);
  const std::optional<LaunchPlan> plan = FindLivePlan(directory);
  if (!plan) return;
  if (ReadHolderState(directory).IsStandby()) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("the master of the job in {0} runs on another host, "
                                                         "which `metacomm status {0}` names; add the rows "
                                                         "there, or after the job has ended",
                                                         options.output_directory.string()));
  }
  {
    // An extension writes the plan too.
    const auto lock = ProcessLock::TryAcquire(
        directory / kRunDirectory / fmt::format("extension-{}{}", plan->extension_count, kLockExtension));
    if (!lock || ReadLaunchPlan(directory).value_or(*plan).extension_count != plan->extension_count) {
      throw Error(ErrorCode::kInvalidArgument,
                  "another command is adding rows or workers to the job in " + directory.string());
    }
    store_rows(*plan);
    // After a takeover, the plan tells whether a command is that of the running job.
    SteeringCommand command{.kind = SteeringCommand::Kind::kSetFiles, .value = row_count};
    for (const std::string& name : {file_name, std::string(kLaunchPlanFile)})
      command.file_digests[name] = ComputeChecksum(AsBytes(ReadFile(directory / name)));
    SubmitCommand(directory, command);
  }
  options.has_appended_rows = has_rows ? has_rows : std::bind_front(HasRows, directory, row_count);
  while (FindLivePlan(directory) && !options.has_appended_rows()) std::this_thread::sleep_for(kPollInterval);
  options.additional_lock_name = fmt::format("append-{}", row_count);
  if (!options.is_quiet)
    fmt::print(stderr, "metacomm: the job in {} has {} rows now\n", directory.string(), row_count);
}

}  // namespace metacomm
