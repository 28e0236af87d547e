#include "ensemble/observer/file_rules.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/checksum.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;
using LockType = FileRules::LockType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr int kOverwriteFlags = O_WRONLY | O_CREAT | O_TRUNC, kUpdateFlags = O_RDWR | O_CREAT;

class MemoryFiles : public FileEnvironment {
 public:
  struct File {
    std::string contents;
    uint64_t inode_number = 0, stamp = 0;
    FileState::Type type = FileState::Type::kRegular;
  };

  void WriteFile(const std::string& path, const std::string& contents) {
    File& file = files.try_emplace(path, File{.inode_number = ++counter_}).first->second;
    file.contents = contents;
    file.stamp = ++counter_;
  }

  std::string ResolvePath(const std::string& path, bool follows_link) override {
    for (const auto& [link, target] : links) {
      if (path.starts_with(link + '/') || (follows_link && path == link))
        return ResolvePath(target + path.substr(link.size()), follows_link);
    }
    return path;
  }
  std::string ReadLink(const std::string& path) override { return links.contains(path) ? links[path] : ""; }
  FileState ReadState(const std::string& path) override {
    const auto file = files.find(path);
    if (file == files.end()) return {path};
    return {path,
            file->second.type,
            file->second.contents.size(),
            file->second.inode_number,
            file->second.stamp,
            0s,
            Duration(file->second.stamp)};
  }
  std::optional<Duration> ReadAccessTime(const std::string&) override { return access_time; }
  std::vector<std::string> ListTree(const std::string& directory) override {
    std::vector<std::string> paths;
    for (const auto& [path, file] : files) {
      if (path.starts_with(directory + '/')) paths.push_back(path.substr(directory.size() + 1));
    }
    return paths;
  }
  uint64_t ComputeFullDigest(const FileState& file) override { return ComputeDigest(file); }
  uint64_t ComputeDigest(const FileState& file) override {
    ++digest_count;
    return ComputeChecksum(AsBytes(files.at(file.path).contents));
  }
  std::optional<WriterMark> ReadMark(const std::string& path) override {
    return marks_.contains(path) ? std::optional(marks_[path]) : std::nullopt;
  }
  Duration ReadPathTime(const std::string& path) override { return links.contains(path) ? 1s : 0s; }
  std::optional<WriterMark> UpdateMark(const std::string& path, const MarkUpdate& update) override {
    const std::optional<WriterMark> previous = ReadMark(path);
    if (const std::optional<WriterMark> mark = update(previous)) marks_[path] = *mark;
    return previous;
  }
  void AppendJournalEntry(const std::string& path, bool) override { journal.insert(path); }
  bool HasJournalEntry(const std::string& path, bool) override { return journal.contains(path); }

  std::set<std::string> journal;
  std::map<std::string, File> files;
  std::map<std::string, std::string> links;
  int digest_count = 0;
  std::optional<Duration> access_time;

 private:
  std::map<std::string, WriterMark> marks_;
  uint64_t counter_ = 0;
};

// Tells the rules of each operation, and then performs it.
class Worker : public FileRules {
 public:
  Worker(MemoryFiles& files, uint64_t unit_id)
      : FileRules(files, {{"/usr/lib/"}, {"/home/.cache/"}, {"/scratch/"}, "/tmp/", {"/dev/shm/"}},
                  (unit_id + 1) << 32),
        files_(files) {
    SetRunningUnit(unit_id);
    SetRevision(1, false);
  }

  void Read(const std::string& path) { OpenFile(path, O_RDONLY); }
  void Write(const std::string& path, const std::string& contents, int flags = kOverwriteFlags) {
    OpenFile(path, flags);
    files_.WriteFile(path, contents);
  }
  void Replace(const std::string& path, const std::string& contents) {
    const std::string temporary_path = path + ".new";
    Write(temporary_path, contents, O_WRONLY | O_CREAT | O_EXCL);
    RenameFile(temporary_path, path);
    files_.files[path] = files_.files.extract(temporary_path).mapped();
  }
  void Remove(const std::string& path) {
    RemoveFile(path);
    files_.files.erase(path);
  }
  // As `ln -sfn` does, it replaces an existing link by a rename.
  void Link(const std::string& target, const std::string& path) {
    const std::string new_path = files_.links.contains(path) ? path + ".new" : path;
    CreateSymbolicLink(target, new_path);
    files_.WriteFile(new_path, "");
    files_.files[new_path].type = FileState::Type::kOther;
    files_.links[new_path] = target;
    if (new_path == path) return;
    RenameFile(new_path, path);
    files_.files[path] = files_.files.extract(new_path).mapped();
    files_.links[path] = files_.links.extract(new_path).mapped();
  }
  void CreateDirectory(const std::string& path) {
    FileRules::CreateDirectory(path);
    files_.WriteFile(path, "");
    files_.files[path].type = FileState::Type::kDirectory;
  }

