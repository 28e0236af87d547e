// Usage: transcode_arrays encode|decode VALUE_SIZE VALUE_COUNT < input > output
//        transcode_arrays encode|decode < input > output
// Runs the array predictor on little-endian floats, or the content model on files, each of which follows its
// big-endian 4-byte size. It needs no zstd, so it builds for every architecture.
#include <iostream>
#include <iterator>

#include "codec/content/content_model.h"

namespace metacomm {
namespace {

Bytes TranscodeFiles(bool is_encoder, ByteReader reader) {
  ContentModel model;
  ArrayHistory history(size_t{16} << 20);
  ByteWriter output;
  while (!reader.remaining().empty()) {
    Bytes file(reader.ReadFixed<uint32_t>());
    output.WriteFixed(static_cast<uint32_t>(file.size()));
    if (is_encoder) {
      std::ranges::copy(reader.ReadRaw(file.size()), file.begin());
      BatchContext<RangeEncoder> context{.mixes_contexts = true};
      model.Code(context, history, file);
      ByteWriter frame;
      context.coder.Finish(frame);
      output.WriteBlob(frame.bytes());
      output.WriteBlob(context.zstd_input.bytes());
    } else {
      BatchContext<RangeDecoder> context{.coder = RangeDecoder(reader.ReadBlob()), .mixes_contexts = true};
      context.zstd_output = ByteReader(reader.ReadBlob());
      model.Code(context, history, file);
      output.WriteRaw(file);
    }
  }
  return output.TakeBytes();
}

}  // namespace
}  // namespace metacomm

int main(int argc, char** argv) {
  using namespace metacomm;
  const std::string input(std::istreambuf_iterator<char>(std::cin), {});
  if (argc == 2) {
    std::cout << AsText(TranscodeFiles(std::string_view(argv[1]) == "encode", ByteReader(AsBytes(input))));
    return 0;
  }
  if (argc != 4) return 2;
  const auto value_size = static_cast<uint8_t>(std::stoi(argv[2]));
  const auto model = ArrayModel::Create(
      {value_size == 4 ? Encoding::kBinary32 : Encoding::kBinary64, value_size, ByteOrder::kLittle}, 0);
  Bytes array(value_size * std::stoul(argv[3]));
  ByteWriter output;
  SiblingArrays siblings;
  size_t member_count = 0;
  for (ByteReader reader(AsBytes(input)); !reader.remaining().empty();) {
    // Every eighth member has the one before as a sibling.
    if (++member_count % 8 != 0) siblings = {};
    if (std::string_view(argv[1]) == "encode") {
      RangeEncoder encoder;
      model->Encode(encoder, reader.ReadRaw(array.size()), siblings, true, PlanningEffort::kHigh);
      ByteWriter frame;
      encoder.Finish(frame);
      output.WriteBlob(frame.bytes());
    } else {
      RangeDecoder decoder(reader.ReadBlob());
      model->Decode(decoder, array, siblings, true);
      output.WriteRaw(array);
    }
  }
  std::cout << AsText(output.bytes());
}
