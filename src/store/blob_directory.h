// The files of one store (docs/internals/store.md). Several processes and hosts may use it at once.
#pragma once

#include <atomic>

#include "base/files/file_system.h"
#include "store/blob_reference.h"
#include "store/store_location.h"

namespace metacomm {

// An original is complete and synced. A copy of another store's blob may lack any chunk.
struct BlobFile {
  BlobId id;
  bool is_copy = false;
  auto operator<=>(const BlobFile&) const = default;
  METACOMM_FIELDS(id, is_copy)
};

// The path of a temporary file, and its size.
using UnfinishedWrite = std::pair<std::string, uint64_t>;

// Returns the Error that `operation` has thrown, if any.
std::optional<Error> CatchError(const std::function<void()>& operation);

// Whether the gateway of `context` has had a store on this host, in any launch.
bool HasServedStore(const ProcessContext& context);

// The methods block, and throw the errors of FileSystem unless stated otherwise.
class BlobDirectory {
 public:
  // New files go to `path`. Those of earlier_stores.owned_paths count as its own, and the others are only
  // read. The methods that handle many files add to `progress_count` as they go.
  BlobDirectory(FileSystem& file_system, std::string path, EarlierStores earlier_stores = {},
                std::atomic<uint32_t>* progress_count = nullptr)
      : file_system_(file_system),
        path_(std::move(path)),
        earlier_stores_(std::move(earlier_stores)),
        progress_count_(progress_count) {}

  const std::string& path() const { return path_; }
  // Whether any of its paths has an entry.
  bool HasEntries() const;

  // Returns nullopt if the chunk is missing or damaged, both in the original and in a copy. Throws if a file
  // that may have it cannot be read.
  std::optional<BlobChunk> ReadChunk(const BlobId& id, uint64_t index) const;
  bool HasOriginal(const BlobId& id) const;
  // It is not synced.
  void WriteCopyChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk) const;
  void RemoveBlob(const BlobFile& file) const;
  std::vector<BlobFile> ListBlobs() const;

  // An original appears only when all of its chunks are durable.
  class Writer {
   public:
    // `writer_id` differs from that of any other writer of the same blob.
    Writer(const BlobDirectory& directory, const BlobId& id, uint64_t writer_id);
    // Removes the chunks unless Commit has succeeded.
    ~Writer();

    void AppendChunk(const BlobChunk& chunk);
    void Commit();
    // Commits writers of one store with one sync of each directory. Returns their errors instead of throwing.
    static std::vector<std::optional<Error>> CommitGroup(std::span<Writer* const> writers);

   private:
    FileSystem& file_system_;
    const std::string store_path_, blob_path_;
    std::string temporary_path_;
    std::unique_ptr<File> file_;
    uint64_t chunk_count_ = 0;
  };
  void WriteOriginal(const BlobId& id, const SharedBytes& contents, uint64_t writer_id) const;
  // The files of Writers, which may have died.
  std::vector<UnfinishedWrite> ListUnfinishedWrites() const;
  // The Writer's Commit then fails.
  void RemoveUnfinishedWrite(const UnfinishedWrite& write) const { file_system_.RemoveFile(write.first); }

  // A process sees a gateway's store if it reads there the token that the gateway has written. ReadToken
  // returns 0 instead of throwing.
  void WriteToken(uint16_t gateway_index, uint64_t token) const;
  uint64_t ReadToken(uint16_t gateway_index) const;

  // Records, in each owned path that exists, that the job of `origin_location` has used it on `host`.
  void WriteOwner(const std::string& host, const std::string& origin_location) const;
  // Returns the origin locations by host.
  std::map<std::string, std::string> ReadOwners() const;
  // Makes hard links to the originals of each foreign path, once, so that their owner's deletions do not
  // reach this store. They stay readable at their paths if the file system refuses that.
  void LinkForeignBlobs() const;

 private:
  std::vector<std::string> ListPaths(bool includes_foreign_paths) const;
  void AppendBlobFiles(const std::string& store_path, std::vector<BlobFile>& files) const;
  void CountProgress() const {
    if (progress_count_ != nullptr) ++*progress_count_;
  }

  FileSystem& file_system_;
  const std::string path_;
  const EarlierStores earlier_stores_;
  std::atomic<uint32_t>* const progress_count_;
};

}  // namespace metacomm