 private:
  MemoryFiles& files_;
};

class FileRulesTest : public testing::Test {
 protected:
  static std::vector<std::pair<Kind, std::string>> ListFiles(const AttemptReport& report) {
    std::vector<std::pair<Kind, std::string>> files;
    files.reserve(report.files.size());
    for (const ObservedFile& file : report.files) files.emplace_back(file.kind, file.path);
    return files;
  }
  void ExpectNoConflict() {
    for (Worker* worker : {&first_, &second_}) {
      const AttemptReport report = worker->TakeReport();
      EXPECT_EQ(report.conflict + report.interruption, "");
    }
  }

  MemoryFiles files_;
  Worker first_{files_, 0}, second_{files_, 1};
};

TEST_F(FileRulesTest, TwoExecutionsOfAUnitThatAppendToAFileAndReadItHaveAConflict) {
  second_.SetRunningUnit(0);
  for (Worker* worker : {&first_, &second_, &first_})
    worker->Write("/flows", "1", O_WRONLY | O_CREAT | O_APPEND);
  for (Worker* worker : {&first_, &second_}) {
    worker->Read("/flows");
    EXPECT_THAT(worker->TakeReport().conflict, HasSubstr("two executions of unit 0"));
  }
}

class LockedDirectoryTest : public FileRulesTest {
 protected:
  // The next unit writes its id to `written_paths` between two series of reads. Returns its conflict.
  std::string RunUnit(const std::vector<std::string>& first_paths,
                      const std::vector<std::string>& written_paths,
                      const std::vector<std::string>& last_paths) {
    first_.SetRunningUnit(++unit_id_);
    first_.LockFile("/project.lock", LockType::kExclusive);
    first_.SetOpenFileCallback([] { return std::set<std::string>{"/project.lock"}; });
    for (const std::string& path : first_paths) first_.Read(path);
    for (const std::string& path : written_paths) first_.Write(path, std::to_string(unit_id_));
    for (const std::string& path : last_paths) first_.Read(path);
    return first_.TakeReport().conflict;
  }

  uint64_t unit_id_ = 0;
};

TEST_F(LockedDirectoryTest, EarlyReadOfAStaleOutputIsAConflictOnceTheOutputVaries) {
  EXPECT_EQ(RunUnit({}, {"/out"}, {"/out"}), "");
  EXPECT_EQ(RunUnit({}, {}, {"/out"}), "");
  EXPECT_EQ(RunUnit({}, {"/out"}, {"/out"}), "");
  EXPECT_THAT(RunUnit({}, {"/out"}, {"/out"}), HasSubstr("has read /out without writing it"));
}

TEST_F(LockedDirectoryTest, SharedScoreAndCacheWithAKeyAreNoConflict) {
  for (const bool is_writer : {true, false, true, true, true, false, false}) {
    using Paths = std::vector<std::string>;
    EXPECT_EQ(RunUnit({"/best"}, is_writer ? Paths{"/best"} : Paths(), {"/best"}), "");
    EXPECT_EQ(RunUnit({"/key"}, is_writer ? Paths{"/grid", "/key"} : Paths(), {"/grid"}), "");
  }
}

TEST_F(FileRulesTest, AfterManyTestedPathsOnlyThoseOfTwoAttemptsAreReported) {
  for (int index = 0; index < 6000; ++index) first_.ReadStatus("/data/" + std::to_string(index));
  first_.ReadStatus("/gate");
  EXPECT_EQ(first_.TakeReport().files.size(), 5000U);
  for (const char* path : {"/own", "/gate"}) first_.ReadStatus(path);
  files_.WriteFile("/gate", "");
  first_.ReadStatus("/gate");
  EXPECT_THAT(first_.TakeReport().files, ElementsAre(ObservedFile{Kind::kTestedPath, "/gate (status)", 1}));
}

