// The messages by which a context computes a saved unit again (docs/internals/contexts.md). Between a gateway
// and the master, they travel like those of admission.
#pragma once

#include "ensemble/context/reproduction.h"
#include "ensemble/observer/observed_files.h"
#include "ensemble/protocol/unit_class.h"

namespace metacomm {

// From a worker to each gateway, when it connects.
struct ContextAnnouncement {
  uint32_t context_id = 0;
  METACOMM_FIELDS(context_id)
};

// From the master to any worker of the context. It replaces the context's earlier task. With the stage
// kEnded, it only cancels that one.
struct ContextTask {
  uint64_t id = 0;
  uint32_t context_id = 0;
  uint64_t unit_id = 0;
  ReproductionStage stage = ReproductionStage::kFirst;
  double scale_factor = 1;    // For the floating-point inputs at kScaled.
  bool is_exclusive = false;  // If it is repeated, it stays with its worker, or fails if it has none.
  bool is_probe = false;      // It only asks for the ContextActivity.
  SharedBytes tail;           // The packed input.
  uint64_t launch_epoch = 0;  // As in SiteDirective.
  std::optional<ResourceNeeds> needs;  // As in Assignment.
  METACOMM_FIELDS(launch_epoch, id, context_id, unit_id, stage, scale_factor, is_exclusive, is_probe, needs)
};

struct ContextActivity {
  bool has_worker = false;  // On a host that is not excluded.
  bool has_task = false;
  METACOMM_FIELDS(has_worker, has_task)
};

struct ContextResult {
  uint64_t task_id = 0;
  uint32_t context_id = 0;
  std::optional<ValueSample> sample;  // As in Reproduction::AddExecution.
  // What the execution and its process have read or tested, apart from modules and the paths that the job
  // writes.
  std::vector<ObservedFile> input_files;
  std::optional<ContextActivity> activity;  // Only in the answer to a probe.
  bool is_lost = false;                     // The worker of an exclusive task is gone.
  std::vector<std::string> output_paths;    // The execution's files of the kind kOutput.
  // It is no answer, but says that a failed execution of the context's task has erased a file.
  bool has_erased_file = false;
  bool lacks_side_effects = false;  // The observer has seen the execution, and no side effect of it.
  uint64_t needed_memory_size = 0;  // If not 0, the execution has exceeded its memory, and needs this much.
  METACOMM_FIELDS(task_id, context_id, sample, input_files, activity, is_lost, output_paths, has_erased_file,
                  lacks_side_effects, needed_memory_size)
};

}  // namespace metacomm
