#include "ensemble/ensemble_roles.h"
#include "wire/process_record.h"

namespace metacomm {

void SendEnsembleMessage(SiteClient& client, size_t gateway_index, const Message& message) {
  EncodedMessage encoded = EncodeMessage(message);
  client.Send(gateway_index, FrameType::kEnsemble, encoded.header, std::move(encoded.tail));
}

uint64_t RunEnsemble(const EnsembleDefinition& ensemble) {
  ProcessRecord::Attach().SetMode(ProcessMode::kEnsemble);
  const ProcessContext context = LoadProcessContext();
  if (context.rank != kMasterRank) RunWorker(context, ensemble);
  return RunMaster(context, ensemble);
}

}  // namespace metacomm
