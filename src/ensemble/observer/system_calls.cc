#include "ensemble/observer/system_calls.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstring>
#include <utility>
#include <vector>

#include "base/system/file_descriptor.h"
#include "base/system/process_status.h"
#include "base/system/system_call_numbers.h"
#include "ensemble/observer/registers.h"

namespace metacomm {
namespace {

using enum Operation;

// From the kernel's headers, of which a portable build has those of Linux 3.10. Calls from 424 on have the
// same number on every architecture.
constexpr long kPidfdSendSignalCall = 424, kClone3Call = 435, kOpenat2Call = 437, kFaccessat2Call = 439;
constexpr long kGetSystemCallRequest = 0x420e;
constexpr long kQueryActionOperation = 2, kFilterMode = 2;
constexpr uint32_t kSetOpenFileLock = 37, kWaitForOpenFileLock = 38;

#ifdef SYS_fcntl64
constexpr long kFcntlCall = SYS_fcntl64, kMmapCall = SYS_mmap2, kFtruncateCall = SYS_ftruncate64,
               kFstatatCall = SYS_fstatat64, kSignalWaitTime64Call = 421;
constexpr uint32_t kSetLock32 = 6, kWaitForLock32 = 7;  // Of programs with 32-bit file offsets.
#else
constexpr long kFcntlCall = SYS_fcntl, kMmapCall = SYS_mmap, kFtruncateCall = SYS_ftruncate,
               kFstatatCall = SYS_newfstatat;
#endif

constexpr FilteredCall kFilteredCalls[] = {
    {SYS_openat, kOpen, 1, true},
    {kOpenat2Call, kOpenWithStructure, 1, true},
    {SYS_truncate, kTruncate},
    {SYS_execve, kExecute},
    {kRenameat2Call, kRename, 1, true},
    {SYS_unlinkat, kRemove, 1, true},
    {SYS_mkdirat, kCreateDirectory, 1, true},
    {SYS_chdir, kChangeDirectory},
    // Not with AT_EMPTY_PATH, which is fstat.
    {kFstatatCall, kReadStatus, 1, true, {{3, 0}}},
    {kFstatatCall, kReadStatus, 1, true, {{3, AT_SYMLINK_NOFOLLOW}}},
    {kStatxCall, kReadStatus, 1, true},
    {SYS_faccessat, kReadStatus, 1, true},
    {kFaccessat2Call, kReadStatus, 1, true},
    {SYS_symlinkat, kSymbolicLink, 2, true},
    {SYS_linkat, kLink, 1, true},
    {SYS_readlinkat, kReadLink, 1, true},
    {SYS_ftruncate, kTruncateDescriptor},
    {SYS_flock, kLockFile},
    {kFcntlCall, kLockRange, 0, false, {{1, F_SETLK}}},
    {kFcntlCall, kLockRange, 0, false, {{1, F_SETLKW}}},
    {kFcntlCall, kLockRange, 0, false, {{1, kSetOpenFileLock}}},
    {kFcntlCall, kLockRange, 0, false, {{1, kWaitForOpenFileLock}}},
    {SYS_clone, kClone},
    {kClone3Call, kFork},
    {SYS_kill, kKill, 0, false, {{1, SIGKILL}}},
    {SYS_tgkill, kKill, 0, false, {{2, SIGKILL}}},
    {kPidfdSendSignalCall, kKill, 3, false, {{1, SIGKILL}}},  // Its argument 3 is 0, as for a process group.
    {SYS_rt_sigtimedwait, kWaitForSignal, 1},
    {SYS_read, kReadSignal, 1, false, {{2, sizeof(signalfd_siginfo)}}},
    {SYS_signalfd4, kCreateSignalDescriptor, 1},
    {SYS_prctl, kSetParentDeathSignal, 0, false, {{0, PR_SET_PDEATHSIG}}},
    {SYS_prlimit64, kLimitProcessorTime, 2, false, {{1, RLIMIT_CPU}}},
    {SYS_ptrace, kTrace},
    {SYS_mount, kChangeMounts},
    {SYS_pivot_root, kChangeMounts},
    {SYS_setns, kChangeMounts},
    {SYS_sched_getaffinity, kUseAffinity},
    {SYS_sched_setaffinity, kUseAffinity},
#ifdef SYS_fcntl64
    {SYS_stat64, kReadStatus},
    {SYS_lstat64, kReadStatus},
    {SYS_truncate64, kTruncate},
    {SYS_ftruncate64, kTruncateDescriptor},
    {kSignalWaitTime64Call, kWaitForSignal, 1},
    {kFcntlCall, kLockRange, 0, false, {{1, kSetLock32}}},
    {kFcntlCall, kLockRange, 0, false, {{1, kWaitForLock32}}},
#endif
#ifdef __aarch64__
    {SYS_write, kWrite},  // Only above PIPE_BUF bytes, since smaller writes are atomic.
#endif
#ifdef SYS_renameat
    {SYS_renameat, kRename, 1, true},
#endif
#ifdef SYS_open
    {SYS_open, kOpen},
    {SYS_stat, kReadStatus},
    {SYS_lstat, kReadStatus},
    {SYS_access, kReadStatus},
    {SYS_creat, kTruncate},
    {SYS_rename, kRename},
    {SYS_unlink, kRemove},
    {SYS_rmdir, kRemove},
    {SYS_mkdir, kCreateDirectory},
    {SYS_symlink, kSymbolicLink, 1},
    {SYS_link, kLink},
    {SYS_readlink, kReadLink},
    {SYS_fork, kFork},
    {SYS_vfork, kVfork},
#endif
};

// ".." leads to the parent of a link's target.
std::string NormalizePath(std::string path) {
  namespace fs = std::filesystem;
  if (IsNormalPath(path)) return path;
  if (const size_t offset = (path + '/').rfind("/../"); offset != std::string::npos) {
    std::error_code error;
    const fs::path directory = fs::canonical(path.substr(0, offset + 3), error);
    if (error) return "";
    path = directory.native() + '/' + path.substr(offset + 3);
  }
  path = fs::path(path).lexically_normal();
  if (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

// Since Linux 4.14.
bool HasSeccompCall() {
  static const bool has_call = syscall(kSeccompCall, kQueryActionOperation, 0, &seccomp::kTraceAction) == 0;
  return has_call;
}

// On PowerPC, only the order of its stops tells a call's entry from its exit. Linux 4.8 has changed it.
bool HasKnownStopOrder() {
#ifdef __powerpc__
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "4.8") >= 0;
#else
  return true;
#endif
}

// A kernel may lack process_vm_readv(2), and a container may forbid it.
template <typename DirectCall, typename FileCall>
bool TransferMemory(pid_t thread_id, uint64_t address, void* data, size_t size, DirectCall transfer_directly,
                    FileCall transfer_by_file) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
  const iovec local{data, size}, remote{reinterpret_cast<void*>(static_cast<uintptr_t>(address)), size};
  const ssize_t count = transfer_directly(thread_id, &local, 1, &remote, 1, 0);
  if (count >= 0 || (errno != ENOSYS && errno != EPERM)) return std::cmp_equal(count, size);
  const FileDescriptor memory(open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDWR | O_CLOEXEC));
  return std::cmp_equal(transfer_by_file(memory.get(), data, size, static_cast<off64_t>(address)), size);
}

}  // namespace

