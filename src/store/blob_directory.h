// The files of one store (docs/internals/store.md). Several processes and hosts may use it at once.
#pragma once

#include "base/files/file_system.h"
#include "store/blob_reference.h"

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

// Returns the store of `site` for the processes whose agent has `agent_directory`.
std::string GetStoreDirectory(const JobDescription& job, SiteIndex site, uint64_t run_id,
                              const std::string& agent_directory);
// For a worker or a gateway.
std::string GetStoreDirectory(const ProcessContext& context);

// The methods block, and throw the errors of FileSystem unless stated otherwise.
class BlobDirectory {
 public:
  BlobDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  const std::string& path() const { return path_; }

  // Returns nullopt if the chunk is missing, damaged or unreadable, both in the original and in a copy.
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

 private:
  std::string GetBlobPath(const BlobFile& file) const;

  FileSystem& file_system_;
  const std::string path_;
};

}  // namespace metacomm