TEST_F(FileRulesTest, TestedPathHasTheStateOfItsLastLookup) {
  const auto take_digest = [&] { return first_.TakeReport().files.at(0).digest; };
  for (int count = 0; count < 5; ++count) first_.ReadStatus("/late");
  files_.WriteFile("/late", "");
  EXPECT_EQ(take_digest(), 0U);

  first_.ReadStatus("/gate");
  EXPECT_EQ(first_.TakeUnconfirmedPath(), "/gate");
  files_.WriteFile("/gate", "");
  first_.ConfirmExistence("/gate", true);
  EXPECT_EQ(take_digest(), 1U);
  first_.ReadStatus("/gate");
  EXPECT_EQ(first_.TakeUnconfirmedPath(), std::nullopt);
  EXPECT_EQ(take_digest(), 1U);
}

TEST_F(FileRulesTest, TestedPathIsAnInputUnlessTheJobHasChangedIt) {
  const auto test_path = [&](const char* path) {
    second_.ReadStatus(path);
    return second_.TakeReport().files.at(0).digest;
  };
  for (const char* path : {"/marker", "/reports", "/breach"}) EXPECT_EQ(test_path(path), 0U);
  first_.CreateDirectory("/reports");
  files_.journal.insert("/marker");  // By a site with other marks.
  for (const char* path : {"/marker", "/reports", "/breach"}) files_.WriteFile(path, "");
  EXPECT_EQ(test_path("/marker"), kOwnPathDigest);
  EXPECT_EQ(test_path("/reports"), kOwnPathDigest);
  EXPECT_EQ(test_path("/breach"), 1U);
}

TEST_F(FileRulesTest, InputsAreTheSharedFilesThatExist) {
  for (const char* path :
       {"/data/rain", "/usr/lib/libc.so", "/home/.cache/fonts", "/scratch/own", "/env/model"})
    files_.WriteFile(path, "1");
  for (const char* path :
       {"/data/rain", "/data/absent", "/usr/lib/libc.so", "/home/.cache/fonts", "/scratch/own"})
    first_.Read(path);
  first_.ExecuteFile("/env/model");
  const AttemptReport report = first_.TakeReport();
  EXPECT_THAT(ListFiles(report),
              ElementsAre(Pair(Kind::kTestedPath, "/data/absent (status)"),
                          Pair(Kind::kListing, "/home/.cache/fonts"), Pair(Kind::kData, "/data/rain"),
                          Pair(Kind::kProgram, "/env/model")));
  EXPECT_THAT(report.private_reads, ElementsAre("/scratch/own"));
  EXPECT_FALSE(report.has_side_effects);
  // The next report finds that the inputs still exist, and forgets them.
  EXPECT_THAT(first_.TakeReport().files, IsEmpty());
  EXPECT_FALSE(first_.HasReport());
}

TEST_F(FileRulesTest, RemovedInputIsReportedUnlessTheJobHasRemovedIt) {
  for (const char* path : {"/data/consumed", "/data/default"}) {
    files_.WriteFile(path, "1");
    first_.Read(path);
  }
  first_.TakeReport();
  second_.Remove("/data/consumed");
  files_.files.erase("/data/default");
  for (int index = 0; index < 2; ++index)
    EXPECT_THAT(ListFiles(first_.TakeReport()), ElementsAre(Pair(Kind::kRemoved, "/data/default")));
}

TEST_F(FileRulesTest, BytecodeCountsAsItsSource) {
  files_.WriteFile("/env/routing.py", "1");
  first_.Read("/env/__pycache__/routing.cpython-312.pyc");
  first_.Replace("/env/__pycache__/routing.cpython-312.pyc", "code");
  const AttemptReport report = first_.TakeReport();
  EXPECT_THAT(ListFiles(report), ElementsAre(Pair(Kind::kModule, "/env/routing.py")));
  EXPECT_FALSE(report.has_side_effects);
}

TEST_F(FileRulesTest, SharedLinkIsNamedAndPrivateLinkIsFollowed) {
  files_.WriteFile("/data/v1", "1");
  files_.links = {{"/data/current", "/data/v1"}, {"/scratch/rain", "/data/v1"}};
  first_.Read("/data/current");
  first_.Read("/scratch/rain");
  EXPECT_THAT(ListFiles(first_.TakeReport()),
              ElementsAre(Pair(Kind::kData, "/data/current"), Pair(Kind::kData, "/data/v1")));
}

