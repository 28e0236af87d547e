// A job whose gateways, without the ensemble service, run on threads of this process.
#pragma once

#include <filesystem>
#include <thread>

#include "gateway/link/credentials.h"
#include "gateway/routing/router_thread.h"
#include "gateway/server/rank_server.h"
#include "launcher/config/job_directory.h"
#include "transport/listener.h"

namespace metacomm {

class LocalGateway {
 public:
  LocalGateway(ProcessContext context, const std::function<void(RankServer&)>& configure = {})
      : context_(std::move(context)),
        listener_(loop_, context_.job.sites[context_.site].gateways[context_.rank].site_address,
                  MakeCredentials(context_, ClientRole::kGateway),
                  [this](auto connection) { server_.AddConnection(std::move(connection)); }) {
    if (configure) configure(server_);
    thread_ = std::thread([this] { loop_.Run(); });
  }
  ~LocalGateway() {
    loop_.Stop();
    thread_.join();
  }

  // The gateway does nothing while the result lives.
  std::unique_lock<std::mutex> Pause() { return std::unique_lock(loop_.mutex()); }
  bool IsReachable(GatewayId peer) {
    const auto lock = Pause();
    return router_.IsReachable(peer);
  }

 private:
  const ProcessContext context_;
  EventLoop loop_;
  RouterThread router_thread_{loop_, context_};
  Router& router_ = router_thread_.router();
  RankServer server_{loop_, context_, router_};
  Listener listener_;
  std::thread thread_;
};

// Each site has two gateways on loopback and `worker_count` workers; the first also has rank 0.
class LocalJob {
 public:
  LocalJob(const std::vector<std::string>& site_transports, uint32_t worker_count, Duration reissue_timeout) {
    directory_ = std::filesystem::temp_directory_path() / "metacomm-job.XXXXXX";
    if (!mkdtemp(directory_.data())) ThrowSystemError("mkdtemp");
    GenerateCredentials(directory_);
    job_.reissue_timeout = reissue_timeout;
    for (const std::string& transport : site_transports) {
      const auto index = static_cast<SiteIndex>(job_.sites.size());
      SiteDescription site{"site" + std::to_string(index), 1 + index * worker_count, worker_count, transport};
      site.gateways = {{ReserveAddress(), ReserveAddress()}, {ReserveAddress(), ReserveAddress()}};
      for (SiteIndex dialer = 0; dialer < index; ++dialer) {
        job_.links.push_back({dialer, index, {site.gateways[0].link_address, site.gateways[1].link_address}});
      }
      job_.sites.push_back(site);
    }
  }
  ~LocalJob() { std::filesystem::remove_all(directory_); }

  // Each call gives a new incarnation.
  ProcessContext MakeRankContext(Rank rank) { return MakeContext(job_.GetSiteOfRank(rank), rank); }
  ProcessContext MakeContext(SiteIndex site, uint32_t rank_or_index) {
    return {job_, "secret", directory_, site, rank_or_index, ++incarnation_, "localhost"};
  }

 private:
  SocketAddress ReserveAddress() { return {"127.0.0.1", ports_.ReserveFreePort()}; }

  std::string directory_;
  PortReservation ports_;
  JobDescription job_;
  std::atomic<Incarnation> incarnation_ = 0;
};

}  // namespace metacomm
