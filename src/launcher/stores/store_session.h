// A connection to `metacomm serve-store` on a host of a site, usually through ssh. It needs no running job.
#pragma once

#include "base/range_set.h"
#include "codec/file_codec.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "store/blob_directory.h"

namespace metacomm {

constexpr const char* kServeStoreCommand = "serve-store";

struct StoreQuery {
  enum Kind : uint8_t {
    kReadChunk,
    kVerifyBlob,
    kRemoveStore,
    kExtendRequest,
    kRunRequest,
    kFindBlobs,
    kLinkBlobs,
    kFindDirectory
  };
  Kind kind = kReadChunk;
  BlobId id;
  uint64_t index = 0;
  // kExtendRequest, which has no answer, has a part of the request. kFindBlobs has a vector of
  // ComputeBlobKey. kRemoveStore has the set of the origin locations that may own the store, or nothing for
  // any owner.
  // kLinkBlobs has the path of the store that gets the links, and kFindDirectory any path.
  SharedBytes request_part;
  METACOMM_FIELDS(kind, id, index, request_part)
};

struct StoreAnswer {
  bool is_found = false;
  uint64_t size = 0;  // With kRemoveStore, of the blobs that were removed.
  uint64_t checksum = 0;
  SharedBytes contents;  // Compressed in transit.
  // kRunRequest has answers with parts of its output, which may be empty, and then one with `is_found` and
  // its reply.
  SharedBytes output_part;
  RangeSet found_indices;  // With kFindBlobs, of the keys whose originals the store has.
  std::string error;       // The store cannot say whether it has the blob, or has not removed it.
  METACOMM_FIELDS(is_found, size, checksum, contents, output_part, found_indices, error)
};

uint64_t ComputeBlobKey(const BlobId& id);
// Returns the size of the blobs that it had.
uint64_t RemoveStore(const BlobDirectory& directory);

// Answers arrive in the order of the queries. The methods throw kSystem with the cause, such as ssh's
// message.
class StoreSession {
 public:
  // A few dozen queries may be sent ahead of their answers.
  static constexpr size_t kMaxPendingCount = 64;
  static constexpr size_t kMaxKeyCount = 1 << 16;  // Of one kFindBlobs.

  // `command` is from MakeHostCommand. It ends with the calling thread at the latest.
  explicit StoreSession(const CommandLine& command);
  ~StoreSession() { StopCommand(); }

  void SendQuery(const StoreQuery& query);
  StoreAnswer ReceiveAnswer();
  // Runs the StoreRequestHandler, however long that takes. Passes its output to `consume`, and returns its
  // reply.
  SharedBytes RunRequest(ByteView request, const std::function<void(ByteView)>& consume);
  bool has_greeting() const { return has_greeting_; }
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

// Computes something from the store's blobs. It passes its output to `write`, and returns a short reply.
using StoreRequestHandler = std::function<Bytes(const BlobDirectory& directory, const SharedBytes& request,
                                                const std::function<void(ByteView)>& write)>;

// The other end, on standard input and output.
void ServeStore(const std::string& path, const StoreRequestHandler& handle_request);

}  // namespace metacomm
