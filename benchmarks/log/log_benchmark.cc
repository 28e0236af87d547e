// Measures the result log alone: ingest against the disk's synced rate, restart, and reading. Every result
// that is read back is checked. See docs/benchmarks.md.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <numeric>
#include <random>

#include "base/system/allocator_tuning.h"
#include "result_log/reader/result_reader.h"
#include "result_log/reader/verification.h"
#include "result_log/replication/replica_server.h"
#include "testing/test_batches.h"

namespace metacomm {
namespace {

constexpr size_t kMaxUncommittedSize = size_t{32} << 20;
constexpr size_t kDiskBlockSize = size_t{1} << 20;
constexpr size_t kTagSize = sizeof(uint64_t);
// Batches arrive in random order within a window, as they do from many workers.
constexpr size_t kReorderedBatchCount = 640;

struct Options {
  std::string directory;
  uint64_t unit_count = 100000;
  size_t result_size = 20000;
  uint64_t batch_unit_count = 1;
  size_t replica_count = 0;
  int repeat_count = 3;
  std::string step = "all";

  double GetMegabytes() const { return static_cast<double>(unit_count) * result_size / 1e6; }
};

double MeasureSeconds(const std::function<void()>& operation) {
  const TimePoint start = GetMonotonicTime();
  operation();
  return ToSeconds(GetMonotonicTime() - start);
}

void EvictPageCache(const std::string& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

struct DiskTimes {
  double write_seconds = 0;
  double read_seconds = 0;
};

// Times a synced sequential write of as many bytes as the results have, and a cold read. A buffered write
// starts the writeback of each block at once, which is faster than one sync at the end.
DiskTimes MeasureDisk(const Options& options, bool is_direct) {
  const std::string path = options.directory + "/disk";
  const uint64_t size = options.unit_count * options.result_size;
  const size_t block_size = is_direct ? 32 * kDiskBlockSize : kDiskBlockSize;
  const std::unique_ptr<uint8_t, decltype(&free)> block(
      static_cast<uint8_t*>(aligned_alloc(4096, block_size)), free);
  const Bytes contents = MakeTestResult(0, 0, kDiskBlockSize);
  for (size_t offset = 0; offset < block_size; offset += contents.size())
    std::ranges::copy(contents, block.get() + offset);
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | (is_direct ? O_DIRECT : 0), 0600));
  if (!file) return {HUGE_VAL, HUGE_VAL};
  DiskTimes times;
  times.write_seconds = MeasureSeconds([&] {
    for (uint64_t offset = 0; offset < size; offset += block_size) {
      if (pwrite(file.get(), block.get(), block_size, offset) < 0) ThrowSystemError("write " + path);
      sync_file_range(file.get(), offset, block_size, SYNC_FILE_RANGE_WRITE);
    }
    if (fdatasync(file.get()) != 0) ThrowSystemError("sync " + path);
  });
  EvictPageCache(options.directory);
  times.read_seconds = MeasureSeconds([&] {
    for (uint64_t offset = 0; offset < size; offset += block_size) {
      if (pread(file.get(), block.get(), block_size, offset) < 0) ThrowSystemError("read " + path);
    }
  });
  std::filesystem::remove(path);
  return times;
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    context_.secret = "benchmark";
    context_.data_directory = options.directory + "/log";
    context_.job.replicas.assign(options.replica_count, {"127.0.0.1", 0});
    for (size_t index = 0; index < options.replica_count; ++index) {
      ProcessContext context = context_;
      context.rank = index;
      context.data_directory = fmt::format("{}/replica{}", options.directory, index);
      Replica& replica = replicas_.emplace_back();
      replica.server.emplace(replica.loop, context);
      context_.job.replicas[index].port = replica.server->GetPort();
      replica.thread = std::jthread([&replica] { replica.loop.Run(); });
    }
  }

  ~Benchmark() {
    log_.reset();
    for (Replica& replica : replicas_) replica.loop.Stop();
  }

  void OpenLog() {
    ++context_.incarnation;
    log_ = ResultLog::Open(loop_, context_,
                           {[](uint64_t, CommitPoint) {}, [](const Error& error) { throw error; }});
  }

  void AppendResults() {
    AppendTestJob(*log_, options_.unit_count);
    std::mt19937_64 random(1);
    std::vector<uint64_t> offsets(kReorderedBatchCount);
    std::iota(offsets.begin(), offsets.end(), 0);
    const uint64_t batch_unit_count = options_.batch_unit_count;
    for (uint64_t base = 0; base < options_.unit_count; base += offsets.size() * batch_unit_count) {
      std::shuffle(offsets.begin(), offsets.end(), random);
      for (const uint64_t offset : offsets) {
        const uint64_t begin = base + offset * batch_unit_count;
        if (begin < options_.unit_count)
          AppendUnits(begin, std::min(begin + batch_unit_count, options_.unit_count));
      }
    }
    RunLoop(0);
  }

  // Leaves the files as a killed master would, without the snapshot of an orderly end.
  void AbandonLog() {
    const std::string path = context_.data_directory + "/snapshot";
    const auto snapshot = ReadFileIfExists(path);
    log_.reset();
    snapshot ? ReplaceFile(path, *snapshot) : GetPosixFileSystem().RemoveFile(path);
  }

 private:
  struct Replica {
    EventLoop loop;
    std::optional<ReplicaServer> server;
    std::jthread thread;
  };

