#include "gateway/server/gateway.h"

#include <sys/epoll.h>

#include "base/allocator_tuning.h"
#include "base/termination_signal.h"
#include "gateway/routing/router.h"
#include "gateway/server/ensemble_service.h"
#include "gateway/server/rank_server.h"
#include "transport/listener.h"

namespace metacomm {

int RunGateway(const ProcessContext& context) {
  RetainFreedBuffers();
  // Threads that start later inherit the blocked signals.
  const FileDescriptor termination_signal = OpenTerminationSignal();
  EventLoop loop;
  loop.Watch(termination_signal.get(), EPOLLIN, [&loop](uint32_t) { loop.Stop(); });
  Router router(loop, context);
  RankServer rank_server(loop, context, router);
  const EnsembleService ensemble_service(loop, context, router, rank_server);
  const Listener listener(loop, context.job.sites[context.site].gateways[context.rank].site_address,
                          MakeCredentials(context, ClientRole::kGateway),
                          [&rank_server](std::unique_ptr<Connection> connection) {
                            rank_server.AddConnection(std::move(connection));
                          });
  loop.Run();
  return 0;
}

}  // namespace metacomm
