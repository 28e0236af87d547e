// The messages of the store's protocol (docs/internals/store.md).
#pragma once

#include <variant>

#include "store/blob_directory.h"
#include "store/master_store.h"
#include "store/store_packet.h"

namespace metacomm {

// ---- Reads: from a worker, the master or a gateway, to a gateway. ----

// Where the receiver looks for a chunk.
enum class ChunkScope : uint8_t { kDisk, kSite, kAllSites };

// It is sent again only if the receiver changes or restarts.
struct ChunkRequest {
  BlobReference reference;
  uint64_t index = 0;
  ChunkScope scope = ChunkScope::kAllSites;
  METACOMM_FIELDS(reference, index, scope)
};

struct ChunkReply {
  enum Status : uint8_t { kFound, kMissing, kUnreachable };
  BlobId id;
  uint64_t index = 0;
  ChunkScope scope = ChunkScope::kAllSites;
  Status status = kMissing;
  uint64_t checksum = 0;
  SharedBytes tail;
  METACOMM_FIELDS(id, index, scope, status, checksum)
};

// ---- Writes: between a worker and a gateway of its site. A connection has one at a time. ----

struct WriteRequest {
  uint64_t write_id = 0;  // Unique for the worker's incarnation.
  BlobId id;
  std::string field_name;
  uint64_t token = 0;  // The gateway's, as the worker reads it in its own view of the store.
  uint64_t checksum = 0;
  SharedBytes tail;  // A small blob of a worker without a token, which then gets no kUpload.
  METACOMM_FIELDS(write_id, id, field_name, token, checksum)
};

struct WriteReply {
  enum Status : uint8_t { kWriteDirectly, kUpload, kStored, kFull, kFailed };
  uint64_t write_id = 0;
  Status status = kFailed;
  uint64_t chunk_limit = 0;  // With kUpload: the chunks below this index may be sent.
  std::string message;       // With kFull or kFailed.
  METACOMM_FIELDS(write_id, status, chunk_limit, message)
};

struct UploadChunk {
  uint64_t checksum = 0;
  SharedBytes tail;
  METACOMM_FIELDS(checksum)
};

// Follows kWriteDirectly, on any connection.
struct DirectWriteEnd {
  BlobId id;
  bool is_stored = false;
  METACOMM_FIELDS(id, is_stored)
};

// ---- Between the gateways of a site. ----

// The sender has written `token` to its store.
struct StoreAnnouncement {
  uint64_t token = 0;
  METACOMM_FIELDS(token)
};

// ---- Between a gateway and the master, through a gateway of the master's site. Either may be lost. ----

// A gateway repeats a report until the directive with its sequence number arrives.
struct StoreReport {
  GatewayId gateway;
  uint64_t session = 0;     // Of the latest directive.
  uint64_t sequence = 0;    // Unique among the gateway's incarnations.
  bool is_passive = false;  // Another gateway reports the same store.
  StoreUsage usage;
  std::vector<BlobFile> added_files;  // Not yet reported in this session.
  bool has_more_files = false;
  std::vector<BlobReference> lost_blobs, unavailable_blobs;
  METACOMM_FIELDS(gateway, session, sequence, is_passive, usage, added_files, has_more_files, lost_blobs,
                  unavailable_blobs)
};

struct StoreDirective {
  GatewayId gateway;
  uint64_t session = 0;  // If it is not the report's, the master has ignored added_files, and knows no file.
  uint64_t sequence = 0;
  std::vector<BlobFile> deleted_files;
  bool requests_listing = false;  // Later reports have has_more_files until a new listing has ended.
  // Every unit has its outcome. Writes wait, and reports have has_more_files until those in progress have
  // ended.
  bool holds_writes = false;
  METACOMM_FIELDS(gateway, session, sequence, deleted_files, requests_listing, holds_writes)
};

// The index of an alternative is its tag on the wire: append only.
using StoreMessage = std::variant<ChunkRequest, ChunkReply, WriteRequest, WriteReply, UploadChunk,
                                  DirectWriteEnd, StoreAnnouncement, StoreReport, StoreDirective>;

StorePacket EncodeStoreMessage(const StoreMessage& message);
// Throws kProtocol.
StoreMessage DecodeStoreMessage(const StorePacket& packet);

}  // namespace metacomm