const long seccomp::kCall = kSeccompCall;

bool IsNormalPath(std::string_view path) {
  for (size_t offset = 0; offset < path.size();) {
    const std::string_view name = path.substr(offset + 1, path.find('/', offset + 1) - offset - 1);
    if (name.empty() || name == "." || name == "..") return false;
    offset += 1 + name.size();
  }
  return path.starts_with('/');
}

SystemCallStop ReadSystemCallStop(pid_t thread_id, SystemCallStop::Phase phase) {
  SystemCallStop stop;
  if (!HasSeccompCall() ||
      (syscall(SYS_ptrace, kGetSystemCallRequest, thread_id, sizeof stop, &stop) < 0 && errno == EIO))
    return ReadStopFromRegisters(thread_id, phase);
  if (phase == SystemCallStop::Phase::kFilter && stop.phase == SystemCallStop::Phase::kEntry)
    stop.phase = phase;
  return stop;
}

const FilteredCall* FindFilteredCall(const SystemCallStop& stop) {
  const auto* call = std::ranges::find_if(kFilteredCalls, [&](const FilteredCall& candidate) {
    const auto& condition = candidate.condition;
    return std::cmp_equal(candidate.number, stop.number_or_result) &&
           (!condition || static_cast<uint32_t>(stop.arguments.at(condition->first)) == condition->second);
  });
  return call != std::end(kFilteredCalls) ? call : nullptr;
}

