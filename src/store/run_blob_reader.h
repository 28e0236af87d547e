// How the readers of an output directory get stored fields (docs/internals/store.md).
#pragma once

#include <mutex>
#include <set>

#include "store/blob_directory.h"

namespace metacomm {

// The standard input of `metacomm fetch-blobs DIR`, which has the code for ssh that the library lacks.
struct FetchRequest {
  std::vector<BlobReference> references;
  bool only_verifies = false;  // The originals are read at their sites, and nothing is copied.
  METACOMM_FIELDS(references, only_verifies)
};

// Its standard output is a list of these.
struct FetchFailure {
  BlobReference reference;
  bool is_lost = false;  // Otherwise a host that may have it has not answered.
  std::string message;
  METACOMM_FIELDS(reference, is_lost, message)
};

// The stores that a reader of `output_directory` opens itself.
struct LocalStores {
  LocalStores(const std::string& output_directory, const JobDescription& job);

  // Returns nullopt unless the blob's site or `fetched` has the chunk.
  std::optional<BlobChunk> ReadChunk(const BlobReference& reference, uint64_t index) const;

  uint64_t run_id = 0;
  BlobDirectory fetched;  // Has what was copied from the sites.
  std::vector<std::vector<BlobDirectory>>
      sites;  // They need not exist. The first is that of `output_directory`.
};

// Reads the stores that this host sees, and copies other blobs into the output directory first. That needs no
// running job, and continues where an earlier process has stopped. Thread-safe.
class RunBlobReader : public BlobReader {
 public:
  // `metacomm_path` is looked up in PATH unless it has a slash.
  RunBlobReader(std::string output_directory, std::string metacomm_path);

  void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                 const std::function<void(ByteView)>& consume) override;
  // Copies many blobs at a time, from all sites at once, and shows the progress on a terminal.
  std::vector<FetchFailure> FetchBlobs(std::vector<BlobReference> references);
  // Returns the blobs whose originals are not intact.
  std::vector<FetchFailure> VerifyBlobs(std::vector<BlobReference> references) const {
    return RunFetchCommand({std::move(references), true});
  }

 private:
  std::vector<FetchFailure> RunFetchCommand(const FetchRequest& request) const;

  const std::string output_directory_, metacomm_path_;
  const LocalStores stores_;
  std::mutex mutex_;
  std::set<BlobId> fetched_blobs_;
};

[[noreturn]] void ThrowFetchFailure(const FetchFailure& failure);

}  // namespace metacomm
