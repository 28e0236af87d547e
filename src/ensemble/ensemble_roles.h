// The two halves of RunEnsemble.
#pragma once

#include "ensemble/ensemble.h"
#include "ensemble/protocol/messages.h"
#include "transport/site_client.h"

namespace metacomm {

uint64_t RunMaster(const ProcessContext& context, const EnsembleDefinition& ensemble);
[[noreturn]] void RunWorker(const ProcessContext& context, const EnsembleDefinition& ensemble);

void SendEnsembleMessage(SiteClient& client, size_t gateway_index, const Message& message);

}  // namespace metacomm
