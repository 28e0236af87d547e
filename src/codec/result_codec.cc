#include "codec/result_codec.h"

#include <algorithm>
#include <array>
#include <utility>

#include "codec/stream/delta_codec.h"
#include "codec/stream/header_codec.h"
#include "codec/stream/method_backoff.h"
#include "codec/stream/prediction_codec.h"
#include "datatype/packed_value.h"

namespace metacomm {
namespace {

constexpr uint8_t kStreamFormatVersion = 3;
// A worker closes a batch only after it has reached kMaxBatchPayloadSize.
constexpr size_t kMaxCodedPayloadSize = 2 * kMaxBatchPayloadSize;
constexpr size_t kChecksumSize = 8;

enum class Method : uint8_t { kVerbatim, kStored, kZstd, kDelta, kPrediction };

// Returns nullopt unless the decoder would restore exactly these bytes from the parsed fields.
std::optional<ResultBatch> ParseRestorableBatch(const SharedBytes& encoded) {
  try {
    ResultBatch batch = ParseResultBatch(encoded);
    const SharedBytes payload = std::exchange(batch.payload, {});
    ByteWriter header;
    WriteValue(header, batch);
    header.bytes().pop_back();
    header.WriteVarint(payload.size());
    batch.payload = payload;
    ByteWriter trailer;
    WriteBatchTrailer(batch, trailer);
    if (payload.size() <= kMaxCodedPayloadSize && batch.host.size() <= HeaderCodec::kMaxHostSize &&
        batch.observation.size() <= HeaderCodec::kMaxObservationSize &&
        std::ranges::equal(header.bytes(), ByteView(encoded.data(), payload.data())) &&
        header.bytes().size() + payload.size() + trailer.bytes().size() + kChecksumSize == encoded.size()) {
      return batch;
    }
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool HasValidResults(const Type& type, const ResultBatch& batch) {
  if (type.has_fixed_size() && batch.result_sizes.empty())
    return batch.payload.size() / batch.units.size() == type.size();
  bool is_valid = true;
  try {
    batch.ForEachResult(
        [&](uint64_t, ByteView result) { is_valid &= MeasureValue(type, result) == result.size(); });
  } catch (const Error&) {
    return false;
  }
  return is_valid;
}

}  // namespace

// One end of a stream.
class StreamState {
 public:
  explicit StreamState(size_t history_size)
      : history_size_(std::min(history_size, kMaxHistorySize)), predictor_(history_size_) {}

  void AddType(TypePtr type) {
    if (types_.contains(type->id())) return;
    ColumnLayout layout(*type);
    if (const uint64_t id = type->id(); !layout.columns().empty())
      types_.emplace(id, TypeState{std::move(type), std::move(layout)});
  }

  Bytes Encode(const SharedBytes& encoded, CompressionLevel level) {
    ByteWriter writer;
    if (!std::exchange(has_started_, true)) {
      writer.WriteFixed(kStreamFormatVersion);
      writer.WriteVarint(history_size_);
    }
    const auto batch = level == CompressionLevel::kNone ? std::nullopt : ParseRestorableBatch(encoded);
    const Method method = batch ? SelectMethod(*batch, level) : Method::kVerbatim;
    writer.WriteFixed(static_cast<uint8_t>(method));
    if (method == Method::kVerbatim) {
      writer.WriteRaw(encoded);
      return writer.TakeBytes();
    }
    const size_t payload_size = batch->payload.size();
    headers_.Write(*batch, writer);
    writer.WriteVarint(payload_size);
    writer.WriteRaw(encoded.view().last(kChecksumSize));
    const size_t header_size = writer.bytes().size();
    if (method == Method::kStored) {
      writer.WriteRaw(batch->payload);
      return writer.TakeBytes();
    }
    if (method == Method::kZstd) {
      zstd_.Compress(batch->payload, writer.bytes());
    } else if (method == Method::kDelta) {
      EncodeDeltas(GetTypeState(batch->type_id).layout, *batch, zstd_, writer);
    } else {
      const auto effort = level == CompressionLevel::kFastPrediction ? PlanningEffort::kLow
                          : level <= CompressionLevel::kPrediction   ? PlanningEffort::kMedium
                                                                     : PlanningEffort::kHigh;
      predictor_.Encode(GetTypeState(batch->type_id).layout, *batch, effort,
                        level >= CompressionLevel::kPrediction, writer);
    }
    backoffs_[static_cast<size_t>(method)].RecordOutcome(batch->payload, writer.bytes().size() - header_size);
    return writer.TakeBytes();
  }

  SharedBytes Decode(ByteView frame) {
    ByteReader reader(frame);
    if (!std::exchange(has_started_, true)) {
      if (const auto version = reader.ReadFixed<uint8_t>(); version != kStreamFormatVersion) {
        throw Error(ErrorCode::kProtocol, "compressed stream has format version " + std::to_string(version) +
                                              "; expected " + std::to_string(kStreamFormatVersion));
      }
      predictor_ = PredictionCodec(reader.ReadVarint(kMaxHistorySize));
    }
    const auto method = static_cast<Method>(reader.ReadVarint(static_cast<uint8_t>(Method::kPrediction)));
    if (method == Method::kVerbatim) {
      if (!HasValidChecksum(reader.remaining())) ThrowChecksumMismatch();
      return SharedBytes::Copy(reader.remaining());
    }
    ResultBatch batch = headers_.Read(reader);
    const size_t payload_size = reader.ReadVarint(kMaxCodedPayloadSize);
    const ByteView checksum = reader.ReadRaw(kChecksumSize);
    batch.payload = DecodePayload(method, batch, payload_size, reader);
    SharedBytes encoded = EncodeResultBatch(batch);
    if (!std::ranges::equal(encoded.view().last(checksum.size()), checksum)) ThrowChecksumMismatch();
    return encoded;
  }

 private:
  struct TypeState {
    TypePtr type;
    ColumnLayout layout;
  };

  [[noreturn]] static void ThrowChecksumMismatch() {
    throw Error(ErrorCode::kProtocol, "a decoded result batch does not match its checksum");
  }

  TypeState& GetTypeState(uint64_t type_id) {
    const auto found = types_.find(type_id);
    if (found == types_.end())
      throw Error(ErrorCode::kProtocol, "a compressed batch has the unknown type " + std::to_string(type_id));
    return found->second;
  }

  Method SelectMethod(const ResultBatch& batch, CompressionLevel level) {
    const auto found = types_.find(batch.type_id);
    const bool has_layout =
        found != types_.end() && (batch.fragment || HasValidResults(*found->second.type, batch));
    const auto is_worthwhile = [&](Method method) {
      return !backoffs_[static_cast<size_t>(method)].TrySkip(batch.payload.size());
    };
    if (has_layout && level >= CompressionLevel::kFastPrediction && is_worthwhile(Method::kPrediction))
      return Method::kPrediction;
    if (batch.payload.size() < ZstdStream::kMinUsefulSize) return Method::kStored;
    if (has_layout && level >= CompressionLevel::kDelta && is_worthwhile(Method::kDelta))
      return Method::kDelta;
    return is_worthwhile(Method::kZstd) ? Method::kZstd : Method::kStored;
  }

  // The result may point into the frame.
  SharedBytes DecodePayload(Method method, const ResultBatch& batch, size_t payload_size,
                            ByteReader& reader) {
    if (method == Method::kStored) return {nullptr, reader.remaining()};
    if (method == Method::kDelta)
      return DecodeDeltas(GetTypeState(batch.type_id).layout, batch, payload_size, zstd_, reader);
    if (method == Method::kPrediction)
      return predictor_.Decode(GetTypeState(batch.type_id).layout, batch, payload_size, reader);
    Bytes payload(payload_size);
    zstd_.Decompress(reader.remaining(), payload);
    return payload;
  }

  size_t history_size_;
  PredictionCodec predictor_;
  bool has_started_ = false;
  std::map<uint64_t, TypeState> types_;
  HeaderCodec headers_;
  ZstdStream zstd_{1, history_size_};
  std::array<MethodBackoff, static_cast<size_t>(Method::kPrediction) + 1> backoffs_;  // By method.
};

size_t ChooseHistorySize(size_t stream_count) {
  constexpr size_t kTotalSize = size_t{364} << 20;
  constexpr size_t kOtherStateSize = size_t{12} << 20;
  const size_t share = kTotalSize / std::max<size_t>(stream_count, 1);
  return std::clamp(share, kOtherStateSize, kMaxHistorySize + kOtherStateSize) - kOtherStateSize;
}

BatchEncoder::BatchEncoder(size_t history_size) : state_(std::make_unique<StreamState>(history_size)) {}
BatchEncoder::BatchEncoder(BatchEncoder&&) noexcept = default;
BatchEncoder& BatchEncoder::operator=(BatchEncoder&&) noexcept = default;
BatchEncoder::~BatchEncoder() = default;

void BatchEncoder::AddType(TypePtr type) { state_->AddType(std::move(type)); }

Bytes BatchEncoder::Encode(const SharedBytes& encoded_batch, CompressionLevel level) {
  return state_->Encode(encoded_batch, level);
}

BatchDecoder::BatchDecoder() : state_(std::make_unique<StreamState>(0)) {}
BatchDecoder::BatchDecoder(BatchDecoder&&) noexcept = default;
BatchDecoder& BatchDecoder::operator=(BatchDecoder&&) noexcept = default;
BatchDecoder::~BatchDecoder() = default;

void BatchDecoder::AddType(TypePtr type) { state_->AddType(std::move(type)); }

SharedBytes BatchDecoder::Decode(ByteView frame) { return state_->Decode(frame); }

}  // namespace metacomm
