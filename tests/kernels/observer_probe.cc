// Tests what the observer needs from a kernel and its architecture. run.sh makes it the init process of a
// virtual machine. It also serves as each program that its units start.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/reboot.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/files/file_system.h"
#include "base/system/executable.h"
#include "ensemble/observer/command_tracer.h"
#include "ensemble/observer/observer.h"
#include "ensemble/observer/system_calls.h"
#include "wire/directory_layout.h"
#include "wire/job_description.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Kind = ObservedFile::Kind;

constexpr size_t kPipedSize = 1 << 20;
int failure_count = 0;

void Check(bool condition, std::string_view description) {
  fmt::print("{}: {}\n", condition ? "ok" : "FAILED", description);
  std::fflush(stdout);
  failure_count += condition ? 0 : 1;
}

int RunProgram(const std::vector<std::string>& command) {
  const pid_t pid = fork();
  if (pid == 0) _exit(execv(command.front().c_str(), ListStringPointers(command).data()));
  int status = 0;
  return waitpid(pid, &status, 0) == pid && WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

AttemptReport RunAttempt(const std::function<void()>& compute) {
  static uint64_t unit_id = 0;
  Observer::GetInstance().BeginAttempt(unit_id++);
  compute();
  return Observer::GetInstance().TakeReport();
}

bool HasFile(const AttemptReport& report, Kind kind, const std::string& name) {
  return std::ranges::any_of(report.files, [&](const ObservedFile& file) {
    return file.kind == kind && file.path == fs::absolute(name);
  });
}

// The reader sends an ignored signal whenever the pipe is full.
int WriteToSlowReader() {
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) return 1;
  std::string bytes(kPipedSize, 0);
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = static_cast<char>(index % 251);
  const pid_t reader_id = fork();
  if (reader_id == 0) {
    close(descriptors[1]);
    std::string received, block(kPipedSize, 0);
    for (ssize_t size = 1; size > 0; received.append(block.data(), size)) {
      std::this_thread::sleep_for(20ms);
      kill(getppid(), SIGWINCH);
      kill(getppid(), SIGCHLD);
      std::this_thread::sleep_for(20ms);
      size = read(descriptors[0], block.data(), block.size());
    }
    _exit(received == bytes ? 0 : 1);
  }
  const ssize_t size = write(descriptors[1], bytes.data(), bytes.size());
  close(descriptors[1]);
  int status = 0;
  return waitpid(reader_id, &status, 0) == reader_id && status == 0 && size == kPipedSize ? 0 : 1;
}

// An edit by a tracee would be the job's own.
class Editor {
 public:
  explicit Editor(const std::function<void()>& edit) {
    pid_ = pipe(descriptors_.data()) == 0 ? fork() : -1;
    if (pid_ != 0) return;
    if (char byte = 0; read(descriptors_[0], &byte, 1) == 1) edit();
    _exit(0);
  }
  void ApplyEdit() const {
    if (write(descriptors_[1], "", 1) == 1) waitpid(pid_, nullptr, 0);
  }

 private:
  std::array<int, 2> descriptors_{};
  pid_t pid_ = 0;
};

void TestCommandTracer() {
  Check(RunProgram({"/probe", "trace", "rain"}) == 1, "a traced command runs");
  const std::vector<PathUse> uses = PathLogReader("paths").ReadNewUses();
  const auto count_reads = [&](const std::string& name) {
    return std::ranges::count_if(uses, [&](const PathUse& use) {
      return use.kind == PathUse::Kind::kRead && use.path == fs::absolute(name);
    });
  };
  Check(count_reads("rain") == 1, "its read is logged");
}

