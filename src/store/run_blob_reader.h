// How the readers of an output directory get stored fields (docs/internals/store.md).
#pragma once

#include <mutex>
#include <set>

#include "store/blob_directory.h"

namespace metacomm {

// The standard input of `metacomm fetch-blobs DIR`, which has the code for ssh that the library lacks.
struct FetchRequest {
  // kVerify reads the originals at their sites, and kFind only lists them there. Neither copies anything.
  // kFind also makes hard links to those of foreign stores, and gives a failure for each that remains only
  // there.
  enum Mode : uint8_t { kCopy, kVerify, kFind };
  std::vector<BlobReference> references;
  Mode mode = kCopy;
  METACOMM_FIELDS(references, mode)
};

// Its standard output is a list of these.
struct FetchFailure {
  BlobReference reference;
  bool is_lost = false;  // Otherwise a store that may have it has not answered, or cannot read it.
  std::string message;
  METACOMM_FIELDS(reference, is_lost, message)
};

// The stores that a reader of `output_directory` opens itself.
struct LocalStores {
  explicit LocalStores(const std::string& output_directory);

  // Returns nullopt unless the chunk can be read from the blob's site or from fetched_path.
  std::optional<BlobChunk> ReadChunk(const BlobReference& reference, uint64_t index) const;
  bool HasOriginal(const BlobReference& reference) const;
  BlobDirectory GetFetchedStore() const { return {GetPosixFileSystem(), fetched_path}; }

  JobDescription job;
  uint64_t run_id = 0;
  std::vector<std::string> site_names;
  std::vector<StoreLocation> locations;           // Of the job and of the log.
  std::string fetched_path;                       // Has what was copied from the sites.
  std::vector<std::vector<BlobDirectory>> sites;  // They need not exist.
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

 private:
  std::vector<FetchFailure> RunFetchCommand(const FetchRequest& request) const;

  const std::string output_directory_, metacomm_path_;
  const LocalStores stores_;
  std::mutex mutex_;
  std::set<BlobId> fetched_blobs_;
};

[[noreturn]] void ThrowFetchFailure(const FetchFailure& failure);

}  // namespace metacomm
