#include "codec/stream/prediction_codec.h"

#include "codec/stream/word_detection.h"

namespace metacomm {
namespace {

// Accounted sizes, which are equal on every architecture.
constexpr size_t kScalarModelSize = 576;
constexpr size_t kColumnModelsSize = 640;
// Bounds the encoder's search when results are small.
constexpr size_t kMaxMemberCount = 8192;
// A longer column of text or of wide floats goes to zstd.
constexpr uint64_t kMaxScalarByteCount = 8;

bool HasArrayModel(ScalarFormat format) { return format.size >= 2 && format.size <= 8; }

}  // namespace

template <typename Coder>
struct PredictionCodec::BatchContext {
  Coder coder;
  uint64_t result_size = 0;  // Decides whether the lag filters of a result fit in the history.
  uint64_t unit_id = 0;
  PlanningEffort effort = PlanningEffort::kHigh;
  ByteWriter zstd_input;
  ByteReader zstd_output{{}};

  void CodeBytes(std::span<uint8_t> bytes) {
    if constexpr (Coder::kIsEncoder) {
      zstd_input.WriteRaw(bytes);
    } else {
      std::ranges::copy(zstd_output.ReadRaw(bytes.size()), bytes.begin());
    }
  }
};

template <typename Coder>
uint64_t PredictionCodec::ScalarModel::Code(Coder& coder, uint64_t unit_id, uint64_t word, size_t word_size) {
  const int unused_bits = 64 - 8 * static_cast<int>(word_size);
  const auto get_residual = [&](uint64_t prediction) {
    return FoldSign(static_cast<int64_t>((word - prediction) << unused_bits) >> unused_bits);
  };
  const std::array<uint64_t, 3> predictions{first_word_.value_or(0), previous_word_,
                                            previous_word_ + (unit_id - previous_unit_id_)};
  const uint64_t prediction = predictions[std::ranges::min_element(costs_) - costs_.begin()];
  word = (prediction + UnfoldSign(residuals_.Code(coder, get_residual(prediction)))) << unused_bits >>
         unused_bits;
  for (size_t rule = 0; rule < costs_.size(); ++rule)
    costs_[rule] += 16 * std::bit_width(get_residual(predictions[rule])) - costs_[rule] / 32;
  if (!first_word_) first_word_ = word;
  previous_word_ = word;
  previous_unit_id_ = unit_id;
  return word;
}

std::vector<PredictionCodec::ColumnModels>& PredictionCodec::GetColumnModels(uint64_t type_id,
                                                                             size_t column_count) {
  static_assert(sizeof(ScalarModel) <= kScalarModelSize && sizeof(ColumnModels) <= kColumnModelsSize);
  const auto [entry, is_new] = models_.try_emplace(type_id, column_count);
  if (is_new) state_size_ += column_count * kColumnModelsSize;
  return entry->second;
}

template <typename Coder>
void PredictionCodec::CodeScalars(BatchContext<Coder>& context, ColumnModels& models, ScalarFormat format,
                                  std::span<uint8_t> bytes) {
  for (size_t offset = 0, index = 0; offset < bytes.size(); ++index) {
    size_t size = std::min<size_t>(format.size, 8);
    // x87 is a word of sign and exponent, and a word of significand.
    if (format.encoding == Encoding::kX87 && (index % 2 == 0) == (format.byte_order == ByteOrder::kBig))
      size = 2;
    if (index == models.scalars.size()) {
      models.scalars.emplace_back();
      state_size_ += kScalarModelSize;
    }
    const uint64_t word = LoadWord(&bytes[offset], size, format.byte_order);
    StoreWord(models.scalars[index].Code(context.coder, context.unit_id, word, size), size, format.byte_order,
              &bytes[offset]);
    offset += size;
  }
}

template <typename Coder>
void PredictionCodec::CodeSegments(BatchContext<Coder>& context, ColumnModels& models, const Column& column,
                                   size_t first_segment, std::span<uint8_t> bytes) {
  // The lag filters may take half of the history.
  const bool has_filter =
      context.result_size / column.format.size * LagFilter::kIndexStateSize <= history_size_ / 2;
  for (size_t segment = first_segment; !bytes.empty(); ++segment) {
    const size_t count = std::min(bytes.size() / column.format.size, ArrayModel::kMaxValueCount);
    if (count < ArrayModel::kMinValueCount) return context.CodeBytes(bytes);
    std::unique_ptr<ArrayModel>& model =
        models.arrays[{column.format.size, column.format.byte_order, segment}];
    const size_t old_size = model ? model->GetStateSize() : 0;
    if (!model)
      model = ArrayModel::Create(column.format,
                                 std::min<uint64_t>(column.row_length, ArrayModel::kMaxValueCount));
    const std::span<uint8_t> packed = bytes.first(count * column.format.size);
    if constexpr (Coder::kIsEncoder) {
      model->Encode(context.coder, packed, has_filter, context.effort);
    } else {
      model->Decode(context.coder, packed, has_filter);
    }
    state_size_ += model->GetStateSize() - old_size;
    member_owners_.push_back(model.get());
    EvictMembers();
    while (model->GetMemberCount() > kMaxMemberCount) EvictOldestMember();
    bytes = bytes.subspan(packed.size());
  }
}

template <typename Coder>
void PredictionCodec::CodeResult(BatchContext<Coder>& context, const ColumnLayout& layout,
                                 std::vector<ColumnModels>& models, std::vector<Bytes>& columns,
                                 size_t max_size) {
  context.result_size = 0;
  for (size_t index = 0; index < columns.size(); ++index) {
    const Column& column = layout.columns()[index];
    const size_t size = column.format.size;
    const uint64_t count =
        column.value_count != 0
            ? column.value_count
            : models[index].value_counts.CodeBounded(context.coder, columns[index].size() / size, max_size);
    context.result_size += count * size;
    if (context.result_size > max_size)
      throw Error(ErrorCode::kProtocol, "malformed frame: the results exceed the payload size");
    columns[index].resize(count * size);
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    const Column& column = layout.columns()[index];
    const bool has_array_model = HasArrayModel(column.format);
    if (has_array_model && columns[index].size() >= ArrayModel::kMinValueCount * column.format.size) {
      CodeSegments(context, models[index], column, 0, columns[index]);
    } else if (has_array_model || (column.value_count != 0 && column.value_count <= kMaxScalarByteCount)) {
      CodeScalars(context, models[index], column.format, columns[index]);
    } else {
      CodeUnaligned(context, models[index], column, 0, columns[index]);
    }
  }
}

template <typename Coder>
void PredictionCodec::CodeUnaligned(BatchContext<Coder>& context, ColumnModels& models, Column column,
                                    uint64_t offset, std::span<uint8_t> bytes) {
  if (column.format.encoding == Encoding::kOpaque && bytes.size() >= kMinDetectedSize) {
    const size_t code = context.coder.CodeRaw(
        Coder::kIsEncoder ? DetectFloatFormat(bytes).value_or(kDetectedFormats.size()) : 0, 3);
    if (code < kDetectedFormats.size()) column = {kDetectedFormats[code]};
  }
  const size_t size = column.format.size;
  if (!HasArrayModel(column.format) || bytes.size() < size) return context.CodeBytes(bytes);
  const size_t phase = context.coder.CodeRaw(Coder::kIsEncoder ? DetectPhase(bytes, column.format) : 0,
                                             std::countr_zero(size));
  context.CodeBytes(bytes.first(phase));
  CodeSegments(context, models, column, offset / size / ArrayModel::kMaxValueCount, bytes.subspan(phase));
}

// A fragment starts anywhere in a value, so all of it is taken as an array of the type's dominant column.
template <typename Coder>
void PredictionCodec::CodeFragment(BatchContext<Coder>& context, const ColumnLayout& layout,
                                   const ResultBatch& batch, std::span<uint8_t> payload) {
  const size_t index = layout.FindDominantColumn();
  context.result_size = batch.fragment->result_size;
  // If the history cannot hold a few results, all fragments share the models of the first.
  const uint64_t offset =
      context.result_size <= history_size_ / 6 ? batch.fragment->offset % kMaxResultSize : 0;
  CodeUnaligned(context, GetColumnModels(batch.type_id, layout.columns().size())[index],
                layout.columns()[index], offset, payload);
}

void PredictionCodec::EvictOldestMember() {
  ArrayModel& model = *member_owners_.front();
  member_owners_.pop_front();
  state_size_ -= model.GetStateSize();
  model.RemoveOldestMember();
  state_size_ += model.GetStateSize();
}

void PredictionCodec::EvictMembers() {
  while (state_size_ > history_size_ && !member_owners_.empty()) EvictOldestMember();
}

void PredictionCodec::EnforceHistorySize() {
  EvictMembers();
  if (state_size_ <= history_size_) return;
  models_.clear();
  state_size_ = 0;
}

void PredictionCodec::Encode(const ColumnLayout& layout, const ResultBatch& batch, PlanningEffort effort,
                             ByteWriter& writer) {
  BatchContext<RangeEncoder> context{.effort = effort};
  if (batch.fragment) {
    Bytes payload(batch.payload.view().begin(), batch.payload.view().end());
    CodeFragment(context, layout, batch, payload);
  } else {
    std::vector<Bytes> columns(layout.columns().size());
    std::vector<ColumnModels>& models = GetColumnModels(batch.type_id, columns.size());
    batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
      for (Bytes& column : columns) column.clear();
      layout.Split(result, columns);
      context.unit_id = unit_id;
      CodeResult(context, layout, models, columns, result.size());
    });
  }
  EnforceHistorySize();
  const Bytes& bytes = context.zstd_input.bytes();
  writer.WriteVarint(bytes.size());
  if (bytes.size() < ZstdStream::kMinUsefulSize) {
    writer.WriteRaw(bytes);
  } else {
    Bytes compressed;
    zstd_.Compress(bytes, compressed);
    writer.WriteBlob(compressed);
  }
  context.coder.Finish(writer);
}

