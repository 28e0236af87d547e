#include "codec/stream/delta_codec.h"

#include <algorithm>

namespace metacomm {
namespace {

// A plane of this size gets its own zstd block, and so its own entropy tables.
constexpr size_t kMinBlockSize = 512;

// Bytes after the last whole value follow the planes unchanged. Single bytes, which are mostly text, are not
// differenced.
void AppendPlanes(ByteView column, size_t value_size, ZstdStream& zstd, Bytes& pending, Bytes& output) {
  const size_t count = value_size == 1 ? 0 : column.size() / value_size;
  for (size_t plane_index = 0; plane_index < value_size && count > 0; ++plane_index) {
    pending.resize(pending.size() + count);
    uint8_t* const __restrict plane = &pending[pending.size() - count];
    const uint8_t* const __restrict bytes = &column[plane_index];
    plane[0] = bytes[0];
    for (size_t index = 1; index < count; ++index)
      plane[index] = bytes[index * value_size] - bytes[(index - 1) * value_size];
    if (count < kMinBlockSize) continue;
    zstd.Compress(pending, output);
    pending.clear();
  }
  pending.insert(pending.end(), column.begin() + count * value_size, column.end());
}

Bytes RestoreColumn(ByteView planes, size_t value_size) {
  Bytes column(planes.begin(), planes.end());
  const size_t count = value_size == 1 ? 0 : planes.size() / value_size;
  uint8_t* const bytes = column.data();
  for (size_t plane_index = 0; plane_index < value_size; ++plane_index) {
    uint8_t byte = 0;
    for (size_t index = 0; index < count; ++index)
      bytes[index * value_size + plane_index] = byte += planes[plane_index * count + index];
  }
  return column;
}

}  // namespace

void EncodeDeltas(const ColumnLayout& layout, const ResultBatch& batch, ZstdStream& zstd,
                  ByteWriter& writer) {
  Bytes pending;
  if (batch.fragment) {
    // A fragment starts anywhere in a value. Planes do not depend on where the scalars start.
    AppendPlanes(batch.payload, layout.columns()[layout.FindDominantColumn()].format.size, zstd, pending,
                 writer.bytes());
  } else {
    std::vector<Bytes> columns(layout.columns().size());
    batch.ForEachResult([&](uint64_t, ByteView result) { layout.Split(result, columns); });
    for (size_t index = 0; index < columns.size(); ++index) {
      if (layout.columns()[index].value_count == 0) writer.WriteVarint(columns[index].size());
    }
    for (size_t index = 0; index < columns.size(); ++index) {
      AppendPlanes(columns[index], layout.columns()[index].format.size, zstd, pending, writer.bytes());
    }
  }
  zstd.Compress(pending, writer.bytes());
}

Bytes DecodeDeltas(const ColumnLayout& layout, const ResultBatch& batch, size_t payload_size,
                   ZstdStream& zstd, ByteReader& reader) {
  Bytes planes(payload_size);
  if (batch.fragment) {
    zstd.Decompress(reader.remaining(), planes);
    return RestoreColumn(planes, layout.columns()[layout.FindDominantColumn()].format.size);
  }
  std::vector<ByteView> column_planes;
  ByteReader plane_reader(planes);
  for (const Column& column : layout.columns()) {
    const uint64_t fixed_count =
        std::min<uint64_t>(column.value_count, payload_size + 1) * batch.units.size();
    column_planes.push_back(
        plane_reader.ReadRaw(fixed_count == 0 ? reader.ReadVarint() : fixed_count * column.format.size));
  }
  zstd.Decompress(reader.remaining(), planes);
  std::vector<Bytes> columns;
  columns.reserve(column_planes.size());
  for (size_t index = 0; index < column_planes.size(); ++index) {
    columns.push_back(RestoreColumn(column_planes[index], layout.columns()[index].format.size));
  }
  std::vector<ByteReader> readers(columns.begin(), columns.end());
  Bytes payload;
  payload.reserve(payload_size);
  for (uint64_t count = batch.units.size(); count > 0; --count) layout.Join(readers, payload);
  return payload;
}

}  // namespace metacomm