std::optional<int> ReadOpenFlags(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call) {
  if (call.operation > kOpenWithStructure) return std::nullopt;
  uint64_t flags = stop.arguments.at(call.argument_index + 1);
  if (call.operation == kOpenWithStructure && !ReadTraceeMemory(thread_id, flags, &flags, sizeof flags))
    return std::nullopt;
  return static_cast<int>(flags);
}

bool FollowsLink(const SystemCallStop& stop) {
  switch (stop.number_or_result) {
#ifdef SYS_lstat64
    case SYS_lstat64:
#endif
#ifdef SYS_lstat
    case SYS_lstat:
      return false;
#endif
    case kStatxCall:
      return (stop.arguments[2] & AT_SYMLINK_NOFOLLOW) == 0;
    case kFstatatCall:
    case kFaccessat2Call:
      return (stop.arguments[3] & AT_SYMLINK_NOFOLLOW) == 0;
    default:
      return true;
  }
}

// A kernel with filters fails to read the missing one.
bool IsFilterSupported() {
  static const bool is_supported =
      HasSeccompCall() ||
      (HasKnownStopOrder() && prctl(PR_SET_SECCOMP, kFilterMode, nullptr, 0, 0) != 0 && errno == EFAULT);
  return is_supported;
}

// A kernel that knows the flag fails to read the missing filter.
long GetSpeculationFlag() {
  constexpr long kFlag = 4;
  static const bool is_known =
      syscall(kSeccompCall, seccomp::kSetFilterOperation, kFlag, nullptr) != 0 && errno == EFAULT;
  return is_known ? kFlag : 0;
}

bool CanAddFilters() {
#ifdef __x86_64__
  return HasSeccompCall();
#else
  return false;
#endif
}

bool InstallSystemCallFilter(uint32_t architecture) {
  const auto load = [](uint32_t offset) { return sock_filter{BPF_LD | BPF_W | BPF_ABS, 0, 0, offset}; };
  const auto skip_unless = [](uint32_t value, uint8_t count) {
    return sock_filter{BPF_JMP | BPF_JEQ, 0, count, value};
  };
  const auto finish = [](uint32_t action) { return sock_filter{BPF_RET, 0, 0, action}; };
  std::vector<sock_filter> filter = {load(seccomp::kArchitectureOffset),
                                     {BPF_JMP | BPF_JEQ, 1, 0, architecture},
                                     finish(seccomp::kTraceAction),
                                     load(seccomp::kNumberOffset)};
  for (const FilteredCall& call : kFilteredCalls) {
    if (call.operation == kTruncateDescriptor && CanAddFilters()) continue;
    const auto number = static_cast<uint32_t>(call.number);
    if (const auto& condition = call.condition) {
      filter.insert(
          filter.end(),
          {skip_unless(number, 4), load(seccomp::kArgumentOffset + 8 * condition->first),
           skip_unless(condition->second, 1), finish(seccomp::kTraceAction), load(seccomp::kNumberOffset)});
    } else if (call.operation == kWrite) {
      filter.insert(filter.end(), {skip_unless(number, 4),
                                   load(seccomp::kArgumentOffset + 8 * 2),
                                   {BPF_JMP | BPF_JGT, 0, 1, PIPE_BUF},
                                   finish(seccomp::kTraceAction),
                                   load(seccomp::kNumberOffset)});
    } else {
      filter.insert(filter.end(), {skip_unless(number, 1), finish(seccomp::kTraceAction)});
    }
  }
  filter.push_back(finish(seccomp::kAllowAction));
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         (syscall(kSeccompCall, seccomp::kSetFilterOperation, GetSpeculationFlag(), &program) == 0 ||
          prctl(PR_SET_SECCOMP, kFilterMode, &program, 0, 0) == 0);
}

