#include "launcher/process/repeated_update_check.h"

#include <utility>

#include "base/error.h"

namespace metacomm {
namespace {

[[noreturn]] void ThrowRepeatedUpdate(const std::filesystem::path& path) {
  throw Error(ErrorCode::kSystem, "it reads and changes " + path.string() +
                                      ", which its dead process may have changed for the same task");
}

}  // namespace

void RepeatedUpdateCheck::RecordUse(const std::filesystem::path& path, Use use) {
  const auto [entry, is_first_use] = files_.try_emplace(path, UsedFile{use});
  auto& [first_use, suspicion] = entry->second;
  if (is_first_use) suspicion = find_suspicion_(path);
  if (is_first_use && use >= Use::kWrite) suspicion = {.extended_size = suspicion.extended_size};
  if (is_first_use && (suspicion.is_gone || (use == Use::kRead && suspicion.is_ahead)))
    ThrowRepeatedUpdate(path);
  if ((suspicion.is_changed && (first_use == Use::kRead) != (use == Use::kRead)) ||
      (suspicion.is_replaced && first_use == Use::kRead && use == Use::kReplace))
    ThrowRepeatedUpdate(path);
  if (use >= Use::kWrite) suspicion.is_changed = false;
}

void RepeatedUpdateCheck::RecordWrite(const std::filesystem::path& path, uint64_t offset, uint64_t checksum) {
  const auto entry = files_.find(path);
  if (entry == files_.end()) return;
  if (std::exchange(entry->second.suspicion.extended_size, std::nullopt) == offset) ThrowRepeatedUpdate(path);
  const auto overwrite = entry->second.suspicion.overwrites.extract(offset);
  if (overwrite && checksum != 0 && overwrite.mapped() != checksum) ThrowRepeatedUpdate(path);
}

}  // namespace metacomm
