// Parses arbitrary text as a configuration. It must be refused with a message, or have a site.
#include "base/bytes.h"
#include "base/error.h"
#include "launcher/config/config.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  try {
    METACOMM_CHECK(!ParseConfig(AsText({data, size}), "job.toml").sites.empty());
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
