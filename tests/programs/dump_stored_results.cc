// Prints the stored type description and bytes of every saved result, in hexadecimal and in unit order.
#include <cstdio>

#include "result_log/reader/result_reader.h"

namespace {

void PrintBytes(metacomm::ByteView bytes) {
  for (const uint8_t byte : bytes) std::printf("%02x", byte);
  std::printf("\n");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  metacomm::ResultReader reader(argv[1]);
  reader.ScanResults(reader.state().saved_units, [&](uint64_t, const metacomm::StoredResult& result) {
    PrintBytes(reader.state().types.at(result.type_id));
    PrintBytes(result.bytes);
  });
}
