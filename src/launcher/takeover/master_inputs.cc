#include "launcher/takeover/master_inputs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/text.h"
#include "ensemble/context/environment.h"
#include "launcher/process/child_process.h"
#include "launcher/process/output_pipe.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Each holder keeps the stored input in memory.
constexpr size_t kMaximumStoredSize = size_t{64} << 20;
constexpr int kReadAheadSize = 1 << 20;
constexpr int kPollMilliseconds = 50;
// The mirror may still be writing the last part.
constexpr Duration kSentinelDelay = 1s;
constexpr Duration kAgentStartTimeout = 10min;

// Writes kMasterInputFile, up to kMaximumStoredSize or the first error.
class InputStore {
 public:
  explicit InputStore(const Path& directory)
      : size_path_(directory / kMasterInputSizeFile),
        file_(open(ResolvePinnedPath(directory / kMasterInputFile).c_str(),
                   O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)) {}

  // An empty `text` is the end of the input.
  void AppendText(std::string_view text) {
    if (!file_) return;
    if (text.empty()) StoreSize();
    if (text.empty() || size_ >= kMaximumStoredSize || !WriteAll(file_.get(), text)) file_ = {};
    size_ += text.size();
  }

  // Stores the rest of a regular file at once, since a later master may read further than the first one has.
  void AppendRegularFile(int descriptor) {
    if (struct stat status{}; fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return;
    char buffer[65536];
    for (const off_t start = lseek(descriptor, 0, SEEK_CUR); file_;) {
      const ssize_t size = pread(descriptor, buffer, sizeof buffer, start + static_cast<off_t>(size_));
      AppendText({buffer, static_cast<size_t>(std::max<ssize_t>(size, 0))});
    }
  }

 private:
  void StoreSize() const {
    try {
      ReplaceFile(size_path_, std::to_string(size_), {.is_durable = false});
    } catch (const Error& error) {
      LogMessage(error.what());
    }
  }

  const Path size_path_;
  FileDescriptor file_;
  size_t size_ = 0;
};

// Closing the FIFO would discard its contents until the agent has opened and removed it. After that, a
// descriptor without read access shows when the agent has ended.
FileDescriptor WaitForReader(FileDescriptor fifo) {
  const TimePoint deadline = GetMonotonicTime() + kAgentStartTimeout;
  for (struct stat status{};
       fstat(fifo.get(), &status) == 0 && status.st_nlink > 0 && GetMonotonicTime() < deadline;)
    std::this_thread::sleep_for(2ms);
  FileDescriptor writer(open(fmt::format("/proc/self/fd/{}", fifo.get()).c_str(), O_WRONLY | O_CLOEXEC));
  return writer ? std::move(writer) : std::move(fifo);
}

void CopyStandardInput(const Path& directory, FileDescriptor fifo) {
  InputStore store(directory);
  store.AppendRegularFile(STDIN_FILENO);
  const FileDescriptor writer = WaitForReader(std::move(fifo));
  char buffer[4096];
  while (true) {
    std::array<pollfd, 2> events = {{{writer.get(), 0, 0}, {STDIN_FILENO, POLLIN, 0}}};
    if (poll(events.data(), events.size(), -1) < 0) continue;
    if (events[0].revents != 0) return;
    const ssize_t size = read(STDIN_FILENO, buffer, sizeof buffer);
    if (size <= 0) break;
    const std::string_view text(buffer, size);
    store.AppendText(text);
    WriteAll(writer.get(), text);
  }
  store.AppendText({});
}

void WaitForReaderExit(const FileDescriptor& pipe) {
  pollfd event{pipe.get(), 0, 0};
  while (poll(&event, 1, -1) < 0) continue;
}

// Follows the stored input until it is complete, or `output` has no reader. Reading from `fifo` lets the
// launcher store more. A master that needs more than is stored gets the sentinel, and no end of the file,
// which could change results.
void FeedStoredInput(const Path& directory, const FileDescriptor& fifo, const FileDescriptor& output,
                     const InputSentinel& sentinel) {
  char buffer[65536];
  off_t offset = 0;
  TimePoint sentinel_time = GetMonotonicTime() + kSentinelDelay;
  for (bool has_fifo_ended = false;;) {
    const FileDescriptor file(
        open(ResolvePinnedPath(directory / kMasterInputFile).c_str(), O_RDONLY | O_CLOEXEC));
    for (ssize_t size = 0; (size = pread(file.get(), buffer, sizeof buffer, offset)) > 0; offset += size) {
      if (!WriteAll(output.get(), {buffer, static_cast<size_t>(size)})) return;
      sentinel_time = GetMonotonicTime() + kSentinelDelay;
    }
    if (ReadFileIfExists(directory / kMasterInputSizeFile) == std::to_string(offset) || (!file && !fifo))
      return;
    const bool is_exhausted = has_fifo_ended || offset >= static_cast<off_t>(kMaximumStoredSize);
    if (int unread_size = 0; (is_exhausted || !fifo) && GetMonotonicTime() > sentinel_time &&
                             ioctl(output.get(), FIONREAD, &unread_size) == 0 && unread_size == 0) {
      sentinel.Write(output.get());
      return WaitForReaderExit(output);
    }
    std::array<pollfd, 2> events = {{{output.get(), 0, 0}, {is_exhausted ? -1 : fifo.get(), POLLIN, 0}}};
    poll(events.data(), events.size(), kPollMilliseconds);
    if (events[0].revents != 0) return;
    has_fifo_ended |= events[1].revents != 0 && read(fifo.get(), buffer, sizeof buffer) <= 0;
  }
}

}  // namespace

