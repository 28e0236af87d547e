#include "launcher/stores/store_session.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <unordered_set>

#include "base/checksum.h"
#include "base/files/private_directory.h"
#include "base/system/blocking_write.h"
#include "launcher/process/output_pipe.h"
#include "launcher/ssh/site_access.h"

namespace metacomm {
namespace {

// The output of a login script precedes it. After it, each query and answer follows its size in 4 bytes.
constexpr std::string_view kStoreGreeting = "metacomm store 1\n";
constexpr uint32_t kMaxRecordSize = 4 * kBlobChunkSize;
// Longer than a slow disk takes to verify the largest blob.
constexpr time_t kAnswerTimeoutSeconds = 600;

// Returns false at the end of the stream, or after an error.
bool ReadExactly(int descriptor, std::span<uint8_t> buffer) {
  while (!buffer.empty()) {
    const ssize_t size = read(descriptor, buffer.data(), buffer.size());
    if (size == 0 || (size < 0 && errno != EINTR)) return false;
    buffer = buffer.subspan(std::max<ssize_t>(size, 0));
  }
  return true;
}

template <typename T>
std::optional<T> ReadSizedRecord(int descriptor) {
  Bytes bytes(sizeof(uint32_t));
  if (!ReadExactly(descriptor, bytes) || LoadBigEndian<uint32_t>(bytes.data()) > kMaxRecordSize)
    return std::nullopt;
  bytes.resize(LoadBigEndian<uint32_t>(bytes.data()));
  return ReadExactly(descriptor, bytes) ? std::optional(Deserialize<T>(std::move(bytes))) : std::nullopt;
}

template <typename T>
Bytes FormatSizedRecord(const T& value) {
  ByteWriter writer;
  writer.WriteFixed(uint32_t{0});
  WriteValue(writer, value);
  StoreBigEndian(writer.bytes().data(), static_cast<uint32_t>(writer.bytes().size() - sizeof(uint32_t)));
  return writer.TakeBytes();
}

// Empty answers keep the session alive. The process ends if the reader is gone.
Bytes RunRequestHandler(const StoreRequestHandler& handle_request, const BlobDirectory& directory,
                        const SharedBytes& request) {
  std::mutex mutex;
  const auto send_part = [&](ByteView part) {
    const std::lock_guard lock(mutex);
    if (!WriteAll(STDOUT_FILENO, AsText(FormatSizedRecord(StoreAnswer{.output_part = {nullptr, part}}))))
      _exit(1);
  };
  const auto write_output = [&](ByteView bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kBlobChunkSize)
      send_part(bytes.subspan(offset, std::min<size_t>(kBlobChunkSize, bytes.size() - offset)));
  };
  std::future<Bytes> reply =
      std::async(std::launch::async, [&] { return handle_request(directory, request, write_output); });
  while (reply.wait_for(10s) != std::future_status::ready) send_part({});
  return reply.get();
}

// Answers the queries that need no request.
class StoreResponder {
 public:
  explicit StoreResponder(const BlobDirectory& directory) : directory_(directory) {}

  StoreAnswer AnswerQuery(const StoreQuery& query) {
    try {
      if (query.kind == StoreQuery::kVerifyBlob) return {VerifyBlob(query.id)};
      if (query.kind == StoreQuery::kFindBlobs) return {.found_indices = FindBlobs(query.request_part)};
      if (query.kind == StoreQuery::kLinkBlobs) return LinkBlobs(std::string(AsText(query.request_part)));
      if (query.kind == StoreQuery::kFindDirectory)
        return {std::filesystem::is_directory(AsText(query.request_part))};
      if (query.kind == StoreQuery::kRemoveStore) return RemoveOwnedStore(query.request_part);
      const std::optional<BlobChunk> chunk = directory_.ReadChunk(query.id, query.index);
      if (!chunk) return {};
      // A chunk is predicted from the same chunk of the previous members.
      return {true, 0, chunk->checksum,
              encoder_.Encode(chunk->contents, CompressionLevel::kFastPrediction, query.id.field_index,
                              query.index * kMaxFilePartSize)};
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  }

 private:
  bool VerifyBlob(const BlobId& id) const {
    for (uint64_t index = 0; index < id.CountChunks(); ++index) {
      if (!directory_.ReadChunk(id, index)) return false;
    }
    return true;
  }

  RangeSet FindBlobs(const SharedBytes& serialized_keys) {
    if (keys_.empty()) {
      for (const BlobFile& file : directory_.ListBlobs()) {
        if (!file.is_copy) keys_.insert(ComputeBlobKey(file.id));
      }
    }
    RangeSet indices;
    const auto keys = Deserialize<std::vector<uint64_t>>(serialized_keys);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (keys_.contains(keys[index])) indices.Insert(index);
    }
    return indices;
  }

