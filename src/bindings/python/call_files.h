// A repeated call may be answered from the log without a master, so the client compares its files.
#pragma once

#include "bindings/python/stored_call.h"
#include "ensemble/observer/logged_inputs.h"

namespace metacomm::python {

class CallFiles {
 public:
  // Relative paths refer to the current directory as it is now.
  explicit CallFiles(const std::string& output_directory);

  // Describes the first few files that `units` have read, and that differ now. The script may rewrite a data
  // file between calls, so call this when it repeats the call of those units.
  std::set<std::string> ListChangedFiles(const LogState& state, const RangeSet& units);
  // Does the same for the files whose digests release 0.2.0 has stored in `call`.
  std::set<std::string> ListChangedNamedFiles(const LogState& state, const StoredCall& call);

 private:
  const std::string output_directory_;
  LoggedInputs inputs_;
};

}  // namespace metacomm::python
