#include "wire/process_record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <cstdlib>

#include "base/error.h"
#include "base/system/old_kernel.h"

namespace metacomm {

ProcessRecord& ProcessRecord::Attach() {
  // Never destroyed: other threads may use it while the process exits.
  static auto* const record = [] {
    static uint8_t private_page[kSize];
    const char* text = std::getenv("METACOMM_RECORD_DESCRIPTOR");
    const int descriptor = text == nullptr ? -1 : static_cast<int>(std::strtol(text, nullptr, 10));
    // A wrapper script may have closed the descriptor, or reused its number for a file.
    struct stat status{};
    if (fstat(descriptor, &status) != 0 || status.st_size != kSize || status.st_nlink != 0) {
      return new ProcessRecord(private_page);
    }
    void* page = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    close(descriptor);
    auto* const attached = new ProcessRecord(page == MAP_FAILED ? private_page : static_cast<uint8_t*>(page));
    attached->RecordOutputPipes();
    return attached;
  }();
  return *record;
}

ProcessRecord::ProcessRecord(FileDescriptor& descriptor) {
  descriptor = CreateAnonymousFile("metacomm-process-record");
  if (!descriptor || ftruncate(descriptor.get(), kSize) != 0) {
    ThrowSystemError("cannot create a process record");
  }
  void* page = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (page == MAP_FAILED) ThrowSystemError("cannot map a process record");
  page_ = static_cast<uint8_t*>(page);
}

ProcessRecord::~ProcessRecord() { munmap(const_cast<uint8_t*>(page_), kSize); }

void ProcessRecord::RecordOutputPipes() {
  std::set<PipeId> pipes = GetOutputPipes();
  pipes.merge(ListPipes(getpid()).write_ends);
  int offset = kPipesOffset;
  for (auto pipe = pipes.begin(); pipe != pipes.end() && offset < kSize; ++pipe, offset += 8)
    StoreNumber(offset, *pipe);
}

std::set<PipeId> ProcessRecord::GetOutputPipes() const {
  std::set<PipeId> pipes;
  for (int offset = kPipesOffset; offset < kSize && LoadNumber(offset) != 0; offset += 8)
    pipes.insert(LoadNumber(offset));
  return pipes;
}

ProcessMode ProcessRecord::GetMode() const {
  const auto mode = static_cast<ProcessMode>(page_[kModeOffset]);
  return mode <= ProcessMode::kEnsemble ? mode : ProcessMode::kUnknown;
}

std::optional<uint64_t> ProcessRecord::GetRunningUnit() const {
  if (page_[kRunningOffset] == 0) return std::nullopt;
  return LoadNumber(kUnitOffset);
}

void ProcessRecord::SetHolderMemory(const HolderMemory& memory) {
  const int selector = page_[kMemorySelectorOffset] == 0 ? 1 : 0;
  int offset = kMemoryOffset + selector * kMemorySize;
  for (const uint64_t value :
       {memory.token, memory.promised_epoch, memory.synced_epoch, memory.synced_position,
        static_cast<uint64_t>(memory.is_voter), memory.run_id, uint64_t{memory.voter_mask},
        static_cast<uint64_t>(memory.is_disk_full), memory.takeover_count}) {
    StoreNumber(offset, value);
    offset += 8;
  }
  page_[kMemorySelectorOffset] = selector;
}

HolderMemory ProcessRecord::GetHolderMemory() const {
  const int offset = kMemoryOffset + (page_[kMemorySelectorOffset] == 0 ? 0 : kMemorySize);
  return {LoadNumber(offset),
          LoadNumber(offset + 8),
          LoadNumber(offset + 16),
          LoadNumber(offset + 24),
          LoadNumber(offset + 32) != 0,
          LoadNumber(offset + 40),
          static_cast<uint32_t>(LoadNumber(offset + 48)),
          LoadNumber(offset + 56) != 0,
          LoadNumber(offset + 64)};
}

void ProcessRecord::SetHostDeadline(std::optional<TimePoint> deadline) {
  const int selector = page_[kDeadlineSelectorOffset] == 0 ? 1 : 0;
  StoreNumber(kDeadlineOffset + 8 * selector, deadline.value_or(TimePoint()).time_since_epoch().count());
  std::atomic_thread_fence(std::memory_order_release);
  page_[kDeadlineSelectorOffset] = selector;
}

std::optional<TimePoint> ProcessRecord::GetHostDeadline() const {
  const int offset = kDeadlineOffset + (page_[kDeadlineSelectorOffset] == 0 ? 0 : 8);
  std::atomic_thread_fence(std::memory_order_acquire);
  const Duration time(static_cast<int64_t>(LoadNumber(offset)));
  return time == 0s ? std::nullopt : std::optional(TimePoint(time));
}

uint64_t ProcessRecord::LoadNumber(int offset) const {
  uint64_t value = 0;
  for (int index = 0; index < 8; ++index) value = value << 8 | page_[offset + index];
  return value;
}

std::optional<uint32_t> ProcessRecord::LoadIndex(int offset) const {
  const uint32_t value = page_[offset];
  return value == 0 ? std::nullopt : std::optional(value - 1);
}

}  // namespace metacomm
