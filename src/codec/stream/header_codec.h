// Codes the fields of a batch other than its payload, relative to the same worker's previous batch.
#pragma once

#include "codec/stream/zstd_stream.h"
#include "wire/result_batch.h"

namespace metacomm {

// One object either writes or reads.
class HeaderCodec {
 public:
  static constexpr size_t kMaxHostSize = 255;
  static constexpr size_t kMaxObservationSize = size_t{4} << 20;

  // The batch's host and observation must be within those sizes.
  void Write(const ResultBatch& batch, ByteWriter& writer);
  // Returns the batch without its payload. Throws kProtocol.
  ResultBatch Read(ByteReader& reader);

 private:
  struct Source {
    uint64_t type_id = 0;
    SiteIndex site = 0;
    Rank rank = 0;
    Incarnation incarnation = 0;
    std::string host;
    uint64_t generation = 0;
    uint32_t context_id = 0;
    auto operator<=>(const Source&) const = default;
    METACOMM_FIELDS(type_id, site, rank, incarnation, host, generation, context_id)
  };
  // What a worker's consecutive batches usually share.
  struct Shape {
    uint32_t range_length = 0;  // Of the first range of units.
    uint32_t duration_count = 0, peak_memory_mebibytes = 0, repeated_attempt_count = 0, restart_count = 0;
    bool operator==(const Shape&) const = default;
    METACOMM_FIELDS(range_length, duration_count, peak_memory_mebibytes, repeated_attempt_count,
                    restart_count)
  };
  struct SourceState {
    uint64_t next_unit = 0;  // The end of its previous batch's units.
    Shape shape;
  };

  void ClearIfFull();

  std::map<Source, size_t> source_indices_;  // Writer.
  std::vector<Source> sources_;              // Reader.
  std::vector<SourceState> states_;          // By source index.
  // Workers report the same files, so its window of 1 MiB spans several lists of a few thousand.
  ZstdStream observations_{1, size_t{8} << 20};
};

}  // namespace metacomm
