#include "gateway/server/gateway.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include "base/system/allocator_tuning.h"
#include "base/system/task_thread.h"
#include "base/system/termination_signal.h"
#include "ensemble/checkpoint/server/checkpoint_server.h"
#include "gateway/holders/holder_relay_server.h"
#include "gateway/holders/master_site_tracker.h"
#include "gateway/routing/router_thread.h"
#include "gateway/server/ensemble_service.h"
#include "gateway/server/rank_server.h"
#include "transport/listener.h"

namespace metacomm {
namespace {

// A gateway without enough descriptors would leave some workers waiting for ever.
void CheckDescriptorLimit(const ProcessContext& context) {
  constexpr uint64_t kOwnDescriptorCount = 64, kDescriptorsPerGateway = LinkSession::kStreamCountWithBbr;
  const SiteDescription& site = context.job.sites[context.site];
  uint64_t needed_count = kOwnDescriptorCount + site.worker_count;
  for (const SiteDescription& other : context.job.sites)
    needed_count += kDescriptorsPerGateway * other.gateways.size();
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= needed_count) return;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format(
          "a gateway of site {} needs {} file descriptors for {} workers, but the limit on host {} is {}; "
          "raise the hard limit (ulimit -Hn), or divide the workers among more sites",
          site.name, needed_count, site.worker_count, context.host, limit.rlim_cur));
}

// Returns false after a termination signal, and true once `master_location` needs other services.
bool RunGatewayServices(const ProcessContext& context, const FileDescriptor& termination_signal,
                        MasterLocation& master_location) {
  EventLoop loop;
  loop.Watch(termination_signal.get(), EPOLLIN, [&loop](uint32_t) { loop.Stop(); });
  RouterThread router_thread(loop, context);
  Router& router = router_thread.router();
  bool has_master_moved = false;
  MasterSiteTracker master_site_tracker(context, router, master_location, [&] {
    has_master_moved = true;
    loop.Stop();
  });
  HolderRelayServer holder_relay(loop, context, router);
  RankServer rank_server(loop, context, router, master_location.takeover_count);
  CheckpointServer checkpoint_server(context, GetPosixFileSystem());
  const EnsembleService ensemble_service(
      loop, context, router, rank_server,
      {GetPosixFileSystem(),
       [thread = std::make_shared<TaskThread>()](std::function<void()> task) {
         thread->Submit(std::move(task));
       },
       &checkpoint_server, true},
      &master_site_tracker);
  const Listener listener(loop, context.job.sites[context.site].gateways[context.rank].site_address,
                          MakeCredentials(context, ClientRole::kGateway),
                          [&](std::unique_ptr<Connection> connection) {
                            const ClientIdentity& peer = connection->GetPeer();
                            if (peer.role == ClientRole::kMpiRank &&
                                !router_thread.launch_filter().AdmitPeer(peer.launch_id, peer.role))
                              return;
                            if (peer.role == ClientRole::kCheckpointClient)
                              return checkpoint_server.AddConnection(std::move(connection));
                            if (peer.role == ClientRole::kHolderRelayClient)
                              return holder_relay.AddConnection(std::move(connection));
                            rank_server.AddConnection(std::move(connection));
                          });
  loop.Run();
  return has_master_moved;
}

}  // namespace

int RunGateway(const ProcessContext& initial_context) {
  CheckDescriptorLimit(initial_context);
  RetainFreedBuffers();
  ShareFreedMemoryAmongThreads();
  // Threads that start later inherit the blocked signals.
  const FileDescriptor termination_signal = OpenTerminationSignal();
  ProcessContext context = initial_context;
  MasterLocation master_location{.site = context.job.master_site};
  while (RunGatewayServices(context, termination_signal, master_location)) {
    if (std::exchange(context.job.master_site, master_location.site) != master_location.site)
      LogMessage("the master has moved to site " + context.job.sites[master_location.site].name);
    ++context.incarnation;
  }
  return 0;
}

}  // namespace metacomm
