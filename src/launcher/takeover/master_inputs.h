// Gives every master of a launch the standard input and the variables of the first one. They are stored in
// the output directory, and copied to the other holders.
#pragma once

#include <memory>

#include "ensemble/master/input_sentinel.h"
#include "launcher/config/host.h"

namespace metacomm {

constexpr const char* kMasterVariablesFile = "run/master_variables";
constexpr const char* kMasterInputFile = "run/master_input";
constexpr const char* kMasterInputSizeFile = "run/master_input_size";  // Written once the input has ended.

// Removes those of an earlier launch from a holder's directory.
void RemoveMasterInputs(const Path& holder_directory);

// Creates the FIFO from which rank 0 reads. Standard input is copied to it and stored: that of a terminal by
// a thread, and any other by a process that outlives the terminal.
void ForwardStandardInput(const Path& output_directory);
// That process, whose standard output is the FIFO, opened for reading too.
void RunInputForwarder(const Path& output_directory);
// Opens and removes that FIFO. Returns an invalid descriptor if it does not exist.
FileDescriptor TakeStandardInput(const Path& output_directory);

struct ReplayedInput {
  FileDescriptor descriptor;  // Yields the standard input from its beginning.
  std::shared_ptr<const InputSentinel>
      sentinel;  // It follows the stored part of an input whose rest is lost.
};
// `fifo` is the result of TakeStandardInput, or -1.
ReplayedInput ReplayStandardInput(const Path& holder_directory, int fifo);

// Stores the variables of this process unless the launch has some, except those of its session and those
// whose value is one of `host_names`.
void StoreMasterVariables(const Path& output_directory, const std::vector<std::string>& host_names);
// For the end of a launch, since they may be credentials. Errors are ignored.
void RemoveMasterVariables(const Path& holder_directory);
// Returns "NAME=value" entries.
std::vector<std::string> ReadMasterVariables(const Path& holder_directory);

}  // namespace metacomm
