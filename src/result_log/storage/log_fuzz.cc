// Builds a log from the input's records, damages its files as the input says, and reads it in every way.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/checksum.h"
#include "result_log/reader/result_reader.h"
#include "result_log/reader/result_source.h"
#include "result_log/reader/verification.h"
#include "testing/log_scan.h"
#include "testing/simulated_log_cluster.h"
#include "testing/test_batches.h"

namespace metacomm {
namespace {

constexpr size_t kMaster = SimulatedLogCluster::kMasterNode;
constexpr size_t kChecksumSize = 8;

Bytes ConsumeBytes(FuzzedDataProvider& input) {
  return input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>());
}

// Valid checksums let mutations reach the parsers behind them.
void AppendChecksum(Bytes& bytes) {
  bytes.resize(bytes.size() + kChecksumSize);
  const size_t size = bytes.size() - kChecksumSize;
  StoreBigEndian(&bytes[size], ComputeChecksum(ByteView(bytes).first(size)));
}

// Returns a compressed batch with valid checksums, whose one block and fields the input has changed.
Bytes MakeCompressedBody(FuzzedDataProvider& input) {
  const SharedBytes original = CompressBatch(SmoothPayload(MakeTestBatch({8, 9}, 1, 600)));
  Bytes body(original.view().begin(), original.view().end());
  const size_t head_size = GetBatchHeadSize(body),
               offset = input.ConsumeIntegralInRange<size_t>(4, body.size());
  const Bytes bytes = ConsumeBytes(input);
  std::copy_n(bytes.begin(), std::min(bytes.size(), body.size() - offset),
              body.begin() + static_cast<ptrdiff_t>(offset));
  constexpr size_t kBlockChecksumOffset = 12;
  StoreBigEndian(&body[kBlockChecksumOffset], ComputeChecksum(ByteView(body).subspan(head_size)));
  StoreBigEndian(&body[head_size - kChecksumSize],
                 ComputeChecksum(ByteView(body).first(head_size - kChecksumSize)));
  return body;
}

// Any bytes survive a round trip, and are safe to decode.
void RunBlockCodec(FuzzedDataProvider& input) {
  Bytes decoded(input.ConsumeIntegralInRange<size_t>(0, kMaxLogBlockSize));
  const Bytes block = input.ConsumeBytes<uint8_t>(kMaxLogBlockSize);
  try {
    DecodeLogBlock(block, decoded);
  } catch (const Error&) {
    decoded = block;
  }
  std::array<uint8_t, kLogBlockBufferSize> encoded{};
  Bytes restored(decoded.size());
  const size_t size = EncodeLogBlock(decoded, encoded);
  if (size > 0) DecodeLogBlock(std::span(encoded).first(size), restored);
  METACOMM_CHECK(size == 0 || restored == decoded);
}

void ChangeFile(FuzzedDataProvider& input, SimulatedFileSystem& disk) {
  const std::vector<std::string> names = disk.ListDirectory("log");
  const std::string path = "log/" + names[input.ConsumeIntegralInRange<size_t>(0, names.size() - 1)];
  const auto file = disk.OpenFile(path, OpenMode::kWrite);
  uint64_t offset = input.ConsumeIntegralInRange<uint64_t>(0, file->GetSize());
  Bytes bytes = ConsumeBytes(input);
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      return file->Write(offset, bytes);
    case 1:
      return file->Truncate(offset);
    case 2: {
      file->Write(offset, bytes);
      const std::string contents = ReadFile(path, disk);
      bytes.assign(contents.begin(), contents.end() - std::min(contents.size(), kChecksumSize));
      AppendChecksum(bytes);
      return file->Write(0, bytes);
    }
    default: {
      auto type = static_cast<RecordType>(input.ConsumeIntegralInRange(0, 13));
      if (type == RecordType::kGeneration) {
        type = RecordType::kCompressedBatch;
        bytes = MakeCompressedBody(input);
      }
      if (type == RecordType::kBatch) AppendChecksum(bytes);
      offset = input.ConsumeBool() ? file->GetSize() : 0;
      uint64_t chained_hash = kAnyHash;
      WriteRecord(*file, type, bytes, offset, chained_hash);
    }
  }
}

void IgnoreErrors(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error&) {
    return;
  }
}

void ReadLog(SimulatedFileSystem& disk) {
  const auto visit_result = [](uint64_t, const StoredResult& result) { ComputeChecksum(result.bytes); };
  IgnoreErrors([&] { VerifyLog(LogDirectory(disk, "log")); });
  IgnoreErrors([&] { ScanLog(disk, visit_result, [](const UnitFailure&) {}); });
  IgnoreErrors([&] { ResultReader(disk, "log").ScanResults({0, 1000}, visit_result); });
  IgnoreErrors([&] {
    ResultReader(disk, "log").ScanSources({0, 1000}, [](uint64_t, const StoredResult&, ResultSource& source) {
      ComputeChecksum(source.ReadWindow(source.size() / 2, source.size()).bytes);
    });
  });
  IgnoreErrors([&] {
    ResultReader reader(disk, "log");
    if (!reader.state().failed_units.empty()) reader.ReadFailure(reader.state().failed_units.front());
  });
}

void RunInput(FuzzedDataProvider& input) {
  SimulatedLogCluster cluster(0);
  cluster.log_options.segment_size = 400;
  cluster.StartMaster(kMaster);
  cluster.RunUntilIdle();
  SimulatedLogCluster::Node& node = cluster.GetNode(kMaster);
  AppendTestJob(*node.master, 10);
  node.master->AppendFailure({9, "failure"});
  for (uint64_t unit_id = 0; unit_id < 6; unit_id += 2) {
    AppendTestBatch(*node.master, MakeTestBatch({unit_id, unit_id + 2}, 1, 8, unit_id == 0));
  }
  AppendTestBatch(*node.master, SmoothPayload(MakeTestBatch({6, 8}, 1, kMaxLogBlockSize + 1)));
  cluster.RunUntilIdle();
  if (input.ConsumeBool()) node.master->Close();
  cluster.StopProcess(kMaster);
  cluster.replication_options.accept_loss = input.ConsumeBool();
  while (input.remaining_bytes() > 0) ChangeFile(input, node.disk);
  ReadLog(node.disk);
  cluster.StartMaster(kMaster);
  cluster.RunUntilIdle();
  ReadLog(node.disk);
}

}  // namespace
}  // namespace metacomm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? metacomm::RunBlockCodec(input) : metacomm::RunInput(input);
  return 0;
}
