#include "mpi/reissue/replay_files.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "base/system/file_descriptor.h"
#include "ensemble/observer/registers.h"
#include "mpi/reissue/replay.h"
#include "wire/rank_tracing.h"

namespace metacomm::mpi {

void EndFileRedirection(bool has_moved) {
  namespace fs = std::filesystem;
  NotifyRankTracer(TracerNotice::kReplayEnd, has_moved ? 1 : 0);
  std::map<int, fs::path> originals;  // By descriptor.
  std::error_code error;
  for (const fs::directory_entry& link : fs::directory_iterator("/proc/self/fd", error)) {
    const fs::path original = fs::read_symlink(fs::read_symlink(link, error) += kOriginalLinkSuffix, error);
    if (!error) originals[std::stoi(link.path().filename())] = original;
  }
  for (const auto& [descriptor, path] : originals) {
    const int descriptor_flags = fcntl(descriptor, F_GETFD);
    const FileDescriptor original(open(path.c_str(), fcntl(descriptor, F_GETFL) | O_CLOEXEC));
    // Without a history, a file that was extended from its end is longer in the copy.
    const off_t position = lseek(descriptor, 0, SEEK_CUR);
    const bool is_within_copy = position <= lseek(descriptor, 0, SEEK_END);
    const off_t offset = is_within_copy ? std::min(position, lseek(original.get(), 0, SEEK_END)) : position;
    if (!original || lseek(original.get(), offset, SEEK_SET) < 0 ||
        dup3(original.get(), descriptor, (descriptor_flags & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0) < 0)
      ThrowReplayError("cannot open " + path.string() + " again after its replay");
  }
}

void InstallFileCallFilter(bool has_replay) {
  // The observer's filter has the calls with paths.
  constexpr long kDescriptorCalls[] = {
      SYS_write,           SYS_writev,     SYS_pwrite64, SYS_pwritev, SYS_ftruncate, SYS_sendfile, SYS_close,
#ifdef SYS_ftruncate64
      SYS_ftruncate64,     SYS_sendfile64,
#endif
#ifdef SYS_copy_file_range
      SYS_copy_file_range,
#endif
  };
  // Only the private view of a replay needs these.
  constexpr long kReplayCalls[] = {
      SYS_getdents64, SYS_fchmodat,  SYS_fchownat, SYS_utimensat,
#ifdef SYS_fstat64
      SYS_fstat64,    SYS_fstatat64,
#else
      SYS_fstat,      SYS_newfstatat,
#endif
#ifdef SYS_open
      SYS_chmod,      SYS_chown,     SYS_utime,    SYS_utimes,
#endif
  };
  const char* const problem = std::getenv(kReplayTracerVariable);
  // LeakSanitizer needs a process that the tracer can release.
  if (problem == nullptr || *problem != '\0' || GetSpeculationFlag() == 0 ||
      dlsym(RTLD_DEFAULT, "__lsan_do_leak_check") != nullptr)
    return;
  std::vector<sock_filter> filter = {{BPF_LD | BPF_W | BPF_ABS, 0, 0, seccomp::kNumberOffset}};
  std::vector<long> numbers(std::begin(kDescriptorCalls), std::end(kDescriptorCalls));
  if (has_replay) numbers.insert(numbers.end(), std::begin(kReplayCalls), std::end(kReplayCalls));
  for (const long number : numbers) {
    filter.push_back({BPF_JMP | BPF_JEQ, 0, 1, static_cast<uint32_t>(number)});
    filter.push_back({BPF_RET, 0, 0, seccomp::kTraceAction});
  }
  filter.push_back({BPF_RET, 0, 0, seccomp::kAllowAction});
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  NotifyRankTracer(TracerNotice::kFilter, 0);
  if (InstallSystemCallFilter(Registers::GetNativeArchitecture()) &&
      syscall(seccomp::kCall, seccomp::kSetFilterOperation, GetSpeculationFlag(), &program) == 0)
    NotifyRankTracer(TracerNotice::kFilter, 1);
}

}  // namespace metacomm::mpi
