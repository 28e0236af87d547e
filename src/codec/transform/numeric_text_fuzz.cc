// Any text must round-trip, and any remainder must be joined or refused.
#include <algorithm>

#include "codec/transform/numeric_text.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  Bytes text;
  // Repetition makes columns long enough to become arrays.
  for (size_t count = size < 200 ? 33 : 1; count > 0; --count)
    std::copy_if(data, data + size, std::back_inserter(text), IsTextByte);
  NumberGrouper grouper;
  SplitContent split = SplitText(text, grouper);
  METACOMM_CHECK(JoinText(split, text.size()) == text);
  split.remainder.assign(data, data + size);
  for (SplitContent::Array& array : split.arrays) array.packed = split.remainder;
  try {
    JoinText(split, text.size());
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
  }
  return 0;
}
