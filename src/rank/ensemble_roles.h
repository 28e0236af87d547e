// The two halves of RunEnsemble.
#pragma once

#include "rank/ensemble.h"
#include "rank/site_client.h"
#include "scheduler/messages.h"

namespace metacomm {

uint64_t RunMaster(const ProcessContext& context, const EnsembleDefinition& ensemble);
[[noreturn]] void RunWorker(const ProcessContext& context, const EnsembleDefinition& ensemble);

void SendEnsembleMessage(SiteClient& client, size_t gateway_index, const Message& message);

}  // namespace metacomm
