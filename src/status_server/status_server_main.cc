// status_server OUTPUT_DIRECTORY PORT: what `metacomm status --serve` executes (docs/status.md).
#include <fmt/ranges.h>
#include <httplib.h>

#include <cmath>
#include <csignal>

#include "base/error.h"
#include "launcher/supervisor/status_reader.h"
#include "page_files.h"
#include "status/metrics.h"
#include "status/status_derivation.h"
#include "status/status_history.h"
#include "status_server/bounded_server.h"
#include "status_server/ensemble_plot.h"
#include "status_server/failure_summary.h"
#include "wire/directory_layout.h"
#include "wire/hmac.h"

namespace metacomm {
namespace {

constexpr const char* kLoopbackAddress = "127.0.0.1";
constexpr const char* kTextType = "text/plain; charset=utf-8";
constexpr const char* kJsonType = "application/json";
constexpr size_t kShownRunningUnitCount = 5;

// A page of another origin can resolve its own name to the loopback address, but cannot change this header.
// Any port is accepted, because an ssh tunnel may have another.
bool HasLoopbackHost(const httplib::Request& request) {
  static const std::regex kPattern(R"((localhost|127\.0\.0\.1|\[::1\])(:\d{1,5})?)", std::regex::icase);
  return request.get_header_value_count("Host") == 1 &&
         std::regex_match(request.get_header_value("Host"), kPattern);
}

// METACOMM_STATUS_TOKEN lets a Prometheus configuration outlast restarts of the server.
std::string ChooseToken() {
  const char* token = std::getenv("METACOMM_STATUS_TOKEN");
  if (token == nullptr) return fmt::format("{:02x}", fmt::join(GenerateRandomBytes(24), ""));
  if (!std::regex_match(token, std::regex("[A-Za-z0-9_-]{16,256}"))) {
    throw Error(ErrorCode::kInvalidArgument,
                "METACOMM_STATUS_TOKEN must have 16 to 256 characters of A-Z, a-z, 0-9, _ and -");
  }
  return token;
}

// No cookie is used: a browser would also send it to other users' servers on other ports of this host.
bool HasToken(const httplib::Request& request, const std::string& token) {
  return AreDigestsEqual(AsBytes(request.get_param_value("token")), AsBytes(token)) ||
         AreDigestsEqual(AsBytes(request.get_header_value("Authorization")), AsBytes("Bearer " + token));
}

// The page's scripts and style sheets are the same for every job, and need no token.
const PageFile* FindPublicFile(const std::string& path) {
  const auto* file = std::ranges::find(kPageFiles, path, &PageFile::path);
  return file == std::end(kPageFiles) || path.ends_with(".html") ? nullptr : file;
}

void RestrictAccess(httplib::Server& server, const std::string& token) {
  server.set_default_headers({{"Content-Security-Policy",
                               "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
                               "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Referrer-Policy", "no-referrer"},
                              {"Cross-Origin-Resource-Policy", "same-origin"},
                              {"Cache-Control", "no-store"}});
  server.set_pre_routing_handler([token](const httplib::Request& request, httplib::Response& response) {
    if (!HasLoopbackHost(request)) {
      response.status = 403;
      response.set_content("The Host header must be localhost, 127.0.0.1 or [::1].\n", kTextType);
    } else if (request.method != "GET" && request.method != "HEAD") {
      response.status = 405;
      response.set_header("Allow", "GET, HEAD");
    } else if (FindPublicFile(request.path) == nullptr && !HasToken(request, token)) {
      response.status = 401;
      response.set_header("WWW-Authenticate", "Bearer");
      response.set_content(
          "The token is missing or wrong. Open the URL that `metacomm status --serve` printed.\n", kTextType);
    } else {
      // The library would compress with Brotli at its slowest level, and serve ranges of changing documents.
      auto& editable_request = const_cast<httplib::Request&>(request);
      editable_request.headers.erase("Accept-Encoding");
      editable_request.ranges.clear();
      return httplib::Server::HandlerResponse::Unhandled;
    }
    return httplib::Server::HandlerResponse::Handled;
  });
  // The default is SO_REUSEPORT, with which two servers would share one port.
  server.set_socket_options([](int socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  });
}

void AddRoute(httplib::Server& server, const std::string& pattern, const char* content_type,
              const std::function<std::string(const httplib::Request&)>& get_content) {
  server.Get(pattern, [=](const httplib::Request& request, httplib::Response& response) {
    try {
      response.set_content(get_content(request), content_type);
    } catch (const std::exception& exception) {
      response.status = 503;
      response.set_content(std::string(exception.what()) + "\n", kTextType);
    }
  });
}

PlotWindow ParseWindow(const httplib::Request& request, const std::string& axis_name) {
  const auto parse = [&](const char* suffix) -> std::optional<double> {
    const std::string text = request.get_param_value(axis_name + suffix);
    return text.empty() ? std::nullopt : std::optional(std::stod(text));
  };
  return {parse("_begin"), parse("_end"),
          static_cast<uint64_t>(std::fmin(std::fmax(parse("_pixels").value_or(1e6), 1), 1e6))};
}

void ServeStatus(const Path& directory, int port) {
  FailureSummary failures(directory);
  BoundedServer server;
  const std::string token = ChooseToken();
  RestrictAccess(server, token);
  for (const PageFile& file : kPageFiles) {
    AddRoute(server, file.path == "/status.html" ? "/" : std::string(file.path), file.content_type,
             [&file](const auto&) { return std::string(file.contents); });
  }
  AddRoute(server, R"(/status\.json)", kJsonType, [&](const auto&) {
    JobStatus status = MarkSitesStoppedIfEnded(ReadJobStatus(directory));
    status.running_units.resize(std::min(status.running_units.size(), kShownRunningUnitCount));
    for (SiteStatus& site : status.sites) site.links.clear();  // The page uses status.links.
    return FormatJson(status);
  });
  AddRoute(server, R"(/failed_units\.json)", kJsonType, [&](const httplib::Request& request) {
    return FormatJson(failures.GetUnits(request.get_param_value("stage"),
                                        std::stoull(request.get_param_value("group")),
                                        std::stoull(request.get_param_value("first_unit"))));
  });
  AddRoute(server, R"(/history\.json)", kJsonType, [&](const auto&) {
    return FormatJson(StatusHistory(ReadJsonFile(directory / kStatusHistoryFile)).Format());
  });
  AddRoute(server, R"(/failures\.json)", kJsonType,
           [&](const auto&) { return FormatJson(failures.GetGroups()); });
  AddRoute(server, R"(/ensemble\.json)", kJsonType, [&](const httplib::Request& request) {
    return FormatJson(BuildEnsemblePlot(
        directory, {request.get_param_value("field"), std::stoull(request.get_param_value("layer")),
                    std::stod(request.get_param_value("threshold")), ParseWindow(request, "x"),
                    ParseWindow(request, "y"), request.get_param_value("missing_as")}));
  });
  AddRoute(server, "/metrics", "text/plain; version=0.0.4; charset=utf-8",
           [&](const auto&) { return FormatMetrics(MarkSitesStoppedIfEnded(ReadJobStatus(directory))); });

  const int bound_port = port == 0 ? server.bind_to_any_port(kLoopbackAddress)
                         : server.bind_to_port(kLoopbackAddress, port) ? port
                                                                       : -1;
  if (bound_port < 0) {
    ThrowSystemError(fmt::format("cannot listen on {}:{}; choose another --port", kLoopbackAddress, port));
  }
  WriteAll(STDOUT_FILENO, fmt::format("http://{}:{}/?token={}\n", kLoopbackAddress, bound_port, token));
  server.ServeRequests();
}

}  // namespace
}  // namespace metacomm

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::fputs("This program is started by `metacomm status DIR --serve`.\n", stderr);
    return 2;
  }
  // The server only reads, so it has nothing to clean up.
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { _exit(0); });
  try {
    metacomm::ServeStatus(std::filesystem::canonical(arguments[1]), std::stoi(arguments[2]));
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "metacomm: %s\n", exception.what());
    return 1;
  }
}
