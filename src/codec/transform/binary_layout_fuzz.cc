// The input is cut into four contents of one size, each of which must round-trip.
#include "base/error.h"
#include "codec/transform/binary_layout.h"
#include "codec/transform/text_regions.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  METACOMM_CHECK(JoinTextRegions(SplitTextRegions({data, size})) == Bytes(data, data + size));
  BinarySplitter splitter;
  for (size_t index = 0; index < 4; ++index) {
    const Bytes content(data + index * (size / 4), data + (index + 1) * (size / 4));
    METACOMM_CHECK(JoinBinary(splitter.Split(content)) == content);
  }
  return 0;
}
