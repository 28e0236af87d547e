#include "testbed/emulator_configuration.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace metacomm {
namespace {

constexpr int kFormatVersion = 1;

nlohmann::json EncodeAddress(const SocketAddress& address) {
  return {{"host", address.host}, {"port", address.port}};
}

SocketAddress ParseAddress(const nlohmann::json& address) { return {address.at("host"), address.at("port")}; }

}  // namespace

void WriteEmulatorConfiguration(const std::string& output_directory, const std::vector<EmulatedLink>& links) {
  nlohmann::json document = {{"version", kFormatVersion}, {"links", nlohmann::json::array()}};
  for (const EmulatedLink& link : links) {
    nlohmann::json routes = nlohmann::json::array();
    for (const EmulatedRoute& route : link.routes) {
      routes.push_back(
          {{"listen", EncodeAddress(route.listen_address)}, {"target", EncodeAddress(route.target_address)}});
    }
    document["links"].push_back({{"dialing_site", link.dialing_site},
                                 {"listening_site", link.listening_site},
                                 {"bits_per_second", link.shape.bits_per_second},
                                 {"delay_seconds", ToSeconds(link.shape.delay)},
                                 {"queue_seconds", ToSeconds(link.shape.queue)},
                                 {"routes", routes}});
  }
  const std::string directory = output_directory + "/testbed";
  std::filesystem::create_directories(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  std::ofstream file(directory + "/links.json");
  if (!(file << document.dump(2) << '\n' << std::flush))
    ThrowSystemError("cannot write " + directory + "/links.json");
}

std::vector<EmulatedLink> ReadEmulatorConfiguration(const std::string& output_directory) {
  const std::string path = output_directory + "/testbed/links.json";
  std::ifstream file(path);
  if (!file) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} has no emulated links: cannot open {}", output_directory, path));
  }
  std::vector<EmulatedLink> links;
  try {
    const nlohmann::json document = nlohmann::json::parse(file);
    if (document.at("version") != kFormatVersion) {
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("{}: version {} is not supported; expected {}", path,
                              document.at("version").dump(), kFormatVersion));
    }
    for (const nlohmann::json& entry : document.at("links")) {
      EmulatedLink& link = links.emplace_back();
      link.dialing_site = entry.at("dialing_site");
      link.listening_site = entry.at("listening_site");
      link.shape = {entry.at("bits_per_second"), FromSeconds(entry.at("delay_seconds")),
                    FromSeconds(entry.at("queue_seconds"))};
      for (const nlohmann::json& route : entry.at("routes")) {
        link.routes.push_back({ParseAddress(route.at("listen")), ParseAddress(route.at("target"))});
      }
    }
  } catch (const nlohmann::json::exception& exception) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("{}: {}", path, exception.what()));
  }
  return links;
}

}  // namespace metacomm
