#include "codec/stream/prediction_codec.h"

#include "codec/stream/word_detection.h"

namespace metacomm {
namespace {

// Accounted sizes, which are equal on every architecture.
constexpr size_t kScalarModelSize = 576;
constexpr size_t kColumnModelsSize = 704;
// Shorter strings bypass the models.
constexpr size_t kMinContentSize = 8;
// Further strings of one result are joined into one content.
constexpr size_t kMaxContentCount = 64;
// Bounds the remainders and descriptions of a batch's contents.
constexpr size_t kMaxBypassSize = 6 * (kMaxInflatedSize + 2 * kMaxBatchPayloadSize);
// A longer column of text or of wide floats is not coded as scalars.
constexpr uint64_t kMaxScalarByteCount = 8;

ArrayFormat GetArrayFormat(const Column& column) {
  return {column.format, column.row_length, column.precision};
}

bool HasArrayModel(ScalarFormat format) { return format.size >= 2 && format.size <= 8; }

}  // namespace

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
  if (is_new) history_.ResizeState(0, column_count * kColumnModelsSize);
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
      history_.ResizeState(0, kScalarModelSize);
    }
    const uint64_t word = LoadWord(&bytes[offset], size, format.byte_order);
    StoreWord(models.scalars[index].Code(context.coder, context.unit_id, word, size), size, format.byte_order,
              &bytes[offset]);
    offset += size;
  }
}

template <typename Coder>
void PredictionCodec::CodeContent(BatchContext<Coder>& context, ColumnModels& models, size_t index,
                                  std::span<uint8_t> bytes) {
  // Models that exceed the history are discarded after the batch, and must not grow until then.
  if (bytes.size() < kMinContentSize || !history_.EvictMembers()) return context.CodeBytes(bytes);
  const auto [entry, is_new] = models.contents.try_emplace(index);
  if (is_new) history_.ResizeState(0, ContentModel::kStateSize);
  entry->second.Code(context, history_, bytes);
}

template <typename Coder>
void PredictionCodec::CodeStrings(BatchContext<Coder>& context, ColumnModels& models, ByteView lengths,
                                  std::span<uint8_t> bytes) {
  size_t index = 0;
  for (; index + 1 < std::min(lengths.size() / kArrayLengthSize, kMaxContentCount); ++index) {
    const size_t size =
        std::min<size_t>(LoadBigEndian<uint32_t>(&lengths[index * kArrayLengthSize]), bytes.size());
    CodeContent(context, models, index, bytes.first(size));
    bytes = bytes.subspan(size);
  }
  CodeContent(context, models, index, bytes);
}

template <typename Coder>
void PredictionCodec::CodeResult(BatchContext<Coder>& context, const ColumnLayout& layout,
                                 std::vector<ColumnModels>& models, std::vector<Bytes>& columns,
                                 size_t max_size) {
  context.result_size = 0;
  context.siblings = {};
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
      history_.CodeSegments(context, models[index].segments, GetArrayFormat(column), 0, columns[index]);
    } else if (has_array_model || (column.value_count != 0 && column.value_count <= kMaxScalarByteCount)) {
      CodeScalars(context, models[index], column.format, columns[index]);
    } else if (column.format.is_byte()) {
      const ByteView lengths = column.length_column_index ? columns[*column.length_column_index] : ByteView();
      CodeStrings(context, models[index], lengths, columns[index]);
    } else {
      context.CodeBytes(columns[index]);
    }
  }
}

// A fragment starts anywhere in a value, so all of it is taken as an array of the type's dominant column.
template <typename Coder>
void PredictionCodec::CodeFragment(BatchContext<Coder>& context, const ColumnLayout& layout,
                                   const ResultBatch& batch, std::span<uint8_t> payload) {
  const size_t index = layout.FindDominantColumn();
  context.result_size = batch.fragment->result_size;
  // If the history cannot hold a few results, all fragments share the models of the first.
  const size_t offset =
      context.result_size <= history_.max_size() / 6 ? batch.fragment->offset % kMaxResultSize : 0;
  const Column& column = layout.columns()[index];
  ColumnModels& models = GetColumnModels(batch.type_id, layout.columns().size())[index];
  const size_t size = column.format.size;
  if (column.format.is_byte()) return CodeContent(context, models, offset / kMaxBatchPayloadSize, payload);
  if (!HasArrayModel(column.format) || payload.size() < size) return context.CodeBytes(payload);
  const size_t phase = context.coder.CodeRaw(Coder::kIsEncoder ? DetectPhase(payload, column.format) : 0,
                                             std::countr_zero(size));
  context.CodeBytes(payload.first(phase));
  history_.CodeSegments(context, models.segments, GetArrayFormat(column),
                        offset / size / ArrayModel::kMaxValueCount, payload.subspan(phase));
}

void PredictionCodec::EnforceHistorySize() {
  if (history_.EvictMembers()) return;
  models_.clear();
  history_ = ArrayHistory(history_.max_size());
}

void PredictionCodec::Encode(const ColumnLayout& layout, const ResultBatch& batch, PlanningEffort effort,
                             bool mixes_contexts, ByteWriter& writer) {
  BatchContext<RangeEncoder> context{.effort = effort, .mixes_contexts = mixes_contexts};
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
  writer.WriteVarint(2 * bytes.size() + context.mixes_contexts);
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
  const size_t size_code = reader.ReadVarint(2 * kMaxBypassSize);
  Bytes bytes(size_code / 2);
  if (bytes.size() < ZstdStream::kMinUsefulSize) {
    std::ranges::copy(reader.ReadRaw(bytes.size()), bytes.begin());
  } else {
    zstd_.Decompress(reader.ReadBlob(), bytes);
  }
  BatchContext<RangeDecoder> context{.coder = RangeDecoder(reader.remaining()),
                                     .mixes_contexts = size_code % 2 != 0,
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