  StoreAnswer LinkBlobs(const std::string& path) const {
    if (!directory_.HasEntries()) return {};
    umask(077);
    ClaimPrivateDirectory(path, "directory");
    BlobDirectory(GetPosixFileSystem(), path, {.foreign_paths = {directory_.path()}}).LinkForeignBlobs();
    return {};
  }

  StoreAnswer RemoveOwnedStore(const SharedBytes& serialized_owners) const {
    for (const auto& [host, owner] : directory_.ReadOwners()) {
      if (!serialized_owners.empty() &&
          !Deserialize<std::set<std::string>>(serialized_owners).contains(owner))
        return {.error = owner + " has continued the run, and needs " + directory_.path()};
    }
    return {.size = RemoveStore(directory_)};
  }

  const BlobDirectory& directory_;
  FileEncoder encoder_;
  std::unordered_set<uint64_t> keys_;
};

}  // namespace

uint64_t ComputeBlobKey(const BlobId& id) { return ComputeChecksum(Serialize(id)); }

uint64_t RemoveStore(const BlobDirectory& directory) {
  uint64_t size = 0;
  for (const BlobFile& file : directory.ListBlobs()) size += file.id.size;
  std::filesystem::remove_all(directory.path());
  return size;
}

StoreSession::StoreSession(const CommandLine& command) {
  SocketPair sockets;
  socket_ = std::move(sockets.parent_end);
  const timeval timeout{.tv_sec = kAnswerTimeoutSeconds};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  pid_ = SpawnProcess({.command = wrapper_.WrapCommand(command),
                       .input = sockets.child_end.get(),
                       .output = sockets.child_end.get(),
                       .error = errors_.get()});
}

ExitCode StoreSession::StopCommand() {
  if (pid_ == 0) return {};
  socket_ = {};
  int status = 0;
  if (!WaitUntil(1s, [&] { return waitpid(pid_, &status, WNOHANG) != 0; })) {
    kill(-pid_, SIGKILL);
    waitpid(pid_, &status, 0);
  }
  pid_ = 0;
  return DecodeWaitStatus(status);
}

void StoreSession::ThrowDisconnection() {
  const ExitCode exit = StopCommand();
  const std::string output = ReadMemoryFile(errors_), rejection = FindAuthenticationFailure(output);
  is_rejected_ = !rejection.empty() || (!has_greeting_ && IsSilentSshFailure(exit.status, output));
  throw Error(ErrorCode::kSystem, !rejection.empty() ? rejection
                                  : output.empty()   ? "no answer"
                                                     : GetLastLine(output));
}

// After an error, ReceiveAnswer gives the cause.
void StoreSession::SendQuery(const StoreQuery& query) {
  WriteBlocking(socket_.get(), FormatSizedRecord(query),
                [](int descriptor, const uint8_t* data, size_t size) {
                  return send(descriptor, data, size, MSG_NOSIGNAL);
                });
}

StoreAnswer StoreSession::ReceiveAnswer() {
  for (std::string text; !has_greeting_; has_greeting_ = text.ends_with(kStoreGreeting)) {
    uint8_t byte = 0;
    if (!ReadExactly(socket_.get(), {&byte, 1})) ThrowDisconnection();
    text += static_cast<char>(byte);
  }
  std::optional<StoreAnswer> answer = ReadSizedRecord<StoreAnswer>(socket_.get());
  if (!answer) ThrowDisconnection();
  if (!answer->contents.empty()) answer->contents = decoder_.Decode(answer->contents);
  return *answer;
}

SharedBytes StoreSession::RunRequest(ByteView request, const std::function<void(ByteView)>& consume) {
  for (size_t offset = 0; offset < request.size(); offset += kBlobChunkSize) {
    const ByteView part = request.subspan(offset, std::min<size_t>(kBlobChunkSize, request.size() - offset));
    SendQuery({.kind = StoreQuery::kExtendRequest, .request_part = {nullptr, part}});
  }
  SendQuery({StoreQuery::kRunRequest});
  StoreAnswer answer;
  while (!(answer = ReceiveAnswer()).is_found) consume(answer.output_part);
  return answer.output_part;
}

void ServeStore(const std::string& path, const StoreRequestHandler& handle_request) {
  Bytes request;
  const BlobDirectory directory(GetPosixFileSystem(), path);
  StoreResponder responder(directory);
  WriteAll(STDOUT_FILENO, kStoreGreeting);
  while (const std::optional<StoreQuery> query = ReadSizedRecord<StoreQuery>(STDIN_FILENO)) {
    if (query->kind == StoreQuery::kExtendRequest) {
      request.insert(request.end(), query->request_part.view().begin(), query->request_part.view().end());
      continue;
    }
    StoreAnswer answer;
    if (query->kind == StoreQuery::kRunRequest) {
      answer = {.is_found = true,
                .output_part = RunRequestHandler(handle_request, directory, std::exchange(request, {}))};
    } else {
      answer = responder.AnswerQuery(*query);
    }
    if (!WriteAll(STDOUT_FILENO, AsText(FormatSizedRecord(answer)))) return;
  }
}

}  // namespace metacomm
