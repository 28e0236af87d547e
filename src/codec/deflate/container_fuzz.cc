// The input is a file, and with a gzip header a deflate stream. Both must round-trip through the whole codec,
// and the decoder must refuse or decode a damaged frame without a fault.
#include "base/error.h"
#include "codec/deflate/byte_filter.h"
#include "codec/file_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  if (size < 16 || size > kMaxFilePartSize / 2) return 0;
  const Bytes input(data, data + size);
  for (const ByteFilter filter : {ReadTiffFilter(input).value_or(ByteFilter{}), DetectShuffle(input)})
    METACOMM_CHECK(filter.Apply(filter.Revert(input)) == input);
  Bytes file{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3};
  file.insert(file.end(), input.begin(), input.end());
  file.resize(file.size() + 128);
  FileEncoder encoder;
  FileDecoder decoder;
  METACOMM_CHECK(decoder.Decode(encoder.Encode(file, CompressionLevel::kPrediction)) == file);
  file.erase(file.begin(), file.begin() + (input.back() % 2 == 0 ? 10 : 0));
  Bytes frame = encoder.Encode(file, CompressionLevel::kPrediction);
  frame[LoadBigEndian<uint16_t>(&input[size - 4]) % frame.size()] ^= input[size - 2];
  try {
    METACOMM_CHECK(decoder.Decode(frame) == file);
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol && input[size - 2] != 0);
  }
  return 0;
}
