// Gives arbitrary frames to a running master and replica, as an authenticated but faulty peer would.
#include <fuzzer/FuzzedDataProvider.h>

#include "testing/simulated_log_cluster.h"
#include "testing/test_batches.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  constexpr size_t kMaster = SimulatedLogCluster::kMasterNode;
  FuzzedDataProvider input(data, size);
  SimulatedLogCluster cluster(0);
  cluster.replication_options.replica_count = 1;
  cluster.StartReplica(0);
  cluster.StartMaster(kMaster);
  const auto& master = cluster.GetNode(kMaster).master;
  const auto& replica = cluster.GetNode(0).replica;
  // A master without steps is connected.
  while (cluster.RunStep(kMaster)) {
  }
  for (uint64_t unit_id = 0; input.remaining_bytes() > 0 && master && replica; ++unit_id) {
    if (master->IsReady()) AppendTestBatch(*master, MakeTestBatch(RangeSet::Of(unit_id), 1, 8));
    const SharedBytes frame = input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>());
    try {
      input.ConsumeBool() ? master->HandleFrame(1, frame)
                          : replica->HandleFrame(input.ConsumeIntegral<uint8_t>(), frame);
    } catch (const Error&) {
      return 0;
    }
    for (int count = input.ConsumeIntegral<uint8_t>() % 32; count > 0; --count)
      cluster.RunStep(count % 2 * kMaster);
    while (cluster.RunStep(kMaster)) {
    }
  }
  return 0;
}