int TestObserver(const fs::path& directory) {
  fs::create_directories(directory / "job");
  fs::current_path(directory);
  const JobDescription job{
      .sites = {{.name = "home", .worker_count = 1, .gateways = {GatewayDescription()}}}};
  std::ofstream(directory / "job" / kJobFile) << FormatJobDescription(job);
  for (const char* name : {"rain", "state", "log", "step.sh"}) std::ofstream(name) << "1";
  fs::copy_file("/probe", "model");
  fs::create_symlink("step.sh", "link.sh");
  TestCommandTracer();
  const Editor editor([] {
    fs::remove("model");
    fs::remove("link.sh");
    std::ofstream("step.sh") << "22";
  });
  setenv("METACOMM_JOB_DIRECTORY", (directory / "job").c_str(), 1);
  setenv("METACOMM_DATA_DIRECTORY", (directory / "job/workers/1").c_str(), 1);
  setenv("METACOMM_CODE_DIRECTORY", (directory / "job/code").c_str(), 1);
  setenv("METACOMM_SITE", "home", 1);
  setenv("METACOMM_RANK", "1", 1);
  Observer& observer = Observer::GetInstance();
  observer.Start(Observer::Scope::kRank);
  Check(observer.is_active(), fmt::format("observed {} a filter", IsFilterSupported() ? "with" : "without"));
  observer.SetRevision(1, false);
  observer.SetCodeRound(0);
  observer.TakeReport();

  int status = 0;
  AttemptReport report = RunAttempt([&] { status = RunProgram({"./model", "read", "rain"}); });
  Check(status == 1 && HasFile(report, Kind::kData, "rain") && HasFile(report, Kind::kProgram, "model"),
        "the program and the input of a child");
  report = RunAttempt([] { std::thread([] { std::ifstream("rain").get(); }).join(); });
  Check(HasFile(report, Kind::kData, "rain") && !report.has_side_effects, "the input of a thread");
  report = RunAttempt([] { std::ignore = fs::exists("marker"); });
  Check(std::ranges::any_of(report.files,
                            [](const auto& file) { return file.path.find("/marker") != std::string::npos; }),
        "a tested path");
  report = RunAttempt([] { std::fstream("state").get(); });
  Check(HasFile(report, Kind::kData, "state") && !report.has_side_effects, "a read through O_RDWR");
  Check(RunAttempt([] { std::fstream("log") << "2"; }).has_side_effects, "a write through O_RDWR");
  RunAttempt([&] { status = RunProgram({"./model", "pipe"}); });
  Check(status == 0, "a write to a pipe that ignored signals interrupt");

  editor.ApplyEdit();
  report = RunAttempt([&] { status = RunProgram({"./model", "read", "link.sh"}); });
  Check(status == 1 && report.conflict.empty(),
        "a removed program reads an edited script through a removed link");
  RunAttempt([&] { status = RunProgram({"./model", "stat", "step.sh"}); });
  Check(status == 1, "the status of an edited script");

  observer.SetPrivateDirectories({"/small/"});
  std::this_thread::sleep_for(1s);
  report = RunAttempt([] { RunProgram({"./model", "fill", "/small/output"}); });
  Check(!report.storage_fault.empty(), "a failed write");
  fs::remove("/small/output");
  return failure_count;
}

int RunInit() {
  for (const char* path : {"/proc", "/dev", "/work", "/small"}) mkdir(path, 0755);
  mount("none", "/proc", "proc", 0, nullptr);
  mount("none", "/dev", "devtmpfs", 0, nullptr);
  mount("none", "/work", "tmpfs", 0, nullptr);
  mount("none", "/small", "tmpfs", 0, "size=256k");
  Check(RunProgram({"/probe", "test", "/work/current"}) == 0, "all with this kernel");
  Check(RunProgram({"/old_kernel", "/probe", "test", "/work/old"}) == 0, "all with the calls of Linux 3.10");
  Check(RunProgram({"/old_kernel_without_filters", "/probe", "test", "/work/plain"}) == 0,
        "all without filters and process_vm_readv");
  fmt::print("{}\n", failure_count == 0 ? "PASS" : "FAIL");
  std::fflush(stdout);
  return reboot(RB_AUTOBOOT);
}

int RunMode(const std::string& mode, const std::string& path) {
  if (mode == "test") return TestObserver(path);
  if (mode == "pipe") return WriteToSlowReader();
  if (mode == "stat") return static_cast<int>(fs::file_size(path));
  if (mode == "fill") return std::ofstream(path) << std::string(kPipedSize, 'x') ? 1 : 0;
  if (mode == "trace") {
    StartCommandTracer("paths");
    return RunProgram({"/probe", "read", path});
  }
  int value = 0;
  std::ifstream(path) >> value;
  return value;
}

}  // namespace
}  // namespace metacomm

int main(int argument_count, char** arguments) {
  if (getpid() == 1) return metacomm::RunInit();
  return argument_count < 2 ? 2 : metacomm::RunMode(arguments[1], arguments[argument_count - 1]);
}
