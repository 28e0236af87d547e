#include "mpi/datatype/probed_types.h"

#include <mutex>
#include <unordered_map>
#include <utility>

#include "mpi/common/error.h"

namespace metacomm::mpi {
namespace {

constexpr int kMaxKey = 1 << 29;
// A key is valid until at least this many other types have been probed.
constexpr size_t kGenerationSize = 4096;

struct Table {
  std::mutex mutex;
  int latest_key = 0;
  std::unordered_map<uint64_t, int> keys;  // Of `types`, by type id.
  std::unordered_map<int, TypePtr> types, previous_types;
};

Table& GetTable() {
  static auto& table = *new Table;
  return table;
}

}  // namespace

int AddProbedType(const TypePtr& type) {
  Table& table = GetTable();
  const std::lock_guard lock(table.mutex);
  if (const auto entry = table.keys.find(type->id()); entry != table.keys.end()) return entry->second;
  if (table.types.size() == kGenerationSize) {
    table.previous_types = std::exchange(table.types, {});
    table.keys.clear();
  }
  table.latest_key = table.latest_key % kMaxKey + 1;
  table.types[table.latest_key] = type;
  return table.keys[type->id()] = table.latest_key;
}

TypePtr GetProbedType(int key) {
  Table& table = GetTable();
  const std::lock_guard lock(table.mutex);
  for (const auto* types : {&table.types, &table.previous_types}) {
    if (const auto entry = types->find(key); entry != types->end()) return entry->second;
  }
  throw MpiError(MPI_ERR_ARG, "the status is invalid, or messages of " + std::to_string(kGenerationSize) +
                                  " other types have been probed since");
}

}  // namespace metacomm::mpi
