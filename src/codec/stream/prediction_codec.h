// The prediction levels: routes each column of a result to an array model, to scalar models or to zstd, and
// keeps the models' memory within the stream's history size.
#pragma once

#include <map>

#include "codec/array/array_model.h"
#include "codec/stream/column_layout.h"
#include "codec/stream/zstd_stream.h"
#include "wire/result_batch.h"

namespace metacomm {

// One object either encodes or decodes.
class PredictionCodec {
 public:
  explicit PredictionCodec(size_t history_size) : history_size_(history_size) {}

  // Unless `batch` is a fragment, each of its results must be one valid value of the layout's type.
  void Encode(const ColumnLayout& layout, const ResultBatch& batch, PlanningEffort effort,
              ByteWriter& writer);
  // Returns the payload of `batch`, which is not yet set. Throws kProtocol.
  Bytes Decode(const ColumnLayout& layout, const ResultBatch& batch, size_t payload_size, ByteReader& reader);

  // Never above the history size between calls.
  size_t state_size() const { return state_size_; }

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
    // By value size and byte order, which vary only for opaque bytes, and by segment.
    std::map<std::tuple<uint8_t, ByteOrder, size_t>, std::unique_ptr<ArrayModel>> arrays;
  };

  // One batch's coder and the bytes that bypass it.
  template <typename Coder>
  struct BatchContext;

  std::vector<ColumnModels>& GetColumnModels(uint64_t type_id, size_t column_count);
  template <typename Coder>
  void CodeScalars(BatchContext<Coder>& context, ColumnModels& models, ScalarFormat format,
                   std::span<uint8_t> bytes);
  template <typename Coder>
  void CodeSegments(BatchContext<Coder>& context, ColumnModels& models, const Column& column,
                    size_t first_segment, std::span<uint8_t> bytes);
  template <typename Coder>
  void CodeResult(BatchContext<Coder>& context, const ColumnLayout& layout, std::vector<ColumnModels>& models,
                  std::vector<Bytes>& columns, size_t max_size);
  // Codes bytes in which the values, if any, start at an unknown position. `offset` locates them in a large
  // result.
  template <typename Coder>
  void CodeUnaligned(BatchContext<Coder>& context, ColumnModels& models, Column column, uint64_t offset,
                     std::span<uint8_t> bytes);
  template <typename Coder>
  void CodeFragment(BatchContext<Coder>& context, const ColumnLayout& layout, const ResultBatch& batch,
                    std::span<uint8_t> payload);
  void EvictOldestMember();
  void EvictMembers();
  // Also discards the models if they alone exceed it.
  void EnforceHistorySize();

  size_t history_size_;
  size_t state_size_ = 0;
  std::map<uint64_t, std::vector<ColumnModels>> models_;  // By type id.
  std::deque<ArrayModel*> member_owners_;                 // One entry per member, oldest first.
  ZstdStream zstd_{9};
};

}  // namespace metacomm
