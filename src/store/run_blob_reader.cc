#include "store/run_blob_reader.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/system/blocking_write.h"
#include "base/system/descriptor_pairs.h"
#include "base/system/executable.h"
#include "wire/directory_layout.h"

namespace metacomm {

LocalStores::LocalStores(const std::string& output_directory)
    : job(ParseJobDescription(ReadFile(fmt::format("{}/{}/{}", output_directory, kJobDirectory, kJobFile)))),
      locations(job.stores) {
  const LogState state = ReadStoreState(output_directory);
  run_id = ReadRunFile(output_directory).value_or(RunFile{.run = {state.run_id}}).run.id;
  fetched_path = fmt::format("{}/{}/fetched-{:016x}", output_directory, kStoresDirectory, run_id);
  MergeStoreLocations(locations, state.stores.locations);
  site_names = state.stores.site_names;
  while (site_names.size() < job.sites.size()) site_names.push_back(job.sites[site_names.size()].name);
  sites.resize(site_names.size());
  for (size_t site = 0; site < sites.size(); ++site) {
    const auto add_path = [&](const std::string& path) {
      if (std::ranges::count(sites[site], path, &BlobDirectory::path) == 0)
        sites[site].emplace_back(GetPosixFileSystem(), path);
    };
    // A reader may have been given a replica's directory.
    for (const std::string& directory : {output_directory, job.origin_directory}) {
      if (directory.empty()) continue;
      if (site < job.sites.size()) add_path(GetStoreDirectory(job, site, run_id, directory));
      for (const StoreLocation& location : locations) {
        if (location.site == site_names[site] &&
            (location.parent != StoreLocation::kSiteDirectory || location.access == StoreLocation::kLocal))
          add_path(GetStoreDirectory(location, run_id, directory));
      }
    }
    for (const StoreLocation& location : locations) {
      if (location.site == site_names[site] && location.parent == StoreLocation::kOutputDirectory &&
          !location.directory.empty())
        add_path(GetStoreDirectory(location, run_id, location.directory));
    }
  }
}

// `metacomm fetch-blobs` tells an error from a loss.
std::optional<BlobChunk> LocalStores::ReadChunk(const BlobReference& reference, uint64_t index) const {
  const auto read_chunk = [&](const BlobDirectory& directory) -> std::optional<BlobChunk> {
    try {
      return directory.ReadChunk(reference.id, index);
    } catch (const Error&) {
      return std::nullopt;
    }
  };
  for (const BlobDirectory& directory : sites.at(reference.site)) {
    if (std::optional<BlobChunk> chunk = read_chunk(directory)) return chunk;
  }
  return read_chunk(GetFetchedStore());
}

bool LocalStores::HasOriginal(const BlobReference& reference) const {
  return std::ranges::any_of(sites.at(reference.site), [&](const BlobDirectory& directory) {
    try {
      return directory.HasOriginal(reference.id);
    } catch (const Error&) {
      return false;
    }
  });
}

void ThrowFetchFailure(const FetchFailure& failure) {
  throw BlobUnavailable(failure.is_lost ? ErrorCode::kNotFound : ErrorCode::kSystem, failure.reference,
                        failure.message);
}

RunBlobReader::RunBlobReader(std::string output_directory, std::string metacomm_path)
    : output_directory_(std::move(output_directory)),
      metacomm_path_(std::move(metacomm_path)),
      stores_(output_directory_) {}

void RunBlobReader::ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                              const std::function<void(ByteView)>& consume) {
  VisitChunkRange(reference.id, offset, size, consume, [&](uint64_t index, uint64_t) {
    if (const std::optional<BlobChunk> chunk = stores_.ReadChunk(reference, index)) return chunk->contents;
    const std::lock_guard lock(mutex_);
    for (const FetchFailure& failure : RunFetchCommand({{reference}})) ThrowFetchFailure(failure);
    if (const std::optional<BlobChunk> chunk = stores_.ReadChunk(reference, index)) return chunk->contents;
    throw BlobUnavailable(ErrorCode::kSystem, reference,
                          "its copy in " + stores_.fetched_path + " is unreadable");
  });
}

std::vector<FetchFailure> RunBlobReader::FetchBlobs(std::vector<BlobReference> references) {
  const std::lock_guard lock(mutex_);
  std::erase_if(references, [&](const BlobReference& reference) {
    return fetched_blobs_.contains(reference.id) || stores_.HasOriginal(reference);
  });
  if (references.empty()) return {};
  std::vector<FetchFailure> failures = RunFetchCommand({references});
  for (const BlobReference& reference : references) fetched_blobs_.insert(reference.id);
  for (const FetchFailure& failure : failures) fetched_blobs_.erase(failure.reference.id);
  return failures;
}

std::vector<FetchFailure> RunBlobReader::RunFetchCommand(const FetchRequest& request) const {
  const std::vector<std::string> command = {metacomm_path_, "fetch-blobs", "--", output_directory_};
  SocketPair sockets;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO})
    posix_spawn_file_actions_adddup2(&actions, sockets.child_end.get(), descriptor);
  pid_t pid = 0;
  errno =
      posix_spawnp(&pid, command[0].c_str(), &actions, nullptr, ListStringPointers(command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (errno != 0) ThrowSystemError("cannot start " + metacomm_path_ + " to fetch stored fields");
  sockets.child_end = {};
  const int socket = sockets.parent_end.get();
  WriteBlocking(socket, Serialize(request), [](int descriptor, const uint8_t* data, size_t size) {
    return send(descriptor, data, size, MSG_NOSIGNAL);
  });
  shutdown(socket, SHUT_WR);
  Bytes answer;
  std::array<uint8_t, 4096> buffer{};
  for (ssize_t size = 0; (size = read(socket, buffer.data(), buffer.size())) != 0;) {
    if (size < 0 && errno != EINTR) break;
    answer.insert(answer.end(), buffer.begin(), buffer.begin() + std::max<ssize_t>(size, 0));
  }
  while (waitpid(pid, nullptr, 0) < 0 && errno == EINTR) continue;
  // It has printed the cause.
  if (answer.empty()) throw Error(ErrorCode::kSystem, "the stored fields were not fetched");
  return Deserialize<std::vector<FetchFailure>>(std::move(answer));
}

}  // namespace metacomm
