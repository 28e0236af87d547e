// The prediction levels: routes each column of a result to an array model, to scalar models, to content
// models or to zstd.
#pragma once

#include <map>

#include "codec/content/content_model.h"
#include "codec/stream/column_layout.h"
#include "codec/stream/zstd_stream.h"
#include "wire/result_batch.h"

namespace metacomm {

// One object either encodes or decodes.
class PredictionCodec {
 public:
  explicit PredictionCodec(size_t history_size) : history_(history_size), zstd_(9, history_size) {}

  // Unless `batch` is a fragment, each of its results must be one valid value of the layout's type.
  void Encode(const ColumnLayout& layout, const ResultBatch& batch, PlanningEffort effort,
              bool mixes_contexts, ByteWriter& writer);
  // Returns the payload of `batch`, which is not yet set. Throws kProtocol.
  Bytes Decode(const ColumnLayout& layout, const ResultBatch& batch, size_t payload_size, ByteReader& reader);

  // Never above the history size between calls.
  size_t state_size() const { return history_.state_size(); }

 private:
  // Predicts a word from the same field of earlier results, by whichever rule has recently been best.
  class ScalarModel {
   public:
    template <typename Coder>
    uint64_t Code(Coder& coder, uint64_t unit_id, uint64_t word, size_t word_size);

   private:
    std::optional<uint64_t> first_word_;
    uint64_t previous_word_ = 0, previous_unit_id_ = 0;
    std::array<uint32_t, 3> costs_{};
    IntegerModel residuals_;
  };

  struct ColumnModels {
    IntegerModel value_counts;
    std::vector<ScalarModel> scalars;
    SegmentModels segments;
    // For bytes: by the index of the string in its result, or of the fragment.
    std::map<size_t, ContentModel> contents;
  };

  std::vector<ColumnModels>& GetColumnModels(uint64_t type_id, size_t column_count);
  template <typename Coder>
  void CodeScalars(BatchContext<Coder>& context, ColumnModels& models, ScalarFormat format,
                   std::span<uint8_t> bytes);
  template <typename Coder>
  void CodeContent(BatchContext<Coder>& context, ColumnModels& models, size_t index,
                   std::span<uint8_t> bytes);
  // `lengths` has the packed length of each string in `bytes`, or is empty for one string.
  template <typename Coder>
  void CodeStrings(BatchContext<Coder>& context, ColumnModels& models, ByteView lengths,
                   std::span<uint8_t> bytes);
  template <typename Coder>
  void CodeResult(BatchContext<Coder>& context, const ColumnLayout& layout, std::vector<ColumnModels>& models,
                  std::vector<Bytes>& columns, size_t max_size);
  template <typename Coder>
  void CodeFragment(BatchContext<Coder>& context, const ColumnLayout& layout, const ResultBatch& batch,
                    std::span<uint8_t> payload);
  // Discards the models if they alone exceed it.
  void EnforceHistorySize();

  ArrayHistory history_;
  std::map<uint64_t, std::vector<ColumnModels>> models_;  // By type id.
  ZstdStream zstd_;
};

}  // namespace metacomm
