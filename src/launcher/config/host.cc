#include "launcher/config/host.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <thread>

#include "base/error.h"
#include "base/files/status_file.h"
#include "base/system/blocking_write.h"
#include "base/system/old_kernel.h"

namespace metacomm {

FileDescriptor OpenFile(const Path& path, int flags, mode_t mode) {
  FileDescriptor file(open(ResolvePinnedPath(path).c_str(), flags | O_CLOEXEC, mode));
  if (!file) ThrowSystemError("cannot open " + path.string());
  return file;
}

Json ReadJsonFile(const Path& path) {
  try {
    Json document = Json::parse(ReadFileIfExists(path).value_or(""), nullptr, false);
    return document.is_object() ? document : Json::object();
  } catch (const Error&) {
    return Json::object();
  }
}

bool WriteAll(int descriptor, std::string_view data) {
  return WriteBlocking(descriptor, AsBytes(data), write);
}

std::string FormatJson(const Json& document, int indentation) {
  return document.dump(indentation, ' ', false, Json::error_handler_t::replace) + "\n";
}

void WriteStatusFile(const Path& path, const Json& document) {
  StoreStatusFile(path, FormatJson(document), false);
}

void CreatePrivateDirectory(const Path& path) {
  std::filesystem::create_directories(ResolvePinnedPath(path));
  std::filesystem::permissions(ResolvePinnedPath(path), std::filesystem::perms::owner_all);
}

TemporaryDirectory::TemporaryDirectory(const Path& parent) {
  std::string path = parent / "metacomm-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) ThrowSystemError("cannot create " + path);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

std::string GetExecutablePath() {
  // Read once: the link changes when the file is replaced by an upgrade.
  static const std::string path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

Path FindExistingAncestor(const Path& path) {
  Path ancestor = std::filesystem::absolute(path.empty() ? "." : path);
  while (!std::filesystem::exists(ancestor)) ancestor = ancestor.parent_path();
  return std::filesystem::canonical(ancestor);
}

Path GetInstallationPrefix() { return Path(GetExecutablePath()).parent_path().parent_path(); }

uint64_t GetUnixMicroseconds() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

uint64_t GenerateRandomNumber() {
  uint64_t value = 0;
  FillRandomBytes({reinterpret_cast<uint8_t*>(&value), sizeof value});
  return value;
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

bool WaitUntil(Duration timeout, const std::function<bool()>& condition) {
  for (const TimePoint deadline = GetMonotonicTime() + timeout; !condition();
       std::this_thread::sleep_for(10ms)) {
    if (GetMonotonicTime() > deadline) return false;
  }
  return true;
}

}  // namespace metacomm