  // Each result begins with its unit id.
  void AppendUnits(uint64_t begin, uint64_t end) {
    const size_t size = options_.result_size;
    ResultBatch batch{kTestTypeId, 0, 1, 1, "host", {begin, end}};
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id)
      StoreBigEndian(&payload_[(unit_id - begin) * size], unit_id);
    for (size_t offset = 0; offset < size; offset += kMaxBatchPayloadSize) {
      if (size > kMaxBatchPayloadSize) batch.fragment = Fragment{1, offset, size};
      const size_t payload_size = std::min<size_t>(kMaxBatchPayloadSize, (end - begin) * size - offset);
      batch.payload = SharedBytes(nullptr, ByteView(payload_).first(payload_size));
      AppendTestBatch(*log_, batch);
      if (++append_count_ % 64 == 0 || batch.fragment) RunLoop(kMaxUncommittedSize);
    }
  }

  void RunLoop(size_t max_uncommitted_size) {
    std::unique_lock lock(loop_.mutex());
    loop_.RunOnce(lock, 0s);
    while (log_->GetUncommittedSize() > max_uncommitted_size) loop_.RunOnce(lock, 10ms);
  }

  const Options& options_;
  ProcessContext context_;
  EventLoop loop_;
  std::deque<Replica> replicas_;
  std::unique_ptr<ResultLog> log_;
  Bytes payload_ = MakeTestResult(0, 0, kMaxBatchPayloadSize);
  uint64_t append_count_ = 0;
};

void ReadResults(const Options& options) {
  uint64_t next_unit_id = 0;
  ResultReader(options.directory)
      .ScanResults({0, options.unit_count}, [&](uint64_t unit_id, const StoredResult& result) {
        METACOMM_CHECK(unit_id == next_unit_id && result.bytes.size() == options.result_size);
        METACOMM_CHECK(LoadBigEndian<uint64_t>(result.bytes.data()) == unit_id);
        ++next_unit_id;
      });
  METACOMM_CHECK(next_unit_id == options.unit_count);
}

double GetPeakMegabytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024 / 1e6;
}

// The peak memory is that of the process, so it describes the writer only before the first read.
void RunAllSteps(const Options& options, bool is_first) {
  const DiskTimes direct = MeasureDisk(options, true);
  const DiskTimes buffered = MeasureDisk(options, false);
  const double disk_write_seconds = std::min(direct.write_seconds, buffered.write_seconds);
  const double disk_read_seconds = std::min(direct.read_seconds, buffered.read_seconds);
  const double megabytes = options.GetMegabytes();
  {
    Benchmark benchmark(options);
    benchmark.OpenLog();
    const double seconds = MeasureSeconds([&] { benchmark.AppendResults(); });
    fmt::print("ingest {:.0f} MB/s, {:.0f} units/s, {:.0f}% of the disk's {:.0f} MB/s; ", megabytes / seconds,
               options.unit_count / seconds, 100 * disk_write_seconds / seconds,
               megabytes / disk_write_seconds);
    benchmark.AbandonLog();
    EvictPageCache(options.directory);
    fmt::print("cold restart {:.3f} s; ", MeasureSeconds([&] { benchmark.OpenLog(); }));
    if (is_first) fmt::print("peak memory {:.0f} MB; ", GetPeakMegabytes());
  }
  EvictPageCache(options.directory);
  const double seconds = MeasureSeconds([&] { ReadResults(options); });
  fmt::print("cold read {:.0f} MB/s, {:.0f} units/s, {:.0f}% of the disk's {:.0f} MB/s\n",
             megabytes / seconds, options.unit_count / seconds, 100 * disk_read_seconds / seconds,
             megabytes / disk_read_seconds);
}

void RunBenchmark(const Options& options) {
  RetainFreedBuffers();
  if (options.result_size < kTagSize ||
      (options.batch_unit_count > 1 &&
       options.batch_unit_count * options.result_size > kMaxBatchPayloadSize)) {
    throw Error(ErrorCode::kInvalidArgument, "--result-size must be at least 8, and a batch at most 1 MiB");
  }
  if (options.step == "read") {
    ReadResults(options);
    METACOMM_CHECK(VerifyLog(LogDirectory(GetPosixFileSystem(), options.directory + "/log")).IsSuccess());
  } else if (options.step == "write") {
    Benchmark benchmark(options);
    benchmark.OpenLog();
    benchmark.AppendResults();
  } else {
    for (int count = 0; count < options.repeat_count; ++count) {
      if (!std::filesystem::create_directories(options.directory)) {
        throw Error(ErrorCode::kInvalidArgument, options.directory + " already exists");
      }
      RunAllSteps(options, count == 0);
      std::filesystem::remove_all(options.directory);
    }
  }
}

}  // namespace
}  // namespace metacomm

int main(int argument_count, char** arguments) {
  metacomm::Options options;
  CLI::App application("Measures the result log.");
  application.add_option("DIR", options.directory, "A new directory on the disk to measure")->required();
  application.add_option("--units", options.unit_count, "Number of results");
  application.add_option("--result-size", options.result_size, "Bytes per result");
  application.add_option("--batch", options.batch_unit_count, "Results per batch")
      ->check(CLI::PositiveNumber);
  application.add_option("--replicas", options.replica_count,
                         "Replicas, in this process and on the same disk");
  application.add_option("--repeats", options.repeat_count, "Number of measurements");
  application.add_option("--step", options.step, "`write` extends and keeps DIR; `read` checks it")
      ->check(CLI::IsMember({"all", "write", "read"}));
  CLI11_PARSE(application, argument_count, arguments);
  try {
    metacomm::RunBenchmark(options);
  } catch (const std::exception& exception) {
    fmt::print(stderr, "log_benchmark: {}\n", exception.what());
    return 1;
  }
}