Bytes PredictionCodec::Decode(const ColumnLayout& layout, const ResultBatch& batch, size_t payload_size,
                              ByteReader& reader) {
  Bytes bytes(reader.ReadVarint(payload_size));
  if (bytes.size() < ZstdStream::kMinUsefulSize) {
    std::ranges::copy(reader.ReadRaw(bytes.size()), bytes.begin());
  } else {
    zstd_.Decompress(reader.ReadBlob(), bytes);
  }
  BatchContext<RangeDecoder> context{.coder = RangeDecoder(reader.remaining()),
                                     .zstd_output = ByteReader(bytes)};
  Bytes payload;
  if (batch.fragment) {
    payload.resize(payload_size);
    CodeFragment(context, layout, batch, payload);
  } else {
    payload.reserve(payload_size);
    std::vector<Bytes> columns(layout.columns().size());
    std::vector<ColumnModels>& models = GetColumnModels(batch.type_id, columns.size());
    std::vector<ByteReader> readers;
    batch.units.ForEach([&](uint64_t unit_id) {
      context.unit_id = unit_id;
      CodeResult(context, layout, models, columns, payload_size - payload.size());
      readers.clear();
      for (const Bytes& column : columns) readers.emplace_back(column);
      layout.Join(readers, payload);
    });
  }
  EnforceHistorySize();
  return payload;
}

}  // namespace metacomm
