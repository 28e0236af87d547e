#include "codec/result_codec.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/checksum.h"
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
// Added to the method if the payload's size, which then follows the header, differs from the previous
// batch's.
constexpr uint8_t kHasPayloadSize = 8;
// Likewise for the fence epoch, which follows that size.
constexpr uint8_t kHasFenceEpoch = 16;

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

[[noreturn]] void ThrowChecksumMismatch() {
  throw Error(ErrorCode::kProtocol, "a decoded result batch does not match its checksum");
}

// Of the batches' own checksums, in their order.
uint64_t ComputeGroupChecksum(const std::vector<SharedBytes>& batches) {
  ByteWriter checksums;
  for (const SharedBytes& batch : batches)
    checksums.WriteRaw(batch.view().last(std::min(batch.size(), kChecksumSize)));
  return ComputeChecksum(checksums.bytes());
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

  Bytes Encode(const SharedBytes& encoded, CompressionLevel level, bool has_checksum) {
    ByteWriter writer;
    if (!std::exchange(has_started_, true)) {
      writer.WriteFixed(kStreamFormatVersion);
      writer.WriteVarint(history_size_);
    }
    const auto batch = level == CompressionLevel::kNone ? std::nullopt : ParseRestorableBatch(encoded);
    const Method method = batch ? SelectMethod(*batch, level) : Method::kVerbatim;
    if (method == Method::kVerbatim) {
      writer.WriteFixed(static_cast<uint8_t>(method));
      writer.WriteRaw(encoded);
      return writer.TakeBytes();
    }
    const size_t payload_size = batch->payload.size();
    const bool has_size = std::exchange(payload_size_, payload_size) != payload_size;
    const bool has_epoch = std::exchange(fence_epoch_, batch->fence_epoch) != batch->fence_epoch;
    writer.WriteVarint(static_cast<uint8_t>(method) + (has_size ? kHasPayloadSize : 0) +
                       (has_epoch ? kHasFenceEpoch : 0));
    headers_.Write(*batch, writer);
    if (has_size) writer.WriteVarint(payload_size);
    if (has_epoch) writer.WriteVarint(fence_epoch_);
    if (has_checksum) writer.WriteRaw(encoded.view().last(kChecksumSize));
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

  SharedBytes Decode(ByteView frame, bool has_checksum) {
    ByteReader reader(frame);
    if (!std::exchange(has_started_, true)) {
      if (const auto version = reader.ReadFixed<uint8_t>(); version != kStreamFormatVersion) {
        throw Error(ErrorCode::kProtocol, "compressed stream has format version " + std::to_string(version) +
                                              "; expected " + std::to_string(kStreamFormatVersion));
      }
      predictor_ = PredictionCodec(reader.ReadVarint(kMaxHistorySize));
    }
    const uint64_t code = reader.ReadVarint(2 * kHasFenceEpoch - 1);
    const auto method = static_cast<Method>(code % kHasPayloadSize);
    if (method > Method::kPrediction) throw Error(ErrorCode::kProtocol, "malformed frame: unknown method");
    if (method == Method::kVerbatim) {
      if (!HasValidChecksum(reader.remaining())) ThrowChecksumMismatch();
      return SharedBytes::Copy(reader.remaining());
    }
    ResultBatch batch = headers_.Read(reader);
    if ((code & kHasPayloadSize) != 0) payload_size_ = reader.ReadVarint(kMaxCodedPayloadSize);
    if ((code & kHasFenceEpoch) != 0) fence_epoch_ = reader.ReadVarint(UINT32_MAX);
    batch.fence_epoch = fence_epoch_;
    const ByteView checksum = reader.ReadRaw(has_checksum ? kChecksumSize : 0);
    batch.payload = DecodePayload(method, batch, payload_size_, reader);
    SharedBytes encoded = EncodeResultBatch(batch);
    if (!std::ranges::equal(encoded.view().last(checksum.size()), checksum)) ThrowChecksumMismatch();
    return encoded;
  }

 private:
  struct TypeState {
    TypePtr type;
    ColumnLayout layout;
  };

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
  size_t payload_size_ = 0;   // Of the previous batch.
  uint32_t fence_epoch_ = 0;  // Likewise.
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
  return state_->Encode(encoded_batch, level, true);
}

Bytes BatchEncoder::EncodeGroup(const std::vector<SharedBytes>& encoded_batches, CompressionLevel level) {
  ByteWriter writer;
  writer.WriteFixed(ComputeGroupChecksum(encoded_batches));
  for (const SharedBytes& batch : encoded_batches) writer.WriteBlob(state_->Encode(batch, level, false));
  return writer.TakeBytes();
}

BatchDecoder::BatchDecoder() : state_(std::make_unique<StreamState>(0)) {}
BatchDecoder::BatchDecoder(BatchDecoder&&) noexcept = default;
BatchDecoder& BatchDecoder::operator=(BatchDecoder&&) noexcept = default;
BatchDecoder::~BatchDecoder() = default;

void BatchDecoder::AddType(TypePtr type) { state_->AddType(std::move(type)); }

SharedBytes BatchDecoder::Decode(ByteView frame) { return state_->Decode(frame, true); }

std::vector<SharedBytes> BatchDecoder::DecodeGroup(ByteView group) {
  ByteReader reader(group);
  const auto checksum = reader.ReadFixed<uint64_t>();
  std::vector<SharedBytes> batches;
  while (!reader.remaining().empty()) batches.push_back(state_->Decode(reader.ReadBlob(), false));
  if (ComputeGroupChecksum(batches) != checksum) ThrowChecksumMismatch();
  return batches;
}

}  // namespace metacomm
