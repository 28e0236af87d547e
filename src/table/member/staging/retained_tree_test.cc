#include "table/member/staging/retained_tree.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <filesystem>
#include <random>

#include "base/files/file_system.h"
#include "base/files/file_version.h"
#include "ensemble/observer/host_files.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Everything that a member can find out about the entries below `root`, apart from inode numbers and the
// times that differ between any two copies.
std::map<std::string, std::string> DescribeTree(const fs::path& root) {
  std::map<std::string, std::string> descriptions;
  std::vector<fs::path> paths = {root};
  paths.insert(paths.end(), fs::recursive_directory_iterator(root), {});
  for (const fs::path& path : paths) {
    struct stat status{};
    EXPECT_EQ(lstat(path.c_str(), &status), 0);
    std::string& text = descriptions[path.lexically_relative(root)];
    text = fmt::format("mode {:o}, {} bytes of attributes", status.st_mode,
                       llistxattr(path.c_str(), nullptr, 0));
    if (S_ISLNK(status.st_mode)) text += ", link to " + fs::read_symlink(path).native();
    if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) continue;
    uint32_t flags = 0;
    ioctl(OpenForReading(path).get(), FS_IOC_GETFLAGS, &flags);
    const Duration time = GetFileVersion(status).modification_time;
    const bool is_recent = std::chrono::system_clock::now().time_since_epoch() - time < 24h;
    text += fmt::format(", flags {}, time {}", flags & FS_NODUMP_FL, is_recent ? 0 : time.count());
    if (S_ISREG(status.st_mode))
      text +=
          fmt::format(", {} links, checksum {}", status.st_nlink, ComputeChecksum(AsBytes(ReadFile(path))));
  }
  return descriptions;
}

