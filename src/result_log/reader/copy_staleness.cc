#include "result_log/reader/copy_staleness.h"

#include <fmt/format.h>

#include <thread>

#include "base/files/process_lock.h"
#include "result_log/storage/log_directory.h"
#include "status/takeover_status.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kCatchUpTimeout = 5s;
// An agent rewrites kTakeoverFile twice a second.
constexpr std::chrono::duration<double> kMaxStatusAge = 5s;

enum class CopyState : uint8_t { kCurrent, kBehind, kUnknown };

CopyState ReadCopyState(const std::string& directory) {
  const Json stored =
      Json::parse(ReadFileIfExists(directory + "/" + kTakeoverFile).value_or(""), nullptr, false);
  // Without takeover, only the output directory has a master.
  if (!stored.contains("is_copy_current")) return CopyState::kCurrent;
  const auto status = stored.get<TakeoverStatus>();
  const auto age =
      std::chrono::system_clock::now().time_since_epoch() - std::chrono::duration<double>(status.updated_at);
  if (age < kMaxStatusAge && FindLockHolder(directory + "/" + kSupervisorLock)) {
    if (status.is_copy_current) return CopyState::kCurrent;
    if (status.has_serving_master) return CopyState::kBehind;
  }
  const LogDirectory log(GetPosixFileSystem(), directory + "/" + kResultLogDirectory);
  return log.HasLatestMarker() || log.ReadCommittedSteering().end ? CopyState::kCurrent : CopyState::kUnknown;
}

}  // namespace

void CheckCopyIsCurrent(const std::string& holder_directory) {
  const TimePoint deadline = GetMonotonicTime() + kCatchUpTimeout;
  CopyState state = ReadCopyState(holder_directory);
  for (; state == CopyState::kBehind; state = ReadCopyState(holder_directory)) {
    if (GetMonotonicTime() > deadline) {
      throw Error(
          ErrorCode::kSystem,
          fmt::format("{} has no current copy of the results; wait until it has caught up, or read them on "
                      "a host that `metacomm status` names as the master's or a voter's",
                      holder_directory));
    }
    std::this_thread::sleep_for(100ms);
  }
  if (state == CopyState::kCurrent) return;
  fmt::print(
      stderr,
      "metacomm: warning: {} hears no master, and the job was not stopped there; if it went on elsewhere, "
      "this copy lacks results, or has some that were discarded\n",
      holder_directory);
}

}  // namespace metacomm
