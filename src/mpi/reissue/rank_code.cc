#include "mpi/reissue/rank_code.h"

#include "ensemble/identity/process_code.h"

namespace metacomm::mpi {

std::optional<RankCode> PinLoadedCode(SiteIndex site) {
  // Never destroyed, because exit handlers may call MPI.
  static auto& process = *new ProcessCode(*new EnsembleDefinition());
  if (!process.HasLoadedLibrary()) return std::nullopt;
  const Fingerprint previous = process.fingerprint();
  if (!process.UpdateFingerprint()) return std::nullopt;
  process.PinFiles(0);
  std::error_code ignored;
  RankCode code{site, std::filesystem::current_path(ignored)};
  for (const std::string& word : ReadCommandLine()) code.command += '\0' + word;
  for (const auto& [name, value] : process.fingerprint()) {
    if (!previous.contains(name) && name != kArgumentsComponent) code.components[name] = value;
  }
  return code;
}

std::vector<std::string> RankCodeRecord::Add(Rank rank, const RankCode& code) {
  Site& site = sites_[code.site];
  const std::array records = {&site.libraries, &site.programs_by_rank[rank],
                              &site.programs_by_command[code.command]};
  for (const Fingerprint* record : records) {
    if (auto differences = ListDifferences(*record, code.components); !differences.empty())
      return differences;
  }
  for (const auto& component : code.components) {
    for (Fingerprint* record : records) {
      if (component.first.starts_with(kLibraryPrefix) == (record == &site.libraries))
        record->insert(component);
    }
  }
  return {};
}

}  // namespace metacomm::mpi
