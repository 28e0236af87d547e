// The input is cut into a series of strings, which must round-trip. As a frame, it must decode without a
// fault.
#include "codec/bytes/byte_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  // A small window wraps around.
  constexpr size_t kWindowSize = 4096;
  const auto encoder = std::make_unique<ByteModel>(kWindowSize),
             decoder = std::make_unique<ByteModel>(kWindowSize);
  ByteModel::Series encoder_series, decoder_series;
  Bytes previous;
  for (size_t offset = 0; offset < size; offset += previous.size()) {
    Bytes bytes(data + offset, data + std::min<size_t>(offset + 1 + 8 * data[offset], size));
    RangeEncoder range_encoder;
    encoder->Code(range_encoder, encoder_series, previous, bytes);
    ByteWriter frame;
    range_encoder.Finish(frame);
    RangeDecoder range_decoder(frame.bytes());
    Bytes decoded(bytes.size());
    decoder->Code(range_decoder, decoder_series, previous, decoded);
    METACOMM_CHECK(decoded == bytes);
    previous = bytes;
  }
  try {
    RangeDecoder range_decoder({data, size});
    Bytes decoded(500);
    decoder->Code(range_decoder, decoder_series, previous, decoded);
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
  }
  return 0;
}
