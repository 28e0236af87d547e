#include "launcher/config/config_extension.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "launcher/config/config_table.h"

namespace metacomm {
namespace {

// Comparing the documents covers every key, also those that are added later.
std::string FindChangedKey(const toml::table& current, const toml::table& next,
                           const std::set<std::string_view>& ignored_keys) {
  for (const toml::table* table : {&current, &next}) {
    for (const auto& [key, value] : *table) {
      if (!ignored_keys.contains(key.str()) && current[key.str()] != next[key.str()])
        return std::string(key.str());
    }
  }
  return "";
}

toml::table GetSubtable(toml::node_view<const toml::node> node) {
  return node.is_table() ? *node.as_table() : toml::table();
}

std::string FindSiteChange(const SiteConfig& current, const SiteConfig& next,
                           const toml::table& current_table, const toml::table& next_table) {
  if (next.name != current.name) return "has moved or is missing; new sites go last";
  const char* batch_key = GetBatchTableName(current.batch.system);
  std::string key = FindChangedKey(current_table, next_table, {"workers", "hosts", batch_key});
  if (key.empty())
    key =
        FindChangedKey(GetSubtable(current_table[batch_key]), GetSubtable(next_table[batch_key]), {"nodes"});
  if (!key.empty()) return "has another " + key;
  if (next.has_automatic_workers != current.has_automatic_workers) return R"(differs in workers = "auto")";
  if (next.batch.node_count < current.batch.node_count && next.worker_count == current.worker_count)
    return "has fewer nodes for the same workers; lower workers too";
  if (next.batch.node_count > current.batch.node_count && next.worker_count == current.worker_count)
    return fmt::format("has more {}.nodes for the same workers; raise workers too", batch_key);
  return "";
}

}  // namespace

std::string FindNonAdditiveChange(const Config& current, const Config& next) {
  const toml::table current_table = ParseToml(current.text, "");
  const toml::table next_table = ParseToml(next.text, "");
  if (next.master_site != current.master_site) return "master_site differs";
  const std::string key = FindChangedKey(current_table, next_table, {"master_site", "site", "link"});
  if (!key.empty()) return key + " differs";
  if (next.sites.size() < current.sites.size()) return "a site is missing";
  for (size_t index = 0; index < current.sites.size(); ++index) {
    const SiteConfig& site = current.sites[index];
    const std::string change =
        FindSiteChange(site, next.sites[index], GetSubtable(current_table["site"][index]),
                       GetSubtable(next_table["site"][index]));
    if (!change.empty()) return fmt::format("site {} {}", site.name, change);
    if (site.launcher == LauncherKind::kManual && next.sites.size() > current.sites.size()) {
      return fmt::format("the gateways of the manual site {} cannot be restarted to learn of a new site",
                         site.name);
    }
  }
  std::vector<LinkConfig> kept_links = next.links;
  std::erase_if(kept_links, [&](const LinkConfig& link) {
    return std::max(link.dialing_site, link.listening_site) >= current.sites.size();
  });
  return std::ranges::is_permutation(current.links, kept_links) ? "" : "a link between its sites differs";
}

}  // namespace metacomm
