// Takes the deflate streams out of a file such as NetCDF-4, GeoTIFF, gzip or zip, and puts them back.
#pragma once

#include "codec/deflate/byte_filter.h"
#include "codec/deflate/deflate_stream.h"

namespace metacomm {

struct Container {
  Bytes description;  // Each stream's position, size and filter.
  Bytes remainder;    // The bytes around the streams.
  Bytes inflated;     // The streams' contents, without their filters.
  std::vector<DeflateStream> streams;
};

// Streams that exceed `budget` (see ParseDeflate), or that are incomplete, stay in the remainder.
Container SplitContainer(ByteView content, size_t& budget);
// Makes the streams, with only their contents, from the other members. Both throw kProtocol.
void RestoreStreamContents(Container& container);
Bytes JoinContainer(const Container& container);

}  // namespace metacomm
