// A page of memory that a rank shares with the agent that started it. The agent reads it after the rank has
// exited, to decide whether to restart the rank and which unit was running.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/system/file_descriptor.h"
#include "base/system/process_pipes.h"

namespace metacomm {

enum class ProcessMode : uint8_t { kUnknown, kMpi, kEnsemble };

// Why a rank exits by its own decision.
enum class ExitReason : uint8_t {
  kNone,
  kRestart,    // It must be started again, which is no failure.
  kRejected,   // The master has turned it away, because it runs another program.
  kTimeLimit,  // No remaining unit fits the remaining time of its host. It is not restarted.
  kExcluded,   // Like kRejected, but its context has failed the check, and the other sites go on.
};

// Why a master has ended, if another host's master would not have.
enum class MasterFault : uint8_t { kNone, kFenced, kDiskError };

// What a holder of the result log has told masters. Its agent keeps this across its restarts, in memory,
// which a rollback of the disk cannot reach (docs/internals/replication.md).
struct HolderMemory {
  uint64_t token = 0;  // 0 if nothing is known.
  uint64_t promised_epoch = 0;
  uint64_t synced_epoch = 0;
  uint64_t synced_position = 0;
  bool is_voter = false;  // According to its own log.
  uint64_t run_id = 0;
  uint32_t voter_mask = 0;  // Bit I is set if its log names holder I as a voter.
  bool is_disk_full = false;
  uint64_t takeover_count = 0;  // As in its LogState.
};

class ProcessRecord {
 public:
  // Rank side. Maps the page named by METACOMM_RECORD_DESCRIPTOR on the first call, and returns the same
  // record on every call. Without the variable, the record is private to the process. Thread-safe.
  static ProcessRecord& Attach();

  // Call as soon as the program enters the library, before anything that can fail or block.
  void SetMode(ProcessMode mode) { page_[kModeOffset] = static_cast<uint8_t>(mode); }
  // Adds the pipes that this process has open for writing, whose readers the agent awaits. Attach calls it.
  void RecordOutputPipes();
  void SetRunningUnit(uint64_t unit_id) {
    page_[kRunningOffset] = 0;
    StoreNumber(kUnitOffset, unit_id);
    page_[kRunningOffset] = 1;
  }
  void ClearRunningUnit() { page_[kRunningOffset] = 0; }
  // The ensemble has ended or MPI_Finalize has returned, so the rank is not restarted. A worker that only
  // drains on SIGTERM does not call this. A gateway calls it too, which ends a manual start.
  void SetFinished() { page_[kFinishedOffset] = 1; }
  // MPI_Abort or a fatal MPI error: when this rank exits, the launcher stops every other rank. In an
  // ensemble, it precedes SetFinished if the output directory was removed.
  void SetAborted() { page_[kAbortedOffset] = 1; }
  void SetExitReason(ExitReason reason) { page_[kExitReasonOffset] = static_cast<uint8_t>(reason); }

  // For a process that forks the rank's workers. After one has asked to be restarted, this announces another
  // with the next incarnation. Returns false if the process must end instead.
  bool BeginSuccessor() {
    if (GetExitReason() != ExitReason::kRestart || IsFinished() || GetSuccessorCount() == UINT8_MAX)
      return false;
    SetExitReason(ExitReason::kNone);
    page_[kSuccessorCountOffset] = GetSuccessorCount() + 1;
    return true;
  }

  void SetMasterFault(MasterFault fault) { page_[kMasterFaultOffset] = static_cast<uint8_t>(fault); }
  // A master calls this at each commit while it serves.
  void CountHeartbeat() { page_[kHeartbeatOffset] = page_[kHeartbeatOffset] % 255 + 1; }

  // Both sides, for a master or replica. A process that dies in SetHolderMemory leaves the previous value.
  void SetHolderMemory(const HolderMemory& memory);
  HolderMemory GetHolderMemory() const;
  // The agent names the copy of the log that the process holds, and that of the current master.
  void SetHolderIndex(uint32_t index) { page_[kHolderIndexOffset] = index + 1; }
  std::optional<uint32_t> GetHolderIndex() const { return LoadIndex(kHolderIndexOffset); }
  void SetMasterIndex(uint32_t index) { page_[kMasterIndexOffset] = index + 1; }
  // Whether the agent hears that of the origin, whose replica is then about to connect to the master.
  void SetOriginPresent(bool is_present) { page_[kOriginPresentOffset] = is_present ? 1 : 0; }
  bool IsOriginPresent() const { return page_[kOriginPresentOffset] != 0; }
  // Whether the origin's agent reports a `metacomm run` in the output directory.
  void SetOriginLauncher(bool has_launcher) { page_[kOriginLauncherOffset] = has_launcher ? 1 : 0; }
  bool HasOriginLauncher() const { return page_[kOriginLauncherOffset] != 0; }
  std::optional<uint32_t> GetMasterIndex() const { return LoadIndex(kMasterIndexOffset); }