TEST_F(FileRulesTest, FileIsDigestedAgainOnlyAfterAChange) {
  const auto read_digest = [&] {
    first_.Read("/data/rain");
    return first_.TakeReport().files.at(0).digest;
  };
  files_.WriteFile("/data/rain", "1");
  const uint64_t digest = read_digest();
  EXPECT_EQ(read_digest(), digest);
  EXPECT_EQ(files_.digest_count, 1);
  files_.WriteFile("/data/rain", "2");
  EXPECT_NE(read_digest(), digest);
}

TEST_F(FileRulesTest, OnlyAnEditInPlaceInterruptsTheReader) {
  for (const auto& [contents, is_replaced] : {std::pair{"1", false}, {"2", true}, {"2", false}}) {
    files_.WriteFile("/data/rain", "1");
    first_.Read("/data/rain");
    if (is_replaced) files_.files.erase("/data/rain");
    files_.WriteFile("/data/rain", contents);
    EXPECT_EQ(first_.TakeReport().interruption.empty(), is_replaced);
  }
}

TEST_F(FileRulesTest, FileThatTheJobWritesIsNoInput) {
  files_.WriteFile("/data/trace", "earlier");
  first_.Read("/data/trace");
  second_.Write("/data/trace", "earlier, later", O_WRONLY | O_APPEND);
  for (Worker* worker : {&first_, &second_}) {
    const AttemptReport report = worker->TakeReport();
    EXPECT_THAT(ListFiles(report), ElementsAre(Pair(Kind::kOutput, "/data/trace")));
    EXPECT_FALSE(report.has_side_effects);
    EXPECT_EQ(report.interruption, "");
  }
}

TEST_F(FileRulesTest, WhatAnAttemptLeavesOrRemovesIsASideEffect) {
  first_.Write("/archive/1", "1");
  EXPECT_TRUE(first_.has_fixed_output_path());
  EXPECT_TRUE(first_.TakeReport().has_side_effects);
  first_.CreateDirectory("/archive/2");
  EXPECT_TRUE(first_.TakeReport().has_side_effects);
  first_.CreateDirectory("/archive/2");
  EXPECT_FALSE(first_.TakeReport().has_side_effects);
  first_.Remove("/archive/1");
  EXPECT_TRUE(first_.TakeReport().has_side_effects);
}

TEST_F(FileRulesTest, TemporaryFilesAreNoSideEffect) {
  first_.CreateDirectory("/tmp/tmp1234");
  first_.Write("/tmp/tmp1234/in", "1");
  first_.Read("/tmp/tmp1234/in");
  first_.Write("/data/tmp5678", "1", O_RDWR | O_CREAT | O_EXCL);
  EXPECT_FALSE(first_.has_fixed_output_path());
  for (const char* path : {"/tmp/tmp1234/in", "/tmp/tmp1234", "/data/tmp5678"}) first_.Remove(path);
  const AttemptReport report = first_.TakeReport();
  EXPECT_FALSE(report.has_side_effects);
  EXPECT_THAT(report.files, IsEmpty());
}

TEST_F(FileRulesTest, WrittenFileIsAnInputAfterAnEditAndInALaterRevision) {
  for (const bool is_edited : {true, false}) {
    first_.Write("/data/parameters", "1");
    first_.TakeReport();
    if (is_edited) files_.WriteFile("/data/parameters", "2");
    second_.SetRevision(is_edited ? 1 : 2, false);
    second_.Read("/data/parameters");
    EXPECT_THAT(ListFiles(second_.TakeReport()),
                ElementsAre(Pair(Kind::kTestedPath, "/data/parameters (status)"),
                            Pair(Kind::kData, "/data/parameters")));
  }
}

