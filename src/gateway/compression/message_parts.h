// Finds the inputs and files in an encoded message, so that the codec can predict each from its like.
#pragma once

#include "ensemble/protocol/messages.h"

namespace metacomm {

// A smaller part is sent as it is.
constexpr size_t kMinCodedPartSize = 256;
// The series of everything between the large inputs and files, small inputs included.
constexpr uint64_t kOtherSeries = 0;

struct MessagePart {
  SharedBytes bytes;  // At most kMaxFilePartSize.
  uint64_t series_id = 0;
  uint64_t offset = 0;  // In its input or file.
};

// Returns consecutive parts that make up `tail`, the tail of the encoded `message`.
std::vector<MessagePart> SplitMessageTail(const Message& message, const SharedBytes& tail);

}  // namespace metacomm
