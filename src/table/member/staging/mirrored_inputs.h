// The copies of a run's input files on a replica's host, which may take over the master (docs/takeover.md).
#pragma once

#include <functional>

#include "table/member/staging/member_inputs.h"

namespace metacomm {

// Returns the reply to a request, or throws.
using InputRequestHandler = std::function<Bytes(const SharedBytes& request)>;

// Stores in the holder's `directory` what a master there needs: the large shared files and, unless this host
// has the originals, the members' inputs. An interrupted copy is resumed. Throws if something is missing
// then.
void MirrorInputFiles(const std::filesystem::path& directory, const InputRequestHandler& fetch);

// Does the same for kAppendedTableFile, and keeps the files of the current table usable.
void MirrorAppendedInputFiles(const std::filesystem::path& directory, const InputRequestHandler& fetch);

// Returns what answers `fetch` from the master's `directory`. It is not thread-safe.
InputRequestHandler MakeInputServer(const std::filesystem::path& directory);

// Reads the members' inputs from the copy in `directory` if that is complete, and otherwise from the
// originals.
class MemberInputSource {
 public:
  // `job` must outlive this object. `job_index` is that of its stage, or 0.
  MemberInputSource(const TableJob& job, const std::filesystem::path& directory, size_t job_index = 0);

  // See MemberInputReader::PackInput.
  Bytes PackInput(uint64_t unit_id);
  // A file server may be away for a while. After that, this throws, and the run can be resumed.
  Bytes PackInputWithRetries(uint64_t unit_id);

 private:
  MemberInputReader original_reader_;
  std::filesystem::path copy_directory_;
  std::set<uint64_t> batch_ends_;  // Empty unless the copy is complete.
  uint64_t loaded_end_ = 0;
  std::vector<SharedBytes> loaded_inputs_;
};

}  // namespace metacomm
