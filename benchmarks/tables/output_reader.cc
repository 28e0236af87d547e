// Usage: output_reader KEYS FILE...
// Collects each file as a worker collects --output-array value=FILE,KEYS, and prints the checksum of the
// result and its type, or the problem. The last line has the processor seconds, with those of the reader
// processes.
#include <fmt/format.h>
#include <sys/resource.h>

#include "base/checksum.h"
#include "table/output/output_collector.h"

namespace {

double ReadProcessorSeconds() {
  double seconds = 0;
  for (const auto processes : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(processes, &usage);
    for (const timeval time : {usage.ru_utime, usage.ru_stime})
      seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  }
  return seconds;
}

}  // namespace

int main(int argc, char** argv) try {
  using namespace metacomm;
  if (argc < 3) return 2;
  MemberDefinition definition;
  definition.column_names = {"file"};
  definition.outputs = {{OutputKind::kArray, std::string("value={file}") + argv[1]}};
  OutputCollector collector(definition, "");
  const std::string digest(kExecutableDigestSize, '0');
  Bytes output;
  double seconds = 0;
  for (const std::string_view file : std::span(argv + 2, argv + argc)) {
    output.clear();
    const double start_seconds = ReadProcessorSeconds();
    const ExecutionOutcome outcome =
        collector.CollectOutputs({.cells = {&file, 1},
                                  .scratch_path = std::filesystem::current_path(),
                                  .executable = "/proc/self/exe",
                                  .executable_digest = digest},
                                 output);
    // The first file also loads the library.
    if (file.data() != argv[2]) seconds += ReadProcessorSeconds() - start_seconds;
    const std::string description =
        outcome.result_type
            ? fmt::format("{:016x}",
                          ComputeChecksum(output, ComputeChecksum(SerializeType(*outcome.result_type))))
            : outcome.message;
    fmt::print("{}: {}\n", file, description);
  }
  fmt::print("{}\n", seconds);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
