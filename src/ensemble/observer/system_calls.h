// The system calls at which the seccomp filter stops a tracee, and their arguments.
#pragma once

#include <sys/types.h>

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>

namespace metacomm {

// struct ptrace_syscall_info of Linux 5.3, which the headers of older C libraries lack.
struct SystemCallStop {
  enum class Phase : uint8_t { kNone, kEntry, kExit, kFilter };
  Phase phase = Phase::kNone;
  alignas(4) uint32_t architecture = 0;
  uint64_t instruction_pointer = 0, stack_pointer = 0;
  uint64_t number_or_result = 0;
  std::array<uint64_t, 6> arguments{};
  uint32_t filter_data = 0;
};
// The phase is kNone if the kernel cannot tell, or if the tracee is gone. `phase` is what the order of the
// thread's stops implies, for kernels that do not tell. With kFilter, an entry counts as a stop of the
// filter.
SystemCallStop ReadSystemCallStop(pid_t thread_id, SystemCallStop::Phase phase);

// Those up to kReadLink have paths.
enum class Operation : uint8_t {
  kOpen,
  kOpenWithStructure,
  kTruncate,
  kExecute,
  kRename,
  kRemove,
  kCreateDirectory,
  kChangeDirectory,
  kReadStatus,
  kSymbolicLink,  // The target is argument 0.
  kLink,
  kReadLink,
  kTruncateDescriptor,
  kLockFile,
  kLockRange,
  kFork,
  kVfork,
  kClone,
  kKill,
  kWaitForSignal,
  kReadSignal,  // If the descriptor is a signalfd.
  kCreateSignalDescriptor,
  kSetParentDeathSignal,
  kLimitProcessorTime,  // The argument is the new limit, or null.
  kTrace,
  kChangeMounts,
  kUseAffinity,  // See ProcessorBinding.
  kWrite,        // See InterruptedCall.
};

struct FilteredCall {
  long number = 0;
  Operation operation = Operation::kOpen;
  // Of the first path, or of the process id. A second path follows the first one's.
  uint8_t argument_index = 0;
  bool has_directory = false;  // Each path follows the descriptor of the directory to which it is relative.
  // If set, the filter stops only where the argument with this index has this value.
  std::optional<std::pair<uint8_t, uint32_t>> condition;

  size_t GetPathArgumentIndex(size_t path_index) const {
    return argument_index + path_index * (has_directory ? 2 : 1);
  }
};
// For a native call that has not begun. Returns null unless the filter stops at it.
const FilteredCall* FindFilteredCall(const SystemCallStop& stop);
// Returns nullopt unless the call is an open(2) whose flags can be read.
std::optional<int> ReadOpenFlags(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call);
// Whether a kReadStatus call follows a link at the end of its path.
bool FollowsLink(const SystemCallStop& stop);

// From the kernel's headers, of which a portable build has those of Linux 3.10.
namespace seccomp {
extern const long kCall;
constexpr long kSetFilterOperation = 1, kAllThreadsFlag = 1;
constexpr uint32_t kTraceAction = 0x7ff00000, kAllowAction = 0x7fff0000;
// In struct seccomp_data. A filter compares the low half of an argument.
constexpr uint32_t kNumberOffset = 0, kArchitectureOffset = 4;
constexpr uint32_t kArgumentOffset = std::endian::native == std::endian::little ? 16 : 20;
}  // namespace seccomp

// For seccomp(2). Before Linux 5.16, a filter without it turns on a mitigation that slows all computation
// down. It is 0 before Linux 4.17.
long GetSpeculationFlag();
// Whether the tracer can give a thread an AddedFilter. If so, InstallSystemCallFilter omits
// kTruncateDescriptor.
bool CanAddFilters();
// Otherwise tracees must stop at every call.
bool IsFilterSupported();
// For the calling thread and its future descendants, which must all be traced from now on: without a tracer,
// each filtered call fails with ENOSYS. `architecture` is that of SystemCallStop. Returns false after an
// error.
bool InstallSystemCallFilter(uint32_t architecture);

// How a system call uses a descriptor.
enum class DescriptorUse : uint8_t { kNone, kRead, kWrite, kMap, kDuplicate, kClose };
DescriptorUse FindDescriptorUse(const SystemCallStop& stop, int descriptor);
// Whether the call returns a duplicate of its argument 0.
bool IsDuplication(const SystemCallStop& stop);

// A call that could not write all of its bytes, as for lack of space.
struct FailedWrite {
  int descriptor = 0, error_number = 0;
};
std::optional<FailedWrite> FindFailedWrite(const SystemCallStop& entry, const SystemCallStop& exit);

// Returns false if the memory cannot be read.
bool ReadTraceeMemory(pid_t thread_id, uint64_t address, void* data, size_t size);
bool WriteTraceeMemory(pid_t thread_id, uint64_t address, const void* data, size_t size);
// Returns an empty string if the memory cannot be read, or has no terminator within PATH_MAX bytes.
std::string ReadTraceeString(pid_t thread_id, uint64_t address);
// Whether `path` is absolute, and has no empty name, "." or "..". That excludes the root directory.
bool IsNormalPath(std::string_view path);
// Returns the path in the argument `index` of `call`, absolute and without "." or "..", or else an empty one.
std::string ReadPathArgument(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                             size_t index);

}  // namespace metacomm
