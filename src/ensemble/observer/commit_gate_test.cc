#include "ensemble/observer/commit_gate.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <filesystem>
#include <random>

#include "base/files/file_system.h"

namespace metacomm {
namespace {

// This process is the member. It tells the gate of each call as the tracer would, and makes the call.
class CommitGateTest : public testing::Test {
 protected:
  using State = std::map<std::string, std::string>;

  void SetUp() override {
    std::string path = std::filesystem::canonical(testing::TempDir()) / "commit_gate_XXXXXX";
    directory_ = std::string(mkdtemp(path.data())) + '/';
    BeginAttempt();
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void BeginAttempt() {
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) remove(entry);
    stored_states_.clear();
    request_ = {.should_hold = true};
    gate_.AnswerRequest({CommitRule{{directory_}, {"*.rst"}, "last.rst"}, true});
  }

  State ReadState() const {
    State state;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (entry.path().extension() == ".rst") state[entry.path().filename()] = ReadFile(entry.path());
    }
    return state;
  }

  // What the worker does. Returns whether the files were a new checkpoint.
  bool PollGate() {
    const CommitStatus status = gate_.AnswerRequest(request_);
    if (status.serial == 0) return false;
    stored_states_.push_back(ReadState());
    request_.handled_serial = status.serial;
    gate_.AnswerRequest(request_);
    return true;
  }

  int MakeCall(std::optional<Operation> operation, SystemCallStop stop, const std::function<int()>& call) {
    stop.phase = SystemCallStop::Phase::kEntry;
    if (gate_.NeedsSteps(getpid())) gate_.HandleStep(getpid(), stop);
    if (operation) gate_.BeginCall(getpid(), stop, {.operation = *operation});
    if (gate_.IsHeld(getpid()) || polls_always_) PollGate();
    EXPECT_FALSE(gate_.IsHeld(getpid()));
    const int result = call();
    if (polls_always_) PollGate();
    if (gate_.NeedsSteps(getpid())) {
      gate_.HandleStep(getpid(), {.phase = SystemCallStop::Phase::kExit,
                                  .number_or_result = static_cast<uint64_t>(result)});
    }
    return result;
  }
  static uint64_t GetAddress(const std::string& text) { return reinterpret_cast<uintptr_t>(text.c_str()); }

  int OpenFile(const std::string& name, int flags) {
    const std::string path = directory_ + name;
    return MakeCall(Operation::kOpen, {.arguments = {GetAddress(path), static_cast<uint64_t>(flags)}},
                    [&] { return open(path.c_str(), flags, 0600); });
  }
  void WriteText(int descriptor, const std::string& text) {
    MakeCall({}, {.number_or_result = SYS_write, .arguments = {static_cast<uint64_t>(descriptor)}},
             [&] { return static_cast<int>(write(descriptor, text.data(), text.size())); });
  }
  void CloseFile(int descriptor) {
    MakeCall({}, {.number_or_result = SYS_close, .arguments = {static_cast<uint64_t>(descriptor)}},
             [&] { return close(descriptor); });
  }
  void WriteFile(const std::string& name, const std::string& text, int flags = O_WRONLY | O_TRUNC) {
    const int descriptor = OpenFile(name, flags | O_CREAT);
    WriteText(descriptor, text);
    CloseFile(descriptor);
  }
  void RenameFile(const std::string& name, const std::string& new_name) {
    const std::string path = directory_ + name, new_path = directory_ + new_name;
    MakeCall(Operation::kRename, {.arguments = {GetAddress(path), GetAddress(new_path)}},
             [&] { return rename(path.c_str(), new_path.c_str()); });
  }
  void RemoveFile(const std::string& name) {
    const std::string path = directory_ + name;
    MakeCall(Operation::kRemove, {.arguments = {GetAddress(path)}}, [&] { return unlink(path.c_str()); });
  }

  // Returns the descriptor if the file is still open, and otherwise -1.
  int WriteInRandomStyle(std::mt19937& generator, const std::string& name, const std::string& text) {
    switch (generator() % 5) {
      case 0:
        WriteFile("new.tmp", text);
        RenameFile("new.tmp", name);
        return -1;
      case 1:
        RemoveFile(name);
        WriteFile(name, text);
        return -1;
      case 2:
        WriteFile(name, text, O_RDWR | O_APPEND);
        return -1;
      default:
        const int descriptor = OpenFile(name, O_WRONLY | O_CREAT | O_TRUNC);
        WriteText(descriptor, text);
        return descriptor;
    }
  }