// Stages members with a RetainedTree, and compares each with a member that is staged in an empty directory.
class StagingSimulation {
 public:
  StagingSimulation(const fs::path& parent, uint64_t seed, Duration time_resolution)
      : root_(MakeTemporaryPath(parent / "metacomm-retained-tree")), random_(seed), tree_(time_resolution) {
    for (const char* name : {"source", "outside"}) fs::create_directories(root_ / name);
    for (const std::string target : {"a", "b", "large", "d/a", "d/b", "d/large", "d/e/a", "d-a", "f/a"}) {
      const fs::path path = root_ / "source" / std::to_string(files_.size());
      WriteNewFile(path, AsBytes(std::string(target.ends_with("large") ? 70'000 : 100, target[0]) + target),
                   false);
      SetModificationTime(path, 1'000'000'000s + files_.size() * 1ms);
      files_.push_back(InputFileDescriber().DescribeFile(path, target));
    }
  }
  StagingSimulation(const StagingSimulation&) = delete;
  StagingSimulation& operator=(const StagingSimulation&) = delete;
  ~StagingSimulation() { RemoveDirectoryTree(root_); }

  void RunMember(int action_count) {
    const fs::path reference = root_ / "reference";
    RemoveDirectoryTree(reference);
    for (const fs::path& path : {reference, scratch_}) fs::create_directory(path);
    const uint64_t member_seed = random_();
    StageMember(reference, member_seed, nullptr);
    const FileDescriptor previous_file(open((scratch_ / "f/a").c_str(), O_PATH | O_CLOEXEC));
    StageMember(scratch_, member_seed, &tree_);
    struct stat status{};
    reuse_count_ += fstat(previous_file.get(), &status) == 0 && status.st_nlink == 1 ? 1 : 0;
    // As a process would that has outlived the previous member.
    for (const auto& write_late : std::exchange(late_writers_, {})) write_late();
    ASSERT_EQ(DescribeTree(scratch_), DescribeTree(reference)) << "after " << actions_;
    actions_.clear();
    for (int count = 0; count < action_count; ++count) PerformAction();
    if (tree_.RemoveOtherEntries()) return;
    tree_.ForgetEntries();
    RemoveDirectoryTree(scratch_);
  }
  int reuse_count() const { return reuse_count_; }

 private:
  // Members differ in their own files, which may take the target of a common file or directory.
  void StageMember(const fs::path& path, uint64_t member_seed, RetainedTree* tree) {
    std::mt19937_64 random(member_seed);
    ScratchDirectory scratch(path, &cache_);
    if (tree != nullptr) scratch.UseRetainedTree(*tree, UINT64_MAX);
    const auto choose_target = [&] { return files_[random() % (files_.size() - 1)].target; };
    if (random() % 4 == 0) scratch.ReserveOutput(random() % 2 == 0 ? "d" : choose_target());
    if (random() % 4 == 0) scratch.AddContents(choose_target(), AsBytes("own"), false);
    if (random() % 4 == 0) scratch.AddContents(random() % 2 == 0 ? "own" : "own/a", AsBytes("own"), false);
    if (random() % 8 == 0) scratch.AddLinks({{"d/e", {"f", true}}}, {});
    for (const InputFile& file : files_) scratch.AddInputFile(file, nullptr);
    if (random() % 2 == 0) scratch.AddDirectory("empty/directory");
    scratch.DateOwnFiles();
  }

  static void WriteThroughMapping(const FileDescriptor& file,
                                  std::vector<std::function<void()>>* late_writers) {
    struct stat status{};
    if (fstat(file.get(), &status) != 0 || status.st_size == 0) return;
    void* address = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) return;
    // The read comes first, so that the write causes no page fault on tmpfs.
    const auto write_byte = [address] {
      auto* byte = static_cast<volatile char*>(address);
      *byte = static_cast<char>(*byte + 1);
      munmap(address, 1);
    };
    late_writers != nullptr ? late_writers->push_back(write_byte) : write_byte();
  }

  // A call that fails changes nothing, which is as valid.
  void PerformAction() {
    const auto choose_path = [&] {
      constexpr std::array kOthers = {".", "d", "d/e", "f", "empty", "new", "d/new", "own"};
      return scratch_ / (random_() % 3 == 0 ? kOthers.at(random_() % kOthers.size())
                                            : files_[random_() % files_.size()].target);
    };
    const fs::path path = choose_path(), other_path = choose_path();
    const fs::path outside_path = root_ / "outside" / std::to_string(random_());
    const auto open_file = [&](int flags) {
      return FileDescriptor(open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC, 0644));
    };
    struct stat status{};
    const bool exists = stat(path.c_str(), &status) == 0;
    std::error_code error;
    const std::vector<std::function<void()>> actions = {
        [&] { std::ignore = write(open_file(O_RDWR | O_CREAT).get(), "x", 1); },
        [&] { open_file(O_RDWR | O_TRUNC); },
        [&] { WriteThroughMapping(open_file(O_RDWR), nullptr); },
        [&] { WriteThroughMapping(open_file(O_RDWR), &late_writers_); },
        [&] {
          if (!S_ISREG(status.st_mode)) return;
          late_writers_.emplace_back([file = std::make_shared<FileDescriptor>(open_file(O_WRONLY))] {
            std::ignore = write(file->get(), "y", 1);
          });
        },
        [&] { chmod(path.c_str(), status.st_mode ^ S_IRGRP); },
        [&] { setxattr(path.c_str(), "user.member", "x", 1, 0); },
        [&] {
          const FileDescriptor file = open_file(O_RDONLY);
          if (uint32_t flags = 0; ioctl(file.get(), FS_IOC_GETFLAGS, &flags) == 0)
            ioctl(file.get(), FS_IOC_SETFLAGS, &(flags |= FS_NODUMP_FL));
        },
        [&] {
          if (!S_ISREG(status.st_mode) || link(path.c_str(), outside_path.c_str()) != 0) return;
          late_writers_.emplace_back([outside_path] { std::ignore = truncate(outside_path.c_str(), 1); });
        },
        [&] { std::ignore = link(path.c_str(), other_path.c_str()); },
        [&] { rename(path.c_str(), other_path.c_str()); },
        [&] {
          for (const auto& [from, to] :
               {std::pair(path, outside_path), {other_path, path}, {outside_path, other_path}})
            rename(from.c_str(), to.c_str());
        },
        [&] {
          if (rename(path.c_str(), outside_path.c_str()) == 0) fs::create_symlink(outside_path, path, error);
        },
        [&] { fs::remove_all(path, error); },
        [&] {
          if (path.filename() != "." && fs::remove_all(path, error) > 0) mkfifo(path.c_str(), 0644);
        },
        [&] { fs::create_directories(path / "new", error); },
        [&] { fs::last_write_time(path, fs::file_time_type::clock::now() - 1000h, error); }};
    const size_t index = random_() % actions.size();
    actions_ += fmt::format("{} on {}; ", index, path.native());
    actions[index]();
    const timespec times[] = {status.st_atim, status.st_mtim};
    if (exists && random_() % 2 == 0) utimensat(AT_FDCWD, path.c_str(), times, 0);
  }

  const fs::path root_, scratch_ = root_ / "scratch";
  const FileCache cache_{root_ / "cache"};
  std::mt19937_64 random_;
  std::vector<InputFile> files_;
  RetainedTree tree_;
  std::vector<std::function<void()>> late_writers_;
  std::string actions_;
  int reuse_count_ = 0;
};

TEST(RetainedTreeTest, RandomActionsNeverReachTheNextMember) {
  for (const fs::path& parent : {fs::temp_directory_path(), fs::path("/dev/shm")}) {
    if (!IsOnLocalFileSystem(parent) || access(parent.c_str(), W_OK) != 0) continue;
    for (uint64_t seed = 0; seed < 6; ++seed) {
      SCOPED_TRACE(fmt::format("{}, seed {}", parent.native(), seed));
      StagingSimulation simulation(parent, seed, std::array<Duration, 3>{1ns, 10ms, 1h}.at(seed % 3));
      for (int count = 0; count < 100 && !HasFailure(); ++count) simulation.RunMember(1 + count % 4);
    }
  }
}

TEST(RetainedTreeTest, UntouchedFileIsReused) {
  if (!IsOnLocalFileSystem(fs::temp_directory_path())) GTEST_SKIP();
  for (const Duration time_resolution : std::array<Duration, 2>{1ns, 1h}) {
    StagingSimulation simulation(fs::temp_directory_path(), 0, time_resolution);
    for (int count = 0; count < 20; ++count) simulation.RunMember(0);
    EXPECT_EQ(simulation.reuse_count(), 19);
  }
}

}  // namespace
}  // namespace metacomm