TEST_F(FileRulesTest, ReadingAnotherUnitsFileConflictsOnceItsContentsVary) {
  for (uint64_t unit_id = 2; unit_id < 5; ++unit_id) {
    first_.SetRunningUnit(unit_id);
    first_.Write("/data/out", unit_id < 4 ? "equal" : "other");
    // The last writer shows that the earlier readers were wrong.
    EXPECT_EQ(first_.TakeReport().conflict.empty(), unit_id < 4);
    second_.Read("/data/out");
    EXPECT_EQ(second_.TakeReport().conflict.empty(), unit_id < 4);
  }
  for (const bool is_lock_open : {true, false}) {
    second_.SetOpenFileCallback(
        [=] { return std::set<std::string>{is_lock_open ? "/data/mutex" : "/data/log"}; });
    second_.LockFile("/data/mutex", LockType::kExclusive);
    second_.Read("/data/out");
    EXPECT_EQ(second_.TakeReport().conflict.empty(), is_lock_open);
  }
}

TEST_F(FileRulesTest, RenameOfAnotherUnitsContentsConflictsIfTheTargetIsRead) {
  for (const bool is_read : {false, true}) {
    first_.Write("/data/out", "1");
    second_.Write("/data/out", "2");
    first_.RenameFile("/data/out", "/archive/0");
    files_.files["/archive/0"] = files_.files.extract("/data/out").mapped();
    if (is_read) first_.Read("/archive/0");
    EXPECT_EQ(first_.TakeReport().conflict.empty(), !is_read);
    second_.TakeReport();
  }
}

TEST_F(FileRulesTest, LockThatUnitsDoNotShareProtectsNothing) {
  first_.LockFile("/data/mutex_0", LockType::kExclusive);
  second_.LockFile("/data/mutex_1", LockType::kExclusive);
  for (Worker* worker : {&first_, &second_}) worker->Write("/data/in", "1");
  first_.Read("/data/in");
  EXPECT_NE(first_.TakeReport().conflict, "");
}

TEST_F(FileRulesTest, LostDescriptorOfALogIsReadOnlyIfTheAccessTimeChanges) {
  for (const bool is_read : {false, true}) {
    files_.access_time = 1s;
    for (Worker* worker : {&first_, &second_}) {
      worker->Write("/data/log", "start", kUpdateFlags | O_TRUNC);
      worker->LoseDescriptor("/data/log");
    }
    if (is_read) files_.access_time = 2s;
    EXPECT_EQ(first_.TakeReport().conflict.empty(), !is_read);
    second_.TakeReport();
  }
}

TEST_F(FileRulesTest, WritesOutsideAUnitHaveNoConsequence) {
  for (Worker* worker : {&first_, &second_}) {
    worker->SetRunningUnit(std::nullopt);
    worker->Write("/data/startup.log", "1");
  }
  first_.Read("/data/startup.log");
  EXPECT_FALSE(first_.TakeReport().has_side_effects);
  ExpectNoConflict();
}

TEST_F(FileRulesTest, ReadingBackAnotherUnitsFileIsAConflict) {
  first_.Write("/data/in", "1");
  second_.Write("/data/in", "2");
  first_.Read("/data/in");
  second_.Read("/data/in");
  EXPECT_THAT(first_.TakeReport().conflict, HasSubstr("/data/in"));
  // The first one's write may have followed the second one's open.
  EXPECT_THAT(second_.TakeReport().interruption, HasSubstr("/data/in"));
}

TEST_F(FileRulesTest, ReadingBackARemovedFileIsAConflict) {
  first_.Write("/data/out", "1");
  second_.Remove("/data/out");
  first_.Read("/data/out");
  EXPECT_NE(first_.TakeReport().conflict, "");
}

TEST_F(FileRulesTest, SecondExecutionOfOneUnitIsOnlyRepeated) {
  second_.SetRunningUnit(0);
  first_.Write("/data/in_0", "1");
  second_.Write("/data/in_0", "1");
  first_.Read("/data/in_0");
  const AttemptReport report = first_.TakeReport();
  EXPECT_EQ(report.conflict, "");
  EXPECT_NE(report.interruption, "");
}

TEST_F(FileRulesTest, UnitsMayOverwriteAFileThatNoneReadsBackOrThatTheyUseInTurn) {
  first_.Write("/data/last.png", "1");
  second_.Write("/data/last.png", "2");
  ExpectNoConflict();
  for (Worker* worker : {&first_, &second_, &first_}) {
    worker->Write("/data/in", "1");
    worker->Read("/data/in");
    ExpectNoConflict();
  }
}

