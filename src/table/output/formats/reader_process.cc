#include "table/output/formats/reader_process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/serialization.h"
#include "base/system/descriptor_pairs.h"
#include "base/system/message_socket.h"
#include "base/system/old_kernel.h"

namespace metacomm {
namespace {

// Inflating the largest result takes about 20 s.
constexpr rlim_t kBaseCpuSeconds = 120;
constexpr uint64_t kFileBytesPerCpuSecond = 1 << 20;
constexpr int kSocketDescriptor = 3;
constexpr size_t kElementBlockSize = 96 << 10;  // malloc reuses memory of this size.

// The first message. Without a problem, an array follows it.
struct ReaderStatus {
  std::string problem;
  std::optional<ErrorCode> error_code;  // Absent if the problem is that of an InvalidOutput.
  METACOMM_FIELDS(problem, error_code)
};

// The members of `array` other than its elements and coordinates.
auto TieDescription(auto& array) {
  return std::tie(array.c_type, array.format.encoding, array.format.size, array.format.byte_order,
                  array.shape, array.has_variable_length, array.missing_value, array.units, array.attributes,
                  array.dimension_names, array.name);
}

Bytes ReceiveBlock(int socket) {
  std::optional<Bytes> block = ReceiveMessage(socket);
  if (!block) throw Error(ErrorCode::kProtocol, "the reader process has ended");
  return std::move(*block);
}

// Not in the arena, where a later array of the reader may be.
ElementBuffer ReceiveElements(int socket, size_t size) {
  ElementBuffer elements = ElementBuffer::AllocateOutsideArena(size);
  while (elements.size() < size) elements.Append(ReceiveBlock(socket));
  return elements;
}

void WriteArray(int socket, const TypedArray& array) {
  ByteWriter writer;
  std::apply([&](const auto&... member) { (WriteValue(writer, member), ...); }, TieDescription(array));
  writer.WriteVarint(array.coordinates.size());
  writer.WriteVarint(array.elements.size());
  WriteValue(writer, array.elements.IsInArena());
  SendMessage(socket, writer.bytes());
  for (ByteView rest = array.elements; !array.elements.IsInArena() && !rest.empty();) {
    const ByteView block = rest.first(std::min(rest.size(), kElementBlockSize));
    SendMessage(socket, block);
    rest = rest.subspan(block.size());
  }
  for (const TypedArray& coordinate : array.coordinates) WriteArray(socket, coordinate);
}

TypedArray ReadArray(int socket) {
  TypedArray array;
  const SharedBytes description = ReceiveBlock(socket);
  ByteReader reader(description);
  std::apply([&](auto&... member) { (ReadValue(reader, description, member), ...); }, TieDescription(array));
  const uint64_t coordinate_count = reader.ReadVarint(), size = reader.ReadVarint();
  bool is_in_arena = false;
  ReadValue(reader, description, is_in_arena);
  array.elements = is_in_arena ? ElementBuffer::AdoptArena(size) : ReceiveElements(socket, size);
  for (uint64_t count = 0; count < coordinate_count; ++count) array.coordinates.push_back(ReadArray(socket));
  return array;
}

[[noreturn]] void RunReader(int descriptor, rlim_t cpu_seconds,
                            const std::function<TypedArray()>& read_array) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(descriptor, kSocketDescriptor);
  CloseDescriptorsFrom(kSocketDescriptor + 1);
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGXCPU}) signal(number, SIG_DFL);
  const rlimit core_limit{0, 0}, cpu_limit{cpu_seconds, cpu_seconds + 1};
  setrlimit(RLIMIT_CORE, &core_limit);
  setrlimit(RLIMIT_CPU, &cpu_limit);
  ReaderStatus status;
  TypedArray array;
  try {
    array = read_array();
  } catch (const InvalidOutput& problem) {
    status = {problem.what()};
  } catch (const Error& error) {
    status = {error.what(), error.code()};
  } catch (const std::exception& exception) {
    status = {fmt::format("cannot be read: {}", exception.what())};
  }
  SendMessage(kSocketDescriptor, Serialize(status));
  if (status.problem.empty()) WriteArray(kSocketDescriptor, array);
  _exit(0);
}

int WaitForExit(pid_t pid) {
  int wait_status = 0;
  while (waitpid(pid, &wait_status, 0) < 0 && errno == EINTR) continue;
  return wait_status;
}

}  // namespace

TypedArray ReadInChildProcess(std::string_view format_name, uint64_t file_size,
                              const std::function<TypedArray()>& read_array) {
  ElementBuffer::PrepareArena();
  SocketPair sockets;
  const pid_t pid = fork();
  if (pid < 0) ThrowSystemError("create the reader process");
  if (pid == 0)
    RunReader(sockets.child_end.get(), kBaseCpuSeconds + file_size / kFileBytesPerCpuSecond, read_array);
  sockets.child_end = {};
  ReaderStatus status;
  std::optional<TypedArray> array;
  try {
    status = Deserialize<ReaderStatus>(ReceiveBlock(sockets.parent_end.get()));
    if (status.problem.empty()) array = ReadArray(sockets.parent_end.get());
  } catch (const std::exception& exception) {
    status = {fmt::format("cannot be read: {}", exception.what())};
  }
  sockets.parent_end = {};
  const int wait_status = WaitForExit(pid);
  if (array) return std::move(*array);
  if (WIFSIGNALED(wait_status)) {
    throw InvalidOutput(
        fmt::format("may be a damaged {} file: the library that read it ended with signal {} ({})",
                    format_name, WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status))));
  }
  if (status.error_code) throw Error(*status.error_code, status.problem);
  throw InvalidOutput(status.problem);
}

}  // namespace metacomm
