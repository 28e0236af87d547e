#include "launcher/config/host.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/resource.h>

#include <fstream>

#include "base/error.h"

namespace metacomm {

FileDescriptor OpenFile(const Path& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file) ThrowSystemError("cannot open " + path.string());
  return file;
}

Json ReadJsonFile(const Path& path) {
  std::ifstream file(path);
  Json document = Json::parse(file, nullptr, false);
  return document.is_object() ? document : Json::object();
}

bool WriteAll(int descriptor, std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = write(descriptor, data.data(), data.size());
    if (size >= 0) {
      data.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd request{descriptor, POLLOUT, 0};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

std::string FormatJson(const Json& document, int indentation) {
  return document.dump(indentation, ' ', false, Json::error_handler_t::replace) + "\n";
}

void WriteStatusFile(const Path& path, const Json& document) {
  ReplaceFile(path, FormatJson(document), {.is_durable = false});
}

void CreatePrivateDirectory(const Path& path) {
  std::filesystem::create_directories(path);
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
}

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "metacomm-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) ThrowSystemError("cannot create " + path);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

FileDescriptor TryLockFile(const Path& path) {
  FileDescriptor file = OpenFile(path, O_RDWR | O_CREAT);
  struct flock lock{.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  if (errno != EACCES && errno != EAGAIN) ThrowSystemError("cannot lock " + path.string());
  return {};
}

std::optional<pid_t> FindLockHolder(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK};
  if (!file || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

std::string GetHostName() {
  char name[256] = {};
  if (gethostname(name, sizeof name - 1) != 0) ThrowSystemError("gethostname");
  return name;
}

std::string GetExecutablePath() {
  // Read once: the link changes when the file is replaced by an upgrade.
  static const std::string path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

uint64_t GetUnixMicroseconds() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

uint64_t GenerateRandomNumber() {
  uint64_t value = 0;
  if (getrandom(&value, sizeof value, 0) != sizeof value) ThrowSystemError("getrandom");
  return value;
}

uint32_t GetProcessorCount() {
  cpu_set_t processors;
  return sched_getaffinity(0, sizeof processors, &processors) == 0 ? CPU_COUNT(&processors) : 1;
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace metacomm