TEST_F(FileRulesTest, UnitsMayFillOneCacheByRenaming) {
  first_.Replace("/data/mesh.cache", "mesh");
  second_.Replace("/data/mesh.cache", "mesh");
  first_.Read("/data/mesh.cache");
  second_.Read("/data/mesh.cache");
  ExpectNoConflict();
  first_.Replace("/data/mesh.cache", "mesh 1");
  second_.Replace("/data/mesh.cache", "mesh 2");
  first_.Read("/data/mesh.cache");
  EXPECT_NE(first_.TakeReport().conflict, "");
}

TEST_F(FileRulesTest, FollowingALinkThatAnotherUnitHasReplacedIsAConflict) {
  files_.links["/data/alias"] = "/data/current";
  for (const char* path : {"/data/current", "/data/current/rain", "/data/alias/rain"}) {
    first_.Link("/data/0", "/data/current");
    second_.Link("/data/1", "/data/current");
    first_.Read(path);
    EXPECT_THAT(first_.TakeReport().conflict, HasSubstr("/data/current and")) << path;
    second_.TakeReport();
  }
}

TEST_F(FileRulesTest, ReadingAHardLinkThatAnotherUnitHasReplacedIsAConflict) {
  files_.WriteFile("/data/0", "0");
  first_.CreateHardLink("/data/0", "/data/rain");
  files_.files["/data/rain"] = files_.files["/data/0"];
  second_.Replace("/data/rain", "1");
  first_.Read("/data/rain");
  EXPECT_THAT(first_.TakeReport().conflict, HasSubstr("/data/rain"));
}

TEST_F(FileRulesTest, UnitsMayWriteALinkThatHasOneTargetOrThatNoneFollows) {
  for (Worker* worker : {&first_, &second_}) worker->Link("/data/mesh_v1", "/data/mesh");
  first_.Link("/data/0", "/data/latest");
  second_.Link("/data/1", "/data/latest");
  for (Worker* worker : {&first_, &second_}) {
    for (const char* path : {"/data/mesh", "/data/0/flow", "/data/1/flow"}) worker->Read(path);
  }
  ExpectNoConflict();
}

TEST_F(FileRulesTest, InputBehindTheAttemptsOwnLinkHasItsResolvedPath) {
  files_.WriteFile("/data/0/rain", "0");
  first_.Link("/data/0", "/data/current");
  first_.Read("/data/current/rain");
  EXPECT_THAT(ListFiles(first_.TakeReport()), ElementsAre(Pair(Kind::kData, "/data/0/rain")));
}

TEST_F(FileRulesTest, ReadingBackAFileThatAnotherUnitAppendsToNeedsALock) {
  for (const bool is_locked : {true, false}) {
    for (Worker* worker : {&first_, &second_})
      worker->Write("/data/flows", "1", O_WRONLY | O_CREAT | O_APPEND);
    if (is_locked) first_.LockFile("/data/flows", LockType::kShared);
    first_.Read("/data/flows");
    const AttemptReport report = first_.TakeReport();
    EXPECT_EQ(report.conflict.empty(), is_locked);
    EXPECT_FALSE(report.has_side_effects);
    ExpectNoConflict();
  }
}

TEST_F(FileRulesTest, AppendingDescriptorConflictsOnlyIfItIsRead) {
  for (Worker* worker : {&first_, &second_, &first_, &second_}) {
    EXPECT_EQ(worker->OpenFile("/data/log", kUpdateFlags | O_APPEND), "/data/log");
    worker->WriteDescriptor("/data/log", true);
    files_.WriteFile("/data/log", "line");
    worker->LoseDescriptor("/data/log");
  }
  EXPECT_FALSE(second_.has_fixed_output_path());
  first_.ReadDescriptor("/data/log");
  EXPECT_NE(first_.TakeReport().conflict, "");
  ExpectNoConflict();
}

TEST_F(FileRulesTest, FileInSharedMemoryConflictsAndDeviceDoesNot) {
  for (const std::string path : {"/dev/shm/in", "/dev/null"}) {
    for (Worker* worker : {&first_, &second_}) worker->Write(path, "1");
    first_.Read(path);
    EXPECT_EQ(first_.TakeReport().conflict.empty(), path == "/dev/null");
    second_.TakeReport();
  }
}