  void WriteRandomCycle(std::mt19937& generator, int day) {
    const std::string text = fmt::format("day {}\n", day);
    const bool opens_commit_file_first = generator() % 4 == 0;
    int commit_descriptor = opens_commit_file_first ? OpenFile("last.rst", O_WRONLY | O_CREAT | O_TRUNC) : -1;
    std::vector<int> descriptors;
    for (size_t count = generator() % 5; count > 0; --count) {
      const int descriptor = WriteInRandomStyle(generator, fmt::format("{}.rst", generator() % 3), text);
      if (descriptor >= 0) descriptors.push_back(descriptor);
      if (generator() % 3 == 0) WriteFile("log", text, O_WRONLY | O_APPEND);
      // Fortran reads a file like this.
      if (!opens_commit_file_first && day > 1 && generator() % 4 == 0)
        CloseFile(OpenFile("last.rst", O_RDWR));
    }
    if (!opens_commit_file_first) {
      commit_descriptor = descriptors.empty() ? WriteInRandomStyle(generator, "last.rst", text)
                                              : OpenFile("last.rst", O_WRONLY | O_CREAT | O_TRUNC);
    }
    if (commit_descriptor >= 0) descriptors.push_back(commit_descriptor);
    for (const int descriptor : descriptors) {
      WriteText(descriptor, "end\n");
      CloseFile(descriptor);
    }
  }

  std::string directory_;
  CommitGate gate_{
      {[] { return std::vector{getpid()}; }, [](pid_t, std::string path) { return path; }, [](pid_t) {}}};
  CommitRequest request_;
  bool polls_always_ = false;
  std::vector<State> stored_states_;
};

TEST_F(CommitGateTest, StoredStatesAreExactlyThoseAtTheEndsOfCycles) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 generator(seed);
    BeginAttempt();
    polls_always_ = seed % 2 == 0;
    std::vector<State> expected_states;
    for (int day = 1; day <= 4; ++day) {
      WriteRandomCycle(generator, day);
      expected_states.push_back(ReadState());
    }
    PollGate();
    ASSERT_EQ(stored_states_, expected_states) << "seed " << seed;
  }
}

TEST_F(CommitGateTest, FileThatIsClosedAfterTheCommitFilePreventsTheCommit) {
  const int descriptor = OpenFile("flow.rst", O_WRONLY | O_CREAT);
  WriteFile("last.rst", "1");
  WriteText(descriptor, "2");
  CloseFile(descriptor);
  EXPECT_FALSE(PollGate());
  EXPECT_EQ(gate_.AnswerRequest(request_).open_path, "flow.rst");
}

TEST_F(CommitGateTest, WritableMappingCountsAsOpen) {
  WriteFile("grid.rst", "1");
  const int descriptor = OpenFile("grid.rst", O_RDWR);
  void* memory = mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, descriptor, 0);
  CloseFile(descriptor);
  WriteFile("last.rst", "1");
  EXPECT_FALSE(PollGate());
  munmap(memory, 1);
  WriteFile("last.rst", "2");
  EXPECT_TRUE(PollGate());
}

TEST_F(CommitGateTest, FailedRenameAndRemovalCommitNothing) {
  WriteFile("1.rst", "1");
  RenameFile("missing", "last.rst");
  EXPECT_FALSE(PollGate());
  RemoveFile("last.rst");
  EXPECT_FALSE(PollGate());
}

TEST_F(CommitGateTest, OnlyCommitsBeforeATerminationCount) {
  WriteFile("last.rst", "1");
  gate_.RecordTermination();
  WriteFile("last.rst", "2");
  PollGate();
  EXPECT_EQ(stored_states_, (std::vector<State>{{{"last.rst", "1"}}}));
}

TEST_F(CommitGateTest, NothingIsCommittedOnceAProcessIsUnobserved) {
  WriteFile("last.rst", "1");
  gate_.RecordUnobserved();
  WriteFile("last.rst", "2");
  EXPECT_FALSE(PollGate());
  EXPECT_TRUE(stored_states_.empty());
}

}  // namespace
}  // namespace metacomm
