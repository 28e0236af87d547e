#include <iostream>

#include "cli/command.h"
#include "launcher/stores/blob_transfer.h"

namespace metacomm {
namespace {

CommandAction DefineFetchBlobs(CLI::App& command) {
  const auto output_directory = std::make_shared<std::string>();
  command.group("");
  command.add_option("output_directory", *output_directory)->required();
  return [output_directory] {
    const auto request = Deserialize<FetchRequest>(Bytes(std::istreambuf_iterator<char>(std::cin), {}));
    RunStores stores(*output_directory);
    return WriteAll(STDOUT_FILENO, AsText(Serialize(AnswerFetchRequest(stores, request)))) ? 0 : 1;
  };
}

const CommandRegistration kFetchBlobs("fetch-blobs", "Copy stored fields from their sites for a reader",
                                      DefineFetchBlobs);

}  // namespace
}  // namespace metacomm
