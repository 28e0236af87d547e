// The log with real files, threads and connections.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "result_log/reader/result_reader.h"
#include "result_log/reader/verification.h"
#include "result_log/replication/replica_server.h"
#include "result_log/replication/result_log.h"
#include "testing/test_batches.h"

namespace metacomm {
namespace {

constexpr size_t kResultSize = 20000;

class ThreadedLogTest : public testing::Test {
 protected:
  ThreadedLogTest() {
    METACOMM_CHECK(mkdtemp(directory_.data()) != nullptr);
    context_.run.id = 9;
    context_.secret = "secret";
    context_.data_directory = directory_ + "/log";
  }

  ~ThreadedLogTest() override {
    log_.reset();
    StopReplicas();
    std::filesystem::remove_all(directory_);
  }

  void StartReplicas(size_t count) {
    context_.job.replicas.assign(count, {"127.0.0.1", 0});
    for (size_t index = 0; index < count; ++index) {
      ProcessContext context = context_;
      context.rank = index;
      context.data_directory = directory_ + "/replica" + std::to_string(index);
      replicas_.push_back(std::make_unique<ReplicaServer>(replica_loop_, context));
      context_.job.replicas[index].port = replicas_.back()->GetPort();
    }
    replica_thread_ = std::thread([this] { replica_loop_.Run(); });
  }

  void StopReplicas() {
    if (!replica_thread_.joinable()) return;
    replica_loop_.Stop();
    replica_thread_.join();
    replicas_.clear();
    context_.job.replicas.clear();
  }

  void OpenLog() {
    log_.reset();
    ++context_.incarnation;
    log_ = ResultLog::Open(loop_, context_,
                           {[this](uint64_t sequence, CommitPoint) { committed_sequence_ = sequence; },
                            [](const Error& error) { throw error; }});
  }

  void SaveUnits(uint64_t begin, uint64_t end) {
    committed_sequence_ = 0;
    AppendTestJob(*log_, end);
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      AppendTestBatch(*log_, MakeTestBatch(RangeSet::Of(unit_id), 1, kResultSize));
    }
    std::unique_lock lock(loop_.mutex());
    while (committed_sequence_ < log_->state().end_position || !log_->IsVerified()) loop_.RunOnce(lock, 10ms);
  }

  void ExpectUnits(uint64_t unit_count) {
    EXPECT_TRUE(VerifyLog(LogDirectory(GetPosixFileSystem(), directory_ + "/log")).IsSuccess());
    ResultReader reader(directory_);
    ASSERT_EQ(reader.state().saved_units, RangeSet(0, unit_count));
    reader.ScanResults({0, unit_count}, [](uint64_t unit_id, const StoredResult& result) {
      EXPECT_EQ(AsText(result.bytes), AsText(MakeTestResult(unit_id, 1, kResultSize)));
    });
  }

  std::string directory_ = testing::TempDir() + "result_log_XXXXXX";
  ProcessContext context_;
  EventLoop loop_;
  EventLoop replica_loop_;
  std::thread replica_thread_;
  std::vector<std::unique_ptr<ReplicaServer>> replicas_;
  std::unique_ptr<ResultLog> log_;
  uint64_t committed_sequence_ = 0;
};

TEST_F(ThreadedLogTest, ResumesWithOtherReplicaCounts) {
  uint64_t unit_count = 0;
  for (const size_t replica_count : {0, 2, 1, 0, 2}) {
    StartReplicas(replica_count);
    OpenLog();
    SaveUnits(unit_count, unit_count + 100);
    ExpectUnits(unit_count += 100);
    log_.reset();
    StopReplicas();
  }
}

TEST_F(ThreadedLogTest, RefusesSecondMaster) {
  OpenLog();
  EXPECT_THAT([&] { ResultLog::Open(loop_, context_, {}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("is in use by another master")));
  SaveUnits(0, 3);
  ExpectUnits(3);
}

TEST_F(ThreadedLogTest, RestoresEmptyDiskFromReplicas) {
  StartReplicas(2);
  OpenLog();
  SaveUnits(0, 2000);  // More than one replication window.
  const CommitPoint point = log_->commit_point();
  log_.reset();
  std::filesystem::remove_all(context_.data_directory);
  OpenLog();
  EXPECT_TRUE(log_->Contains(point));
  ExpectUnits(2000);
}

TEST_F(ThreadedLogTest, OpensCopiedDirectory) {
  StartReplicas(2);
  OpenLog();
  SaveUnits(0, 10);
  log_.reset();
  StopReplicas();
  std::filesystem::copy(directory_, directory_ + "_copy", std::filesystem::copy_options::recursive);
  std::filesystem::remove_all(directory_);
  directory_ += "_copy";
  context_.data_directory = directory_ + "/log";
  ExpectUnits(10);
  StartReplicas(2);
  OpenLog();
  SaveUnits(10, 20);
  ExpectUnits(20);
}

TEST_F(ThreadedLogTest, ReaderSeesEveryAcknowledgedResultDuringRun) {
  OpenLog();
  SaveUnits(0, 1);
  std::atomic<uint64_t> acknowledged_count = 1;
  std::thread reading_thread([&] {
    for (ResultReader reader(directory_); acknowledged_count < 100;) {
      const uint64_t unit_id = acknowledged_count - 1;
      reader.Refresh();
      EXPECT_EQ(reader.ReadResult(unit_id).bytes.size(), kResultSize);
    }
  });
  for (; acknowledged_count < 100; ++acknowledged_count)
    SaveUnits(acknowledged_count, acknowledged_count + 1);
  reading_thread.join();
}

}  // namespace
}  // namespace metacomm
