#include "status/network_status.h"

#include "launcher/config/job_files.h"
#include "launcher/supervisor/job_status.h"

namespace metacomm {
namespace {

// Only connected sites count: the last report of an unreachable one is from before the cut.
Json DescribeLink(const Json& sites, const std::string& first_name, const std::string& second_name) {
  Json link = {{"sites", {first_name, second_name}}, {"state", "unknown"}, {"round_trip_seconds", nullptr}};
  for (const Json& site : sites) {
    if (site["state"] != "connected" || (site["name"] != first_name && site["name"] != second_name)) continue;
    for (const Json& report : site.value("links", Json::array())) {
      if (report["peer"] != (site["name"] == first_name ? second_name : first_name)) continue;
      const bool is_direct = report["is_up"] == true && report["is_detoured"] == false;
      link["state"] = is_direct ? "up" : report["is_up"] == true ? "detoured" : "down";
      link["round_trip_seconds"] = is_direct ? report["round_trip_seconds"] : Json();
      if (!is_direct) return link;
    }
  }
  return link;
}

}  // namespace

void AddNetworkStatus(const JobDescription& job, Json& status) {
  const Json& state = status["state"];
  const bool has_ended = state != "starting" && state != "running" && state != "paused";
  // A master lists no sites until its log is open.
  Json sites = Json::array();
  for (const SiteDescription& description : job.sites) {
    Json site = {{"name", description.name}, {"state", "waiting"}, {"abi", description.abi}};
    for (const Json& report : status["sites"]) {
      if (report["name"] == description.name && state != "starting") site.update(report);
    }
    if (has_ended) site.update({{"state", "stopped"}, {"worker_count", 0}, {"queued_count", 0}});
    if (state == "complete" || state == "failed") site.update({{"backlog_bytes", 0}, {"backlog_count", 0}});
    sites.push_back(std::move(site));
  }
  status["master_site"] = job.sites[job.master_site].name;
  status["links"] = Json::array();
  for (const LinkDescription& link : job.links) {
    const auto [first, second] = std::minmax(link.dialing_site, link.listening_site);
    status["links"].push_back(DescribeLink(sites, job.sites[first].name, job.sites[second].name));
  }
  status["sites"] = std::move(sites);
}

Json GetNetworkStatus(const Path& output_directory) {
  Json status = GetJobStatus(output_directory, false);
  AddNetworkStatus(ReadJobDescription(FindJobDirectory(output_directory)), status);
  return status;
}

}  // namespace metacomm
