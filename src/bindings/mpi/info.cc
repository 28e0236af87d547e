// Info objects. No call takes a hint from one.
#include "bindings/mpi/arguments.h"

using namespace metacomm::mpi;

namespace {

// Keys and values, in the order of their first setting.
using Info = std::vector<std::pair<std::string, std::string>>;

HandleTable<Info>& GetInfoTable() {
  static auto& table = *[] {
    auto* result = new HandleTable<Info>(HandleKind::kInfo, MPI_ERR_INFO, "info object");
    result->Insert(std::make_shared<Info>());  // MPI_INFO_ENV
    return result;
  }();
  return table;
}

std::mutex info_mutex;

// Calls `function` with the object, under a lock.
template <typename Function>
int AccessInfo(const char* name, MPI_Info info, const Function& function) {
  return GuardCall(name, [&] {
    const std::lock_guard lock(info_mutex);
    function(*GetInfoTable().Get(info));
  });
}

std::string CheckText(const char* text, size_t max_size, int error_class) {
  std::string result = &Dereference(text);
  if (result.size() <= max_size) return result;
  throw MpiError(error_class, "the text has more than " + std::to_string(max_size) + " characters");
}

Info::iterator FindKey(Info& entries, const char* key) {
  return std::ranges::find(entries, CheckText(key, MPI_MAX_INFO_KEY, MPI_ERR_INFO_KEY),
                           &Info::value_type::first);
}

}  // namespace

int PMPI_Info_create(MPI_Info* info) {
  return GuardCall(__func__, [&] { Dereference(info) = GetInfoTable().Insert(std::make_shared<Info>()); });
}

int PMPI_Info_dup(MPI_Info info, MPI_Info* newinfo) {
  return AccessInfo(__func__, info, [&](Info& entries) {
    Dereference(newinfo) = GetInfoTable().Insert(std::make_shared<Info>(entries));
  });
}

int PMPI_Info_free(MPI_Info* info) {
  return GuardCall(__func__, [&] {
    if (Dereference(info) == MPI_INFO_ENV) throw MpiError(MPI_ERR_INFO, "MPI_INFO_ENV cannot be freed");
    GetInfoTable().Remove(*info);
    *info = MPI_INFO_NULL;
  });
}

int PMPI_Info_set(MPI_Info info, const char* key, const char* value) {
  return AccessInfo(__func__, info, [&](Info& entries) {
    std::string text = CheckText(value, MPI_MAX_INFO_VAL, MPI_ERR_INFO_VALUE);
    const auto entry = FindKey(entries, key);
    (entry == entries.end() ? entries.emplace_back(key, "") : *entry).second = std::move(text);
  });
}

int PMPI_Info_delete(MPI_Info info, const char* key) {
  return AccessInfo(__func__, info, [&](Info& entries) {
    const auto entry = FindKey(entries, key);
    if (entry == entries.end()) throw MpiError(MPI_ERR_INFO_NOKEY, std::string("there is no key ") + key);
    entries.erase(entry);
  });
}

int PMPI_Info_get(MPI_Info info, const char* key, int valuelen, char* value, int* flag) {
  return AccessInfo(__func__, info, [&](Info& entries) {
    CheckNonNegative(MPI_ERR_ARG, "valuelen", valuelen);
    const auto entry = FindKey(entries, key);
    Dereference(flag) = entry != entries.end();
    if (*flag != 0) ReportText(entry->second, static_cast<size_t>(valuelen) + 1, value, &valuelen);
  });
}

int PMPI_Info_get_valuelen(MPI_Info info, const char* key, int* valuelen, int* flag) {
  return AccessInfo(__func__, info, [&](Info& entries) {
    const auto entry = FindKey(entries, key);
    Dereference(flag) = entry != entries.end();
    if (*flag != 0) Dereference(valuelen) = static_cast<int>(entry->second.size());
  });
}

int PMPI_Info_get_nkeys(MPI_Info info, int* nkeys) {
  return AccessInfo(__func__, info,
                    [&](Info& entries) { Dereference(nkeys) = static_cast<int>(entries.size()); });
}

int PMPI_Info_get_nthkey(MPI_Info info, int n, char* key) {
  return AccessInfo(__func__, info, [&](Info& entries) {
    if (n < 0 || n >= std::ssize(entries)) ThrowInvalidValue(MPI_ERR_ARG, "key index", n);
    int length = 0;
    ReportText(entries[n].first, MPI_MAX_INFO_KEY + 1, key, &length);
  });
}

int PMPI_Comm_set_info(MPI_Comm comm, MPI_Info /*info*/) {
  return GuardCall(comm, __func__, [&] { GetLocalCommunicator(comm); });
}

int PMPI_Comm_get_info(MPI_Comm comm, MPI_Info* info_used) {
  return GuardCall(comm, __func__, [&] {
    GetLocalCommunicator(comm);
    Dereference(info_used) = GetInfoTable().Insert(std::make_shared<Info>());
  });
}