  // A master tells its agent that it serves a process at the origin's site, and so cannot move to another.
  void SetNeedsOriginSite() { page_[kOriginSiteOffset] = 1; }
  bool NeedsOriginSite() const { return page_[kOriginSiteOffset] != 0 || GetMode() == ProcessMode::kMpi; }
  // A holder's process tells its agent how long its recent syncs have taken, up to 25 s.
  void SetSyncDuration(Duration duration) {
    page_[kSyncDurationOffset] = static_cast<uint8_t>(std::min<int64_t>(duration / kSyncDurationUnit, 255));
  }
  Duration GetSyncDuration() const { return page_[kSyncDurationOffset] * kSyncDurationUnit; }

  // A worker of a job with [mpi_reissue] tells its tracer how many events it has replayed or recorded, and
  // how many of them were not those of non-blocking collective operations.
  void SetEventCounts(uint32_t total_count, uint32_t program_count) {
    GetWord(kEventCountOffset) = htonl(total_count);
    GetWord(kEventCountOffset + 4) = htonl(program_count);
  }
  std::pair<uint32_t, uint32_t> GetEventCounts() const {
    return {ntohl(GetWord(kEventCountOffset)), ntohl(GetWord(kEventCountOffset + 4))};
  }

  // The agent tells a worker when its host will be lost. This may change at any time.
  void SetHostDeadline(std::optional<TimePoint> deadline);
  std::optional<TimePoint> GetHostDeadline() const;

  // Agent side. Creates a zeroed page, and stores in `descriptor` the file that the rank must inherit.
  explicit ProcessRecord(FileDescriptor& descriptor);
  ProcessRecord(const ProcessRecord&) = delete;
  ProcessRecord& operator=(const ProcessRecord&) = delete;
  ~ProcessRecord();

  ProcessMode GetMode() const;
  std::optional<uint64_t> GetRunningUnit() const;
  uint8_t GetSuccessorCount() const { return page_[kSuccessorCountOffset]; }
  bool IsFinished() const { return page_[kFinishedOffset] != 0; }
  bool IsAborted() const { return page_[kAbortedOffset] != 0; }
  ExitReason GetExitReason() const { return static_cast<ExitReason>(page_[kExitReasonOffset]); }
  std::set<PipeId> GetOutputPipes() const;
  MasterFault GetMasterFault() const { return static_cast<MasterFault>(page_[kMasterFaultOffset]); }
  uint8_t GetHeartbeatCount() const { return page_[kHeartbeatOffset]; }  // 0 only before the first.

 private:
  // The rank and the agent may have different ABIs, so fields are single bytes or big-endian.
  static constexpr Duration kSyncDurationUnit = 100ms;
  static constexpr int kMemorySize = 72;
  static constexpr int kMaxPipeCount = 256;
  enum Offset {
    kModeOffset,
    kFinishedOffset,
    kAbortedOffset,
    kRunningOffset,
    kExitReasonOffset,
    kSuccessorCountOffset,
    kOriginSiteOffset,
    kUnitOffset = 8,
    kHeartbeatOffset = 16,
    kMasterFaultOffset,
    kHolderIndexOffset,
    kMasterIndexOffset,
    kOriginPresentOffset,
    kMemorySelectorOffset,  // Which of the two copies at kMemoryOffset is valid.
    kOriginLauncherOffset,
    kSyncDurationOffset,
    kMemoryOffset = 24,
    kDeadlineSelectorOffset = kMemoryOffset + 2 * kMemorySize,  // Which of the two copies is valid.
    kDeadlineOffset,
    kEventCountOffset = (kDeadlineOffset + 16 + 3) / 4 * 4,
    kPipesOffset = kEventCountOffset + 8,
    kSize = kPipesOffset + 8 * kMaxPipeCount
  };

  explicit ProcessRecord(volatile uint8_t* page) : page_(page) {}
  void StoreNumber(int offset, uint64_t value) {
    for (int index = 0; index < 8; ++index)
      page_[offset + index] = static_cast<uint8_t>(value >> (56 - 8 * index));
  }
  uint64_t LoadNumber(int offset) const;
  volatile uint32_t& GetWord(int offset) const {
    return *reinterpret_cast<volatile uint32_t*>(page_ + offset);
  }
  std::optional<uint32_t> LoadIndex(int offset) const;

  // Volatile, so that the stores happen in program order whichever instruction the process dies at.
  volatile uint8_t* page_ = nullptr;
};

}  // namespace metacomm