TEST_F(FileRulesTest, SemaphoresAndSegmentsAreNeitherInputsNorSideEffects) {
  files_.WriteFile("/dev/shm/array", "0");
  files_.WriteFile("/dev/shm/sem.old", "0");
  for (Worker* worker : {&first_, &second_}) {
    worker->OpenFile("/dev/shm/array", O_RDWR);
    worker->MapDescriptor("/dev/shm/array");
    files_.WriteFile("/dev/shm/array", "1");
  }
  first_.Write("/dev/shm/sem.new", "1", O_RDWR | O_CREAT | O_EXCL);
  first_.Read("/dev/shm/sem.old");
  first_.Remove("/dev/shm/sem.old");
  EXPECT_FALSE(first_.has_fixed_output_path());
  const AttemptReport report = first_.TakeReport();
  EXPECT_EQ(report.conflict + report.interruption, "");
  EXPECT_FALSE(report.has_side_effects);
  EXPECT_THAT(report.files, IsEmpty());
}

TEST_F(FileRulesTest, LockFileProtectsWhileItIsHeld) {
  const auto increment = [](Worker& worker) {
    worker.Write("/data/counter.lock", "", O_WRONLY | O_CREAT | O_EXCL);
    worker.Read("/data/counter");
    worker.Write("/data/counter", "next");
    worker.Remove("/data/counter.lock");
  };
  for (Worker* worker : {&first_, &second_, &first_}) increment(*worker);
  ExpectNoConflict();
  for (Worker* worker : {&first_, &second_}) increment(*worker);
  first_.Read("/data/counter");
  EXPECT_NE(first_.TakeReport().conflict, "");
}

TEST_F(FileRulesTest, LockOfATruncatedFileDoesNotProtectIt) {
  for (Worker* worker : {&first_, &second_}) {
    worker->Write("/data/out.nc", std::string(1000, 'x'), O_RDWR | O_CREAT | O_TRUNC);
    worker->LockFile("/data/out.nc", LockType::kExclusive);
  }
  first_.Read("/data/out.nc");
  EXPECT_NE(first_.TakeReport().conflict, "");
}

TEST_F(FileRulesTest, DescriptorThatReadsAndWritesNeedsALock) {
  for (const bool is_locked : {true, false}) {
    for (const char* path : {"/data/runs.db", "/data/runs.db-wal"}) {
      for (Worker* worker : {&first_, &second_}) {
        if (is_locked) worker->LockFile("/data/runs.db", LockType::kShared);
        EXPECT_EQ(worker->OpenFile(path, kUpdateFlags), path);
        worker->WriteDescriptor(path, false);
        files_.WriteFile(path, "page");
      }
      first_.ReadDescriptor(path);
    }
    EXPECT_EQ(first_.TakeReport().conflict.empty(), is_locked);
    second_.TakeReport();
  }
}

TEST_F(FileRulesTest, FortranInputStaysAnInputAndFortranLogIsAppendedTo) {
  files_.WriteFile("/data/mesh", "1");
  files_.WriteFile("/data/log", "earlier");
  for (Worker* worker : {&first_, &second_}) {
    worker->OpenFile("/data/mesh", kUpdateFlags);
    worker->ReadDescriptor("/data/mesh");
    worker->OpenFile("/data/log", kUpdateFlags);
    worker->WriteDescriptor("/data/log", true);
    files_.WriteFile("/data/log", "earlier, later");
    worker->LoseDescriptor("/data/log");
  }
  const AttemptReport report = first_.TakeReport();
  EXPECT_THAT(ListFiles(report), testing::Contains(Pair(Kind::kData, "/data/mesh")));
  EXPECT_FALSE(report.has_side_effects);
  ExpectNoConflict();
}

TEST_F(FileRulesTest, ChangeBehindALostDescriptorIsTheUsersOnlyOnce) {
  files_.WriteFile("/data/state", "0");
  for (const bool is_first : {true, false}) {
    first_.OpenFile("/data/state", kUpdateFlags);
    first_.LoseDescriptor("/data/state");
    files_.WriteFile("/data/state", is_first ? "1" : "2");
    const AttemptReport report = first_.TakeReport();
    EXPECT_EQ(report.interruption.empty(), !is_first);
    EXPECT_EQ(report.has_side_effects, !is_first);
  }
}

}  // namespace
}  // namespace metacomm
