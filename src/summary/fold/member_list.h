// The second encoding of a tile in a partial: its members' own values. It is smaller than the aggregate while
// the members are few.
#pragma once

#include <functional>
#include <optional>

#include "summary/fold/member_block.h"

namespace metacomm {

// Returns nullopt unless the encoding has at most `max_size` bytes. It is compressed, and has a checksum.
std::optional<Bytes> EncodeMemberList(const MemberBlock& block, size_t max_size);

// Calls `add_member` with each member's values, of which there are at most `width`. Throws kProtocol.
void DecodeMemberList(ByteView encoded, size_t width, size_t threshold_count,
                      const std::function<void(MemberParameters, std::span<const double>)>& add_member);

}  // namespace metacomm
