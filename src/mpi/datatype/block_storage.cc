#include "mpi/datatype/block_storage.h"

#include <map>
#include <mutex>

namespace metacomm::mpi {
namespace {

constexpr size_t kMinReusedSize = 16 << 10;
constexpr size_t kMaxIdleSize = 32 << 20;

struct Pool {
  std::mutex mutex;
  std::multimap<size_t, std::unique_ptr<uint8_t[]>> idle_pieces;  // By size.
  size_t idle_size = 0;
};

}  // namespace

std::shared_ptr<uint8_t[]> AllocateBlockStorage(size_t size) {
  if (size < kMinReusedSize || size > kMaxIdleSize / 2)
    return std::make_shared_for_overwrite<uint8_t[]>(size);
  static Pool& pool = *new Pool;
  std::unique_ptr<uint8_t[]> piece;
  {
    const std::lock_guard lock(pool.mutex);
    if (const auto entry = pool.idle_pieces.lower_bound(size);
        entry != pool.idle_pieces.end() && entry->first < 2 * size) {
      // The latest of its size is likeliest to be in a cache.
      const auto latest = std::prev(pool.idle_pieces.upper_bound(entry->first));
      size = latest->first;
      pool.idle_size -= size;
      piece = std::move(pool.idle_pieces.extract(latest).mapped());
    }
  }
  if (!piece) piece = std::make_unique_for_overwrite<uint8_t[]>(size);
  return {piece.release(), [size](uint8_t* bytes) {
            const std::lock_guard lock(pool.mutex);
            if (pool.idle_size + size > kMaxIdleSize) {
              pool.idle_pieces.clear();
              pool.idle_size = 0;
            }
            pool.idle_pieces.emplace(size, bytes);
            pool.idle_size += size;
          }};
}

}  // namespace metacomm::mpi
