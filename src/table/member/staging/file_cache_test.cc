#include "table/member/staging/file_cache.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/files/file_system.h"
#include "table/input/sha256_digest.h"

namespace metacomm {
namespace {

// Overwrites the first byte of each file, and advances its time as a write in a later clock tick does.
void DamageCachedFiles(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!entry.is_regular_file() || entry.file_size() == 0) continue;
    const auto time = entry.last_write_time();
    std::fstream(entry.path(), std::ios::in | std::ios::out) << '?';
    std::filesystem::last_write_time(entry.path(), time + 2s);
  }
}

// The target of each file is also its contents. The damage hits one complete copy and one partial copy.
TEST(FileCacheTest, CopyThatIsDamagedDuringTheTransferIsStoredAgain) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("file-cache-test-" + std::to_string(getpid()));
  std::vector<InputFile> files;
  for (const std::string contents : {"rain", "terrain"}) {
    files.push_back({.target = contents,
                     .sha256 = Sha256Digest(AsBytes(contents)).FormatDigest(),
                     .size = contents.size()});
  }
  int transfer_count = 0;
  const FileCache cache(directory, [&](const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
    const ByteView contents = AsBytes(file.target).subspan(offset);
    consume(contents.first(1));
    if (++transfer_count == 2) DamageCachedFiles(directory);
    consume(contents.subspan(1));
  });
  cache.StoreFiles({&files.front(), &files.back()});
  for (const InputFile& file : files) EXPECT_EQ(ReadFile(cache.StoreFile(file)), file.target);
  EXPECT_EQ(transfer_count, 4);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace metacomm
