#include "table/output/formats/reader_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>

#include "base/serialization.h"
#include "base/system/old_kernel.h"

namespace metacomm {
namespace {

// Inflating the largest result takes about 20 s.
constexpr rlim_t kBaseCpuSeconds = 120;
constexpr uint64_t kFileBytesPerCpuSecond = 1 << 20;
constexpr int kPipeDescriptor = 3;

using Stream = std::unique_ptr<FILE, int (*)(FILE*)>;

// The first block of the pipe. Without a problem, an array follows it.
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

void WriteBlock(FILE* stream, ByteView block) {
  const size_t size = block.size();
  std::fwrite(&size, sizeof size, 1, stream);
  if (size > 0) std::fwrite(block.data(), 1, size, stream);
}

// Throws kProtocol at the end of the stream.
void ReadExactly(FILE* stream, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    std::clearerr(stream);
    offset += std::fread(static_cast<char*>(data) + offset, 1, size - offset, stream);
    if (offset < size && (std::feof(stream) != 0 || errno != EINTR))
      throw Error(ErrorCode::kProtocol, "the reader process has ended");
  }
}

Bytes ReadBlock(FILE* stream) {
  size_t size = 0;
  ReadExactly(stream, &size, sizeof size);
  Bytes block(size);
  ReadExactly(stream, block.data(), size);
  return block;
}

void WriteArray(FILE* stream, const TypedArray& array) {
  ByteWriter writer;
  std::apply([&](const auto&... member) { (WriteValue(writer, member), ...); }, TieDescription(array));
  writer.WriteVarint(array.coordinates.size());
  WriteBlock(stream, writer.bytes());
  WriteBlock(stream, array.elements);
  for (const TypedArray& coordinate : array.coordinates) WriteArray(stream, coordinate);
}

TypedArray ReadArray(FILE* stream) {
  TypedArray array;
  const SharedBytes description = ReadBlock(stream);
  ByteReader reader(description);
  std::apply([&](auto&... member) { (ReadValue(reader, description, member), ...); }, TieDescription(array));
  array.elements = ReadBlock(stream);
  for (uint64_t count = reader.ReadVarint(); count > 0; --count)
    array.coordinates.push_back(ReadArray(stream));
  return array;
}

[[noreturn]] void RunReader(int descriptor, rlim_t cpu_seconds,
                            const std::function<TypedArray()>& read_array) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(descriptor, kPipeDescriptor);
  CloseDescriptorsFrom(kPipeDescriptor + 1);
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
  if (FILE* stream = fdopen(kPipeDescriptor, "w")) {
    WriteBlock(stream, Serialize(status));
    if (status.problem.empty()) WriteArray(stream, array);
    std::fclose(stream);
  }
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
  int descriptors[2];
  if (pipe2(descriptors, O_CLOEXEC) != 0) ThrowSystemError("create a pipe");
  FileDescriptor write_end(descriptors[1]);
  Stream stream(fdopen(descriptors[0], "r"), std::fclose);
  const pid_t pid = stream ? fork() : -1;
  if (pid < 0) ThrowSystemError("create the reader process");
  if (pid == 0) RunReader(write_end.get(), kBaseCpuSeconds + file_size / kFileBytesPerCpuSecond, read_array);
  write_end = {};
  ReaderStatus status;
  std::optional<TypedArray> array;
  try {
    status = Deserialize<ReaderStatus>(ReadBlock(stream.get()));
    if (status.problem.empty()) array = ReadArray(stream.get());
  } catch (const std::exception& exception) {
    status = {fmt::format("cannot be read: {}", exception.what())};
  }
  stream.reset();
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