DescriptorUse FindDescriptorUse(const SystemCallStop& stop, int descriptor) {
  const auto number = static_cast<long>(stop.number_or_result);
  if (static_cast<int>(stop.arguments[number == kMmapCall ? 4 : 0]) != descriptor)
    return DescriptorUse::kNone;
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
      return DescriptorUse::kRead;
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case kFtruncateCall:
      return DescriptorUse::kWrite;
    case kMmapCall:
      return DescriptorUse::kMap;
#ifdef SYS_dup2
    case SYS_dup2:
#endif
    case SYS_dup:
    case SYS_dup3:
      return DescriptorUse::kDuplicate;
    case SYS_close:
      return DescriptorUse::kClose;
    default:
      return DescriptorUse::kNone;
  }
}

bool IsDuplication(const SystemCallStop& stop) {
  return std::cmp_equal(stop.number_or_result, kFcntlCall)
             ? stop.arguments[1] == F_DUPFD || stop.arguments[1] == F_DUPFD_CLOEXEC
             : FindDescriptorUse(stop, static_cast<int>(stop.arguments[0])) == DescriptorUse::kDuplicate;
}

std::optional<FailedWrite> FindFailedWrite(const SystemCallStop& entry, const SystemCallStop& exit) {
  constexpr uint64_t kMaxWriteSize = 0x7fff0000;  // Linux writes no more in one call.
  const auto number = static_cast<long>(entry.number_or_result),
             result = static_cast<long>(exit.number_or_result);
  const auto descriptor = static_cast<int>(entry.arguments[number == kCopyFileRangeCall ? 2 : 0]);
  if (result == -ENOSPC || result == -EDQUOT) return FailedWrite{descriptor, static_cast<int>(-result)};
  if ((number == SYS_write || number == SYS_pwrite64) && result >= 0 &&
      std::cmp_less(result, std::min(entry.arguments[2], kMaxWriteSize)))
    return FailedWrite{descriptor, ENOSPC};
  return std::nullopt;
}

bool ReadTraceeMemory(pid_t thread_id, uint64_t address, void* data, size_t size) {
  return TransferMemory(thread_id, address, data, size, process_vm_readv, pread64);
}

bool WriteTraceeMemory(pid_t thread_id, uint64_t address, const void* data, size_t size) {
  return TransferMemory(thread_id, address, const_cast<void*>(data), size, process_vm_writev, pwrite64);
}

std::string ReadTraceeString(pid_t thread_id, uint64_t address) {
  // A block that is aligned to its size does not cross the end of a mapping.
  std::array<char, 256> block;
  std::string text;
  while (text.size() < PATH_MAX) {
    const size_t size = block.size() - (address + text.size()) % block.size();
    if (!ReadTraceeMemory(thread_id, address + text.size(), block.data(), size)) break;
    const size_t length = std::find(block.begin(), block.begin() + size, '\0') - block.begin();
    text.append(block.data(), length);
    if (length < size) return text;
  }
  return "";
}

std::string ReadPathArgument(pid_t thread_id, const SystemCallStop& stop, const FilteredCall& call,
                             size_t index) {
  const size_t argument_index = call.GetPathArgumentIndex(index);
  std::string path = ReadTraceeString(thread_id, stop.arguments.at(argument_index));
  if (path.empty()) return path;
  if (!path.starts_with('/')) {
    const int directory =
        call.has_directory ? static_cast<int>(stop.arguments[argument_index - 1]) : AT_FDCWD;
    const std::string base =
        ReadLinkTarget(directory == AT_FDCWD ? fmt::format("/proc/{}/cwd", thread_id)
                                             : fmt::format("/proc/{}/fd/{}", thread_id, directory));
    if (!base.starts_with('/')) return "";
    path = base + '/' + path;
  }
  return NormalizePath(std::move(path));
}

}  // namespace metacomm
