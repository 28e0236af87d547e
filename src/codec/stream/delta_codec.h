// CompressionLevel::kDelta: each column is transposed into byte planes, differenced, and compressed with
// zstd.
#pragma once

#include "codec/stream/column_layout.h"
#include "codec/stream/zstd_stream.h"
#include "wire/result_batch.h"

namespace metacomm {

// Unless `batch` is a fragment, each of its results must be one valid value of the layout's type.
void EncodeDeltas(const ColumnLayout& layout, const ResultBatch& batch, ZstdStream& zstd, ByteWriter& writer);
// Returns the payload of `batch`, which is not yet set. Throws kProtocol.
Bytes DecodeDeltas(const ColumnLayout& layout, const ResultBatch& batch, size_t payload_size,
                   ZstdStream& zstd, ByteReader& reader);

}  // namespace metacomm
