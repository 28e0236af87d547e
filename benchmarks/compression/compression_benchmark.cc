// Sends each data set through a new stream, checks every decoded batch, and compares with zstd -3 on each
// result. Ratios count whole frames from the cold start. Speeds are per second of thread CPU time.
#include <fmt/format.h>
#include <zstd.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "codec/result_codec.h"
#include "data_sets.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

struct Options {
  std::vector<std::string> data_sets = GetDefaultDataSets();
  std::vector<std::string> levels{"prediction"};
  std::string abi = "ppc32";
  uint64_t result_count = 2000;
  uint64_t batch_length = 1;
  size_t stream_count = 4;
};

const std::map<std::string, CompressionLevel> kLevels{{"none", CompressionLevel::kNone},
                                                      {"zstd", CompressionLevel::kZstd},
                                                      {"delta", CompressionLevel::kDelta},
                                                      {"fast", CompressionLevel::kFastPrediction},
                                                      {"arrays", CompressionLevel::kArrayPrediction},
                                                      {"prediction", CompressionLevel::kPrediction},
                                                      {"slow", CompressionLevel::kSlowPrediction}};

double GetThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

struct Batches {
  std::vector<SharedBytes> encoded;
  double payload_size = 0;
  double zstd_size = 0;
};

// `batch` has units and a payload. A large result is cut into fragments.
void AppendBatch(ResultBatch batch, Batches& batches) {
  const SharedBytes payload = batch.payload;
  if (batch.units.size() > 1 || payload.size() <= kMaxBatchPayloadSize)
    return batches.encoded.push_back(EncodeResultBatch(batch));
  for (size_t offset = 0; offset < payload.size(); offset += kMaxBatchPayloadSize) {
    batch.fragment = Fragment{0, offset, payload.size()};
    batch.payload = payload.Slice(offset, std::min(kMaxBatchPayloadSize, payload.size() - offset));
    batches.encoded.push_back(EncodeResultBatch(batch));
  }
}

Batches MakeBatches(const DataSet& data_set, const Options& options) {
  constexpr uint64_t kWorkerCount = 150;
  Batches batches;
  for (uint64_t first = 0; first < options.result_count; first += options.batch_length) {
    const auto rank = static_cast<Rank>(1 + batches.encoded.size() % kWorkerCount);
    ResultBatch batch{.type_id = data_set.type->id(),
                      .site = 1,
                      .rank = rank,
                      .host = fmt::format("node{:03}", rank),
                      .units = {first, std::min(first + options.batch_length, options.result_count)}};
    ByteWriter payload;
    batch.units.ForEach([&](uint64_t unit_id) {
      const Bytes result = data_set.make_result(unit_id);
      Bytes compressed(ZSTD_compressBound(result.size()));
      const size_t zstd_size =
          ZSTD_compress(compressed.data(), compressed.size(), result.data(), result.size(), 3);
      batches.zstd_size += static_cast<double>(std::min(zstd_size, result.size()));
      batches.payload_size += static_cast<double>(result.size());
      payload.WriteRaw(result);
      if (batch.units.size() > 1 && !data_set.type->has_fixed_size())
        batch.result_sizes.push_back(result.size());
    });
    batch.payload = payload.TakeBytes();
    AppendBatch(std::move(batch), batches);
  }
  return batches;
}

void MeasureLevel(const std::string& name, const TypePtr& type, const Batches& batches,
                  const std::string& level, size_t history_size) {
  BatchEncoder encoder(history_size);
  BatchDecoder decoder;
  encoder.AddType(type);
  decoder.AddType(type);
  std::vector<Bytes> frames;
  frames.reserve(batches.encoded.size());
  const double start_time = GetThreadSeconds();
  for (const SharedBytes& batch : batches.encoded) frames.push_back(encoder.Encode(batch, kLevels.at(level)));
  const double encoded_time = GetThreadSeconds();
  double frame_size = 0;
  for (size_t index = 0; index < frames.size(); ++index) {
    frame_size += static_cast<double>(frames[index].size());
    METACOMM_CHECK(AsText(decoder.Decode(frames[index])) == AsText(batches.encoded[index]));
  }
  const double megabytes = batches.payload_size / 1e6;
  fmt::print("{:10} {:7.2f} {:7.3f} {:9.2f} {:7.0f} {:7.0f}  {}\n", level,
             batches.payload_size / batches.zstd_size, batches.payload_size / frame_size,
             batches.zstd_size / frame_size, megabytes / (encoded_time - start_time),
             megabytes / (GetThreadSeconds() - encoded_time), name);
  std::fflush(stdout);
}

}  // namespace
}  // namespace metacomm

int main(int argc, char** argv) {
  using namespace metacomm;
  Options options;
  CLI::App app("Measures the result codec.");
  app.option_defaults()->always_capture_default();
  app.add_option("data_sets", options.data_sets,
                 "Names, workload specifications, or file=PATH,type=C_TYPE,count=N");
  app.add_option("--levels", options.levels)->delimiter(',')->check(CLI::IsMember(kLevels));
  app.add_option("--abi", options.abi, "The sender's ABI");
  app.add_option("--results", options.result_count)->check(CLI::PositiveNumber);
  app.add_option("--batch-length", options.batch_length, "Results per batch")->check(CLI::PositiveNumber);
  app.add_option("--streams", options.stream_count, "Streams that share the decoding gateway's memory");
  CLI11_PARSE(app, argc, argv);
  fmt::print("{:10} {:>7} {:>7} {:>9} {:>7} {:>7}  {}\n", "level", "zstd -3", "ratio", "over zstd", "encode",
             "decode", "data set (speeds in MB/s)");
  try {
    for (const std::string& name : options.data_sets) {
      const DataSet data_set = CreateDataSet(name, ParseAbi(options.abi));
      const Batches batches = MakeBatches(data_set, options);
      for (const std::string& level : options.levels)
        MeasureLevel(name, data_set.type, batches, level, ChooseHistorySize(options.stream_count));
    }
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
