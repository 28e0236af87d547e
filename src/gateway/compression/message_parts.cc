#include "gateway/compression/message_parts.h"

#include "codec/file_codec.h"
#include "datatype/type.h"
#include "ensemble/protocol/member_input.h"

namespace metacomm {
namespace {

// Smaller inputs are coded together, because a part costs about 25 bytes.
constexpr size_t kMinSeparateInputSize = 1024;
// A member with more files is coded as one input.
constexpr uint64_t kMaxFileCount = 10'000;

// The files of a table's member have the ids from kFirstFileSeries.
constexpr uint64_t kSharedSeries = 1, kInputSeries = 2, kFirstFileSeries = 3;

// Returns the contents that `input` holds, if it is that of a table's member with files of its own.
std::vector<MessagePart> ListMemberFiles(const SharedBytes& input) {
  std::vector<MessagePart> files;
  try {
    // Deserialize would allocate for any count that another input happens to hold.
    ByteReader reader(input.view().subspan(kArrayLengthSize));
    reader.ReadBlob();
    for (uint64_t count = reader.ReadVarint(kMaxFileCount); count > 0; --count) reader.ReadBlob();
    for (uint64_t count = reader.ReadVarint(kMaxFileCount); count > 0; --count) {
      MemberInput::File file;
      ReadValue(reader, input, file);
      files.push_back({file.contents, kFirstFileSeries + files.size()});
    }
    reader.ReadBlob();
    // Other inputs may parse by chance, but hardly to their last byte.
    if (!reader.remaining().empty()) return {};
  } catch (const Error&) {
    return {};
  }
  return files;
}

std::vector<MessagePart> ListInputs(const Lease& lease) {
  std::vector<MessagePart> contents;
  for (const InputBlock& block : lease.inputs) {
    if (block.payload.size() / block.unit_count < kMinSeparateInputSize) continue;
    for (uint64_t unit_id = block.first_unit; unit_id < block.GetEndUnit(); ++unit_id) {
      const SharedBytes input = block.payload.Slice(block.GetInput(unit_id));
      if (input.size() < kMinSeparateInputSize) continue;
      const std::vector<MessagePart> files = ListMemberFiles(input);
      if (files.empty()) contents.push_back({input, kInputSeries});
      contents.insert(contents.end(), files.begin(), files.end());
    }
  }
  return contents;
}

// Returns slices of `tail` that do not overlap, of any size.
std::vector<MessagePart> ListContents(const Message& message, const SharedBytes& tail) {
  const auto* envelope = std::get_if<SiteEnvelope>(&message);
  if (envelope == nullptr) return {{tail, kSharedSeries}};
  try {
    const Message contents = DecodeMessage(tail);
    if (const auto* lease = std::get_if<Lease>(&contents)) return ListInputs(*lease);
    if (const auto* ensemble = std::get_if<EnsembleDescription>(&contents))
      return {{ensemble->tail, kSharedSeries}};
  } catch (const Error&) {
    return {};  // The receiver reports it.
  }
  return {};
}

}  // namespace

std::vector<MessagePart> SplitMessageTail(const Message& message, const SharedBytes& tail) {
  std::vector<MessagePart> contents = ListContents(message, tail);
  std::erase_if(contents, [](const MessagePart& part) { return part.bytes.size() < kMinCodedPartSize; });
  std::ranges::sort(contents, {}, [](const MessagePart& part) { return part.bytes.data(); });
  std::vector<MessagePart> parts;
  const uint8_t* position = tail.data();
  const auto add_parts = [&](const uint8_t* end, uint64_t series_id) {
    for (uint64_t offset = 0; position < end; offset += kMaxFilePartSize) {
      const ByteView bytes(position, std::min<size_t>(end - position, kMaxFilePartSize));
      parts.push_back({tail.Slice(bytes), series_id, offset});
      position += bytes.size();
    }
  };
  for (const MessagePart& content : contents) {
    add_parts(content.bytes.data(), kOtherSeries);
    add_parts(content.bytes.data() + content.bytes.size(), content.series_id);
  }
  add_parts(tail.data() + tail.size(), kOtherSeries);
  return parts;
}

}  // namespace metacomm
