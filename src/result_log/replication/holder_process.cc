#include "result_log/replication/holder_process.h"

#include <random>

#include "result_log/replication/given_up_log.h"
#include "result_log/replication/holder_sites.h"

namespace metacomm {

LogOptions MakeLogOptions(const ProcessContext& context, HolderIndex default_index) {
  std::random_device random;
  LogOptions options{.directory = context.data_directory,
                     .run_id = context.run.id,
                     .holder_index = default_index,
                     .new_token = std::uniform_int_distribution<uint64_t>(1)(random)};
  if (HolderSites(context.job).HasFollowingSite())
    options.keep_discarded_records = std::bind_front(KeepGivenUpLog, context.data_directory);
  ProcessRecord& record = ProcessRecord::Attach();
  if (const std::optional<HolderIndex> index = record.GetHolderIndex()) {
    options.memory = record.GetHolderMemory();
    options.holder_index = *index;
    options.save_memory = [&record](const HolderMemory& memory) { record.SetHolderMemory(memory); };
  }
  return options;
}

}  // namespace metacomm
