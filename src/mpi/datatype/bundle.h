// Several blocks, each in its own formats, as one message.
#pragma once

#include "mpi/datatype/datatype.h"

namespace metacomm::mpi {

Block EncodeBundle(const std::vector<Block>& blocks);
// The results share the storage of `encoded`. Throws if it has another number of blocks.
std::vector<Block> DecodeBundle(const Block& encoded, std::optional<size_t> expected_count);
bool IsBundle(const Block& block);

// Stands in a bundle for a part that its sender transmits directly.
Block GetDirectPartMarker();
bool IsDirectPartMarker(const Block& block);

}  // namespace metacomm::mpi
