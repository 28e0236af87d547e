// Decodes an ensemble message, and reads every input and result that it has.
#include "base/checksum.h"
#include "ensemble/protocol/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  try {
    const Message message = DecodeMessage(SharedBytes::Copy({data, size}));
    METACOMM_CHECK(DecodeMessage(EncodeMessage(message).Join()).index() == message.index());
    if (const auto* results = std::get_if<Results>(&message)) {
      ParseResultBatch(results->tail).ForEachResult([](uint64_t, ByteView result) {
        ComputeChecksum(result);
      });
    } else if (const auto* lease = std::get_if<Lease>(&message)) {
      for (const InputBlock& block : lease->inputs) {
        ComputeChecksum(block.GetInput(block.first_unit));
        block.Slice(block.first_unit + block.unit_count / 2, block.GetEndUnit()).Validate();
      }
    }
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
  }
  return 0;
}
