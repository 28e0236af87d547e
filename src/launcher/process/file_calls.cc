#include "launcher/process/file_calls.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/system/process_status.h"
#include "base/system/system_call_numbers.h"

namespace metacomm {
namespace {

using Access = FileOverlay::Access;

constexpr uint64_t kStatxInodeOffset = 32;
#ifdef SYS_fstat64
constexpr long kFstatNumber = SYS_fstat64, kFstatatNumber = SYS_fstatat64, kSendfileNumber = SYS_sendfile64;
#else
constexpr long kFstatNumber = SYS_fstat, kFstatatNumber = SYS_newfstatat, kSendfileNumber = SYS_sendfile;
#endif

// The calls with a path at which the observer does not stop.
constexpr std::pair<FilteredCall, Access> kOtherPathCalls[] = {
    {{SYS_readlinkat, Operation::kReadStatus, 1, true}, Access::kReadLink},
    {{SYS_fchmodat, Operation::kReadStatus, 1, true}, Access::kChangeStatus},
    {{SYS_fchownat, Operation::kReadStatus, 1, true}, Access::kChangeStatus},
    {{SYS_utimensat, Operation::kReadStatus, 1, true}, Access::kChangeStatus},
#ifdef SYS_open
    {{SYS_readlink, Operation::kReadStatus}, Access::kReadLink},
    {{SYS_chmod, Operation::kReadStatus}, Access::kChangeStatus},
    {{SYS_chown, Operation::kReadStatus}, Access::kChangeStatus},
    {{SYS_utime, Operation::kReadStatus}, Access::kChangeStatus},
    {{SYS_utimes, Operation::kReadStatus}, Access::kChangeStatus},
#endif
};

Access GetOpenAccess(int flags) {
  if ((flags & (O_DIRECTORY | O_PATH)) != 0 || ((flags & O_ACCMODE) == O_RDONLY && (flags & O_CREAT) == 0))
    return (flags & O_NOFOLLOW) != 0 ? Access::kReadLink : Access::kRead;
  return (flags & O_TRUNC) != 0    ? Access::kReplace
         : (flags & O_APPEND) != 0 ? Access::kAppend
                                   : Access::kUpdate;
}

// Returns what a call other than an open does to each of its paths.
std::vector<Access> ListAccesses(const SystemCallStop& stop, const FilteredCall& call) {
  switch (call.operation) {
    case Operation::kTruncate:
      return {Access::kTruncate};
    case Operation::kExecute:
    case Operation::kChangeDirectory:
      return {Access::kRead};
    case Operation::kReadStatus:
      return {FollowsLink(stop) ? Access::kRead : Access::kReadLink};
    case Operation::kRename:
    case Operation::kLink:
      return {Access::kRenameSource, Access::kSetEntry};
    case Operation::kRemove:
    case Operation::kSymbolicLink:
      return {Access::kSetEntry};
    case Operation::kCreateDirectory:
      return {Access::kCreateDirectory};
    default:
      return {};
  }
}

// A 32-bit machine passes it in an aligned pair of registers.
uint64_t GetOffsetArgument(const SystemCallStop& stop, size_t index) {
  if (sizeof(long) == 8) return stop.arguments.at(index);
  index += index % 2;
  const bool is_big_endian = std::endian::native == std::endian::big;
  return stop.arguments.at(index + (is_big_endian ? 0 : 1)) << 32 |
         static_cast<uint32_t>(stop.arguments.at(index + (is_big_endian ? 1 : 0)));
}

// Returns the addresses and sizes.
std::vector<std::array<uintptr_t, 2>> ListWrittenParts(pid_t thread_id, const SystemCallStop& stop) {
  if (stop.number_or_result != SYS_writev && stop.number_or_result != SYS_pwritev)
    return {{static_cast<uintptr_t>(stop.arguments[1]), static_cast<uintptr_t>(stop.arguments[2])}};
  std::vector<std::array<uintptr_t, 2>> parts(std::min<uint64_t>(stop.arguments[2], UIO_MAXIOV));
  ReadTraceeMemory(thread_id, stop.arguments[1], parts.data(), parts.size() * sizeof(iovec));
  return parts;
}

}  // namespace

bool PathCall::IsExclusiveCreation() const {
  return open_flags ? (*open_flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)
                    : call->operation == Operation::kCreateDirectory || call->operation == Operation::kLink ||
                          call->operation == Operation::kSymbolicLink;
}

bool PathCall::IsOpenForReading() const {
  return open_flags && (*open_flags & O_ACCMODE) != O_WRONLY &&
         (*open_flags & (O_PATH | O_DIRECTORY | O_TRUNC | O_EXCL | O_APPEND)) == 0;
}

bool PathCall::IsOpenForWriting() const {
  return open_flags && (*open_flags & O_ACCMODE) != O_RDONLY && (*open_flags & (O_PATH | O_DIRECTORY)) == 0;
}

std::optional<PathCall> DecodePathCall(pid_t thread_id, const SystemCallStop& stop) {
  PathCall result{FindFilteredCall(stop)};
  if (result.call != nullptr) {
    result.open_flags = ReadOpenFlags(thread_id, stop, *result.call);
#ifdef SYS_creat
    if (result.call->number == SYS_creat) result.open_flags = O_WRONLY | O_CREAT | O_TRUNC;
#endif
    result.accesses =
        result.open_flags ? std::vector{GetOpenAccess(*result.open_flags)} : ListAccesses(stop, *result.call);
  }
  for (const auto& [other_call, access] : kOtherPathCalls) {
    if (std::cmp_equal(other_call.number, stop.number_or_result)) result = {&other_call, {}, {access}};
  }
  if (result.accesses.empty()) return std::nullopt;
  for (size_t index = 0; index < result.accesses.size(); ++index)
    result.paths.push_back(ReadPathArgument(thread_id, stop, *result.call, index));
  return result;
}

std::optional<WriteCall> DecodeWriteCall(pid_t thread_id, const SystemCallStop& stop) {
  const auto number = static_cast<long>(stop.number_or_result);
  const auto descriptor = static_cast<int>(stop.arguments[number == kCopyFileRangeCall ? 2 : 0]);
  const bool is_copy = number == kCopyFileRangeCall || number == kSendfileNumber;
  if (!is_copy && FindDescriptorUse(stop, descriptor) != DescriptorUse::kWrite) return std::nullopt;
  WriteCall call{fmt::format("/proc/{}/fd/{}", thread_id, descriptor)};
  struct stat status{};
  if (stat(call.descriptor_path.c_str(), &status) != 0 ||
      (!S_ISREG(status.st_mode) && !S_ISFIFO(status.st_mode)))
    return std::nullopt;
  call.version = GetFileVersion(status);
  call.has_text =
      number == SYS_write || number == SYS_writev || number == SYS_pwrite64 || number == SYS_pwritev;
  if (S_ISFIFO(status.st_mode)) return call;
  call.path = ReadLinkTarget(call.descriptor_path);
  if (status.st_nlink == 0 || call.path.empty()) return std::nullopt;
  const ProcessFile information(thread_id, fmt::format("fdinfo/{}", descriptor));
  if ((information.GetNumber("flags", 8) & O_ACCMODE) == O_RDONLY) return std::nullopt;
  call.is_truncation = !call.has_text && !is_copy;
  call.is_append = call.has_text && (information.GetNumber("flags", 8) & O_APPEND) != 0;
  call.offset = call.is_append           ? call.version.size
                : call.is_truncation     ? GetOffsetArgument(stop, 1)
                : number == SYS_pwrite64 ? GetOffsetArgument(stop, 3)
                : number == SYS_pwritev  ? stop.arguments[3]
                                         : information.GetNumber("pos", 10);
  if (is_copy) call.size = stop.arguments[number == kSendfileNumber ? 3 : 4];
  if (!call.has_text) return call;
  for (const auto [address, size] : ListWrittenParts(thread_id, stop)) call.size += size;
  return call;
}

std::string ReadWrittenText(pid_t thread_id, const SystemCallStop& stop) {
  std::string text;
  for (const auto [address, size] : ListWrittenParts(thread_id, stop)) {
    text.resize(text.size() + size);
    if (!ReadTraceeMemory(thread_id, address, text.data() + text.size() - size, size)) return "";
  }
  return text;
}

std::filesystem::path FindReadFile(pid_t thread_id, const SystemCallStop& stop) {
  for (const uint64_t argument : {stop.arguments[0], stop.arguments[4]}) {  // mmap has the latter.
    const auto descriptor = static_cast<int>(argument);
    const DescriptorUse use = FindDescriptorUse(stop, descriptor);
    if (use == DescriptorUse::kRead || use == DescriptorUse::kMap)
      return ReadProcessLink(thread_id, fmt::format("fd/{}", descriptor));
  }
  return {};
}

std::optional<StatusCall> DecodeStatusCall(pid_t thread_id, const SystemCallStop& stop) {
  constexpr uint64_t kInodeOffset = offsetof(struct stat64, st_ino);
  const auto descriptor = static_cast<int>(stop.arguments[0]);
  const auto find_descriptor = [&] {
    return ReadTraceeString(thread_id, stop.arguments[1]).empty() ? std::optional(descriptor) : std::nullopt;
  };
  switch (stop.number_or_result) {
    case kFstatNumber:
      return StatusCall{descriptor, stop.arguments[1] + kInodeOffset};
    case kFstatatNumber:
      return StatusCall{find_descriptor(), stop.arguments[2] + kInodeOffset};
    case kStatxCall:
      return StatusCall{find_descriptor(), stop.arguments[4] + kStatxInodeOffset};
#if defined(SYS_stat64)
    case SYS_stat64:
    case SYS_lstat64:
      return StatusCall{std::nullopt, stop.arguments[1] + kInodeOffset};
#elif defined(SYS_stat)
    case SYS_stat:
    case SYS_lstat:
      return StatusCall{std::nullopt, stop.arguments[1] + kInodeOffset};
#endif
    default:
      return std::nullopt;
  }
}

std::string TakeDirectoryEntries(std::vector<std::pair<std::string, std::filesystem::path>>& entries,
                                 uint64_t capacity) {
  constexpr size_t kNameOffset = offsetof(dirent64, d_name);
  std::string records;
  for (; !entries.empty(); entries.pop_back()) {
    const auto& [name, path] = entries.back();
    dirent64 record{};
    record.d_reclen = (kNameOffset + name.size() + 8) / 8 * 8;
    if (records.size() + record.d_reclen > capacity) break;
    record.d_ino = std::max<uint64_t>(ReadEntryVersion(path).inode_number, 1);
    record.d_type = DT_UNKNOWN;
    name.copy(record.d_name, sizeof record.d_name - 1);
    records.append(reinterpret_cast<const char*>(&record), record.d_reclen);
  }
  return records;
}

}  // namespace metacomm