void RemoveMasterInputs(const Path& holder_directory) {
  for (const char* name : {kMasterVariablesFile, kMasterInputSizeFile, kMasterInputFile})
    std::filesystem::remove(holder_directory / name);
}

void ForwardStandardInput(const Path& output_directory) {
  const Path path = output_directory / kStandardInputFifo;
  unlink(path.c_str());
  if (mkfifo(path.c_str(), 0600) != 0) ThrowSystemError("cannot create " + path.string());
  signal(SIGTTIN, SIG_IGN);  // In the background, reading from the terminal then fails instead of stopping.
  FileDescriptor fifo = OpenFile(path, O_RDWR);
  fcntl(fifo.get(), F_SETPIPE_SZ, kReadAheadSize);
  if (struct stat status{}; fstat(STDIN_FILENO, &status) != 0 || S_ISCHR(status.st_mode))
    return std::thread(CopyStandardInput, output_directory, std::move(fifo)).detach();
  SpawnProcess({.command = {GetExecutablePath(), "forward-input", output_directory},
                .input = STDIN_FILENO,
                .output = fifo.get(),
                .is_daemon = true});
}

void RunInputForwarder(const Path& output_directory) {
  CloseInheritedDescriptors();
  signal(SIGPIPE, SIG_IGN);
  PinDirectory(output_directory);
  CopyStandardInput(output_directory, FileDescriptor(STDOUT_FILENO));
}

FileDescriptor TakeStandardInput(const Path& output_directory) {
  const Path path = ResolvePinnedPath(output_directory / kStandardInputFifo);
  // Opened without blocking: if the launcher has gone, the master reads the end of the file.
  FileDescriptor fifo(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (fifo) SetNonBlocking(fifo.get(), false);
  unlink(path.c_str());
  return fifo;
}

ReplayedInput ReplayStandardInput(const Path& holder_directory, int fifo) {
  Pipe pipe;
  const auto sentinel = std::make_shared<const InputSentinel>(pipe.read_end.get());
  FileDescriptor source(fifo < 0 ? -1 : fcntl(fifo, F_DUPFD_CLOEXEC, 0));
  std::thread([holder_directory, sentinel, source = std::move(source), output = std::move(pipe.write_end)] {
    try {
      FeedStoredInput(holder_directory, source, output, *sentinel);
    } catch (const Error& error) {
      LogMessage(error.what());
      WaitForReaderExit(output);
    }
  }).detach();
  return {std::move(pipe.read_end), sentinel};
}

void StoreMasterVariables(const Path& output_directory, const std::vector<std::string>& host_names) {
  if (ReadFileIfExists(output_directory / kMasterVariablesFile)) return;
  std::string entries;
  for (char** variable = environ; *variable != nullptr; ++variable) entries.append(*variable).push_back('\0');
  const Fingerprint described = DescribeVariables(entries, GetHostName());
  std::string contents;
  for (const std::string_view entry : SplitText(entries, '\0')) {
    if (entry.starts_with("LD_")) continue;  // The dynamic loader's variables name libraries of this host.
    const size_t equals = entry.find('=');
    // A Pool's timeout affects no result, but is the master's.
    const bool is_setting = described.contains('$' + std::string(entry.substr(0, equals))) ||
                            entry.starts_with("METACOMM_POOL_IDLE_SECONDS=");
    if (is_setting && equals != std::string_view::npos &&
        std::ranges::count(host_names, entry.substr(equals + 1)) == 0)
      contents.append(entry).push_back('\0');
  }
  ReplaceFile(output_directory / kMasterVariablesFile, contents, {.is_private = true});
}

void RemoveMasterVariables(const Path& holder_directory) {
  unlink(ResolvePinnedPath(holder_directory / kMasterVariablesFile).c_str());
}

std::vector<std::string> ReadMasterVariables(const Path& holder_directory) {
  const std::string entries = ReadFileIfExists(holder_directory / kMasterVariablesFile).value_or("");
  std::vector<std::string> variables;
  for (const std::string_view entry : SplitText(entries, '\0')) {
    if (!entry.empty()) variables.emplace_back(entry);
  }
  return variables;
}

}  // namespace metacomm
