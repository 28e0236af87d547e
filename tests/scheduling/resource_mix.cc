#include "resource_mix.h"

#include <list>
#include <numeric>
#include <random>

namespace metacomm::scheduling {
namespace {

constexpr uint64_t kMixGibibyte = uint64_t{1} << 30;

struct ListedHost {
  const SiteShape* site;
  ResourceAmounts free;
};

// Returns the hosts of one site on which the unit can start and end within their allocation, or none.
std::vector<ListedHost*> FindFreeHosts(std::vector<ListedHost>& hosts, const ResourceNeeds& needs,
                                       double seconds, double time) {
  std::vector<ListedHost*> group;
  for (ListedHost& host : hosts) {
    const double limit = host.site->allocation_seconds;
    if (!host.free.Covers(needs.GetAmounts(1)) ||
        (limit != kNever && std::fmod(time + 1e-9, limit) + seconds > limit))
      continue;
    if (!group.empty() && group.front()->site != host.site) group.clear();
    group.push_back(&host);
    if (group.size() == needs.GetHostCount()) return group;
  }
  return {};
}

double RunListSchedule(const JobShape& shape, std::list<uint64_t> queue) {
  std::vector<ListedHost> hosts;
  for (const SiteShape& site : shape.sites)
    hosts.resize(hosts.size() + site.worker_count / site.host_size.core_count, {&site, site.host_size});
  // The others leave the hosts with GPUs until last.
  std::ranges::stable_sort(hosts, {}, [](const ListedHost& host) { return host.free.gpu_count; });
  std::multimap<double, std::pair<ListedHost*, ResourceAmounts>> ends;
  for (double time = 0;;) {
    const auto has_free_core = [&] {
      return std::ranges::any_of(hosts, [](const ListedHost& host) { return host.free.core_count > 0; });
    };
    for (auto unit = queue.begin(); unit != queue.end() && has_free_core();) {
      const ResourceNeeds& needs = shape.classes[*unit].needs;
      const double seconds = shape.units[*unit].seconds;
      const std::vector<ListedHost*> group = FindFreeHosts(hosts, needs, seconds, time);
      for (ListedHost* host : group) {
        host->free.Subtract(needs.GetAmounts(1));
        ends.insert({time + seconds, {host, needs.GetAmounts(1)}});
      }
      unit = group.empty() ? std::next(unit) : queue.erase(unit);
    }
    if (queue.empty()) return ends.rbegin()->first;
    double next_time = kNever;
    if (!ends.empty()) next_time = ends.begin()->first;
    for (const SiteShape& site : shape.sites)
      next_time = std::min(
          next_time, (std::floor((time + 1e-9) / site.allocation_seconds) + 1) * site.allocation_seconds);
    for (time = next_time; !ends.empty() && ends.begin()->first <= time; ends.erase(ends.begin()))
      ends.begin()->second.first->free.Add(ends.begin()->second.second);
  }
}

}  // namespace

JobShape DrawResourceMix(uint64_t seed, const MixOptions& options) {
  std::mt19937_64 random(seed);
  const auto draw_real = [&](double low, double high) {
    return low * std::pow(high / low, static_cast<double>(random() >> 11) / 0x1p53);
  };
  JobShape shape;
  const uint32_t core_count = 8U << random() % 3;
  uint64_t total_core_count = 0;
  for (size_t count = 1 + random() % options.max_site_count; shape.sites.size() < count;) {
    // The first site has hosts for every class.
    const bool is_first = shape.sites.empty();
    const auto worker_count = static_cast<uint32_t>(core_count * ((is_first ? 4 : 2) + random() % 5));
    SiteShape& site =
        shape.sites.emplace_back(is_first ? SiteShape{worker_count} : MakeRemoteSite(worker_count));
    site.host_size = {core_count, core_count * (is_first ? 4 : 2 + 2 * (random() % 2)) * kMixGibibyte,
                      is_first || random() % 2 == 0 ? 1 + random() % 2 : 0};
    total_core_count += worker_count;
  }
  const std::vector<ResourceNeeds> all_needs = {{1, kMixGibibyte},
                                                {4, 8 * kMixGibibyte},
                                                {core_count / 2, core_count * kMixGibibyte},
                                                {core_count, core_count * kMixGibibyte},
                                                {2, 3 * kMixGibibyte * core_count},
                                                {2, 4 * kMixGibibyte, 1},
                                                {core_count, core_count * kMixGibibyte, {}, 2},
                                                {core_count, core_count * kMixGibibyte, {}, 4}};
  std::vector<std::pair<UnitClass, double>> classes;  // With their weights.
  double total_weight = 0;
  for (const ResourceNeeds& needs : all_needs) {
    if (!classes.empty() && random() % 2 == 0) continue;
    // Units that hold a host's memory or GPU with few cores are few.
    const double weight = draw_real(0.2, 1) * (needs.core_count == 2 ? 4.0 / core_count / 2 : 1);
    classes.emplace_back(UnitClass{needs, options.has_priorities ? static_cast<int32_t>(random() % 3) : 0},
                         weight);
    total_weight += weight;
  }
  const double mean_seconds = 60,
               total_seconds = draw_real(20, 60) * mean_seconds * static_cast<double>(total_core_count);
  std::vector<std::pair<UnitClass, Member>> units;
  for (const auto& [unit_class, weight] : classes) {
    const double class_seconds = mean_seconds * draw_real(0.5, 2), sigma = draw_real(0.3, 1);
    const uint32_t unit_core_count = unit_class.needs.core_count * unit_class.needs.GetHostCount();
    const auto count =
        static_cast<size_t>(1 + total_seconds * weight / total_weight / class_seconds / unit_core_count);
    std::vector<Member> members = DrawMembers(random(), count, sigma, options.explained_share);
    const double scale = class_seconds * static_cast<double>(count) /
                         std::transform_reduce(members.begin(), members.end(), 0.0, std::plus(),
                                               [](const Member& member) { return member.seconds; });
    for (Member& member : members) {
      member.seconds *= scale;
      member.features.insert(member.features.end(),
                             {static_cast<float>(class_seconds), static_cast<float>(sigma)});
      units.emplace_back(unit_class, std::move(member));
    }
  }
  for (size_t index = units.size(); index > 1; --index) std::swap(units[index - 1], units[random() % index]);
  for (auto& [unit_class, member] : units) {
    shape.units.push_back({member.seconds});
    shape.classes.push_back(unit_class);
    shape.features.push_back(std::move(member.features));
  }
  const double longest_seconds = std::ranges::max(shape.units, {}, &UnitShape::seconds).seconds;
  for (SiteShape& site : shape.sites) {
    if (random() % 2 == 0)
      site.allocation_seconds = std::max(1.2 * longest_seconds, draw_real(15, 40) * mean_seconds);
  }
  return shape;
}

double ComputePackedListMakespan(const JobShape& shape) {
  const auto get_seconds = [&](uint64_t unit_id) { return shape.units[unit_id].seconds; };
  const auto get_size = [&](uint64_t unit_id) {
    const ResourceNeeds& needs = shape.classes[unit_id].needs;
    const ResourceAmounts& host = shape.sites.front().host_size;
    return needs.GetHostCount() / static_cast<double>(host.CountFitting(needs.GetAmounts(1)));
  };
  const std::vector<std::function<double(uint64_t)>> keys = {
      get_seconds, [&](uint64_t unit_id) { return get_size(unit_id) * get_seconds(unit_id); },
      [&](uint64_t unit_id) { return 1e9 * get_size(unit_id) + get_seconds(unit_id); }};
  double makespan = kNever;
  for (const auto& get_key : keys) {
    std::vector<uint64_t> order(shape.units.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), get_key);
    makespan = std::min(makespan, RunListSchedule(shape, {order.begin(), order.end()}));
  }
  return makespan;
}

}  // namespace metacomm::scheduling
