#include "ensemble/worker/resources/memory_guard.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "base/system/process_status.h"

namespace metacomm {
namespace {

// From vfork or posix_spawn until its exec, a child has its parent's address space.
bool HasAddressSpaceOfParent(pid_t pid, const ProcessFile& status) {
  constexpr int kAddressSpaceKind = 1;  // KCMP_VM.
  return syscall(SYS_kcmp, pid, static_cast<pid_t>(status.GetNumber("PPid", 10)), kAddressSpaceKind, 0, 0) ==
         0;
}

// About the rate at which one process can touch new pages.
constexpr double kGrowthBytesPerSecond = 4e9;
constexpr Duration kMinMemoryInterval = 20ms, kMaxMemoryInterval = 1s;
// Measuring takes at most this part of the time.
constexpr int kMeasurementDivisor = 20;
// The batch system also counts the pages of programs and libraries.
constexpr double kUsableMemoryShare = 0.95;

// Forked processes share pages, which only a slower measurement counts once. That is made above `limit`.
uint64_t MeasureMemory(const std::vector<pid_t>& pids, uint64_t limit) {
  std::vector<uint64_t> sizes;
  uint64_t total_size = 0;
  for (const pid_t pid : pids) {
    const ProcessFile status(pid, "status");
    if (HasAddressSpaceOfParent(pid, status)) {
      sizes.push_back(0);
      continue;
    }
    // Linux 4.5 has added the parts of VmRSS.
    const uint64_t size = status.GetNumber("RssAnon", 10) + status.GetNumber("RssShmem", 10);
    total_size += sizes.emplace_back((size > 0 ? size : status.GetNumber("VmRSS", 10)) << 10);
  }
  if (total_size <= limit || std::ranges::max(sizes) > limit) return total_size;
  for (size_t index = 0; index < pids.size(); ++index) {
    const ProcessFile rollup(pids[index], "smaps_rollup");
    const uint64_t size = (rollup.GetNumber("Pss_Anon", 10) + rollup.GetNumber("Pss_Shmem", 10)) << 10;
    // Linux 5.3 has added the parts of Pss. A process that has ended has neither.
    total_size -= sizes[index] - std::min(sizes[index], size > 0 ? size : rollup.GetNumber("Pss", 10) << 10);
  }
  return total_size;
}

Duration GetMemoryInterval(uint64_t size, uint64_t limit) {
  return std::clamp(FromSeconds(static_cast<double>(limit - std::min(limit, size)) / kGrowthBytesPerSecond),
                    kMinMemoryInterval, kMaxMemoryInterval);
}

}  // namespace

// If the host's memory is exceeded, some unit is above its share.
uint64_t MemoryGuard::GetShare(const ResourceAmounts& amounts) const {
  const auto usable_size = static_cast<uint64_t>(kUsableMemoryShare * static_cast<double>(host_.memory_size));
  if (amounts.memory_size > 0) return amounts.memory_size;
  return usable_size / host_.core_count * std::min<uint64_t>(amounts.core_count, host_.core_count) / 2;
}

Duration MemoryGuard::GetFirstInterval(const ResourceAmounts& amounts) const {
  return GetMemoryInterval(0, GetShare(amounts));
}

MemoryGuard::Verdict MemoryGuard::CheckMemory(const ResourceAmounts& amounts) const {
  const TimePoint start_time = GetMonotonicTime();
  std::vector<pid_t> pids = ListDescendants();
  std::erase_if(pids, [](pid_t pid) { return ReadProcessName(pid).starts_with("metacomm-"); });
  if (is_unit_in_process_) pids.push_back(getpid());
  uint64_t limit = GetShare(amounts);
  const uint64_t size = MeasureMemory(pids, amounts.memory_size > 0 ? limit : UINT64_MAX);
  Duration interval = GetMemoryInterval(size, limit);
  if (size > limit && amounts.memory_size > 0) return {amounts.memory_size};
  if (size > limit) {
    limit = static_cast<uint64_t>(kUsableMemoryShare * static_cast<double>(host_.memory_size));
    const uint64_t host_size = MeasureMemory(ListDescendants(static_cast<pid_t>(host_.agent_pid)), limit);
    if (host_size > limit) return {std::min(size, host_.memory_size - 1)};
    interval = GetMemoryInterval(host_size, limit);
  }
  return {0, std::max(interval, kMeasurementDivisor * (GetMonotonicTime() - start_time))};
}

}  // namespace metacomm
