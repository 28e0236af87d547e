// A page of memory that a rank shares with the agent that started it. The agent reads it after the rank has
// exited, to decide whether to restart the rank and which unit was running.
#pragma once

#include <cstdint>
#include <optional>

#include "base/file_descriptor.h"

namespace metacomm {

enum class ProcessMode : uint8_t { kUnknown, kMpi, kEnsemble };

class ProcessRecord {
 public:
  // Rank side. Maps the page named by METACOMM_RECORD_DESCRIPTOR on the first call, and returns the same
  // record on every call. Without the variable, the record is private to the process. Thread-safe.
  static ProcessRecord& Attach();

  // Call as soon as the program enters the library, before anything that can fail or block.
  void SetMode(ProcessMode mode) { page_[kModeOffset] = static_cast<uint8_t>(mode); }
  void SetRunningUnit(uint64_t unit_id) {
    page_[kRunningOffset] = 0;
    for (int index = 0; index < 8; ++index) {
      page_[kUnitOffset + index] = static_cast<uint8_t>(unit_id >> (56 - 8 * index));
    }
    page_[kRunningOffset] = 1;
  }
  void ClearRunningUnit() { page_[kRunningOffset] = 0; }
  // The ensemble has ended or MPI_Finalize has returned, so the rank is not restarted. A worker that only
  // drains on SIGTERM does not call this. A gateway calls it too, which ends a manual start.
  void SetFinished() { page_[kFinishedOffset] = 1; }
  // MPI_Abort or a fatal MPI error: when this rank exits, the launcher stops every other rank.
  void SetAborted() { page_[kAbortedOffset] = 1; }

  // Agent side. Creates a zeroed page, and stores in `descriptor` the file that the rank must inherit.
  explicit ProcessRecord(FileDescriptor& descriptor);
  ProcessRecord(const ProcessRecord&) = delete;
  ProcessRecord& operator=(const ProcessRecord&) = delete;
  ~ProcessRecord();

  ProcessMode GetMode() const;
  std::optional<uint64_t> GetRunningUnit() const;
  bool IsFinished() const { return page_[kFinishedOffset] != 0; }
  bool IsAborted() const { return page_[kAbortedOffset] != 0; }

 private:
  // The rank and the agent may have different ABIs, so fields are single bytes or big-endian.
  enum Offset { kModeOffset, kFinishedOffset, kAbortedOffset, kRunningOffset, kUnitOffset = 8, kSize = 16 };

  explicit ProcessRecord(volatile uint8_t* page) : page_(page) {}

  // Volatile, so that the stores happen in program order whichever instruction the process dies at.
  volatile uint8_t* page_ = nullptr;
};

}  // namespace metacomm
