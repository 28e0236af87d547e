// A connection to `metacomm serve-store` on a host of a site, usually through ssh. It needs no running job.
#pragma once

#include "codec/file_codec.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "store/blob_directory.h"

namespace metacomm {

constexpr const char* kServeStoreCommand = "serve-store";

struct StoreQuery {
  enum Kind : uint8_t { kReadChunk, kVerifyBlob, kRemoveStore };
  Kind kind = kReadChunk;
  BlobId id;
  uint64_t index = 0;
  METACOMM_FIELDS(kind, id, index)
};

struct StoreAnswer {
  bool is_found = false;
  uint64_t size = 0;  // With kRemoveStore, of the blobs that were removed.
  uint64_t checksum = 0;
  SharedBytes contents;  // Compressed in transit.
  METACOMM_FIELDS(is_found, size, checksum, contents)
};

// Returns whether every chunk of the blob is in `directory`, and intact.
bool VerifyBlob(const BlobDirectory& directory, const BlobId& id);
// Returns the size of the blobs that it had.
uint64_t RemoveStore(const BlobDirectory& directory);

// Answers arrive in the order of the queries. The methods throw kSystem with the cause, such as ssh's
// message.
class StoreSession {
 public:
  // A few dozen queries may be sent ahead of their answers.
  static constexpr size_t kMaxPendingCount = 64;

  // `command` is from MakeHostCommand. It ends with the calling thread at the latest.
  explicit StoreSession(const CommandLine& command);
  ~StoreSession() { StopCommand(); }

  void SendQuery(const StoreQuery& query);
  StoreAnswer ReceiveAnswer();
  // Whether ssh has failed in a way that, if repeated, may lock the account.
  bool is_rejected() const { return is_rejected_; }

 private:
  ExitCode StopCommand();
  [[noreturn]] void ThrowDisconnection();

  SshWrapper wrapper_;
  FileDescriptor socket_;
  const FileDescriptor errors_ = CreateMemoryFile("");
  pid_t pid_ = 0;
  FileDecoder decoder_;
  bool has_greeting_ = false, is_rejected_ = false;
};

// The other end, on standard input and output.
void ServeStore(const std::string& path);

}  // namespace metacomm
