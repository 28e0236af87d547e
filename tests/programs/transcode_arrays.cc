// Usage: transcode_arrays encode|decode VALUE_SIZE VALUE_COUNT < input > output
// Runs the array predictor on little-endian floats. It needs no zstd, so it builds for every architecture.
#include <iostream>
#include <iterator>

#include "codec/array/array_model.h"

int main(int argc, char** argv) {
  using namespace metacomm;
  if (argc != 4) return 2;
  const auto value_size = static_cast<uint8_t>(std::stoi(argv[2]));
  const auto model = ArrayModel::Create(
      {value_size == 4 ? Encoding::kBinary32 : Encoding::kBinary64, value_size, ByteOrder::kLittle}, 0);
  Bytes array(value_size * std::stoul(argv[3]));
  const std::string input(std::istreambuf_iterator<char>(std::cin), {});
  ByteWriter output;
  for (ByteReader reader(AsBytes(input)); !reader.remaining().empty();) {
    if (std::string_view(argv[1]) == "encode") {
      RangeEncoder encoder;
      model->Encode(encoder, reader.ReadRaw(array.size()), true, PlanningEffort::kHigh);
      ByteWriter frame;
      encoder.Finish(frame);
      output.WriteBlob(frame.bytes());
    } else {
      RangeDecoder decoder(reader.ReadBlob());
      model->Decode(decoder, array, true);
      output.WriteRaw(array);
    }
  }
  std::cout << AsText(output.bytes());
}
